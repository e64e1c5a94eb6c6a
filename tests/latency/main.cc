// The gate for the promise that repair blocks no call for more than 200 ms, in simulated time.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <map>

#include "latency/latency_run.h"

namespace mendfs {
namespace {

std::map<std::string, LatencyProfile> MakeProfiles() {
  return {
      // The servers are over 90% busy.
      {"slow_servers",
       {.load = {.client_count = 200},
        .server_costs = {.message = 80us, .request = 400us, .handshake = 6ms},
        .disk = {},
        .fault_duration = 10s,
        .heal_limit = 20s}},
      // The same servers with fewer publishes, whose requests wait long enough to raise the hedge delay.
      {"busy_racers",
       {.load = {.client_count = 200, .publish_rate = 80, .racer_count = 3, .probe_interval = 20ms},
        .server_costs = {.message = 80us, .request = 400us, .handshake = 6ms},
        .heal_limit = 10s}},
      {"racers", {.load = {.racer_count = 20, .probe_interval = 20ms}}},
      // The rate of one of the studio's sets.
      {"backlog",
       {.load = {.publish_rate = 625, .probe_interval = 20ms}, .fault_duration = 30s, .heal_limit = 10s}},
      {"large_files",
       {.load = {.publish_rate = 10,
                 .frame_bytes = 1U << 20U,
                 .probe_interval = 20ms,
                 .large_file_bytes = 256U << 20U},
        .disk = {.capacity_bytes = uint64_t{16} << 30U, .speed = kSolidStateSpeed},
        .fault_duration = 5s,
        .heal_limit = 15s}},
  };
}

std::map<std::string, LatencyFault> MakeFaultNames() {
  using enum LatencyFault;
  return {{"none", kNone},           {"kill", kKill},
          {"freeze", kFreeze},       {"wipe", kWipe},
          {"power_cut", kPowerCut},  {"spare", kSpare},
          {"slow_cpu", kSlowCpu},    {"slow_disk", kSlowDisk},
          {"partition", kPartition}, {"damaged_index", kDamagedIndex}};
}

// A deleted file stays in the table for Timing::orphan_lifetime. Twice that means that deletions are starved.
uint64_t GetUnsettledLimit(const LoadShape& load) {
  constexpr uint64_t kMaxRacerRate = 10;
  return 2 * (Timing().orphan_lifetime / 1s) * (load.publish_rate + kMaxRacerRate * load.racer_count);
}

// Returns true if the seed has passed.
bool RunSeed(uint64_t seed, const LatencyRunOptions& options) {
  const Result<LatencyReport> report = RunLatencySimulation(seed, options);
  if (!report) {
    fmt::print("seed {} failed: {}\n", seed, FormatError(report.error()));
    return false;
  }
  const CallStatistics& calls = report->calls;
  const uint64_t unsettled_limit = GetUnsettledLimit(options.profile.load);
  const bool has_passed = calls.slow_count == 0 && calls.error_count == 0 && report->has_healed &&
                          report->unsettled_count <= unsettled_limit;
  fmt::print(
      "seed {} {}: {} calls, {} slow, {} errors; slowest {} ms, {} ms before the first fault; {} {} ms; {} "
      "of {} unsettled keys\n",
      seed, has_passed ? "passed" : "failed", calls.call_count, calls.slow_count, calls.error_count,
      calls.max_latency / 1ms, report->max_healthy_latency / 1ms,
      report->has_healed ? "healed in" : "not healed after", report->max_heal_duration / 1ms,
      report->unsettled_count, unsettled_limit);
  return has_passed;
}

int RunCommand(int argument_count, char** arguments) {
  const auto profiles = MakeProfiles();
  const auto faults = MakeFaultNames();
  std::string profile_name;
  std::string fault_name;
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  LatencyRunOptions options;
  CLI::App app(
      "Fails the servers of a simulated set in turn, under load. Fails if a call fails or exceeds 200 ms, or "
      "if repair or deletion falls behind. Prints the rounds of each slow call.");
  app.add_option("profile", profile_name, "The load and the machines")
      ->required()
      ->check(CLI::IsMember(profiles));
  app.add_option("fault", fault_name)->required()->check(CLI::IsMember(faults));
  app.add_option("--seed", first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", seed_count, "The number of seeds")->capture_default_str();
  app.add_option("--fault-count", options.fault_count, "In each seed")->capture_default_str();
  uint32_t limit_milliseconds = options.latency_limit / 1ms;
  app.add_option("--limit-ms", limit_milliseconds, "A lower limit shows the rounds of more calls")
      ->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);

  options.profile = profiles.at(profile_name);
  options.latency_limit = std::chrono::milliseconds(limit_milliseconds);
  options.fault = faults.at(fault_name);
  spdlog::set_level(spdlog::level::warn);
  spdlog::set_pattern("%v");
  bool has_passed = true;
  for (uint64_t index = 0; index < seed_count; ++index)
    has_passed = RunSeed(first_seed + index, options) && has_passed;
  return has_passed ? 0 : 1;
}

}  // namespace
}  // namespace mendfs

int main(int argument_count, char** arguments) { return mendfs::RunCommand(argument_count, arguments); }
