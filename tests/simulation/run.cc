#include "simulation/run.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "client/projects/settings.h"
#include "simulation/fault_injector.h"
#include "simulation/faulty_client.h"
#include "simulation/final_check.h"
#include "simulation/history_checker.h"
#include "simulation/key_recovery.h"
#include "simulation/membership_check.h"
#include "simulation/message_format.h"
#include "simulation/redundancy_check.h"
#include "simulation/upgrade_check.h"
#include "simulation/workload.h"

namespace mendfs {
namespace {

constexpr Duration kTimeLimit = 100s;
// The cluster has had 10 s without a new fault by then.
constexpr Duration kOperatorTime = kMaxInjectionTime + 10s;
constexpr Duration kOperatorInterval = 5s;
constexpr std::string_view kBlockedFileBranch = "undecided version of a peer marked as lost";

SimulatedClusterOptions MakeClusterOptions(SimulatedClusterOptions cluster, const RunOptions& options) {
  if (!options.finalizes_upgrade) return cluster;
  cluster.initial_feature_level = 0;
  cluster.max_feature_level = std::max<FeatureLevel>(cluster.max_feature_level, 1);
  return cluster;
}

class Run final : public TestHooks {
 public:
  Run(uint64_t seed, const RunOptions& options)
      : options_(options),
        simulation_(seed, options.is_tracing),
        scenario_(DrawScenario(simulation_.GetRandom(), options.fault_level, options.moves_slots)),
        cluster_(simulation_, MakeClusterOptions(scenario_.cluster, options)),
        administrator_(cluster_.AddClient("admin", Role::kAdmin)),
        fault_trigger_(administrator_.host),
        takeover_(administrator_.host),
        recorder_(simulation_, simulation_.GetRandom().DrawBelow(2)) {
    if (options.moves_slots) moves_.emplace(simulation_, cluster_, administrator_, scenario_);
    cluster_.fabric.format_message = MessageFormatter();
    if (scenario_.spare_use != SpareUse::kNone) {
      cluster_.fabric.observe_request = [this](const Buffer& message) {
        memberships_.ObserveRequest(message);
      };
    }
    if (options.is_tracing) simulation_.Trace("{}", FormatScenario(scenario_));
    max_scan_row_count = scenario_.max_scan_row_count;
    max_missed_log_bytes = scenario_.max_missed_log_bytes;
    max_unsynced_bytes = scenario_.max_unsynced_bytes;
    max_control_bytes = scenario_.max_control_bytes;
    max_window_bytes = scenario_.max_window_bytes;
    for (SimulatedServer& server : cluster_.servers) {
      if (scenario_.cluster.timing.request_step == Duration()) server.host.cpu_costs.request = 20us;
    }
    min_stream_bytes = scenario_.min_stream_bytes;
    min_garbage_bytes = scenario_.min_garbage_bytes;
    max_import_bytes = scenario_.max_import_bytes;
    test_hooks = this;
  }

  ~Run() override { test_hooks = nullptr; }

  // The faults may destroy a disk before the first vote, so the stores stand for those of sets that have
  // formed, and no fault formats one. simulation_witness_test.cc tests the formation.
  bool IsDisabled(SafetyRule rule) const override {
    return rule == options_.disabled_rule || rule == SafetyRule::kFirstVoteNeedsBothPeers;
  }

  // A fault right after a rare branch reaches the branches that are rarer still.
  void CountBranch(std::string_view name) override {
    simulation_.Trace("BRANCH {}", name);
    ++event_counts_[std::string(name)];
    fault_trigger_.NotifyAll();
    if (moves_) moves_->ObserveBranch(name);
    if (name == kTakeoverBranch) takeover_.NotifyAll();
    if (name == kBlockedFileBranch) {
      blocked_hosts_.insert(simulation_.GetRunningHost());
      if (injector_ != nullptr) injector_->RecordLostKeys(*simulation_.GetRunningHost());
    }
    if (name == kAbandonedStampBranch)
      restamp_index_ = std::min(restamp_index_, recorder_.GetNextEventIndex());
  }

  void RecordDispatch() override { simulation_.ChargeRequest(); }

