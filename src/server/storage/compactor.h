// Reclaims disk space: deletes segments without live fragments, and selects the sparse, fragmented and
// damaged ones for evacuation.
#pragma once

#include <optional>

#include "server/storage/evacuator.h"

namespace mendfs {

class Compactor {
 public:
  Compactor(StoreCore& core, SpaceMonitor& space, DamageHandler& damage_handler)
      : core_(core), space_(space), evacuator_(core, space, damage_handler) {}

  Task<> Run();
  // Only those with live blobs.
  uint64_t CountDamagedSegments() const;

 private:
  // Returns whether it evacuated a segment.
  Task<Result<bool>> RunPass();
  bool IsNeededForReplay(SegmentNumber number) const;
  bool IsSparse(const SegmentUsage& usage, uint64_t max_live_percent) const;
  void AdvanceJoinLimit();
  std::optional<SegmentNumber> SelectVictim();
  void EndLogSegmentIfSparse();
  Task<Result<>> DeleteEmptySegments();

  StoreCore& core_;
  SpaceMonitor& space_;
  Evacuator evacuator_;
  // While the store is being written, it joins only the log segments below the first, which were closed at
  // least kJoinDelay ago. The second takes its place at `join_limit_time_`.
  SegmentNumber join_limit_ = 0;
  SegmentNumber next_join_limit_ = 0;
  TimePoint join_limit_time_ = TimePoint::min();
};

}  // namespace mendfs
