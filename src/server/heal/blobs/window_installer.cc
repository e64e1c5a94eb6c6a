#include "server/heal/blobs/window_installer.h"

#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "server/replica/blob_lists.h"

namespace mendfs {

Task<std::vector<uint32_t>> WindowInstaller::SelectBlobs(std::span<const ListedBlob> blobs,
                                                         const InodeFilter& filter) {
  blobs_ = blobs;
  std::vector<RowKey> rows;
  absl::flat_hash_map<Key, uint32_t> indexes_by_key;
  for (const ListedBlob& blob : blobs) {
    const std::string& blob_key = blob.prefix.key;
    const auto [entry, is_new] = indexes_by_key.try_emplace(GetInodeKeyOfBlob(blob_key), files_.size());
    if (is_new) files_.push_back({entry->first});
    file_indexes_.push_back(entry->second);
    rows.push_back({Table::kBlobs, blob_key});
  }
  for (const File& file : files_) {
    RecordTable::ListRows(file.key, KeyAccess::kRead, rows);
    rows.push_back({Table::kAudits, file.key});
  }
  pins_ = co_await replica_.store.PinRows(std::move(rows));
  for (File& file : files_) {
    co_await replica_.scheduler.YieldIfStepOver();
    if ((!filter || filter(file.key)) && replica_.records.GetAudits().MayLackBlobs(file.key)) LoadFile(file);
  }
  std::vector<uint32_t> indexes;
  absl::flat_hash_map<std::string_view, uint32_t> selected_sizes;  // By key.
  for (uint32_t index = 0; index < blobs.size(); ++index) {
    co_await replica_.scheduler.YieldIfStepOver();
    const auto& [prefix, offset] = blobs[index];
    const uint32_t referenced_size = GetReferencedSize(files_[file_indexes_[index]], prefix.GetId());
    if (offset >= referenced_size) continue;
    const uint32_t stored_size = replica_.store.GetBlobSize(prefix.key);
    if (stored_size >= std::min(prefix.size, referenced_size)) continue;
    uint32_t& selected_size = selected_sizes[prefix.key];
    if (offset > std::max(stored_size, selected_size)) {
      detached_bytes_ += blobs[index].GetSize();
      continue;
    }
    selected_size = std::max(selected_size, prefix.size);
    indexes.push_back(index);
  }
  co_return indexes;
}

uint32_t WindowInstaller::GetReferencedSize(const File& file, const BlobId& id) {
  // No audit frees a blob of a later version than the local one.
  if (file.has_pages) return id.version <= file.version ? UINT32_MAX : 0;
  const auto referenced = std::ranges::lower_bound(file.sorted_ids, id.GetIdentity());
  return referenced != file.sorted_ids.end() && referenced->IsSameBlob(id) ? referenced->size : 0;
}

void WindowInstaller::LoadFile(File& file) {
  replica_.records.EvictStates(kEvictionsPerUse);
  const Record record = replica_.records.LoadRecord(file.key);
  if (!record.version.HasRecord()) return;
  const auto value = DecodeTrusted<Value>(record.value);
  if (!HasBlobs(value)) return;
  const ExtentMap& map = value.FindInode()->extent_map;
  file.version = record.version;
  file.has_pages = !map.pages.empty();
  file.sorted_ids = file.has_pages ? ListPageIds(value) : ListUnpagedBlobs(value);
  if (!file.sorted_ids.empty()) file.newest_id = file.sorted_ids.back();
  if (!file.has_pages) return;
  for (const Extent& edit : map.edits)
    file.newest_id = std::max(file.newest_id, edit.blob.value_or(BlobId()));
}

Task<uint64_t> WindowInstaller::StoreBlobs(std::span<const uint32_t> indexes, std::vector<BlobBytes> blobs) {
  // A file is checked again after each suspension, in the disk write of its blobs.
  const File* checked_file = nullptr;
  uint64_t stored_bytes = 0;
  for (size_t rank = 0; rank < indexes.size(); ++rank) {
    if (replica_.scheduler.IsStepOver()) {
      co_await replica_.scheduler.Yield();
      checked_file = nullptr;
    }
    const BlobPrefix& prefix = blobs_[indexes[rank]].prefix;
    File& file = files_[file_indexes_[indexes[rank]]];
    if (&file != checked_file) {
      // Only its pages tell whether such a file references the blob.
      const bool may_be_garbage = file.has_pages && IsEnabled(SafetyRule::kStreamedGarbageIsFreed);
      if (!copier_.AdmitBlobs(file.key, may_be_garbage ? Version() : file.version)) continue;
      checked_file = &file;
    }
    // The earlier bytes may be damaged, or come later.
    if (!replica_.store.CanAppendBlob(prefix.key, blobs[rank])) {
      detached_bytes_ += blobs[rank].GetSize();
      replica_.store.FillBlob(prefix.key, blobs[rank]);
      continue;
    }
    const BlobId id = prefix.GetId();
    if (file.has_pages && blobs[rank].GetSize() == id.size && std::ranges::binary_search(file.sorted_ids, id))
      pages_.Insert(prefix.key, blobs[rank].GetView());
    const uint32_t referenced_size = GetReferencedSize(file, id);
    if (id.size >= referenced_size && replica_.store.GetBlobSize(prefix.key) < referenced_size)
      ++file.completed_count;
    file.has_stored_newest |= id.IsSameBlob(file.newest_id) && id.size >= file.newest_id.size;
    if (blobs[rank].GetOffset() != 0) CountBranch("stream appends to a blob");
    stored_bytes += blobs[rank].GetSize();
    replica_.StoreHealedBlob(prefix.key, std::move(blobs[rank]));
  }
  co_return stored_bytes;
}

Task<std::vector<Key>> WindowInstaller::FinishFiles() {
  AuditTable& audits = replica_.records.GetAudits();
  std::vector<Key> keys;
  for (const File& file : files_) {
    if (!file.has_stored_newest) continue;
    co_await replica_.scheduler.YieldIfStepOver();
    const std::optional<AuditRow> row = audits.Find(file.key);
    if (!row) continue;
    const auto has_blob = [&](const BlobId& id) { return replica_.HasBlob(MakeBlobPrefix(file.key, id)); };
    // A read may have discarded a stored blob meanwhile.
    if (!file.has_pages && file.completed_count == file.sorted_ids.size() && !row->may_have_garbage &&
        replica_.records.LoadState(file.key).version == file.version &&
        std::ranges::all_of(file.sorted_ids, has_blob)) {
      CountBranch("stream completes a file without an audit");
      audits.Clear(file.key, *row);
    } else {
      keys.push_back(file.key);
    }
  }
  co_return keys;
}

}  // namespace mendfs
