#include "server/replica/key_state.h"

#include "base/codec.h"
#include "base/test_hooks.h"
#include "server/replica/blob_lists.h"

namespace mendfs {

ValueTraits GetTraits(const Value& value) {
  const Inode* inode = value.FindInode();
  const std::optional<Link>& link = value.GetEntry().link;
  const bool has_commit_key = value.intent && IsValidKey(value.intent->commit_key);
  return {.is_tombstone = value.IsTombstone(),
          .has_content = value.HasContent(),
          .has_blobs = HasBlobs(value),
          .is_unsettled = value.IsUnsettled(),
          .is_orphan = value.IsOrphan(),
          .has_intent = value.intent.has_value(),
          .has_locks = inode != nullptr && !inode->lock_holders.empty(),
          .is_directory = inode != nullptr ? S_ISDIR(inode->mode) : link && link->IsDirectory(),
          .is_in_trash = inode != nullptr && !inode->link_ids.empty() && inode->CountNames() == 0,
          .awaits_first_link = inode != nullptr && inode->awaits_first_link,
          .user_id = inode != nullptr ? inode->user_id : 0,
          .project_id = inode != nullptr ? inode->project_id : 0,
          .file_bytes = inode != nullptr ? std::min(inode->size, inode->extent_map.CountDataBytes()) : 0,
          .used_bytes = inode != nullptr && inode->project_id != 0 ? inode->GetAllocatedBytes() : 0,
          .map_generation = inode != nullptr ? inode->extent_map.generation : 0,
          .intent_directory_id = has_commit_key ? GetFileId(value.intent->commit_key) : 0,
          .entry_clock = value.GetEntry().change_clock,
          .entry_time = value.GetEntry().change_time};
}

EncodedRecord::EncodedRecord(const Record& record, const Value& value)
    : version(record.version), traits(GetTraits(value)), row(Encode(record)) {
  MENDFS_CHECK(version.HasRecord());
  MENDFS_SLOW_CHECK(Encode(DecodeTrusted<Value>(record.value)) == Encode(value));
}

void KeyState::SetRecord(Record record) {
  version = chain_start = record.version;
  traits = GetTraits(DecodeTrusted<Value>(record.value));
  cached_value = std::move(record.value);
}

}  // namespace mendfs