  RunReport Execute() {
    Result<> verdict;
    if (!simulation_.Run(RunPhases(verdict), kTimeLimit)) {
      verdict =
          MakeError(EAGAIN, "{} did not end", is_workload_finished_ ? "the final check" : "the workload");
    }
    for (size_t index = 0; index < cluster_.servers.size(); ++index) {
      const SimulatedServer& server = cluster_.servers[index];
      if (administrator_.GetSession().cluster.map.IsServerRemoved(index)) continue;
      if (const auto& error = server.GetExitError(); error && !server.IsRunning()) {
        verdict = MakeError(EAGAIN, "{} exited: {}", server.host.GetName(), FormatError(*error));
      }
    }
    if (HasStoreFilledItsDisk())
      verdict = MakeError(ENOSPC, "a store has failed on a disk that it filled itself");
    if (!key_recovery_) verdict = key_recovery_;
    if (!validation_) verdict = validation_;
    if (!memberships_.GetVerdict()) verdict = memberships_.GetVerdict();
    // A wrong answer is the more precise symptom.
    if (Result<> result = CheckHistory(recorder_.GetHistory(), kRootId); !result) verdict = std::move(result);
    for (const RecordedOperation& operation : recorder_.GetHistory()) {
      ++event_counts_[fmt::format("operation {}: {}", GetOperationName(operation.type),
                                  FormatStatus(operation))];
    }
    return {std::move(verdict), simulation_.GetTraceHash(), std::move(event_counts_)};
  }

 private:
  bool HasStoreFilledItsDisk() const {
    return event_counts_.contains("store reopened on a full disk") &&
           !event_counts_.contains("fault: full disk") &&
           !event_counts_.contains("fault: disk filled by another program");
  }

  Task<Result<FsckReport>> CheckConsistencyUnderLoad() {
    co_await administrator_.host.Sleep(simulation_.GetRandom().DrawDuration(20ms, 300ms));
    co_return co_await CheckConsistency(administrator_.GetSession());
  }

  // The history must not show the trash, and fsck checks the usage.
  Task<> CreateProject() {
    Random& random = simulation_.GetRandom();
    const ProjectChanges changes{.max_bytes = uint64_t{1} << 40U,
                                 .trash_seconds = kMaxTrashSeconds,
                                 .keeps_replaced_files = random.DrawChance(0.7)};
    co_await administrator_.host.Sleep(random.DrawOneOf<Duration>({0ms, 0ms, 20ms, 200ms}));
    while (!co_await SetProject(administrator_.GetSession(), kRootId, changes))
      co_await administrator_.host.Sleep(scenario_.cluster.timing.round_timeout);
  }

  Task<> MonitorRedundancy(const FaultInjector& injector) {
    Random& random = simulation_.GetRandom();
    const bool waits_for_heal = random.DrawChance(0.3);
    while (redundancy_ && !injector.HasDamagedDisk() && !is_workload_finished_) {
      co_await fault_trigger_.Wait();
      co_await administrator_.host.Sleep(random.DrawDuration(100us, 20ms));
      const auto history = std::views::reverse(recorder_.GetHistory());
      const auto write = std::ranges::find_if(history, [](const RecordedOperation& operation) {
        return operation.type >= OperationType::kWrite;
      });
      if (write == history.end()) continue;
      Result<> result = co_await CheckRedundancy(administrator_.GetSession(), write->file_id, waits_for_heal);
      if (!injector.HasDamagedDisk()) redundancy_ = std::move(result);
    }
  }

  // For KnownIssueDamagedUndecidedWriteDoesNotBlockItsFile. No checker excuses the operator, so the run fails
  // if that undoes an acknowledged write, or if a key is blocked for another reason.
  Task<> RecoverBlockedFiles(const FaultInjector& injector) {
    co_await administrator_.host.Sleep(kOperatorTime);
    while (injector.HasDamagedDisk() && !blocked_hosts_.empty()) {
      for (SimulatedServer& server : cluster_.servers) {
        if (!blocked_hosts_.contains(&server.host) || !server.IsRunning()) continue;
        if (!co_await AreAllLostKeysDamaged(administrator_, server)) continue;
        CountBranch("operator recovers a blocked file");
        blocked_hosts_.erase(&server.host);
        co_await RecoverLostKeys(administrator_, server, key_recovery_);
      }
      co_await administrator_.host.Sleep(kOperatorInterval);
    }
  }

