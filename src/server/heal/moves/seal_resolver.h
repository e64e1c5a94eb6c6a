// Ends the seals that a mover has not ended in time, so that no client waits for a dead or slow mover.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/heal/moves/move_context.h"

namespace mendfs {

class SealResolver {
 public:
  explicit SealResolver(MoveContext& context) : context_(context) {}

  // Must be called for each stored gate at the start, and after each change.
  void WatchGate(Slot slot);

 private:
  Task<> ResolveWhileSealed(Slot slot);
  Duration GetResolutionDelay(const SlotGate& gate) const;

  MoveContext& context_;
  absl::flat_hash_set<Slot> watched_slots_;
  TaskScope tasks_;
};

}  // namespace mendfs
