// The register by which a set admits or refuses the requests for one slot.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/unknown_fields.h"
#include "cluster/cluster_map.h"
#include "cluster/logical_clock.h"
#include "cluster/slot_map.h"
#include "mendfs/types.h"

namespace mendfs {

// The values are stored.
enum class GateState : uint8_t {
  kOwned = 0,      // Serves ordinary requests.
  kSealed = 1,     // This state and the next two park them.
  kAborted = 2,    // kOwned follows once this state is chosen.
  kCommitted = 3,  // The move can no longer be aborted.
  kMoved = 4,      // Redirects them. Admits the imports of `move_id` that store tombstones.
  kImporting = 5,  // Parks them briefly, and then redirects them. Admits the imports of `move_id`.
};

// Each set has its own gate for a slot, which is never leased, imported or deleted. A replica acts on the
// value that it has stored, chosen or not.
struct SlotGate {
  GateState state = GateState::kOwned;
  MoveId move_id = 0;
  uint64_t seal_id = 0;  // Different for each seal, and not 0.
  // The source of a kImporting gate, and otherwise the destination of the latest move.
  uint32_t other_set_index = 0;
  // The commit sets the next two from the witnesses' replies, and the destination's kOwned gate copies them.
  Clock horizon = 0;         // At or above the history of every tombstone that an earlier owner has dropped.
  Clock handover_clock = 0;  // At or above every ballot and observation of an earlier owner.
  // The set may lack the reports of the slot's open files, so it deletes no orphan. See MayLackReport.
  bool keeps_orphans = false;
  bool needs_release = false;            // A kMoved set may still hold records of the slot.
  int64_t seal_timeout_nanoseconds = 0;  // After this long, the set's replicas abort or finish the seal.
  MoveId arrival_move_id = 0;            // The latest move that has brought the slot to this set.
  // The latest `move_id` under which the set has begun to erase its records. It precedes the first tombstone.
  MoveId erased_move_id = 0;
  // If `kept_files_move_id` is `arrival_move_id`, the source has reports of no other files. Ascending.
  std::vector<FileId> kept_file_ids;
  MoveId kept_files_move_id = 0;
  UnknownFields unknown_fields;

  // The gate of a set that has no record of it.
  static SlotGate MakeInitial(Slot slot, size_t set_index, size_t initial_set_count) {
    const auto owner_index = static_cast<uint32_t>(slot % initial_set_count);
    if (owner_index == set_index) return {};
    return {.state = GateState::kMoved, .other_set_index = owner_index};
  }

  bool IsForeign() const { return state == GateState::kMoved || state == GateState::kImporting; }
  bool HasKeptFileIds() const { return kept_files_move_id != 0 && kept_files_move_id == arrival_move_id; }
  // A client may have reported the file only to the slot's previous set.
  bool MayLackReport(FileId file_id) const {
    return keeps_orphans && (!HasKeptFileIds() || std::ranges::binary_search(kept_file_ids, file_id));
  }
  // What the gate of the set `set_index` proves, chosen or not.
  std::optional<SlotLocation> FindLocation(Slot slot, size_t set_index) const {
    if (state == GateState::kMoved) return SlotLocation{slot, other_set_index, move_id};
    if (state != GateState::kImporting)
      return SlotLocation{slot, static_cast<uint32_t>(set_index), arrival_move_id};
    return move_id > 0 ? std::optional(SlotLocation{slot, other_set_index, move_id - 1}) : std::nullopt;
  }
};

}  // namespace mendfs
