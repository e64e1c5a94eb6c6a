#include "server/node/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "client/health/cluster_survey.h"
#include "cluster/layout.h"
#include "server/heal/records/table_repair.h"
#include "server/node/damaged_store.h"
#include "server/node/server.h"
#include "server/node/standby.h"
#include "server/node/store_owner.h"
#include "server/node/stored_layout.h"
#include "server/replica/stored_feature_levels.h"
#include "server/storage/damage.h"

namespace mendfs {
namespace {

// Damage that keeps appearing during one run of the server calls for a new store.
constexpr int kMaxSalvageCount = 8;

// A disk counts as dead once its store has failed this often, each time within Timing::operation_timeout.
constexpr int kDeadDiskFailureCount = 3;

// A shutdown waits for one write this many times as long as a voter does.
constexpr int kSealStallFactor = 5;

std::vector<RowKey> ListLostBlobRows(std::string_view blob_key) {
  std::vector<RowKey> rows;
  RecordTable::ListRows(GetInodeKeyOfBlob(blob_key), KeyAccess::kChange, rows);
  return rows;
}

struct Interruption {
  Error error;
  bool is_store_failure = false;
  bool is_shutdown = false;
};

Error MakeUnsealedError(const Error& cause) {
  return {cause.code,
          "the log is not sealed, so this server will need both peers after a reboot: " + FormatError(cause)};
}

// Opens the store and serves it in one role, until something needs the store closed.
class StoreService {
 public:
  StoreService(Scheduler& scheduler, Network& network, Disk& disk, NodeOptions& options)
      : scheduler_(scheduler), network_(network), disk_(disk), options_(options) {}

  Task<Interruption> Run(ShutdownRequest* shutdown) {
    Result<ReplicaMetadata> metadata = co_await Open();
    if (!metadata) co_return Interruption{metadata.error()};
    if (interruption_) co_return *interruption_;
    if (!metadata->IsMember()) {
      tasks_.Spawn(ServeStandby(std::move(*metadata)));
    } else if (const Result<> started = StartMember(std::move(*metadata)); !started) {
      co_return Interruption{started.error()};
    }
    if (shutdown != nullptr) tasks_.Spawn(WaitForShutdown(*shutdown));
    while (!interruption_) co_await interrupted_.Wait();
    tasks_.CancelAll();
    server_.reset();
    if (interruption_->error.code != ECANCELED) co_return *interruption_;
    co_return Interruption{.error = co_await SealLog(), .is_shutdown = true};
  }

 private:
  void Interrupt(Error error, bool is_store_failure) {
    if (!interruption_) interruption_ = {std::move(error), is_store_failure};
    interrupted_.NotifyAll();
  }

  Task<> WaitForShutdown(ShutdownRequest& shutdown) {
    co_await shutdown.WaitUntilRequested();
    if (server_ != nullptr) co_await server_->NameWitnesses();
    Interrupt({ECANCELED}, false);
  }

  // Waits as long as the disk completes writes. Returns ECANCELED once the log is sealed.
  Task<Error> SealLog() {
    interruption_.reset();
    const auto seal_log = [this]() -> Task<> {
      co_await store_->SealLog();
      Interrupt({ECANCELED}, false);
    };
    TaskScope seal;
    seal.Spawn(seal_log());
    const Duration timeout = kSealStallFactor * options_.timing.disk_stall_timeout;
    while (!interruption_) {
      if (store_->GetSyncLatency().pending >= timeout) {
        co_return MakeUnsealedError(
            {ETIMEDOUT, fmt::format("the disk has completed no write for {} s", timeout / 1s)});
      }
      co_await interrupted_.Wait(scheduler_.GetTime() + options_.timing.digest_interval);
    }
    co_return interruption_->is_store_failure ? MakeUnsealedError(interruption_->error)
                                              : interruption_->error;
  }

  void HandleLostBlob(std::string_view blob_key, uint32_t size) {
    const Key key = GetInodeKeyOfBlob(blob_key);
    spdlog::warn("a blob of {} is damaged, and will be copied from a peer", FormatKey(key));
    // A running server's table also has state in memory, which the mark must update.
    if (server_ != nullptr) {
      server_->MarkDamagedFile(key, size);
    } else {
      AuditTable(scheduler_, *store_).Mark(key, size, false);
    }
  }

