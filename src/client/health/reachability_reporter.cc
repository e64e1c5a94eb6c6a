#include "client/health/reachability_reporter.h"

#include <algorithm>
#include <deque>

#include "base/task_group.h"
#include "client/health/server_probe.h"

namespace mendfs {
namespace {

// In a larger cluster the interval of the large probes grows, so that a client's rate of them stays constant.
constexpr size_t kSetsPerInterval = 5;
// Fractions of Timing::reachability_interval.
constexpr int kRetryDivisor = 10;
constexpr int kStartDivisor = 50;

class SetReporter {
 public:
  SetReporter(ClusterClient& cluster, size_t set_index, std::string client_name, TimePoint tick_origin)
      : cluster_(cluster),
        set_index_(set_index),
        tick_origin_(tick_origin),
        report_{.client_id = cluster.scheduler.DrawRandom(), .client_name = std::move(client_name)} {}

  Task<> Run() {
    const Duration interval = cluster_.timing.reachability_interval;
    // A command that ends at once sends nothing, and a new client does not connect to all sets together.
    co_await scheduler_.Sleep(interval / kStartDivisor * static_cast<int>(set_index_ + 1));
    while (true) {
      while (!cluster_.IsSetInUse(set_index_)) co_await cluster_.map_changed.Wait();
      co_await UpdateReport();
      // The reporters of all sets wake together, because a wake-up costs more than their checks.
      const Duration tick = interval / kRetryDivisor;
      const TimePoint now = scheduler_.GetTime();
      if (now < next_probe_time_) co_await survey_started_.Wait(now + tick - (now - tick_origin_) % tick);
    }
  }

  void HandleSurvey() {
    next_probe_time_ = TimePoint::min();
    survey_started_.NotifyAll();
  }

 private:
  // Probes all servers if that is due, and otherwise those that have failed or have not replied recently.
  Task<> UpdateReport() {
    ReplicaSet& set = cluster_.GetSet(set_index_);
    const Duration interval = cluster_.timing.reachability_interval;
    const TimePoint start_time = scheduler_.GetTime();
    const bool probes_all = start_time >= next_probe_time_;
    if (probes_all) {
      const auto set_count = static_cast<int>(std::max(cluster_.GetSetCount(), kSetsPerInterval));
      probe_time_ = start_time;
      next_probe_time_ = start_time + interval * set_count / static_cast<int>(kSetsPerInterval);
    }
    // Any reply shows as much as a small probe does.
    const TimePoint min_reply_time = start_time - interval + interval / kRetryDivisor;
    const auto previous_errors = report_.errors;
    bool has_new_failure = false;
    TaskGroup probes(scheduler_);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const bool is_failing = set.GetChannel(index).GetFailureTime().has_value();
      const bool is_new_failure = is_failing && !std::exchange(was_failing_[index], true);
      was_failing_[index] = is_failing;
      has_new_failure |= is_new_failure;
      if (probes_all || is_new_failure || !report_.errors[index].empty()) {
        probes.Spawn(Probe(set, index, probes_all));
      } else if (set.GetChannel(index).GetLastReplyTime() <= min_reply_time) {
        probes.Spawn(PingServer(set, index));
      }
    }
    co_await probes.WaitForAll();
    const size_t reached_count = std::ranges::count_if(report_.errors, &std::string::empty);
    // With a fault on every path, all connections may have been replaced, and the servers' reports with them.
    const bool needs_renewal = reached_count == 0 || (reached_count < kReplicaCount &&
                                                      scheduler_.GetTime() >= report_time_ + interval);
    if (probes_all || has_new_failure || needs_renewal || report_.errors != previous_errors) SendReport(set);
  }

  // Only a failure costs a large probe.
  Task<> PingServer(ReplicaSet& set, size_t replica_index) {
    if (!co_await ProbeWithSmallMessage(set, replica_index)) co_await Probe(set, replica_index, false);
  }

  Task<> Probe(ReplicaSet& set, size_t replica_index, bool is_regular) {
    // All clients see a server return at once. Their large probes would saturate its link, fail and repeat.
    const bool is_small = !is_regular && was_refused_[replica_index];
    const Result<> result = co_await (is_small ? ProbeWithSmallMessage : ProbeServer)(set, replica_index);
    if (result || !HasErrorCode(result, ETIMEDOUT))
      was_refused_[replica_index] = HasErrorCode(result, ECONNREFUSED) || HasErrorCode(result, EHOSTUNREACH);
    std::string& error = report_.errors[replica_index];
    if (result) {
      error.clear();
    } else if (!error.empty()) {
      // A lost large message blocks its connection, so a later timeout says less than the first cause.
      const bool was_usable = (report_.small_packet_mask & (1U << replica_index)) != 0;
      if (was_usable || result.error().code != ETIMEDOUT) SetError(replica_index, result.error());
    } else {
      // One timeout may come from a pause of this process.
      co_await scheduler_.Sleep(cluster_.timing.hedge_delay);
      if (const Result<> repeated = co_await ProbeServer(set, replica_index); !repeated)
        SetError(replica_index, (repeated.error().code == ETIMEDOUT ? result : repeated).error());
    }
    was_failing_[replica_index] = set.GetChannel(replica_index).GetFailureTime().has_value();
  }

  void SetError(size_t replica_index, const Error& error) {
    report_.errors[replica_index] = FormatError(error);
    report_.small_packet_mask &= ~(1U << replica_index);
    if (error.code == kNeedsSmallPacketsCode) report_.small_packet_mask |= 1U << replica_index;
  }

  void SendReport(ReplicaSet& set) {
    report_time_ = scheduler_.GetTime();
    report_.probe_age_nanoseconds = (report_time_ - probe_time_).count();
    for (size_t index = 0; index < kReplicaCount; ++index) set.GetChannel(index).SendOneWay(report_);
  }

  ClusterClient& cluster_;
  Scheduler& scheduler_ = cluster_.scheduler;
  size_t set_index_;
  TimePoint tick_origin_;
  ReachabilityReport report_;
  std::array<bool, kReplicaCount> was_failing_{};
  std::array<bool, kReplicaCount> was_refused_{};  // The server or its host was down at the latest probe.
  TimePoint probe_time_;                           // The start of the latest probe of all servers.
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint report_time_ = TimePoint::min();
  Signal survey_started_{scheduler_};
};

}  // namespace

Task<> ReportReachability(ClusterClient& cluster, std::string client_name) {
  MENDFS_CHECK(!cluster.handle_survey);
  const auto reporters = std::make_shared<std::deque<SetReporter>>();
  cluster.handle_survey = [reporters](size_t set_index) {
    if (set_index < reporters->size()) (*reporters)[set_index].HandleSurvey();
  };
  const TimePoint start_time = cluster.scheduler.GetTime();
  TaskScope tasks;
  while (true) {
    for (size_t index = reporters->size(); index < cluster.GetSetCount(); ++index)
      tasks.Spawn(reporters->emplace_back(cluster, index, client_name, start_time).Run());
    co_await cluster.map_changed.Wait();
  }
}

}  // namespace mendfs
