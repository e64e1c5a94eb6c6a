// mendfs status.
#include <array>

#include "tools/admin/health.h"
#include "tools/admin/reports.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr Duration kStatusRateInterval = 500ms;
// By Health. 1 and 2 are taken by failures of the command itself.
constexpr std::array kExitStatuses = {0, 3, 5, 4};
constexpr size_t kMaxPrintedLineCount = 20;
// A larger cluster lists only the sets that are not healthy.
constexpr size_t kMaxListedSetCount = 8;

struct StatusArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  bool lists_all = false;
};

// The first line has the label.
void PrintLines(std::string_view label, const std::vector<std::string>& lines) {
  for (size_t index = 0; index < std::min(lines.size(), kMaxPrintedLineCount); ++index)
    fmt::print("{:<11}{}\n", index == 0 ? label : "", EscapeName(lines[index]));
  if (lines.size() > kMaxPrintedLineCount)
    fmt::print("{:<11}and {} more; --json lists all\n", "", lines.size() - kMaxPrintedLineCount);
}

void PrintOverview(const HealSummary& summary, const Assessment& assessment) {
  fmt::print("Health:    {}\n", GetHealthName(assessment.health));
  PrintLines("", assessment.problems);
  PrintLines("Notes:", assessment.notes);
  const auto count_sets = [&](Health health) {
    return std::ranges::count(summary.ListSetIndexes(), health,
                              [&](size_t index) { return assessment.set_healths[index]; });
  };
  fmt::print("Sets:      {} healthy, {} degraded, {} full, {} unavailable\n", count_sets(Health::kHealthy),
             count_sets(Health::kDegraded), count_sets(Health::kFull), count_sets(Health::kUnavailable));
  fmt::print("Servers:   {} of {} vote\n", summary.voting_count, summary.CountMembers());
  fmt::print("Spares:    {} of {} free\n", summary.CountFreeSpares(), summary.spares.size());
  const std::optional<SetCapacity>& capacity = assessment.capacity;
  fmt::print("Capacity:  {}\n",
             capacity ? fmt::format("{} free of {}, after replication", FormatBytes(capacity->free_bytes),
                                    FormatBytes(capacity->total_bytes))
                      : "unknown");
  fmt::print("Repairs:   {}\n",
             summary.is_backlog_known ? fmt::format("{} pending", summary.repair_count) : "unknown");
  fmt::print("One copy:  {}{}\n", summary.single_copy_bytes ? "at most " : "",
             FormatOptionalBytes(summary.single_copy_bytes));
}

void PrintServers(const Config& config, const HealSummary& summary, const Assessment& assessment,
                  bool lists_all) {
  constexpr std::string_view kRow = "{:>4} {:>6}  {:<11} {:>9} {:>9} {:>9} {:>8}  {:<24} {}\n";
  if (!lists_all && assessment.health == Health::kHealthy) return;
  fmt::print("\n");
  fmt::print(kRow, "SET", "SERVER", "STATE", "DATA", "FREE", "REPAIRS", "UPTIME", "ADDRESS",
             "FAILURE DOMAIN");
  const auto print_row = [&](const std::string& set_name, const ServerBacklog& server) {
    const Result<ServerStatus>& status = server.status;
    const uint64_t repair_count = server.NeedsRepair() ? server.record_count + server.file_count : 0;
    fmt::print(kRow, set_name, server.server_index, server.GetStateName(),
               status ? FormatBytes(status->blob_bytes) : "-",
               status ? FormatBytes(status->space.available_bytes) : "-",
               server.is_backlog_known ? std::to_string(repair_count) : "-",
               status ? FormatSeconds(static_cast<double>(status->uptime_nanoseconds) / 1e9) : "-",
               EscapeName(server.address), EscapeName(FindFailureDomain(config, server)));
  };
  for (const size_t index : summary.ListMemberIndexes()) {
    if (lists_all || assessment.set_healths[index / kReplicaCount] != Health::kHealthy)
      print_row(std::to_string(index / kReplicaCount), summary.servers[index]);
  }
  if (!lists_all) return;
  for (const ServerBacklog& spare : summary.spares) print_row("-", spare);
}

void PrintRebalanceLine(CommandClient& client) {
  if (client.session.cluster.map.layout_version == 0) return;
  const Result<RebalanceStatus> status = client.loop.RunUntilComplete(FetchRebalanceStatus(client.session));
  if (!status || (status->slots_to_move + status->slots_to_release == 0 && !status->is_paused)) return;
  fmt::print("Rebalance: {} slots to move and {} to release{}; see `mendfs rebalance status`\n",
             status->slots_to_move, status->slots_to_release, status->is_paused ? ", paused" : "");
}

Result<> PrintStatus(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path, Role::kClient));
  ASSIGN_OR_RETURN(const HealSummary summary,
                   client->loop.RunUntilComplete(SampleHealSummary(client->session, kStatusRateInterval)));
  RETURN_IF_ERROR(client->ExtendConfig());
  const Assessment assessment = AssessHealth(summary);
  if (arguments.prints_json) {
    fmt::print("{}\n", SerializeReport(MakeStatusReport(client->config, summary)));
  } else {
    PrintOverview(summary, assessment);
    PrintRebalanceLine(*client);
    PrintServers(client->config, summary, assessment,
                 arguments.lists_all || summary.ListSetIndexes().size() <= kMaxListedSetCount);
  }
  if (assessment.health == Health::kHealthy) return {};
  throw CLI::RuntimeError(kExitStatuses[static_cast<size_t>(assessment.health)]);
}

void AddStatusCommand(CLI::App& app) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App& status = *app.add_subcommand("status", "Show the health, capacity and repairs of the cluster");
  status.footer(
      "Exit status: 0 healthy, 3 degraded, 4 a set is unavailable, 5 a set is full, 1 or 2 the command "
      "itself failed.");
  AddConfigOption(status, arguments->config_path);
  AddJsonFlag(status, arguments->prints_json);
  status.add_flag("--all", arguments->lists_all, "In a large cluster, list the servers of healthy sets too");
  SetAction(status, [arguments] { return PrintStatus(*arguments); });
}

const CommandRegistration kStatusRegistration(AddStatusCommand);

}  // namespace
}  // namespace mendfs
