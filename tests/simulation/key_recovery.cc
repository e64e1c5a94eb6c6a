#include "simulation/key_recovery.h"

#include <algorithm>

#include "rpc/call.h"
#include "server/node/offline_changes.h"
#include "server/replica/lost_keys.h"
#include "tools/admin/repair_tree.h"
#include "tools/admin/server_statuses.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

// Returns none if the list is unreadable or incomplete.
Task<std::vector<LostKey>> ListLostKeys(Scheduler& scheduler, SimulatedServer& server) {
  SimulatedDisk disk(/*seed=*/0);
  disk.RestoreSnapshot(server.disk.TakeSnapshot(), SimulatedDisk::RestoreMode::kBlockLevel);
  disk.Attach(scheduler);
  const auto store = co_await OpenStore(scheduler, disk, server.GetOptions().store, {});
  if (!store) co_return {};
  const LostKeys lost_keys(**store);
  co_return lost_keys.GetUnlistedRanges().empty() ? lost_keys.List() : std::vector<LostKey>();
}

Task<bool> LacksUndecidedBlob(ReplicaSet& set, size_t replica_index, const Key& key) {
  const ReadRequest read{.key = key};
  const Outcome<ReadReply> reply = co_await CallReplica(set, replica_index, read);
  if (!reply || reply->is_chosen || !reply->record.version.HasRecord()) co_return false;
  const Value value = DecodeValue(key, reply->record.value).value();
  FetchBlobsRequest fetch;
  for (const BlobId& id : value.new_blobs) fetch.prefixes.push_back(MakeBlobPrefix(key, id));
  const auto blobs = co_await CallReplica(set, replica_index, fetch);
  co_return blobs&& std::ranges::any_of(*blobs, [](const auto& blob) { return !blob; });
}

// REQUIRES: the server is stopped.
Task<Result<>> AcceptLostKeys(SimulatedServer& server) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Store> store,
                      co_await OpenStore(server.host, server.disk, server.GetOptions().store, {}));
  CO_RETURN_IF_ERROR(AcceptKeyLoss(*store, server.GetOptions()));
  co_await store->SealLog();
  co_return {};
}

Task<> RunRepair(SimulatedClient& administrator, Result<>& verdict) {
  Session& session = administrator.GetSession();
  const TreeRepairOptions options{.report_problem = [&](const std::string& path, std::string_view problem) {
    verdict = MakeError(EUCLEAN, "repair: {}: {}", path, problem);
  }};
  while (!co_await RepairTree(session, options))
    co_await administrator.host.Sleep(session.cluster.timing.round_timeout);
}

}  // namespace

Task<bool> AreAllLostKeysDamaged(SimulatedClient& administrator, SimulatedServer& server) {
  const std::vector<LostKey> lost_keys = co_await ListLostKeys(administrator.host, server);
  for (const LostKey& lost : lost_keys) {
    if (std::ranges::count(lost.holders, true) == 0) co_return false;
    ReplicaSet& set = administrator.GetSession().cluster.GetSetOfKey(lost.key);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (!lost.holders.at(index)) continue;
      if (!co_await LacksUndecidedBlob(set, index, lost.key)) co_return false;
    }
  }
  co_return !lost_keys.empty();
}

Task<> RecoverLostKeys(SimulatedClient& administrator, SimulatedServer& server, Result<>& verdict) {
  co_await server.ShutDown();
  const Result<> accepted = co_await AcceptLostKeys(server);
  server.Start();
  if (!accepted) {
    verdict = accepted;
    co_return;
  }
  Session& session = administrator.GetSession();
  const auto is_voting = [&](const ServerReport& member) {
    return member.server_index == server.GetOptions().server_index && member.status &&
           member.status->state == ReplicaState::kVoting;
  };
  // `repair` sees the mark only then.
  while (std::ranges::none_of(co_await GetServerStatuses(session), is_voting))
    co_await administrator.host.Sleep(session.cluster.timing.round_timeout);
  co_await RunRepair(administrator, verdict);
}

Task<> RepairAfterHeal(SimulatedClient& administrator, Result<>& verdict) {
  verdict = co_await WaitForHeal(administrator.GetSession());
  if (verdict) co_await RunRepair(administrator, verdict);
}

}  // namespace mendfs
