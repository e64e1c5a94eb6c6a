#include "server/heal/records/peer_reconciliation.h"

#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "protocol/scan_merge.h"
#include "register/quorum_scan.h"
#include "rpc/call.h"
#include "server/heal/records/unreadable_versions.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentRewrites = 16;

// Without this replica's vote, the rewrite reaches both peers.
Task<> RepairKey(HealContext& context, Key key) {
  CountBranch("starting replica repairs a key of its peers");
  const Timing& timing = context.replica.timing;
  Signal repair_finished(context.scheduler);
  const auto repeat_repair = [&]() -> Task<> {
    while (!co_await context.GetSession().proposer.Repair(key))
      co_await context.scheduler.Sleep(timing.digest_interval);
    repair_finished.NotifyAll();
  };
  TaskScope repair;
  repair.Spawn(repeat_repair());
  while (!repair.IsEmpty() &&
         !co_await repair_finished.Wait(context.scheduler.GetTime() + timing.quorum_timeout)) {
    if (co_await MarkLostIfUnreadable(context, key)) co_return;
  }
}

// The replica may also have lost its vote for a membership that the peer has accepted.
Task<> WaitForMembershipDecision(HealContext& context, size_t peer_index) {
  while (true) {
    // The lowest proposal number changes no vote.
    const Outcome<ProposeMembershipReply> reply = co_await CallReplica(
        context.GetPeers(), peer_index, ProposeMembershipRequest{context.replica.identity.GetEpoch()});
    if (reply && !reply->vote.accepted) co_return;
    co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
  }
}

}  // namespace

Task<> ReconcilePeers(HealContext& context) {
  spdlog::warn("the peers fail to bring each other up to date; comparing all of their records");
  RecordTable& records = context.replica.records;
  TaskGroup repairs(context.scheduler);
  for (std::optional<Key> begin = Key(); begin;) {
    const auto replies = co_await ScanQuorum(context.GetPeers(), {.begin = *begin});
    if (!replies) {
      co_await context.scheduler.Sleep(context.replica.timing.digest_interval);
      continue;
    }
    const MergedScan merged = MergeScans((*replies)[0], (*replies)[1]);
    for (const ScanRowPair& pair : merged.pairs) {
      if (pair.IsAgreed() || !context.IsInOwnSet(pair.GetKey())) continue;
      const Version local_version = records.LoadRecord(pair.GetKey()).version;
      const auto is_newer = [&](const ScanRow* row) {
        return row != nullptr && row->record.version > local_version;
      };
      if (!is_newer(pair.first) && !is_newer(pair.second)) continue;
      co_await repairs.WaitUntilBelow(kMaxConcurrentRewrites);
      repairs.Spawn(RepairKey(context, pair.GetKey()));
    }
    begin = merged.next_key;
  }
  co_await repairs.WaitForAll();
  for (const size_t peer_index : context.replica.identity.GetPeerIndexes())
    co_await WaitForMembershipDecision(context, peer_index);
  context.ObservePeerClocks();
}

}  // namespace mendfs