  Result<> ApplyStoredLayout(const ReplicaMetadata& metadata) {
    ClusterMap& map = options_.cluster_map;
    RETURN_IF_ERROR(ApplyLayout(map, LoadStoredLayout(*store_).encoded_layout));
    const size_t member_index =
        std::max(metadata.member_index, metadata.claim ? metadata.claim->member_index : 0);
    if (member_index < map.GetMemberCount()) return {};
    return MakeError(EINVAL,
                     "the directory belongs to set {}, which the configuration lacks; copy the file that "
                     "`mendfs set add` has written",
                     member_index / kReplicaCount);
  }

  Task<Result<ReplicaMetadata>> Open() {
    const StoreCallbacks callbacks{
        [this](std::string_view blob_key, uint32_t size) { HandleLostBlob(blob_key, size); },
        [this](const Error& error) { Interrupt(error, true); }, ListLostBlobRows,
        [this](std::string_view blob_key) { return IsDivisibleBlob(network_, blob_key); }};
    CO_ASSIGN_OR_RETURN(store_, co_await OpenStore(scheduler_, disk_, options_.store, callbacks));
    CO_ASSIGN_OR_RETURN(ReplicaMetadata metadata,
                        LoadMetadata(*store_, options_.cluster_map, options_.server_index, network_.program));
    CO_RETURN_IF_ERROR(ApplyStoredLayout(metadata));
    UpgradeFormat(*store_, metadata);
    level_recorder_.emplace(*store_, network_);
    // Whichever member this store becomes has not voted yet.
    if (!metadata.member_id) store_->DeclareLogComplete();
    co_await SaveOwnerLabel(disk_, options_);
    CO_RETURN_IF_ERROR(co_await RepairTables(scheduler_, *store_, metadata.member_index % kReplicaCount));
    co_return metadata;
  }

  Task<> ServeStandby(ReplicaMetadata metadata) {
    // A failed read looks like an empty store.
    co_await store_->WaitUntilDurable(store_->GetPosition());
    const Result<> result =
        co_await RunStandby(scheduler_, network_, disk_, *store_, options_, std::move(metadata));
    Interrupt(result ? Error{kRoleChangeCode} : result.error(), false);
  }

  Result<> StartMember(ReplicaMetadata metadata) {
    const size_t member_index = metadata.member_index;
    server_ = std::make_unique<Server>(scheduler_, network_, *store_, options_, std::move(metadata),
                                       [this](Error reason) { tasks_.Spawn(StopMember(std::move(reason))); });
    RETURN_IF_ERROR(
        server_->Start(network_, options_.GetListenAddress(), options_.MakeIdentity(member_index)));
    spdlog::info("server {} listens on {}, as a member of set {}", options_.server_index,
                 options_.GetListenAddress(), member_index / kReplicaCount);
    tasks_.Spawn(DeleteOldStoresWhenRedundant(scheduler_, network_, disk_, options_, *server_));
    return {};
  }

  Task<> StopMember(Error reason) {
    // `server recover` must also know of a move.
    if (reason.code == kRoleChangeCode || reason.code == EIDRM)
      co_await store_->WaitUntilDurable(store_->GetPosition());
    Interrupt(std::move(reason), false);
  }

  Scheduler& scheduler_;
  Network& network_;
  Disk& disk_;
  NodeOptions& options_;  // Its map grows with the stored layout.
  std::optional<Interruption> interruption_;
  Signal interrupted_{scheduler_};
  std::unique_ptr<Store> store_;
  std::optional<FeatureLevelRecorder> level_recorder_;
  std::unique_ptr<Server> server_;
  TaskScope tasks_;
};

// Answers for a server that has no usable store.
class DamageReporter {
 public:
  DamageReporter(Scheduler& scheduler, const Error& cause, TimePoint failure_time, bool is_disk_dead)
      : rpc_server_([=, this, &scheduler](const Caller& caller, const Request& request) {
          const Incident incident{"its store", "is unusable: " + FormatError(cause),
                                  (scheduler.GetTime() - failure_time).count()};
          Outcome<ServerStatus> status = tl::unexpected(Status::kRebuilding);
          if (std::holds_alternative<StatusRequest>(request))
            status = ServerStatus{.is_disk_dead = is_disk_dead, .incidents = {incident}};
          rpc_server_.SendReply(caller, {}, status);
        }) {}

