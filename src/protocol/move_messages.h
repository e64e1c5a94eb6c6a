// The progress of a set's slot moves, and the requests that a mover sends to the replicas of its own set.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"
#include "protocol/value.h"

namespace mendfs {

// Slots that make no progress for the same reason.
struct BlockedSlots {
  std::string reason;
  uint32_t slot_count = 0;
  Slot first_slot = 0;
};

inline constexpr size_t kMaxBlockedReasonCount = 8;

struct MoveStatus {
  // These follow from the replica's gates and its copy of the layout.
  uint64_t layout_version = 0;
  uint32_t owned_slot_count = 0;
  uint32_t slots_to_move = 0;  // Owned slots that have another target set, or a sealed gate.
  uint32_t importing_count = 0;
  uint32_t slots_to_release = 0;
  uint64_t blob_bytes = 0;  // Of the replica's store.

  // Only the replica that runs the set's mover sets the rest. The sums count from the start of that replica.
  bool is_mover = false;
  uint32_t moving_count = 0;  // The moves that have claimed their slots and do not wait for a pause to end.
  uint32_t moved_slot_count = 0;
  uint32_t aborted_seal_count = 0;
  uint64_t moved_bytes = 0;              // Of imported values and blobs.
  int64_t moving_nanoseconds = 0;        // The time during which `moving_count` was not 0.
  int64_t longest_seal_nanoseconds = 0;  // From the first accept of a seal until the slot was served again.
  std::vector<BlockedSlots> blocked_slots;  // At most kMaxBlockedReasonCount, the most slots first.
};

// Needs only the client key.
struct GetMoveStatusRequest {
  using Reply = MoveStatus;
};

// Returns those of `slots` for which the replica has stored a kMoved gate, and has no report of an open file.
// Needs the admin key.
struct ListClosedSlotsRequest {
  using Reply = std::vector<Slot>;
  std::vector<Slot> slots;  // At most kSlotCount.
};

struct ReportedFiles {
  Slot slot = 0;
  std::vector<FileId> file_ids;  // Ascending.
};

inline constexpr size_t kMaxKeptFileCount = 1024;
inline constexpr size_t kMaxReportedSlotCount = 128;

// Returns the reported files of those of `slots` for which the replica has stored a kMoved gate. Omits a slot
// with more than kMaxKeptFileCount. Needs the admin key.
struct ListReportedFilesRequest {
  using Reply = std::vector<ReportedFiles>;
  std::vector<Slot> slots;  // At most kMaxReportedSlotCount.
};

// Makes the replica send an import to another set, with the bytes of the value's new_blobs from its own
// store. Needs the admin key.
struct ForwardImportRequest {
  using Reply = bool;  // Two replicas have stored it.
  uint32_t set_index = 0;
  MoveId move_id = 0;
  Key key;
  Record record;
  std::optional<Version> predecessor;
  bool is_tombstone = false;
};

}  // namespace mendfs
