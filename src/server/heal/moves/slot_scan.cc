#include "server/heal/moves/slot_scan.h"

#include "rpc/call.h"

namespace mendfs {

Task<Result<>> ScanSlotOfReplica(ReplicaSet& set, size_t replica_index, Slot slot, RequestFlags flags,
                                 absl::FunctionRef<void(ScanRow&)> visit) {
  Scheduler& scheduler = set.GetCluster().scheduler;
  const Timing& timing = set.GetTiming();
  const TimePoint gate_deadline = scheduler.GetTime() + timing.round_timeout;
  Duration retry_delay = timing.third_replica_delay;
  ScanRequest request{
      .begin = MakeSlotPrefix(slot), .end = MakeSlotPrefix(slot + 1), .lists_lost_keys = true};
  while (true) {
    Outcome<ScanReply> page =
        co_await CallReplica(set, replica_index, request, scheduler.GetTime() + timing.quorum_timeout,
                             /*needs_responsive=*/false, flags);
    if (!page && page.error() == Status::kStaleMove && scheduler.GetTime() < gate_deadline) {
      co_await scheduler.Sleep(std::exchange(retry_delay, 2 * retry_delay + timing.vote_hedge_delay));
      continue;
    }
    if (!page || !page->lost_keys.empty()) {
      co_return MakeError(EAGAIN, "the scan of replica {} of set {} has failed", replica_index,
                          set.GetIndex());
    }
    for (ScanRow& row : page->rows) {
      set.GetCluster().clock.Observe(row.record.version.ballot.clock);
      if (GetKind(row.key) != KeyKind::kSlotGate) visit(row);
    }
    if (!page->next_key) co_return {};
    request.begin = std::move(*page->next_key);
    co_await scheduler.YieldIfStepOver();
  }
}

}  // namespace mendfs
