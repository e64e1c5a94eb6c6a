// Moves the live fragments of a segment to a cold segment, and joins the fragments of each blob. No records
// of rows surround them there, so they are not moved again until other blobs there are erased.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <span>
#include <vector>

#include "server/storage/damage_handler.h"

namespace mendfs {

class Evacuator {
 public:
  Evacuator(StoreCore& core, SpaceMonitor& space, DamageHandler& damage_handler);

  // After ENOSPC, the fragments that were not moved are still in place.
  Task<Result<>> Evacuate(SegmentNumber number);
  // Does nothing unless that is the segment that it writes.
  void CloseColdSegment(SegmentNumber number);

 private:
  // Adjacent fragments of a blob, which become one.
  struct Move {
    uint32_t GetSize() const { return fragments.back().GetBlobEnd() - fragments.front().blob_offset; }

    std::string key;
    absl::InlinedVector<Fragment, 1> fragments;
    std::vector<BlobBytes> parts;  // The bytes of each, unless the segment's reader gets them.
  };

  struct Victim {
    std::shared_ptr<SegmentReader> reader;
    // The blobs with several fragments, which are read after the pass through the segment.
    std::vector<std::string> fragmented_keys;
    absl::btree_set<std::string> fragmented_key_set;
  };

  Task<Result<>> EvacuateByRecords(Victim& victim);
  Task<Result<>> EvacuateByBlobTable(Victim& victim);
  Task<Result<>> MoveLiveFragments(Victim& victim, std::vector<StoredFragment> candidates);
  Task<Result<>> MoveFragmentedBlobs(Victim& victim);
  // Appends the moves that take the blob `key` out of the segment, and returns their size.
  uint64_t PlanMoves(const std::string& key, SegmentNumber number, std::vector<Move>& moves);
  // Fills the parts of the moves, and removes those that have a damaged one.
  Task<Result<>> ReadParts(std::vector<Move>& moves);
  // REQUIRES for these two: the rows of the blobs are pinned.
  Task<Result<>> WriteMoves(std::shared_ptr<SegmentReader> reader, std::vector<Move> moves);
  Task<Result<>> HandleDamage(StoredFragment fragment);
  Task<Result<>> OpenColdSegment();

  StoreCore& core_;
  SpaceMonitor& space_;
  DamageHandler& damage_handler_;
  SegmentExtent cold_segment_{.number = 1};
  std::shared_ptr<SegmentFile> cold_file_;  // Null unless cold_segment_ is open.
};

}  // namespace mendfs