  Result<> Listen(Network& network, const NodeOptions& options) {
    return rpc_server_.Listen(network, options.GetListenAddress(), options.MakeIdentity());
  }

 private:
  RpcServer rpc_server_;
};

// A rebuild needs both peers, or a sole survivor that precedes this server. Until then, the unusable store
// may be the best copy left, as after a whole cluster was copied, so it stays in place and the server only
// reports its state.
Task<Result<>> WaitForVotingPeers(Scheduler& scheduler, Network& network, const NodeOptions& options,
                                  const Error& cause) {
  DamageReporter reporter(scheduler, cause, scheduler.GetTime(), /*is_disk_dead=*/false);
  CO_RETURN_IF_ERROR(reporter.Listen(network, options));
  ClusterClient cluster(scheduler, network, options.cluster_map, options.timing);
  ClusterSurvey survey(cluster);
  const auto has_quorum = [&](size_t set_index) { return survey.CountVoters(set_index) >= kQuorumSize; };
  while (true) {
    co_await survey.RefreshForServer(options.server_index);
    const std::optional<size_t> member_index = survey.FindMemberIndex(options.server_index);
    if (member_index ? survey.HasSources(*member_index)
                     : std::ranges::all_of(survey.ListSetsInService(), has_quorum))
      co_return {};
    co_await scheduler.Sleep(options.timing.digest_interval);
  }
}

Task<Result<>> ReplaceUnusableStore(Scheduler& scheduler, Network& network, Disk& disk,
                                    const NodeOptions& options, const Error& cause) {
  CO_RETURN_IF_ERROR(co_await CheckOwnerOfUnusableStore(disk, options));
  CountBranch("store replaced");
  spdlog::error("the store is unusable, and will be rebuilt once both peers vote: {}", FormatError(cause));
  CO_RETURN_IF_ERROR(co_await WaitForVotingPeers(scheduler, network, options, cause));
  if (co_await IsProvenOwner(disk, options)) co_return co_await SetStoreAside(disk);
  CO_ASSIGN_OR_RETURN(const std::string path, co_await disk.QuarantineVolume());
  spdlog::error("the owner of the unusable store is unreadable; it stays in {} until an operator deletes it",
                path);
  co_return {};
}

Task<Result<>> QuarantineRetiredStore(Disk& disk) {
  CountBranch("retired store quarantined");
  CO_ASSIGN_OR_RETURN(const std::string path, co_await disk.QuarantineVolume());
  spdlog::warn(
      "this server was replaced before it had voted in this release, so its store may be newer than backups "
      "that "
      "release 0.2.0 has adopted; it stays in {} until an operator deletes it",
      path);
  co_return {};
}

bool IsDeadDiskError(const Error& error) {
  return HasDeviceError(Result<>(tl::unexpected(error))) || error.code == EROFS || error.code == ENXIO ||
         error.code == ENODEV;
}

// The failures of a store that has not worked in between.
struct FailureSeries {
  int count = 0;
  TimePoint start_time;
  std::string logged_cause;
};

// Waits before the store is opened again. If the disk is dead, the server says so meanwhile: spares replace
// it, and its peers stop waiting for it. It keeps trying that disk, which an operator may swap.
Task<Result<>> PauseAfterFailure(Scheduler& scheduler, Network& network, const NodeOptions& options,
                                 const Error& error, FailureSeries& failures) {
  CountBranch(error.code == ENOSPC ? "store reopened on a full disk" : "store reopened after an I/O error");
  if (failures.count++ == 0) failures.start_time = scheduler.GetTime();
  if (const std::string cause = FormatError(error); std::exchange(failures.logged_cause, cause) != cause)
    spdlog::error("the store has failed, and will be recovered from its log: {}", cause);
  if (failures.count < kDeadDiskFailureCount || !IsDeadDiskError(error)) {
    co_await scheduler.Sleep(options.timing.round_timeout);
    co_return {};
  }
  CountBranch("dead disk reported");
  if (failures.count == kDeadDiskFailureCount)
    spdlog::error("the disk counts as dead, so a spare may replace this server");
  DamageReporter reporter(scheduler, error, failures.start_time, /*is_disk_dead=*/true);
  CO_RETURN_IF_ERROR(reporter.Listen(network, options));
  co_await scheduler.Sleep(options.timing.operation_timeout);
  co_return {};
}

// For a wait without a store to seal. A shutdown cancels it, and gives ECANCELED.
Task<Result<>> RunUntilShutdown(Scheduler& scheduler, Task<Result<>> task, ShutdownRequest* shutdown) {
  if (shutdown == nullptr) co_return co_await std::move(task);
  std::optional<Result<>> result;
  Signal finished(scheduler);
  const auto run_task = [&]() -> Task<> {
    result = co_await std::move(task);
    finished.NotifyAll();
  };
  const auto wait_for_shutdown = [&]() -> Task<> {
    co_await shutdown->WaitUntilRequested();
    finished.NotifyAll();
  };
  TaskScope tasks;
  tasks.Spawn(run_task());
  tasks.Spawn(wait_for_shutdown());
  while (!result && !shutdown->IsRequested()) co_await finished.Wait();
  co_return result.value_or(MakeError(ECANCELED));
}

// Like PauseAfterFailure. A shutdown first tries to open the store again, unless the disk is dead.
Task<Result<>> PauseUntilShutdown(Scheduler& scheduler, Network& network, const NodeOptions& options,
                                  const Error& error, FailureSeries& failures, ShutdownRequest* shutdown) {
  const Result<> result = co_await RunUntilShutdown(
      scheduler, PauseAfterFailure(scheduler, network, options, error, failures), shutdown);
  if (!HasErrorCode(result, ECANCELED)) co_return result;
  if (failures.count < kDeadDiskFailureCount) co_return {};
  co_return IsDeadDiskError(error) ? result : tl::unexpected(MakeUnsealedError(error));
}

}  // namespace

Task<Error> RunNode(Scheduler& scheduler, Network& network, Disk& disk, NodeOptions options,
                    ShutdownRequest* shutdown) {
  FailureSeries failures;
  while (true) {
    const Result<> owner = co_await CheckOwnerLabels(disk, options);
    if (owner) break;
    if (!IsDeadDiskError(owner.error())) co_return owner.error();
    const Result<> paused =
        co_await PauseUntilShutdown(scheduler, network, options, owner.error(), failures, shutdown);
    if (!paused) co_return paused.error();
  }
  for (int salvage_count = 0;;) {
    const TimePoint start_time = scheduler.GetTime();
    auto [error, is_store_failure, is_shutdown] =
        co_await StoreService(scheduler, network, disk, options).Run(shutdown);
    if (is_shutdown) co_return error;
    if (error.code == kRoleChangeCode) continue;
    if (is_store_failure && scheduler.GetTime() - start_time > options.timing.operation_timeout)
      failures = {};
    if (error.code == EUCLEAN && salvage_count++ < kMaxSalvageCount) {
      spdlog::error("the store is corrupt: {}", FormatError(error));
      const Result<> salvaged = co_await SalvageStore(disk, options);
      if (salvaged) continue;
      if (salvaged.error().code != EUCLEAN)
        std::tie(error, is_store_failure) = std::pair(salvaged.error(), true);
    }
    Result<> result;
    if (error.code == kReleaseCode) {
      result = co_await SetStoreAside(disk);
      if (result) std::ignore = co_await DeleteSetAsideStores(disk);  // A spare tries again.
    } else if (error.code == kQuarantineCode) {
      result = co_await QuarantineRetiredStore(disk);
    } else if (error.code == EUCLEAN || error.code == ESTALE) {
      salvage_count = 0;
      result = co_await RunUntilShutdown(
          scheduler, ReplaceUnusableStore(scheduler, network, disk, options, error), shutdown);
    } else if (is_store_failure || error.code == ENOSPC || IsDeadDiskError(error)) {
      result = co_await PauseUntilShutdown(scheduler, network, options, error, failures, shutdown);
    } else {
      co_return error;
    }
    if (!result) co_return result.error();
  }
}

}  // namespace mendfs
