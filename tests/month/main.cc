// Runs a cluster at production timing for weeks of simulated time, with faults.
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <array>
#include <deque>

#include "base/task_group.h"
#include "client/operations.h"
#include "month/fault_schedule.h"
#include "month/frame_publisher.h"
#include "month/operator_model.h"
#include "month/redundancy_monitor.h"
#include "simulation/final_check.h"
#include "tools/admin/wait_for_heal.h"

namespace mendfs {
namespace {

using Seconds = std::chrono::duration<double>;
using Hours = std::chrono::duration<double, std::ratio<3600>>;

constexpr size_t kPublisherCount = 2;
// The mean time between two frames of a publisher.
constexpr Duration kFrameInterval = 20s;
constexpr Duration kFrameIntervalNearFault = 200ms;
constexpr Duration kFinalCheckTimeLimit = 3h;

struct MonthOptions {
  uint64_t seed = 1;
  std::chrono::hours duration = std::chrono::days(30);
  SimulatedClusterOptions cluster = {
      .spare_count = 4, .timing = {.outage_timeout = 900s}, .store = {.segment_bytes = 256U << 10U}};
  FaultIntervals intervals;
  Duration operator_reaction_time = 3min;
};

class TrueTimeFormatter final : public spdlog::custom_flag_formatter {
 public:
  explicit TrueTimeFormatter(const Simulation& simulation) : simulation_(simulation) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:11.3f}", Seconds(simulation_.GetTrueTime()).count());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TrueTimeFormatter>(simulation_);
  }

 private:
  const Simulation& simulation_;
};

class Month {
 public:
  Month(Simulation& simulation, const MonthOptions& options)
      : simulation_(simulation),
        options_(options),
        cluster_(simulation, options.cluster),
        administrator_(cluster_.AddClient("admin", Role::kAdmin).GetSession()),
        faults_(simulation, cluster_, options.cluster.set_count * kReplicaCount, options.intervals) {}

  Task<> Run(Result<>& verdict) {
    verdict = co_await PublishThroughFaults();
    if (verdict) verdict = co_await CheckFinalState();
    if (verdict && options_.intervals.clean_reboot_probability == 1 && command_count_ > 0)
      verdict = MakeError(EAGAIN, "an operator was needed without a power cut");
  }

  void PrintReport() const {
    for (const auto& [name, count] : faults_.GetCounts()) fmt::print("{}: {}\n", name, count);
    fmt::print("commands of an operator: {}\n", command_count_);
    uint64_t publish_count = 0;
    for (const FramePublisher& publisher : publishers_) publish_count += publisher.GetPublishCount();
    fmt::print("publishes: {}\nseconds without a quorum: {:.0f}\nhours with two copies: {:.2f}\n",
               publish_count, Seconds(redundancy_times_.without_quorum).count(),
               Hours(redundancy_times_.with_two_copies).count());
  }

 private:
  Task<Result<>> PublishThroughFaults() {
    CO_RETURN_IF_ERROR(co_await WaitForHeal(administrator_));
    std::array<Session*, kPublisherCount> sessions{};
    for (size_t index = 0; index < kPublisherCount; ++index)
      sessions[index] = &cluster_.AddClient(fmt::format("c{}", index)).GetSession();
    TaskScope monitor;
    monitor.Spawn(MonitorRedundancy(administrator_, redundancy_times_));
    monitor.Spawn(EndWaitsAsOperator(administrator_, options_.operator_reaction_time, command_count_));
    TaskGroup tasks(administrator_.scheduler);
    tasks.Spawn(faults_.Run(options_.duration));
    const Duration end_time = simulation_.GetTrueTime() + options_.duration;
    for (size_t index = 0; index < kPublisherCount; ++index) {
      publishers_.emplace_back(*sessions[index], *sessions[(index + 1) % kPublisherCount], kRootId,
                               fmt::format("c{}", index));
      tasks.Spawn(PublishFrames(publishers_.back(), sessions[index]->scheduler, end_time));
    }
    // A publisher ends early only with an error.
    co_await tasks.WaitUntilBelow(kPublisherCount + 1);
    if (tasks.HasFailed()) co_return first_error_;
    co_return co_await tasks.Join();
  }

