// The requests by which a mover follows the changes of a slot, ends its leases, and imports the state that is
// not in its registers. All need the admin key and a voting replica.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/announced_unlink.h"
#include "protocol/shard_summary.h"
#include "protocol/slot_gate.h"
#include "protocol/value.h"

namespace mendfs {

using TrackerId = uint64_t;

// Starts a tracker, which keeps in memory the records of the slot that the replica stores from now on. It
// replaces the slot's earlier one. Fails with Status::kStaleMove if the replica's gate or tracker has a
// higher `move_id`. A tracker ends with the replica's process or epoch, when the gate becomes kMoved, after
// kTrackerTimeout without a poll, and when the replica's trackers exceed kMaxTrackedBytes.
struct StartTrackerRequest {
  using Reply = TrackerId;
  Slot slot = 0;
  MoveId move_id = 0;
};

inline constexpr Duration kTrackerTimeout = std::chrono::minutes(5);
inline constexpr size_t kMaxTrackedBytes = size_t{256} << 20U;

struct TrackedRecord {
  Key key;
  Record record;  // The latest one that the replica has stored, also if it has dropped that tombstone since.
};

// It shows durable state only.
struct PollTrackerReply {
  bool has_tracker = false;            // If false, the mover must start a tracker and scan again.
  std::vector<TrackedRecord> records;  // At most kMaxBatchCount, and without the gate.
  uint64_t sequence = 0;               // For the next request.
  uint32_t remaining_count = 0;        // Of the records that did not fit.
  // The replica has the requested seal, no lease and no lost key in the slot, and `remaining_count` is 0.
  bool is_witness = false;
  Version gate_version;
  Clock horizon = 0;                               // The higher of the replica's and that of its gate.
  Clock clock = 0;                                 // For SlotGate::handover_clock.
  std::vector<AnnouncedUnlink> announced_unlinks;  // All of the slot.
};

// Returns the records that were stored after those of the reply with `sequence`, so it can be repeated.
struct PollTrackerRequest {
  using Reply = PollTrackerReply;
  Slot slot = 0;
  TrackerId tracker_id = 0;
  uint64_t sequence = 0;            // 0 in the first request.
  std::optional<uint64_t> seal_id;  // Asks the replica to be a witness of this seal of the tracker's move.
};

// Shortens the slot's further leases of all kinds, so that they end within `delay_nanoseconds`. The replica
// then grants none for `hold_nanoseconds`, or until its gate is aborted. The reply is the time in nanoseconds
// until the last lease that it has granted so far ends. Fails as StartTrackerRequest does.
struct SetLeaseDeadlineRequest {
  using Reply = int64_t;
  Slot slot = 0;
  MoveId move_id = 0;
  int64_t delay_nanoseconds = 0;  // Both are at most kMaxLeaseDeadline.
  int64_t hold_nanoseconds = 0;
};

inline constexpr Duration kMaxLeaseDeadline = std::chrono::minutes(1);

// Is idempotent, and two replicas of the destination must have stored it before the commit. A replica fails
// with Status::kBusy while it lacks one of the guards, and with Status::kStaleMove unless its gate is
// kImporting with this `move_id`.
struct ImportSlotStateRequest {
  using Reply = bool;  // Always true.
  Slot slot = 0;
  MoveId move_id = 0;
  // The merged ScanRow::shard_changes of imported guards that are not tombstones. The stamps of later changes
  // travel in their entries. Both lists have at most kMaxBatchCount elements.
  std::vector<ShardChanges> shards;
  std::vector<AnnouncedUnlink> announced_unlinks;  // Those of both witnesses.
};

}  // namespace mendfs
