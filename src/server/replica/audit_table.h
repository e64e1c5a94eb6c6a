// The files whose local blobs may differ from what their extent map references.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "protocol/keys.h"
#include "server/replica/incomplete_files.h"
#include "server/replica/unqueued_files.h"
#include "server/storage/store.h"

namespace mendfs {

// The store's counters.
inline constexpr size_t kFirstPendingBytesCounter = 0;  // And the next one, for the second peer.
inline constexpr size_t kAuditBytesCounter = 2;
inline constexpr size_t kTombstoneCounter = 3;

struct AuditRow {
  uint64_t token = 0;  // Changes at every marking, so that an audit clears only what it has examined.
  uint64_t file_bytes = 0;
  bool may_have_garbage = false;
};

// The pages that merges up to `version` have replaced.
struct ReplacedPages {
  Version version;
  std::vector<BlobId> blob_ids;
};

class AuditTable {
 public:
  AuditTable(Scheduler& scheduler, Store& store)
      : store_(store), next_token_(scheduler.DrawRandom()), incomplete_files_(scheduler) {}

  // All local blobs of a deleted file, if the value of its row lists them. They need no search.
  static std::vector<BlobId> DecodeDeletedBlobs(std::string_view row_value);

  // Of the files with rows and the unqueued ones.
  static FileTotals GetTotals(const Store& store);

  std::optional<AuditRow> Find(const Key& key);
  // Stands for a Mark of each of these files, which a rebuild has installed over no earlier record.
  void AddUnqueuedFiles(uint64_t file_count, uint64_t file_bytes) {
    unqueued_files_.Add({file_count, file_bytes});
  }
  UnqueuedFiles& GetUnqueuedFiles() { return unqueued_files_; }
  // False if the file is known to have all its blobs. It may still have garbage.
  bool MayLackBlobs(const Key& key);
  // True if the file has a row only for its garbage.
  bool IsKnownComplete(const Key& key) const { return incomplete_files_.IsComplete(key); }
  // `deleted_blobs` are those that the file referenced before its deletion. Without `may_lack_blobs`, the
  // mark adds only garbage.
  void Mark(const Key& key, uint64_t file_bytes, bool may_have_garbage,
            std::span<const BlobId> deleted_blobs = {}, bool may_lack_blobs = true);
  // Marks the file, and remembers in memory that its audit needs to free only these pages.
  void MarkReplacedPages(const Key& key, uint64_t file_bytes, ReplacedPages pages);
  // Returns nothing if the file needs a full audit.
  std::optional<ReplacedPages> FindReplacedPages(const Key& key) const;
  // Returns false, and does nothing, if the file has been marked again since `row` was read.
  bool Clear(const Key& key, const AuditRow& row);
  // An audit that began at `start_time` has found or copied every blob of the file.
  void MarkComplete(const Key& key, TimePoint start_time);
  // See IncompleteFiles::GetAge.
  std::optional<Duration> GetMissingBlobAge() const;

 private:
  Store& store_;
  uint64_t next_token_;
  absl::flat_hash_map<Key, ReplacedPages> replaced_pages_;
  IncompleteFiles incomplete_files_;
  UnqueuedFiles unqueued_files_{store_};
};

}  // namespace mendfs