  Task<Result<>> PublishFrames(FramePublisher& publisher, Scheduler& scheduler, Duration end_time) {
    Random& random = simulation_.GetRandom();
    while (simulation_.GetTrueTime() < end_time) {
      const Result<> result = co_await publisher.PublishFrame(random);
      if (!result) co_return first_error_ = result;
      const Duration interval = faults_.IsNearFault() ? kFrameIntervalNearFault : kFrameInterval;
      co_await scheduler.Sleep(Duration(random.DrawBelow(2 * interval.count())));
    }
    co_return {};
  }

  Task<Result<>> CheckFinalState() {
    CO_RETURN_IF_ERROR(co_await WaitForHeal(administrator_));
    size_t frame_count = 0;
    for (FramePublisher& publisher : publishers_) {
      CO_RETURN_IF_ERROR(co_await publisher.VerifyFrames());
      frame_count += publisher.GetFrameCount();
    }
    co_await administrator_.scheduler.Sleep(options_.cluster.timing.silent_client_lifetime);
    CO_ASSIGN_OR_RETURN(const FsckReport report, co_await CheckConsistency(administrator_));
    if (report.file_count == frame_count) co_return {};
    co_return MakeError(EUCLEAN, "fsck counts {} files; expected {}", report.file_count, frame_count);
  }

  Simulation& simulation_;
  const MonthOptions& options_;
  SimulatedCluster cluster_;
  Session& administrator_;
  FaultSchedule faults_;
  std::deque<FramePublisher> publishers_;
  RedundancyTimes redundancy_times_;
  uint64_t command_count_ = 0;
  Result<> first_error_;
};

int RunCommand(int argument_count, char** arguments) {
  MonthOptions options;
  bool is_logging = false;
  CLI::App app(
      "Simulates a studio's month. Fails if a call fails, a frame is wrong, or fsck "
      "finds a problem.");
  app.add_option("--seed", options.seed, "Replays a run exactly");
  app.add_option("--hours", options.duration, "The simulated time (default: 720)");
  app.add_option("--sets", options.cluster.set_count, "The number of replica sets")
      ->check(CLI::PositiveNumber);
  const auto add_seconds_option = [&](const std::string& name, Duration& value,
                                      const std::string& description) {
    app.add_option_function<uint32_t>(
        name, [&value](uint32_t seconds) { value = std::chrono::seconds(seconds); },
        fmt::format("{} (seconds; default: {})", description, value / 1s));
  };
  app.add_option("--spares", options.cluster.spare_count, "The number of spares")->capture_default_str();
  add_seconds_option("--outage-timeout", options.cluster.timing.outage_timeout, "Of the clients");
  add_seconds_option("--replace-after", options.cluster.timing.replace_after,
                     "The silence that ends a membership");
  add_seconds_option("--reboot-interval", options.intervals.reboot, "Of each server");
  add_seconds_option("--disk-failure-interval", options.intervals.disk_failure, "Of the whole cluster");
  add_seconds_option("--operator-reaction-time", options.operator_reaction_time,
                     "Until `server replace` ends a wait for a silent server");
  app.add_flag_callback(
      "--no-power-cuts", [&options] { options.intervals.clean_reboot_probability = 1; },
      "Make every reboot a shutdown, and fail if an operator is needed");
  app.add_flag("--log", is_logging, "Print the faults and the servers' log");
  CLI11_PARSE(app, argument_count, arguments);

  Simulation simulation(options.seed);
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TrueTimeFormatter>('*', simulation).set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(is_logging ? spdlog::level::info : spdlog::level::off);
  Month month(simulation, options);
  Result<> verdict;
  if (!simulation.Run(month.Run(verdict), options.duration + kFinalCheckTimeLimit))
    verdict = MakeError(EAGAIN, "the cluster did not return to three current copies");
  month.PrintReport();
  fmt::print("seed {} {}\n", options.seed, verdict ? "passed" : "failed: " + FormatError(verdict.error()));
  return verdict ? 0 : 1;
}

}  // namespace
}  // namespace mendfs

int main(int argument_count, char** arguments) { return mendfs::RunCommand(argument_count, arguments); }
