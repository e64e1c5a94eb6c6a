#include "latency/latency_run.h"

#include "base/test_hooks.h"
#include "tools/admin/server_statuses.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

// Deletions have begun by then.
constexpr Duration kWarmUpDuration = 16s;
constexpr Duration kReplaceAfter = 8s;
constexpr Duration kStatusInterval = 250ms;
// Under a load, a current replica is never exactly equal to its peers.
constexpr Duration kMaxCurrentAge = 2s;
constexpr int kSlowCpuFactor = 20;

SimulatedClusterOptions MakeClusterOptions(const LatencyRunOptions& options) {
  SimulatedClusterOptions cluster{.disk = options.profile.disk};
  if (options.fault == LatencyFault::kSpare) {
    cluster.spare_count = options.fault_count;
    cluster.timing.replace_after = kReplaceAfter;
  }
  cluster.store.segment_bytes = 4U << 20U;
  cluster.store.memory_bytes = 16U << 20U;
  cluster.network.keepalive_timeout = 30s;
  cluster.network.retransmit_timeout = 200ms;
  return cluster;
}

// Every replica votes, and had every record and blob less than `max_age` ago.
bool IsSetCurrent(const std::vector<ServerReport>& reports, Duration max_age) {
  const auto is_recent = [&](std::optional<int64_t> nanoseconds) {
    return nanoseconds && Duration(*nanoseconds) < max_age;
  };
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Result<ServerStatus>& status = reports[index].status;
    if (!status || status->state != ReplicaState::kVoting || status->lost_key_count > 0) return false;
    if (!is_recent(status->missing_blob_age_nanoseconds)) return false;
    for (const size_t peer_index : GetPeerServerIndexes(index)) {
      if (!is_recent(status->backlogs[peer_index].age_nanoseconds)) return false;
    }
  }
  return true;
}

class LatencyRun final : public TestHooks {
 public:
  LatencyRun(Simulation& simulation, const LatencyRunOptions& options)
      : simulation_(simulation), options_(options) {
    test_hooks = this;
  }
  ~LatencyRun() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule /*rule*/) const override { return false; }
  void CountBranch(std::string_view /*name*/) override {}
  void RecordDispatch() override { simulation_.ChargeRequest(); }

  Task<> Run(Result<LatencyReport>& result) { result = co_await RunFaults(); }

 private:
  Duration GetTime() const { return simulation_.GetTrueTime(); }
  Waiter Sleep(Duration duration) { return admin_.host.Sleep(duration); }

  void SetPartitioned(const SimulatedHost& host, bool is_partitioned) {
    const auto change_link = is_partitioned ? &NetworkFabric::Block : &NetworkFabric::Unblock;
    for (const SimulatedHost& other : simulation_.GetHosts()) {
      if (&other == &host) continue;
      (cluster_.fabric.*change_link)(host, other);
      (cluster_.fabric.*change_link)(other, host);
    }
  }

  Result<> StartFault(SimulatedServer& server) {
    using enum LatencyFault;
    const LatencyFault fault = options_.fault;
    if (fault == kFreeze) {
      server.host.SetFrozen(true);
    } else if (fault == kSlowDisk) {
      server.disk.SetSyncDelay(500ms);
    } else if (fault == kSlowCpu) {
      server.host.cpu_costs.message *= kSlowCpuFactor;
      server.host.cpu_costs.request *= kSlowCpuFactor;
    } else if (fault == kPartition) {
      SetPartitioned(server.host, true);
    } else if (fault != kNone) {
      server.Crash(fault == kPowerCut ? CrashType::kPowerLoss : CrashType::kProcess);
    }
    if (fault == kWipe) server.disk.Wipe();
    if (fault == kDamagedIndex && !server.disk.CorruptInnerIndexRows())
      return MakeError(EINVAL, "the index of {} has no rows to damage", server.host.GetName());
    return {};
  }

  void EndFault(SimulatedServer& server) {
    server.host.SetFrozen(false);
    server.host.cpu_costs = options_.profile.server_costs;
    server.disk.SetSyncDelay({});
    if (options_.fault == LatencyFault::kPartition) SetPartitioned(server.host, false);
    if (options_.fault != LatencyFault::kSpare) server.Start();
  }

  // Polls the status, because the barrier of WaitForHeal is a load of its own.
  Task<> MeasureHeal(LatencyReport& report) {
    const Duration start_time = GetTime();
    const Duration limit =
        options_.profile.heal_limit + (options_.fault == LatencyFault::kSpare ? kReplaceAfter : Duration());
    bool is_current = false;
    while (!is_current && GetTime() - start_time < limit) {
      co_await Sleep(kStatusInterval);
      const Duration max_age = std::min(kMaxCurrentAge, GetTime() - start_time);
      is_current = IsSetCurrent(co_await GetServerStatuses(admin_.GetSession()), max_age);
    }
    report.has_healed = report.has_healed && is_current;
    report.max_heal_duration = std::max(report.max_heal_duration, GetTime() - start_time);
    co_await Sleep(start_time + limit - GetTime());
  }

  Task<Result<LatencyReport>> RunFaults() {
    CO_RETURN_IF_ERROR(co_await WaitForHeal(admin_.GetSession()));
    MeasuredLoad load(simulation_, cluster_, options_.profile.load, options_.latency_limit);
    CO_RETURN_IF_ERROR(co_await load.Prepare());
    co_await Sleep(1s);
    for (SimulatedServer& server : cluster_.servers) server.host.cpu_costs = options_.profile.server_costs;
    load.Start();
    co_await Sleep(kWarmUpDuration + admin_.host.DrawDuration(1s));
    LatencyReport report{.max_healthy_latency = load.GetStatistics().max_latency};
    for (size_t index = 0; index < options_.fault_count; ++index) {
      const std::vector<ServerReport> members = co_await GetServerStatuses(admin_.GetSession());
      SimulatedServer& server = cluster_.servers[members[index % kReplicaCount].server_index];
      load.SetPhase(fmt::format("fault of {}", server.host.GetName()));
      CO_RETURN_IF_ERROR(StartFault(server));
      co_await Sleep(options_.profile.fault_duration);
      load.SetPhase(fmt::format("repair of {}", server.host.GetName()));
      EndFault(server);
      co_await MeasureHeal(report);
    }
    for (const ServerReport& member : co_await GetServerStatuses(admin_.GetSession())) {
      if (member.status)
        report.unsettled_count = std::max(report.unsettled_count, member.status->unsettled_count);
    }
    report.calls = load.GetStatistics();
    co_return report;
  }

  Simulation& simulation_;
  const LatencyRunOptions& options_;
  SimulatedCluster cluster_{simulation_, MakeClusterOptions(options_)};
  SimulatedClient& admin_ = cluster_.AddClient("admin", Role::kAdmin);
};

}  // namespace

Result<LatencyReport> RunLatencySimulation(uint64_t seed, const LatencyRunOptions& options) {
  Simulation simulation(seed);
  LatencyRun run(simulation, options);
  Result<LatencyReport> report;
  if (!simulation.Run(run.Run(report), 24h))
    return MakeError(ETIMEDOUT, "the run did not end within a simulated day");
  return report;
}

}  // namespace mendfs
