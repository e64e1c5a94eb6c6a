#include "server/node.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/server.h"
#include "server/store_owner.h"

namespace mendfs {
namespace {

const std::string& GetListenAddress(const NodeOptions& options) {
  return options.listen_address.empty() ? options.GetAdvertisedAddress() : options.listen_address;
}

// A store that was set aside may hold the only copy of a blob, until every blob has been copied again.
Task<> DeleteOldStoresWhenHealed(Scheduler& scheduler, Disk& disk, Store& store, Server& server,
                                 Duration interval) {
  const auto is_healed = [&] {
    return server.GetStatus().state == ReplicaState::kVoting && store.GetRowCount(Table::kAudits) == 0;
  };
  while (!is_healed() && store.GetSpaceLevel() == SpaceLevel::kAvailable) co_await scheduler.Sleep(interval);
  if (const Result<> result = co_await DeleteSetAsideStores(disk); !result) {
    spdlog::warn("cannot delete the store that was set aside: {}", FormatError(result.error()));
  }
}

struct Interruption {
  Error error;
  bool is_store_failure = false;
};

Task<Interruption> ServeStore(Scheduler& scheduler, Network& network, Disk& disk, const NodeOptions& options,
                              Signal* shutdown) {
  std::optional<Interruption> interruption;
  Signal interrupted(scheduler);
  const auto interrupt = [&](Error error, bool is_store_failure) {
    if (!interruption) interruption = {std::move(error), is_store_failure};
    interrupted.NotifyAll();
  };
  Store* open_store = nullptr;
  const auto handle_lost_blob = [&](std::string_view blob_key) {
    spdlog::warn("a blob of {} is damaged, and will be copied from a peer",
                 FormatKey(GetInodeKeyOfBlob(blob_key)));
    AuditTable(scheduler, *open_store).Mark(GetInodeKeyOfBlob(blob_key), GetBlobId(blob_key).size, false);
  };
  const Result<std::unique_ptr<Store>> store =
      co_await OpenStore(scheduler, disk, options.store,
                         {handle_lost_blob, [&](const Error& error) { interrupt(error, true); }});
  if (!store) co_return Interruption{store.error()};
  open_store = store->get();
  Result<ReplicaMetadata> metadata = LoadMetadata(**store, options.cluster_map, options.server_index);
  if (!metadata) co_return Interruption{metadata.error()};
  co_await SaveOwnerLabel(disk, options);

  auto server = std::make_unique<Server>(scheduler, network, **store, options, std::move(*metadata),
                                         [&](Error error) { interrupt(std::move(error), false); });
  if (const Result<> started = server->Start(network, GetListenAddress(options), options.MakeIdentity());
      !started)
    co_return Interruption{started.error()};
  spdlog::info("server {} listens on {}", options.server_index, GetListenAddress(options));
  const auto wait_for_shutdown = [&]() -> Task<> {
    co_await shutdown->Wait();
    interrupt({ECANCELED}, false);
  };
  TaskScope tasks;
  tasks.Spawn(
      DeleteOldStoresWhenHealed(scheduler, disk, **store, *server, options.timing.server_settle_delay));
  if (shutdown != nullptr) tasks.Spawn(wait_for_shutdown());
  while (!interruption) co_await interrupted.Wait();
  tasks.CancelAll();
  server.reset();
  if (interruption->error.code == ECANCELED) co_await (*store)->SealLog();
  co_return *interruption;
}

// A rebuild needs both peers, or a sole survivor that precedes this server. Until then, the unusable store
// may be the best copy left, as after a whole cluster was copied, so it stays in place and the server only
// reports its state.
Task<Result<>> WaitForVotingPeers(Scheduler& scheduler, Network& network, const NodeOptions& options) {
  RpcServer rpc_server([&](const Caller& caller, const Request& request) {
    const bool asks_status = std::holds_alternative<StatusRequest>(request);
    rpc_server.SendReply(caller, {},
                         asks_status ? Outcome<ServerStatus>() : tl::unexpected(Status::kRebuilding));
  });
  CO_RETURN_IF_ERROR(rpc_server.Listen(network, GetListenAddress(options), options.MakeIdentity()));
  ClusterClient cluster(scheduler, network, options.cluster_map, options.timing);
  ReplicaSet& set = cluster.GetSet(options.server_index / kReplicaCount);
  while (true) {
    Call call(set, PingRequest{});
    if (co_await call.GatherQuorum({.initial_count = kReplicaCount})) co_return {};
    const size_t previous_index = GetPeerServerIndexes(options.server_index)[1] % kReplicaCount;
    const Outcome<ServerStatus> status = co_await CallReplica(set, previous_index, StatusRequest{});
    if (status && status->is_sole_survivor) co_return {};
    co_await scheduler.Sleep(options.timing.digest_interval);
  }
}

}  // namespace

Task<Error> RunNode(Scheduler& scheduler, Network& network, Disk& disk, NodeOptions options,
                    Signal* shutdown) {
  if (const Result<> owner = co_await CheckOwnerLabels(disk, options); !owner) co_return owner.error();
  while (true) {
    const auto [error, is_store_failure] = co_await ServeStore(scheduler, network, disk, options, shutdown);
    if (error.code == EUCLEAN || error.code == ESTALE) {
      if (const Result<> owner = co_await CheckOwnerOfUnusableStore(disk, options); !owner)
        co_return owner.error();
      CountBranch("store replaced");
      spdlog::error("the store is unusable, and will be rebuilt once both peers vote: {}",
                    FormatError(error));
      Result<> result = co_await WaitForVotingPeers(scheduler, network, options);
      if (result) result = co_await SetStoreAside(disk);
      if (!result) co_return result.error();
    } else if (is_store_failure || error.code == ENOSPC) {
      CountBranch("store reopened after an I/O error");
      spdlog::error("the store has failed, and will be recovered from its log: {}", FormatError(error));
      co_await scheduler.Sleep(options.timing.round_timeout);
    } else {
      co_return error;
    }
  }
}

}  // namespace mendfs
