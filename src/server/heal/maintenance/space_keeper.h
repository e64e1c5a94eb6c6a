// Purges the trash of the sets that are short of space. A claim in the registry admits one purge at a time,
// and the next only once the replicas count the files of the previous one as free.
#pragma once

#include <vector>

#include "client/projects/trash_purge.h"
#include "server/heal/maintenance/uptime_tracker.h"

namespace mendfs {

class SpaceKeeper {
 public:
  SpaceKeeper(HealContext& context, const UptimeTracker& uptime) : context_(context), uptime_(uptime) {}

  bool IsDue() const { return context_.scheduler.GetTime() >= check_time_; }
  // REQUIRES: IsDue.
  Task<> FreeSpace(BytesBySet trash_bytes_by_set, std::vector<FileId> trash_directory_ids);

 private:
  // Lowers each entry to what its set needs, or erases it if the set has `min_free_percent` or cannot tell.
  Task<> LimitToShortages(BytesBySet& bytes_by_set, uint32_t min_free_percent);
  // Takes the claim if `claim_clock` is 0, and otherwise renews it. Fails with EBUSY.
  Task<Result<>> UpdateClaim(Clock& claim_clock);

  HealContext& context_;
  const UptimeTracker& uptime_;
  TimePoint check_time_ = TimePoint::min();
};

}  // namespace mendfs
