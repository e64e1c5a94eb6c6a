// Brings the slots of the replica's set to their target sets. All of its work follows from the stored gates
// and the layout, so it resumes after any crash. Without work it runs no timer and sends no request.
#pragma once

#include <map>
#include <set>
#include <string>

#include "server/heal/moves/grace_periods.h"
#include "server/heal/moves/move_context.h"
#include "server/heal/moves/seal_resolver.h"
#include "server/heal/moves/slot_move.h"
#include "server/heal/moves/slot_releaser.h"

namespace mendfs {

class SlotMover {
 public:
  explicit SlotMover(HealContext& heal) : context_(heal) {}

  // Every replica resolves seals, and only that at kMoverReplicaIndex does the rest. REQUIRES: the replica
  // has been admitted.
  Task<> Run();
  MoveStatus GetStatus();
  MoveContext& GetContext() { return context_; }

 private:
  struct RunningMove {
    size_t destination_index = 0;
    bool is_copying_large_slot = false;
    MoveProgress progress;
  };

  struct Failure {
    std::string reason;
    int count = 0;
    TimePoint retry_time;
  };

  bool IsMover() const;
  void HandleGateChange(Slot slot);
  void ClassifySlot(Slot slot);
  // Classifies all slots if the layout has changed.
  void ApplyLayout();
  Task<> FollowLayout();
  bool MustCancelImport(Slot slot);
  Task<> CancelImports();
  Task<> StartMoves();
  bool MayStartMove(Slot slot);
  // Raises the destination's epoch to that of the own set.
  Task<Result<>> PrepareDestination(size_t destination_index);
  Task<bool> IsLargeSlot(Slot slot);
  // The moves that wait for another set or for the end of a pause do not count.
  size_t CountActiveMoves(bool counts_only_large_slots) const;
  Task<> RunMove(Slot slot, RunningMove& move);
  void UpdateMovingTime();
  std::string GetBlockedReason(Slot slot);

  MoveContext context_;
  SealResolver resolver_{context_};
  SlotReleaser releaser_{context_};
  GracePeriodExpiry grace_period_expiry_{context_};
  uint64_t layout_version_ = 0;
  std::set<Slot> slots_to_move_;
  std::set<Slot> importing_slots_;
  std::set<Slot> large_slots_;  // Of slots_to_move_.
  std::map<Slot, RunningMove> running_moves_;
  std::map<Slot, Failure> failures_;
  TimePoint moving_time_;  // Up to which MoveStatus::moving_nanoseconds has been counted.
  Signal work_added_{context_.scheduler};
  Signal move_advanced_{context_.scheduler};
  TaskScope tasks_;
};

}  // namespace mendfs