  Task<> RunPhases(Result<>& verdict) {
    Workload workload(simulation_, cluster_, scenario_, recorder_, fault_trigger_);
    FaultInjector injector(simulation_, cluster_, administrator_, scenario_, workload, recorder_.GetHistory(),
                           fault_trigger_, takeover_, moves_ ? &*moves_ : nullptr);
    injector_ = &injector;
    const absl::Cleanup reset_injector = [this] { injector_ = nullptr; };
    TaskScope recovery;
    recovery.Spawn(RecoverBlockedFiles(injector));
    TaskGroup moves(administrator_.host);
    if (moves_) moves.Spawn(moves_->Run(workload, recorder_.GetHistory()));
    TaskGroup project(administrator_.host);
    if (options_.uses_project) project.Spawn(CreateProject());
    TaskGroup online_check(administrator_.host);
    if (scenario_.fault_level == FaultLevel::kNone) online_check.Spawn(CheckConsistencyUnderLoad());
    TaskScope monitor;
    // The check does not count the copy of a retired member.
    if (scenario_.spare_use == SpareUse::kNone &&
        (scenario_.workload.focus == Focus::kOneFile || simulation_.GetRandom().DrawChance(0.5)))
      monitor.Spawn(MonitorRedundancy(injector));
    TaskScope faulty_client;
    if (Random& random = simulation_.GetRandom(); random.DrawChance(0.1)) {
      faulty_client.Spawn(SendInvalidValues(cluster_.AddClient("faulty").GetSession(), random,
                                            recorder_.GetHistory(), validation_));
    }
    std::optional<UpgradeChecker> upgrade;
    if (options_.finalizes_upgrade) upgrade.emplace(cluster_, simulation_.GetRandom());
    co_await injector.Run();
    is_workload_finished_ = true;
    // The final check would audit the missing blobs of an accepted value until the time limit.
    if (!validation_) co_return;

    simulation_.Trace("FINAL CHECK");
    verdict = workload.GetAvailability();
    co_await moves.WaitForAll();
    co_await project.WaitForAll();
    if (verdict) verdict = co_await online_check.Join();
    if (verdict) verdict = redundancy_;
    if (upgrade) co_await upgrade->WaitForFinalization();
    if (verdict && upgrade) verdict = upgrade->GetVerdict();
    if (verdict)
      verdict = CheckDirectoryTimes(recorder_.GetHistory(), workload.GetObservations(), restamp_index_);
    if (verdict && scenario_.spare_use != SpareUse::kNone)
      co_await WaitUntilSparesAreFree(cluster_, administrator_.GetSession());
    if (verdict && event_counts_.contains("rollback detected after its votes"))
      co_await RepairAfterHeal(administrator_, verdict);
    if (verdict) verdict = co_await RunFinalCheck(administrator_.GetSession(), recorder_);
    if (verdict && moves_)
      verdict = co_await CheckCommandsInNewSessions(cluster_, administrator_.GetSession());
  }

  RunOptions options_;
  FaultInjector* injector_ = nullptr;  // Set while RunPhases runs.
  Simulation simulation_;
  Scenario scenario_;
  SimulatedCluster cluster_;
  SimulatedClient& administrator_;
  Signal fault_trigger_;
  Signal takeover_;
  Recorder recorder_;
  std::optional<MoveWorkload> moves_;
  EventCounts event_counts_;
  std::set<const SimulatedHost*> blocked_hosts_;  // From kBlockedFileBranch until their recovery.
  MembershipObserver memberships_;
  Result<> redundancy_;
  Result<> validation_;
  Result<> key_recovery_;
  bool is_workload_finished_ = false;
  EventIndex restamp_index_ = std::numeric_limits<EventIndex>::max();  // Of the first kAbandonedStampBranch.
};

}  // namespace

RunReport RunSeed(uint64_t seed, const RunOptions& options) { return Run(seed, options).Execute(); }

}  // namespace mendfs
