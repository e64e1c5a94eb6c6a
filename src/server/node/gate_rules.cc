#include "server/node/gate_rules.h"

namespace mendfs {
namespace {

// The caller must get the refusal before its round times out, to treat the slot as in an outage.
constexpr int kParkTimeoutDivisor = 4;

}  // namespace

GateVerdict CheckGates(const SlotGates& gates, const GatedRequest& request) {
  GateVerdict verdict;
  for (const Slot slot : request.slots) {
    const Status status = gates.CheckSlot(slot, request.flags, request.rule);
    if (status == Status::kOk || (request.is_only_redirected && status != Status::kWrongSet)) continue;
    verdict = {status, slot};
    if (status != Status::kPending) break;
  }
  return verdict;
}

// The resolver ends a seal long before the timeout, unless the set has no quorum. The opening of a
// destination follows its commit closely, and a request that does not see it has an outdated map.
Task<GateVerdict> WaitForGates(Replica& replica, const GatedRequest& request) {
  CountBranch("request parked at a gate");
  const TimePoint start_time = replica.scheduler.GetTime();
  while (true) {
    const GateVerdict verdict = CheckGates(replica.gates, request);
    if (verdict.status != Status::kPending) co_return verdict;
    const bool is_importing = replica.gates.IsForeign(verdict.slot);
    const TimePoint deadline =
        start_time +
        (is_importing ? replica.timing.lock_duration : replica.timing.round_timeout / kParkTimeoutDivisor);
    if (replica.scheduler.GetTime() >= deadline)
      co_return GateVerdict{is_importing ? Status::kWrongSet : Status::kBusy, verdict.slot};
    co_await replica.gates.WaitForChange(deadline);
  }
}

uint64_t CountGateChanges(const SlotGates& gates, const GatedRequest& request) {
  uint64_t change_count = 0;
  for (const Slot slot : request.slots) {
    if (const StoredGate* stored = gates.Find(slot)) change_count += stored->change_count;
  }
  return change_count;
}

}  // namespace mendfs
