// mendfs upgrade.
#include "tools/admin/reports.h"
#include "tools/admin/upgrade.h"
#include "tools/cli/command.h"
#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

struct UpgradeArguments {
  std::filesystem::path config_path;
  bool prints_json = false;
  bool is_forced = false;
};

void PrintOlderPrograms(const UpgradeStatus& status) {
  constexpr std::string_view kRow = "{:<12} {:<24} {:>8}  {:<10} {:>5}\n";
  if (!status.older_servers.empty() || !status.older_clients.empty())
    fmt::print(kRow, "OLDER", "HOST", "PID", "VERSION", "LEVEL");
  const auto print_row = [&](const std::string& role, const ProgramInfo& program) {
    fmt::print(kRow, role, EscapeName(program.host_name), program.process_id, EscapeName(program.release),
               program.max_feature_level);
  };
  for (const ServerReport& server : status.older_servers) {
    print_row(fmt::format("{} {}", server.status->state == ReplicaState::kSpare ? "spare" : "server",
                          server.server_index),
              server.status->program);
  }
  for (const ProgramInfo& client : status.older_clients) print_row("client", client);
  for (const ServerReport& server : status.unknown_servers) {
    fmt::print("Server {} at {} is unavailable: {}\n", server.server_index, EscapeName(server.address),
               EscapeName(FormatError(server.status.error())));
  }
}

std::string DescribeUpgradeLevels(const UpgradeStatus& status) {
  const FeatureLevel level = status.target.max_feature_level;
  if (status.is_finalized) return fmt::format("{}; nothing is left to finalize", level);
  if (status.levels.usable >= level && !status.unready_set_indexes.empty())
    return fmt::format("{}, as far as the servers answer", level);
  if (status.levels.required < level) {
    return fmt::format("{} of {}; programs can roll back until `mendfs upgrade finalize`",
                       status.levels.usable, level);
  }
  return fmt::format("{} is required, but not confirmed by every set; run `mendfs upgrade finalize`", level);
}

Result<UpgradeStatus> FetchReachableUpgradeStatus(CommandClient& client) {
  UpgradeStatus status = client.loop.RunUntilComplete(FetchUpgradeStatus(client.session));
  if (status.unknown_servers.size() < status.server_count) return status;
  const ServerReport& server = status.unknown_servers.front();
  return MakeError(server.status.error().code, "no server answers; {}: {}", server.address,
                   server.status.error().message);
}

Result<> PrintUpgradeStatus(const UpgradeArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  ASSIGN_OR_RETURN(const UpgradeStatus status, FetchReachableUpgradeStatus(*client));
  if (arguments.prints_json) {
    fmt::print("{}\n", SerializeReport(MakeUpgradeReport(status)));
    return {};
  }
  fmt::print("Newest version: {}\n", EscapeName(status.target.release));
  fmt::print("Feature level:  {}\n", DescribeUpgradeLevels(status));
  fmt::print("Older:          {} of {} servers, {} clients\n", status.older_servers.size(),
             status.server_count, status.older_clients.size());
  PrintOlderPrograms(status);
  return {};
}

Result<> RunUpgradeFinalize(const UpgradeArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  ASSIGN_OR_RETURN(const UpgradeStatus status, FetchReachableUpgradeStatus(*client));
  if (status.is_finalized) {
    fmt::print("Feature level {} is already in use.\n", status.target.max_feature_level);
    return {};
  }
  PrintOlderPrograms(status);
  std::fflush(stdout);
  RETURN_IF_ERROR(
      client->loop.RunUntilComplete(FinalizeUpgrade(client->session, status, arguments.is_forced)));
  fmt::print("Feature level {} is in use. The cluster refuses programs that lack it.\n",
             status.target.max_feature_level);
  return {};
}

void AddUpgradeCommand(CLI::App& app) {
  CLI::App& upgrade =
      *app.add_subcommand("upgrade", "Follow and finish a rolling upgrade")->require_subcommand(1);

  const auto status_arguments = std::make_shared<UpgradeArguments>();
  CLI::App& status =
      *upgrade.add_subcommand("status", "List the servers and clients that run an older release");
  AddConfigOption(status, status_arguments->config_path);
  AddJsonFlag(status, status_arguments->prints_json);
  SetAction(status, [status_arguments] { return PrintUpgradeStatus(*status_arguments); });

  const auto arguments = std::make_shared<UpgradeArguments>();
  CLI::App& finalize = *upgrade.add_subcommand(
      "finalize", "Enable the formats of this release; no rollback is possible afterwards");
  AddConfigOption(finalize, arguments->config_path);
  finalize.add_flag(
      "--force", arguments->is_forced,
      "Lock out the older programs and the servers that do not answer, until they are upgraded");
  SetAction(finalize, [arguments] { return RunUpgradeFinalize(*arguments); });
}

const CommandRegistration kUpgradeRegistration(AddUpgradeCommand);

}  // namespace
}  // namespace mendfs
