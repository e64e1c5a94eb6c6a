// Reads the whole store at a limited rate, again and again, to find damage before a second copy is lost.
#pragma once

#include <cstdint>

#include "server/storage/damage_handler.h"
#include "server/storage/space_monitor.h"
#include "server/storage/store_core.h"

namespace mendfs {

class Scrubber {
 public:
  Scrubber(StoreCore& core, const SpaceMonitor& space, DamageHandler& damage_handler)
      : core_(core), space_(space), damage_handler_(damage_handler) {}

  void Start();
  uint64_t GetScrubbedBytes() const { return scrubbed_bytes_; }

 private:
  using Pass = Task<Result<>> (Scrubber::*)();

  Task<> RepeatPass(Pass pass);
  // Finds deleted segment files, much sooner than a pass does.
  Task<> WatchSegmentFiles();
  // Reads the index at full speed once one of its own reads has failed.
  Task<> WatchIndex();
  Task<Result<>> ScrubSegments();
  Task<> ScrubSegment(SegmentNumber number, uint64_t end);
  Task<Result<>> ScrubMetadata();
  Task<Result<>> ReadIndex(bool is_paced);
  void SaveCursor(SegmentNumber cursor);
  // Counts `bytes` and waits as long as the rate, which all passes share, demands.
  Waiter Pace(uint64_t bytes);

  StoreCore& core_;
  const SpaceMonitor& space_;
  DamageHandler& damage_handler_;
  uint64_t scrubbed_bytes_ = 0;
  uint64_t permit_count_ = 0;  // Of the budget, after the latest read of a segment.
  bool has_shared_disk_ = false;
  TimePoint next_read_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace mendfs
