// In a saturated set most changes of a busy directory are overtaken. The second stamp need not be on the same
// name: any change of the directory in that set serves, if the session stamps it after the overtaken one was
// chosen. See journal/overload.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "base/task.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// A session's running changes of names, by directory and set.
class ConcurrentStamps {
 public:
  explicit ConcurrentStamps(ClusterClient& cluster) : cluster_(cluster) {}

 private:
  friend class StampedChange;

  struct Group {
    explicit Group(Scheduler& scheduler) : changed(scheduler) {}

    size_t member_count = 0;
    size_t running_count = 0;  // The members that do not wait.
    uint64_t started_wait_count = 0;
    uint64_t covered_wait_count = 0;  // The waits that had started before the latest chosen stamp was made.
    Signal changed;
  };
  using Groups = std::map<std::pair<FileId, size_t>, Group>;

  ClusterClient& cluster_;
  Groups groups_;
};

// One change of an entry. It joins its group only if the set is slow, and otherwise has no effect.
class StampedChange {
 public:
  StampedChange(ConcurrentStamps& stamps, const Key& entry_key);
  StampedChange(const StampedChange&) = delete;
  StampedChange& operator=(const StampedChange&) = delete;
  ~StampedChange();

  void RecordStamp();
  // The latest stamp of RecordStamp is chosen, which ends the waits that preceded it.
  void RecordChosen();
  // Returns true once a stamp that another member made after the start of this call is chosen. Returns false
  // if no other member is running, or after a few round trips. REQUIRES: this change is chosen.
  Task<bool> WaitForLaterStamp();
  bool HasWaiters() const;

 private:
  void SetRunning(bool is_running);

  ConcurrentStamps& stamps_;
  ReplicaSet& set_;
  std::optional<ConcurrentStamps::Groups::iterator> group_;
  bool is_running_ = false;
  uint64_t preceding_wait_count_ = 0;
};

}  // namespace mendfs
