// mendfs status.
#include <array>

#include "admin/health.h"
#include "cli/command.h"
#include "cli/command_client.h"
#include "cli/terminal.h"
#include "monitor/reports.h"

namespace mendfs {
namespace {

// Longer than peers take to confirm a change, so that a backlog in both samples is no change in flight.
constexpr Duration kSampleInterval = 1s;
// By Health. 1 and 2 are taken by failures of the command itself.
constexpr std::array kExitStatuses = {0, 3, 4};
constexpr size_t kMaxPrintedProblemCount = 20;
// A larger cluster lists only the sets that are not healthy.
constexpr size_t kMaxListedSetCount = 8;

struct StatusArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  bool lists_all = false;
};

void PrintOverview(const HealSummary& summary, const Assessment& assessment) {
  fmt::print("Health:    {}\n", GetHealthName(assessment.health));
  const std::vector<std::string>& problems = assessment.problems;
  for (size_t index = 0; index < std::min(problems.size(), kMaxPrintedProblemCount); ++index) {
    fmt::print("           {}\n", problems[index]);
  }
  if (problems.size() > kMaxPrintedProblemCount) {
    fmt::print("           and {} more; --json lists all\n", problems.size() - kMaxPrintedProblemCount);
  }
  const auto count_sets = [&](Health health) { return std::ranges::count(assessment.set_healths, health); };
  fmt::print("Sets:      {} healthy, {} degraded, {} unavailable\n", count_sets(Health::kHealthy),
             count_sets(Health::kDegraded), count_sets(Health::kUnavailable));
  fmt::print("Servers:   {} of {} vote\n", summary.voting_count, summary.servers.size());
  fmt::print("Capacity:  {} free of {}, after replication\n", FormatBytes(assessment.free_bytes),
             FormatBytes(assessment.capacity_bytes));
  fmt::print("Repairs:   {} pending, at most {}; at most {} with one reachable copy\n", summary.pending_count,
             FormatBytes(summary.pending_bytes), FormatBytes(summary.single_copy_bytes));
}

void PrintServers(const Config& config, const HealSummary& summary, const Assessment& assessment,
                  bool lists_all) {
  constexpr std::string_view kRow = "{:>4} {:>6}  {:<11} {:>9} {:>9} {:>9} {:>8}  {:<24} {}\n";
  if (!lists_all && assessment.health == Health::kHealthy) return;
  fmt::print("\n");
  fmt::print(kRow, "SET", "SERVER", "STATE", "DATA", "FREE", "PENDING", "UPTIME", "ADDRESS",
             "FAILURE DOMAIN");
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    if (!lists_all && assessment.set_healths[index / kReplicaCount] == Health::kHealthy) continue;
    const ServerBacklog& server = summary.servers[index];
    const Result<ServerStatus>& status = server.status;
    fmt::print(kRow, index / kReplicaCount, index, server.GetStateName(),
               status ? FormatBytes(status->blob_bytes) : "-", status ? FormatBytes(status->free_bytes) : "-",
               server.record_count + server.file_count,
               status ? FormatSeconds(static_cast<double>(status->uptime_nanoseconds) / 1e9) : "-",
               EscapeName(server.address), EscapeName(config.servers[index].failure_domain));
  }
}

Result<> PrintStatus(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path, Role::kClient));
  ASSIGN_OR_RETURN(const HealSummary summary,
                   client->loop.RunUntilComplete(SampleHealSummary(client->session, kSampleInterval)));
  const Assessment assessment = AssessHealth(summary);
  if (arguments.prints_json) {
    fmt::print("{}\n", SerializeReport(MakeStatusReport(client->config, summary)));
  } else {
    PrintOverview(summary, assessment);
    PrintServers(client->config, summary, assessment,
                 arguments.lists_all || summary.sets.size() <= kMaxListedSetCount);
  }
  if (assessment.health == Health::kHealthy) return {};
  throw CLI::RuntimeError(kExitStatuses[static_cast<size_t>(assessment.health)]);
}

void AddStatusCommand(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& status = *app.add_subcommand("status", "Show the health, capacity and repairs of the cluster");
  status.footer(
      "Exit status: 0 healthy, 3 degraded, 4 a set is unavailable, 1 or 2 the command itself failed.");
  AddConfigOption(status, arguments->config_path);
  AddJsonFlag(status, arguments->prints_json);
  status.add_flag("--all", arguments->lists_all, "In a large cluster, list the servers of healthy sets too");
  SetAction(status, [arguments] { return PrintStatus(*arguments); });
}

const CommandRegistration kRegistration(AddStatusCommand);

}  // namespace
}  // namespace mendfs
