// Releases the slots that have left the replica's set: erases their rows once the destination has three
// copies, and lets the destination delete orphans once no client reports an open file of the slot here any
// more.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "server/heal/moves/move_context.h"

namespace mendfs {

// Answers ListClosedSlotsRequest.
std::vector<Slot> ListClosedSlots(const HealContext& context, std::vector<Slot> slots);

class SlotReleaser {
 public:
  explicit SlotReleaser(MoveContext& context) : context_(context) {}

  // Must be called for each stored gate at the start, and after each change.
  void WatchGate(Slot slot);
  // Returns an empty string unless the last step of the slot's release has failed.
  std::string GetBlockedReason(Slot slot) const;

 private:
  struct Release {
    MoveIdentity move;  // The destination of a cancelled import is its source.
    bool is_cancelled_import = false;
    bool is_erased = false;
    bool has_grace_period = false;
    std::string blocked_reason;
  };
  using Releases = std::vector<std::shared_ptr<Release>>;

  // Runs while a slot that has moved to that set needs a release.
  Task<> ReleaseSlotsOfSet(size_t destination_index);
  Task<> EndGracePeriods(size_t destination_index, Releases releases);
  Task<> EraseSlots(size_t destination_index, Releases releases);
  Task<> EraseSlot(std::shared_ptr<Release> release);

  MoveContext& context_;
  std::map<Slot, std::shared_ptr<Release>> releases_;
  std::set<size_t> active_destinations_;
  TaskScope tasks_;
};

}  // namespace mendfs
