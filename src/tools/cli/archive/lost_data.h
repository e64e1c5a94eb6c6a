// Finds the destinations of `put -a` whose inode has survived their data.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "client/session.h"

namespace mendfs {

// It is thread-safe.
class LostDataDetector {
 public:
  // Reads the whole file, unless a member of its set holds all blobs of the set.
  Task<Result<bool>> HasLostData(Session& session, const Attributes& file);

 private:
  struct SetState {
    TimePoint expiry_time = TimePoint::min();
    std::optional<bool> has_all_blobs = false;  // Empty while the members are being asked.
  };

  Task<bool> HasAllBlobs(ReplicaSet& set, Scheduler& scheduler);

  std::mutex mutex_;
  std::map<size_t, SetState> set_states_;  // By set index. Guarded by mutex_.
};

}  // namespace mendfs
