// A checkpoint: the state of the store at a batch boundary, written to the index so that replay starts there.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/storage/store_state.h"

namespace mendfs {

// Whether the rows of `table` are usually erased soon after their insertion.
constexpr bool IsWorkTable(TableId table) {
  return table >= static_cast<TableId>(Table::kPendingNext) &&
         table <= static_cast<TableId>(Table::kDeferredKeys);
}

class Checkpoint {
 public:
  // Freezes the overlays of `state`, whose next batch starts at `cursor`. The overlay of a work table with at
  // most `carry_bytes` of payload is carried in the checkpoint row and in memory instead, which keeps
  // short-lived rows and their tombstones out of the index. REQUIRES: no overlay is frozen.
  Checkpoint(StoreState& state, const LogCursor& cursor, size_t carry_bytes, std::vector<RowRun> runs = {});

  // The ingested rows, which it adds to the row counts and the index.
  const std::vector<RowRun>& GetRuns() const { return runs_; }

  // Blocks. REQUIRES: the log is durable up to the cursor.
  Result<> Commit(Index& index);
  // Replaces both layers of each carried table with one. It copies only the changes since the constructor.
  // REQUIRES: Commit has succeeded.
  void RestoreCarriedOverlays(StoreState& state);

 private:
  std::array<std::shared_ptr<const Overlay>, kTableIdLimit> overlays_;
  std::bitset<kTableIdLimit> is_carried_;
  std::array<std::shared_ptr<Overlay>, kTableIdLimit> carried_overlays_;  // Built by Commit.
  std::vector<std::pair<std::string, std::optional<SegmentUsage>>> segment_rows_;
  std::vector<RowRun> runs_;  // In the order of the index.
  std::string checkpoint_row_;
};

// These block. The first fills the empty `state`, but for its segments, and returns where replay starts.
Result<LogCursor> LoadCheckpoint(Index& index, StoreState& state);
Result<> LoadSegments(Index& index, SegmentTable& segments);
// Looks up each of `numbers`, and skips the damaged rows.
Result<> LoadReadableSegments(Index& index, std::span<const SegmentNumber> numbers, SegmentTable& segments);

}  // namespace mendfs
