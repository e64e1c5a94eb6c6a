// mendfs heal status, mendfs heal wait.
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/wait_for_heal.h"
#include "cli/command.h"
#include "cli/heal_summary.h"

namespace mendfs {
namespace {

constexpr Duration kRateInterval = 500ms;
constexpr size_t kProgressBarWidth = 24;

struct HealArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  std::optional<uint32_t> timeout_seconds;
};

struct HealRate {
  double records_per_second = 0;
  double bytes_per_second = 0;
  std::optional<double> remaining_seconds;  // Empty if the backlog does not shrink.
};

HealRate ComputeRate(const HealSummary& earlier, const HealSummary& later, size_t server_index) {
  const ServerBacklog& before = earlier.servers[server_index];
  const ServerBacklog& after = later.servers[server_index];
  if (!before.status || !after.status ||
      after.status->uptime_nanoseconds <= before.status->uptime_nanoseconds) {
    return {};
  }
  const double seconds = std::chrono::duration<double>(later.time - earlier.time).count();
  const auto compute_growth = [&](uint64_t ReplicaCounters::* counter) {
    return static_cast<double>(after.status->counters.*counter - before.status->counters.*counter) / seconds;
  };
  HealRate rate{compute_growth(&ReplicaCounters::learned_record_count),
                compute_growth(&ReplicaCounters::healed_bytes)};
  const auto extrapolate = [&](uint64_t first, uint64_t second) {
    if (second >= first) return;
    rate.remaining_seconds =
        std::max(rate.remaining_seconds.value_or(0), seconds * second / (first - second));
  };
  extrapolate(before.record_count + before.file_count, after.record_count + after.file_count);
  extrapolate(before.bytes, after.bytes);
  return rate;
}

void PrintStatusAsJson(const HealSummary& earlier, const HealSummary& summary) {
  nlohmann::ordered_json report = {{"healthy", summary.IsHealthy()},
                                   {"pending_count", summary.pending_count},
                                   {"pending_bytes", summary.pending_bytes},
                                   {"single_copy_bytes", summary.single_copy_bytes}};
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    const ServerBacklog& server = summary.servers[index];
    const HealRate rate = ComputeRate(earlier, summary, index);
    report["servers"].push_back({
        {"index", index},
        {"set", index / kReplicaCount},
        {"address", server.address},
        {"state", server.GetStateName()},
        {"pending_records", server.record_count},
        {"pending_files", server.file_count},
        {"pending_bytes", server.bytes},
        {"records_per_second", rate.records_per_second},
        {"bytes_per_second", rate.bytes_per_second},
        {"remaining_seconds",
         rate.remaining_seconds ? nlohmann::ordered_json(*rate.remaining_seconds) : nullptr},
    });
  }
  fmt::print("{}\n", report.dump());
}

std::string FormatTotals(const HealSummary& summary) {
  return fmt::format("{} of {} servers vote; {} repairs pending ({:.1f} MB)", summary.voting_count,
                     summary.servers.size(), summary.pending_count, summary.pending_bytes / 1e6);
}

void PrintStatusAsText(const HealSummary& earlier, const HealSummary& summary) {
  constexpr std::string_view kRow = "{:>4} {:>6}  {:<11} {:>10} {:>10} {:>10.1f} {:>10.0f} {:>8.1f} {:>9}\n";
  fmt::print("{}; at most {:.1f} MB with one reachable copy\n", FormatTotals(summary),
             summary.single_copy_bytes / 1e6);
  if (!summary.IsHealthy()) fmt::print("{}\n", summary.DescribeFirstProblem());
  fmt::print("\n SET SERVER  STATE          RECORDS      FILES         MB  RECORDS/S     MB/S REMAINING\n");
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    const ServerBacklog& server = summary.servers[index];
    const HealRate rate = ComputeRate(earlier, summary, index);
    fmt::print(kRow, index / kReplicaCount, index, server.GetStateName(), server.record_count,
               server.file_count, server.bytes / 1e6, rate.records_per_second, rate.bytes_per_second / 1e6,
               rate.remaining_seconds ? fmt::format("{:.0f} s", *rate.remaining_seconds) : "-");
  }
}

