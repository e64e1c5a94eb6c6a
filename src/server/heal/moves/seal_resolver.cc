#include "server/heal/moves/seal_resolver.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "server/heal/moves/gate_changes.h"

namespace mendfs {
namespace {

bool ParksRequests(const SlotGate& gate) { return gate.state != GateState::kOwned && !gate.IsForeign(); }

}  // namespace

void SealResolver::WatchGate(Slot slot) {
  if (ParksRequests(context_.heal.replica.gates.Get(slot)) && watched_slots_.insert(slot).second)
    tasks_.Spawn(ResolveWhileSealed(slot));
}

// The replicas take turns, and the mover's is the last.
Duration SealResolver::GetResolutionDelay(const SlotGate& gate) const {
  const Timing& timing = context_.timing;
  const auto replica_index = static_cast<int>(context_.heal.replica.identity.GetReplicaIndex());
  return std::clamp(Duration(gate.seal_timeout_nanoseconds), Duration::zero(), timing.GetMaxSealTimeout()) +
         replica_index * timing.GetResolverStagger();
}

Task<> SealResolver::ResolveWhileSealed(Slot slot) {
  Scheduler& scheduler = context_.scheduler;
  const SlotGates& gates = context_.heal.replica.gates;
  co_await scheduler.SwitchPriority(TaskPriority::kForeground);
  Duration retry_delay = context_.timing.lock_duration;
  while (ParksRequests(gates.Get(slot))) {
    const StoredGate stored = *gates.Find(slot);
    if (const TimePoint due_time = stored.change_time + GetResolutionDelay(stored.gate);
        scheduler.GetTime() < due_time) {
      // The next seal may have a shorter timeout.
      co_await scheduler.SleepUntil(std::min(due_time, scheduler.GetTime() + context_.timing.lock_duration));
      retry_delay = context_.timing.lock_duration;
      continue;
    }
    CountBranch("seal resolved without its mover");
    const Result<> result = co_await ResolveSeal(context_, slot, stored.gate.seal_id);
    co_await scheduler.Sleep(retry_delay);
    retry_delay = std::min(2 * retry_delay, context_.timing.reconnect_interval);
    // This replica has an unchosen gate, or has missed its successor.
    if (result && gates.Find(slot)->version == stored.version)
      std::ignore = co_await context_.GetRegisters(context_.GetOwnSetIndex()).Repair(MakeSlotGateKey(slot));
  }
  watched_slots_.erase(slot);
}

}  // namespace mendfs
