// Since when a replica may lack blobs. Under ordinary load the audit table is never empty, but its files
// only hold garbage. The rows do not store that difference, so it is kept in memory, for a bounded number of
// files. Any other file of the table counts as incomplete since an unknown time.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "base/scheduler.h"
#include "protocol/keys.h"

namespace mendfs {

class IncompleteFiles {
 public:
  explicit IncompleteFiles(Scheduler& scheduler) : scheduler_(scheduler) {}

  // The file's row was written. `previous_bytes` is the file_bytes of the replaced row, or 0 without one.
  void HandleMark(const Key& key, uint64_t file_bytes, uint64_t previous_bytes, bool may_lack_blobs);
  // An audit that began at `start_time` has found or copied every blob of a file that still has a row.
  void HandleCompleteAudit(const Key& key, uint64_t file_bytes, TimePoint start_time);
  void Erase(const Key& key);
  // False if the file is not tracked.
  bool IsComplete(const Key& key) const;

  // How long ago the replica last held every blob, or nothing if that is unknown. `table_bytes` is the sum
  // of file_bytes over the whole table.
  std::optional<Duration> GetAge(uint64_t table_bytes) const;

 private:
  struct File {
    uint64_t file_bytes = 0;
    std::optional<TimePoint> complete_time;  // Empty while the file is complete.
    TimePoint mark_time = TimePoint::min();  // Of the latest mark with may_lack_blobs.
  };

  std::optional<File> Extract(const Key& key);
  void Insert(const Key& key, const File& file);

  Scheduler& scheduler_;
  absl::flat_hash_map<Key, File> files_;
  absl::btree_multiset<TimePoint> complete_times_;
  uint64_t tracked_bytes_ = 0;
};

}  // namespace mendfs
