#include "replica/key_state.h"

namespace mendfs {

ValueTraits GetTraits(const Value& value) {
  const Inode* inode = value.FindInode();
  const std::optional<Link>& link = value.GetEntry().link;
  return {.is_tombstone = value.IsTombstone(),
          .is_unsettled = value.IsUnsettled(),
          .is_orphan = value.IsOrphan(),
          .has_intent = value.intent.has_value(),
          .has_locks = inode != nullptr && !inode->lock_holders.empty(),
          .is_directory = inode != nullptr ? S_ISDIR(inode->mode) : link && link->IsDirectory(),
          .file_bytes = inode != nullptr ? inode->GetAllocatedBytes() : 0,
          .map_generation = inode != nullptr ? inode->extent_map.generation : 0,
          .entry_time = value.GetEntry().change_time};
}

}  // namespace mendfs
