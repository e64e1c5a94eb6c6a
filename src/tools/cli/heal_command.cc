// mendfs heal status, mendfs heal wait.
#include <fmt/ranges.h>

#include <cmath>

#include "client/layout/layout_register.h"
#include "tools/admin/health.h"
#include "tools/admin/reports.h"
#include "tools/admin/wait_for_heal.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr Duration kRateInterval = 500ms;

struct HealArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  std::optional<uint32_t> timeout_seconds;
};

std::string FormatTotals(const HealSummary& summary) {
  const std::string backlog =
      summary.is_backlog_known
          ? fmt::format("{} repairs pending and {} changes in flight (at most {})", summary.repair_count,
                        summary.pending_count - summary.repair_count, FormatBytes(summary.pending_bytes))
          : "the pending repairs are unknown";
  return fmt::format("{} of {} servers vote; {}", summary.voting_count, summary.CountMembers(), backlog);
}

// The records and bytes that each peer has marked for the server.
std::string FormatPeerBacklogs(const HealSummary& summary, size_t member_index) {
  std::vector<std::string> parts;
  for (const size_t peer_index : GetPeerServerIndexes(member_index)) {
    const Result<ServerStatus>& peer = summary.servers[peer_index].status;
    std::string backlog_text = "?";
    if (peer) {
      const auto& backlog = peer->backlogs[member_index % kReplicaCount];
      backlog_text = fmt::format("{} ({})", backlog.key_count, FormatBytes(backlog.file_bytes));
    }
    parts.push_back(fmt::format("{}: {}", summary.servers[peer_index].server_index, backlog_text));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

void PrintStatusAsText(const HealSummary& summary) {
  constexpr std::string_view kRow = "{:>4} {:>6}  {:<11} {:>9} {:>9} {:>10} {:>10} {:>9} {:>10} {:>9}  {}\n";
  fmt::print("{}; upper bound of the data with one reachable copy: {}\n", FormatTotals(summary),
             FormatOptionalBytes(summary.single_copy_bytes));
  if (const Assessment assessment = AssessHealth(summary); !assessment.problems.empty())
    fmt::print("{}: {}\n", GetHealthName(assessment.health), EscapeName(assessment.problems.front()));
  fmt::print("\n");
  fmt::print(kRow, "SET", "SERVER", "STATE", "RECORDS", "FILES", "BYTES*", "ONE COPY*", "RECORDS/S",
             "BYTES/S", "REMAINING", "RECORDS (BYTES*) BY PEER");
  for (const size_t index : summary.ListMemberIndexes()) {
    const ServerBacklog& server = summary.servers[index];
    const HealRate& rate = server.rate;
    fmt::print(kRow, index / kReplicaCount, server.server_index, server.GetStateName(),
               server.is_backlog_known ? std::to_string(server.record_count) : "unknown",
               server.status ? std::to_string(server.file_count) : "unknown",
               server.is_backlog_known ? FormatBytes(server.bytes) : "unknown",
               index % kReplicaCount == 0
                   ? FormatOptionalBytes(summary.sets[index / kReplicaCount].single_copy_bytes)
                   : "",
               std::lround(rate.records_per_second), FormatBytes(std::lround(rate.bytes_per_second)),
               rate.remaining_seconds ? FormatSeconds(*rate.remaining_seconds) : "-",
               FormatPeerBacklogs(summary, index));
  }
  fmt::print(
      "\n* Upper bounds: a file counts in full, however little of it is missing. REMAINING is an "
      "estimate.\n");
}

Result<> PrintHealStatus(const HealArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  ASSIGN_OR_RETURN(const HealSummary summary,
                   client->loop.RunUntilComplete(SampleHealSummary(client->session, kRateInterval)));
  if (arguments.prints_json) {
    fmt::print("{}\n", SerializeReport(MakeHealReport(summary)));
  } else {
    PrintStatusAsText(summary);
  }
  return {};
}

// The bar follows the slower of the two backlogs, each relative to its peak.
Task<> ShowProgress(Session& session) {
  const ProgressLine line;
  double peak_count = 1;
  double peak_bytes = 1;
  for (std::optional<HealSummary> earlier;; co_await session.scheduler.Sleep(line.GetInterval())) {
    Result<HealSummary> summary = co_await FetchHealSummary(session);
    if (!summary) continue;
    peak_count = std::max<double>(peak_count, summary->pending_count);
    peak_bytes = std::max<double>(peak_bytes, summary->estimated_bytes);
    if (earlier) {
      ComputeRates(*earlier, *summary);
      std::optional<double> seconds;
      for (const ServerBacklog& server : summary->servers)
        seconds = std::max(seconds, server.rate.remaining_seconds);
      const double remaining_fraction =
          std::max(summary->pending_count / peak_count, summary->estimated_bytes / peak_bytes);
      line.Draw(summary->AreAllVoting() ? 1 - remaining_fraction : 0,
                fmt::format("{}/{} vote, {} repairs, {}{}", summary->voting_count, summary->CountMembers(),
                            summary->pending_count, FormatBytes(summary->estimated_bytes),
                            seconds ? ", about " + FormatSeconds(*seconds) : ""));
    }
    earlier = std::move(*summary);
  }
}

// No wait ends while an address leads to another server.
Task<Result<>> CheckAddressesAndWaitForHeal(Session& session) {
  for (const ServerReport& report : co_await GetServerStatuses(session)) {
    if (HasErrorCode(report.status, kIdentityMismatchCode))
      co_return MakeError(kIdentityMismatchCode, "{}: {}", report.address, report.status.error().message);
  }
  // The file may lack an added set, and the servers may not have answered at the start.
  while (true) {
    const auto layout_version = session.cluster.map.layout_version;
    CO_RETURN_IF_ERROR(co_await WaitForHeal(session));
    const Result<bool> refreshed = co_await RefreshLayout(session);
    if (refreshed && session.cluster.map.layout_version == layout_version) co_return {};
    if (!HasErrorCode(refreshed, EROFS) && !HasErrorCode(refreshed, EIO)) CO_RETURN_IF_ERROR(refreshed);
  }
}

Result<> RunHealWait(const HealArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  TaskScope progress;
  progress.Spawn(ShowProgress(client->session));
  const std::optional<Result<>> result =
      client->RunWithTimeout(CheckAddressesAndWaitForHeal(client->session), arguments.timeout_seconds);
  progress.CancelAll();
  if (!result) {
    ASSIGN_OR_RETURN(const HealSummary summary, client->FetchSummary());
    return MakeError(ETIMEDOUT, "not healed after {} s: {}", *arguments.timeout_seconds,
                     summary.AreAllVoting() ? FormatTotals(summary) : summary.DescribeFirstProblem());
  }
  RETURN_IF_ERROR(*result);
  fmt::print("All {} servers vote and hold everything acknowledged before this command.\n",
             client->session.cluster.map.ListRemainingSetIndexes().size() * kReplicaCount);
  return {};
}

void AddHealCommand(CLI::App& app) {
  CLI::App& heal = *app.add_subcommand("heal", "Observe the repair of missing copies")->require_subcommand(1);

  const auto status_arguments = std::make_shared<HealArguments>();
  CLI::App& status = *heal.add_subcommand("status", "Show what each server lacks and how fast it catches up");
  AddConfigOption(status, status_arguments->config_path);
  AddJsonFlag(status, status_arguments->prints_json);
  SetAction(status, [status_arguments] { return PrintHealStatus(*status_arguments); });

  const auto arguments = std::make_shared<HealArguments>();
  CLI::App& wait =
      *heal.add_subcommand("wait", "Wait until every server holds all that was acknowledged so far");
  AddConfigOption(wait, arguments->config_path);
  wait.add_option("--timeout", arguments->timeout_seconds, "Fail after this many seconds; default: no limit")
      ->check(CLI::Range(1U, UINT32_MAX).description(""));
  SetAction(wait, [arguments] { return RunHealWait(*arguments); });
}

const CommandRegistration kHealRegistration(AddHealCommand);

}  // namespace
}  // namespace mendfs
