// The keys of Table::kUnsettled that are not orphans, in memory. The table can hold millions of orphans, and
// a sweep of these keys must not wait for a scan of those.
#pragma once

#include <absl/container/btree_map.h>

#include <utility>

#include "base/scheduler.h"
#include "protocol/keys.h"

namespace mendfs {

class UnfinishedChanges {
 public:
  // About 30 MiB.
  static constexpr size_t kMaxKeyCount = 262144;

  // `start_time` is that of the key's row.
  void Add(const Key& key, TimePoint start_time) {
    if (start_times_.size() < kMaxKeyCount || start_times_.contains(key)) {
      start_times_.insert_or_assign(key, start_time);
    } else {
      is_incomplete_ = true;
    }
  }
  void Remove(const Key& key) { start_times_.erase(key); }

  const absl::btree_map<Key, TimePoint>& GetStartTimes() const { return start_times_; }
  // True if the caller must add the table's rows: after a restart, and once there is room after an overflow.
  bool TakeReloadRequest() {
    return start_times_.size() < kMaxKeyCount / 2 && std::exchange(is_incomplete_, false);
  }

 private:
  absl::btree_map<Key, TimePoint> start_times_;
  bool is_incomplete_ = true;
};

}  // namespace mendfs
