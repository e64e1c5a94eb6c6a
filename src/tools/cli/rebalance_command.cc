// mendfs rebalance status, pause, resume and wait.
#include <algorithm>

#include "tools/admin/rebalance_status.h"
#include "tools/admin/reports.h"
#include "tools/admin/set_changes.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

struct RebalanceArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  std::optional<uint32_t> timeout_seconds;
};

std::string DescribeRebalance(const RebalanceStatus& status) {
  if (status.IsDone()) return "Nothing is left to move or release";
  return fmt::format(
      "{} slots to move (about {}), {} to release{}", status.slots_to_move, FormatBytes(status.bytes_to_move),
      status.slots_to_release,
      status.remaining_seconds ? "; about " + FormatSeconds(*status.remaining_seconds) + " left" : "");
}

void PrintRebalanceTable(const RebalanceStatus& status) {
  constexpr std::string_view kRow = "{:>4}  {:<9} {:>7} {:>7} {:>8} {:>7} {:>11} {:>10} {:>10}\n";
  fmt::print("{}.\n", DescribeRebalance(status));
  for (const std::string& obstacle : status.ListObstacles()) fmt::print("  {}\n", EscapeName(obstacle));
  fmt::print("\n");
  fmt::print(kRow, "SET", "STATE", "SLOTS", "TARGET", "TO MOVE", "MOVING", "TO RELEASE", "DATA", "MOVED");
  for (const SetProgress& set : status.sets) {
    const std::string_view state = GetSetStateName(set.state);
    if (const std::optional<MoveStatus>& moves = set.moves) {
      fmt::print(kRow, set.set_index, state, moves->owned_slot_count, set.target_slot_count,
                 moves->slots_to_move, moves->moving_count, moves->slots_to_release,
                 FormatBytes(moves->blob_bytes), FormatBytes(moves->moved_bytes));
    } else {
      fmt::print(kRow, set.set_index, state, "-", set.target_slot_count, "-", "-", "-", "-", "-");
    }
  }
}

Result<> PrintRebalanceStatus(const RebalanceArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path, Role::kClient));
  ASSIGN_OR_RETURN(const RebalanceStatus status,
                   client->loop.RunUntilComplete(FetchRebalanceStatus(client->session)));
  if (arguments.prints_json) {
    fmt::print("{}\n", SerializeReport(MakeRebalanceReport(status)));
  } else {
    PrintRebalanceTable(status);
  }
  return {};
}

Result<> RunRebalancePause(const RebalanceArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  RETURN_IF_ERROR(client->loop.RunUntilComplete(PauseRebalance(client->session)));
  fmt::print("The rebalance is paused until `mendfs rebalance resume`.\n");
  return {};
}

Result<> RunRebalanceResume(const RebalanceArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  RETURN_IF_ERROR(client->loop.RunUntilComplete(ResumeRebalance(client->session)));
  fmt::print("Data moves until each set holds its share. `mendfs rebalance status` shows the progress.\n");
  return {};
}

Result<> RunRebalanceWait(const RebalanceArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path, Role::kClient));
  std::string progress = "no server votes";
  std::optional<Result<>> result;
  {
    const ProgressLine line;
    double peak_count = 1;
    TimePoint next_draw_time = client->loop.GetTime() + line.GetInterval();
    const auto report = [&](const RebalanceStatus& status) {
      const std::vector<std::string> obstacles = status.ListObstacles();
      progress = DescribeRebalance(status) + (obstacles.empty() ? "" : "; " + EscapeName(obstacles.front()));
      peak_count = std::max(peak_count, static_cast<double>(status.slots_to_move));
      if (client->loop.GetTime() < next_draw_time) return;
      next_draw_time = client->loop.GetTime() + line.GetInterval();
      line.Draw(status.moved_bytes == 0 ? 0 : 1 - static_cast<double>(status.slots_to_move) / peak_count,
                progress);
    };
    result = client->RunWithTimeout(WaitForRebalance(client->session, report), arguments.timeout_seconds);
  }
  if (!result) {
    return MakeError(ETIMEDOUT, "not balanced after {} s: {}", arguments.timeout_seconds.value_or(0),
                     progress);
  }
  RETURN_IF_ERROR(*result);
  fmt::print("Nothing is left to move or release.\n");
  return {};
}

void AddRebalanceCommand(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("rebalance", "Follow and control the moves of data between sets")
                         ->require_subcommand(1);
  const auto add_command = [&](const char* name, const char* description, const auto& action) {
    const auto arguments = std::make_shared<RebalanceArguments>();
    CLI::App* command = group.add_subcommand(name, description);
    AddConfigOption(*command, arguments->config_path);
    SetAction(*command, [arguments, action] { return action(*arguments); });
    return std::pair(command, arguments);
  };
  const auto [status, status_arguments] =
      add_command("status", "Show the slots of each set, and the time left", PrintRebalanceStatus);
  AddJsonFlag(*status, status_arguments->prints_json);
  add_command("pause", "Stop moving data", RunRebalancePause);
  add_command("resume", "Plan again from the present capacities, and move data", RunRebalanceResume);
  const auto [wait, wait_arguments] =
      add_command("wait", "Wait until nothing is left to move or release", RunRebalanceWait);
  wait->add_option("--timeout", wait_arguments->timeout_seconds,
                   "Fail after this many seconds; default: no limit")
      ->check(CLI::Range(1U, UINT32_MAX).description(""));
}

const CommandRegistration kRebalanceRegistration(AddRebalanceCommand);

}  // namespace
}  // namespace mendfs