Task<Result<>> PrintHealStatus(AdminClient& client, bool prints_json) {
  CO_ASSIGN_OR_RETURN(const HealSummary earlier, co_await FetchHealSummary(client));
  HealSummary summary = earlier;
  if (earlier.pending_count > 0) {
    co_await client.loop.SleepUntil(earlier.time + kRateInterval);
    CO_ASSIGN_OR_RETURN(summary, co_await FetchHealSummary(client));
  }
  prints_json ? PrintStatusAsJson(earlier, summary) : PrintStatusAsText(earlier, summary);
  co_return {};
}

// Redraws one line on a terminal, and otherwise prints a line every 10 seconds.
Task<> ShowProgress(AdminClient& client) {
  const bool is_terminal = isatty(STDERR_FILENO) == 1;
  uint64_t peak_count = 1;
  while (true) {
    co_await client.loop.Sleep(is_terminal ? kRateInterval : 10s);
    const Result<HealSummary> summary = co_await FetchHealSummary(client);
    if (!summary) continue;
    peak_count = std::max(peak_count, summary->pending_count);
    const std::string bar(kProgressBarWidth * (peak_count - summary->pending_count) / peak_count, '#');
    fmt::print(stderr, "[{:<{}}] {}{}", bar, kProgressBarWidth, FormatTotals(*summary),
               is_terminal ? "\x1b[K\r" : "\n");
  }
}

Task<> StopAfter(EventLoop& loop, Duration timeout) {
  co_await loop.Sleep(timeout);
  loop.Stop();
}

Result<> RunHealWait(const HealArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::Connect(arguments.config_path));
  EventLoop& loop = client->loop;
  TaskScope tasks;
  tasks.Spawn(ShowProgress(*client));
  if (arguments.timeout_seconds)
    tasks.Spawn(StopAfter(loop, std::chrono::seconds(*arguments.timeout_seconds)));
  const std::optional<Result<>> result = loop.RunUntilStopped(WaitForHeal(client->session));
  tasks.CancelAll();
  if (isatty(STDERR_FILENO) == 1) fmt::print(stderr, "\x1b[K");
  if (!result) {
    ASSIGN_OR_RETURN(const HealSummary summary, loop.RunUntilComplete(FetchHealSummary(*client)));
    return MakeError(ETIMEDOUT, "not healed after {} s: {}", *arguments.timeout_seconds,
                     summary.IsHealthy() ? FormatTotals(summary) : summary.DescribeFirstProblem());
  }
  RETURN_IF_ERROR(*result);
  fmt::print("All {} servers vote and hold everything acknowledged before this command.\n",
             client->config.servers.size());
  return {};
}

void AddHealCommand(CLI::App& app) {
  const auto arguments = std::make_shared<HealArguments>();
  CLI::App& heal = *app.add_subcommand("heal", "Observe the repair of missing copies")->require_subcommand(1);

  CLI::App& status = *heal.add_subcommand("status", "Show what each server lacks and how fast it catches up");
  AddConfigOption(status, arguments->config_path);
  status.add_flag("--json", arguments->prints_json, "Print one line of JSON");
  SetAction(status, [arguments]() -> Result<> {
    ASSIGN_OR_RETURN(const auto client, AdminClient::Connect(arguments->config_path));
    return client->loop.RunUntilComplete(PrintHealStatus(*client, arguments->prints_json));
  });

  CLI::App& wait =
      *heal.add_subcommand("wait", "Wait until every server holds all that was acknowledged so far");
  AddConfigOption(wait, arguments->config_path);
  wait.add_option("--timeout", arguments->timeout_seconds, "Fail after this many seconds; default: no limit");
  SetAction(wait, [arguments] { return RunHealWait(*arguments); });
}

const CommandRegistration kRegistration(AddHealCommand);

}  // namespace
}  // namespace mendfs
