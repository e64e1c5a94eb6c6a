// Reclaims disk space: deletes segments without live blobs, and evacuates sparse and damaged ones.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "server/storage/damage_handler.h"
#include "server/storage/segment_reader.h"
#include "server/storage/space_monitor.h"
#include "server/storage/store_core.h"

namespace mendfs {

// Moved blobs go to cold segments, where no records of rows surround them, so they are not moved again until
// other blobs there are erased.
class Compactor {
 public:
  Compactor(StoreCore& core, SpaceMonitor& space, DamageHandler& damage_handler);

  Task<> Run();
  // Only those with live blobs.
  uint64_t CountDamagedSegments() const;

 private:
  // Returns whether it evacuated a segment.
  Task<Result<bool>> RunPass();
  bool IsNeededForReplay(SegmentNumber number) const;
  bool IsSparse(const SegmentUsage& usage, uint64_t max_live_percent) const;
  std::optional<SegmentNumber> SelectVictim();
  void EndLogSegmentIfSparse();
  Task<Result<>> DeleteEmptySegments();

  Task<Result<>> Evacuate(SegmentNumber number);
  Task<Result<>> EvacuateByRecords(std::shared_ptr<SegmentReader> reader);
  Task<Result<>> EvacuateByBlobTable(std::shared_ptr<SegmentReader> reader);
  Task<Result<>> MoveLiveBlobs(std::shared_ptr<SegmentReader> reader, std::vector<StoredBlob> candidates);
  // REQUIRES: the blob's row is pinned.
  bool IsLive(const StoredBlob& blob) { return core_.FindBlob(blob.key) == blob.location; }
  Task<Result<>> OpenColdSegment();
  void CloseColdSegment(SegmentNumber number);

  StoreCore& core_;
  SpaceMonitor& space_;
  DamageHandler& damage_handler_;
  SegmentExtent cold_segment_{.number = 1};
  std::shared_ptr<SegmentFile> cold_file_;  // Null unless cold_segment_ is open.
};

}  // namespace mendfs
