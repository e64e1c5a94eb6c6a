// Reads the whole store at a limited rate, again and again, to find damage before a second copy is lost.
#pragma once

#include <cstdint>

#include "storage/store_core.h"

namespace mendfs {

class Scrubber {
 public:
  explicit Scrubber(StoreCore& core) : core_(core) {}

  // Returns at once if the scrub rate is 0.
  Task<> Run();
  // Finds deleted segment files, much sooner than a pass of Run does.
  Task<> WatchSegmentFiles();
  uint64_t GetScrubbedBytes() const { return scrubbed_bytes_; }

 private:
  Task<> ScrubSegments();
  Task<> ScrubSegment(SegmentNumber number, uint64_t end);
  Task<Result<>> ScrubIndex();
  void SaveCursor(SegmentNumber cursor);
  // Counts `bytes` and waits as long as the rate demands.
  Waiter Pace(uint64_t bytes);

  StoreCore& core_;
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace mendfs
