#include "server/damaged_store.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "heal/table_repair.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// The records come first, because a peer misses only the blobs of the records that it holds.
Task<bool> DoPeersHaveAllBlobs(Scheduler& scheduler, Network& network, const NodeOptions& options,
                               const ServerStatus& status) {
  ClusterClient cluster(scheduler, network, options.cluster_map, options.timing);
  ReplicaSet& set = cluster.GetSet(status.member_index / kReplicaCount);
  const auto replica_index = static_cast<uint8_t>(status.member_index % kReplicaCount);
  set.MergeMembership(status.membership);
  for (const HealStage stage : {HealStage::kRecords, HealStage::kBlobs}) {
    for (const size_t peer_index : GetPeerServerIndexes(replica_index)) {
      if (!co_await CallReplica(set, peer_index, HealBarrierRequest{stage, replica_index})) co_return false;
    }
  }
  co_return true;
}

}  // namespace

Task<Result<>> SalvageStore(Disk& disk, const NodeOptions& options) {
  const Result<uint64_t> lost_count = co_await SalvageIndex(disk, options.store, MakeSalvageHints());
  if (!lost_count) {
    spdlog::error("cannot salvage the index: {}", FormatError(lost_count.error()));
    co_return HasErrorCode(lost_count, ENOSPC) ? MakeError(EUCLEAN) : tl::unexpected(lost_count.error());
  }
  CountBranch("index salvaged");
  spdlog::warn("the index was rewritten without {} unreadable rows, which will be restored", *lost_count);
  co_return {};
}

Task<> DeleteOldStoresWhenRedundant(Scheduler& scheduler, Network& network, Disk& disk,
                                    const NodeOptions& options, Server& server) {
  while (true) {
    const ServerStatus status = server.GetStatus();
    if (status.state == ReplicaState::kVoting && status.audit_count == 0 && status.lost_key_count == 0) break;
    if (status.is_full && co_await DoPeersHaveAllBlobs(scheduler, network, options, status)) break;
    co_await scheduler.Sleep(options.timing.server_settle_delay);
  }
  if (const Result<> result = co_await DeleteSetAsideStores(disk); !result) {
    spdlog::warn("cannot delete the store that was set aside: {}", FormatError(result.error()));
  }
}

}  // namespace mendfs
