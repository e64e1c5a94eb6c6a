#include "server/node.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "heal/table_repair.h"
#include "rpc/call.h"
#include "server/damaged_store.h"
#include "server/server.h"
#include "server/store_owner.h"

namespace mendfs {
namespace {

// Damage that keeps appearing during one run of the server calls for a new store.
constexpr int kMaxSalvageCount = 8;

const std::string& GetListenAddress(const NodeOptions& options) {
  return options.listen_address.empty() ? options.GetAdvertisedAddress() : options.listen_address;
}

std::vector<RowKey> ListLostBlobRows(std::string_view blob_key) {
  std::vector<RowKey> rows;
  RecordTable::ListRows(GetInodeKeyOfBlob(blob_key), KeyAccess::kChange, rows);
  return rows;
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
  Server* running_server = nullptr;
  const auto handle_lost_blob = [&](std::string_view blob_key) {
    const Key key = GetInodeKeyOfBlob(blob_key);
    spdlog::warn("a blob of {} is damaged, and will be copied from a peer", FormatKey(key));
    // A running server's table also has state in memory, which the mark must update.
    if (running_server != nullptr) {
      running_server->MarkDamagedFile(key, GetBlobId(blob_key).size);
    } else {
      AuditTable(scheduler, *open_store).Mark(key, GetBlobId(blob_key).size, false);
    }
  };
  const Result<std::unique_ptr<Store>> store = co_await OpenStore(
      scheduler, disk, options.store,
      {handle_lost_blob, [&](const Error& error) { interrupt(error, true); }, ListLostBlobRows});
  if (!store) co_return Interruption{store.error()};
  open_store = store->get();
  Result<ReplicaMetadata> metadata = LoadMetadata(**store, options.cluster_map, options.server_index);
  if (!metadata) co_return Interruption{metadata.error()};
  UpgradeFormat(**store, *metadata);
  co_await SaveOwnerLabel(disk, options);
  if (const Result<> repaired =
          co_await RepairTables(scheduler, **store, options.server_index % kReplicaCount);
      !repaired)
    co_return Interruption{repaired.error()};
  if (interruption) co_return *interruption;

  auto server = std::make_unique<Server>(scheduler, network, **store, options, std::move(*metadata),
                                         [&](Error error) { interrupt(std::move(error), false); });
  running_server = server.get();
  if (const Result<> started = server->Start(network, GetListenAddress(options), options.MakeIdentity());
      !started)
    co_return Interruption{started.error()};
  spdlog::info("server {} listens on {}", options.server_index, GetListenAddress(options));
  const auto wait_for_shutdown = [&]() -> Task<> {
    co_await shutdown->Wait();
    interrupt({ECANCELED}, false);
  };
  TaskScope tasks;
  tasks.Spawn(DeleteOldStoresWhenRedundant(scheduler, network, disk, options, *server));
  if (shutdown != nullptr) tasks.Spawn(wait_for_shutdown());
  while (!interruption) co_await interrupted.Wait();
  tasks.CancelAll();
  running_server = nullptr;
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
  for (int salvage_count = 0;;) {
    auto [error, is_store_failure] = co_await ServeStore(scheduler, network, disk, options, shutdown);
    if (error.code == EUCLEAN && salvage_count++ < kMaxSalvageCount) {
      spdlog::error("the store is corrupt: {}", FormatError(error));
      const Result<> salvaged = co_await SalvageStore(disk, options);
      if (salvaged) continue;
      if (salvaged.error().code != EUCLEAN)
        std::tie(error, is_store_failure) = std::pair(salvaged.error(), true);
    }
    if (error.code == EUCLEAN || error.code == ESTALE) {
      if (const Result<> owner = co_await CheckOwnerOfUnusableStore(disk, options); !owner)
        co_return owner.error();
      CountBranch("store replaced");
      salvage_count = 0;
      spdlog::error("the store is unusable, and will be rebuilt once both peers vote: {}",
                    FormatError(error));
      Result<> result = co_await WaitForVotingPeers(scheduler, network, options);
      if (result) result = co_await SetStoreAside(disk);
      if (!result) co_return result.error();
    } else if (is_store_failure || error.code == ENOSPC) {
      CountBranch(error.code == ENOSPC ? "store reopened on a full disk"
                                       : "store reopened after an I/O error");
      spdlog::error("the store has failed, and will be recovered from its log: {}", FormatError(error));
      co_await scheduler.Sleep(options.timing.round_timeout);
    } else {
      co_return error;
    }
  }
}

}  // namespace mendfs
