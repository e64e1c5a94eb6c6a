// mendfs server replace, mendfs server check-stop.
#include <fmt/ranges.h>

#include <set>

#include "config/failure_domains.h"
#include "tools/admin/check_stop.h"
#include "tools/admin/replace_server.h"
#include "tools/cli/command_client.h"
#include "tools/cli/server/server_selection.h"
#include "tools/cli/server/server_subcommands.h"

namespace mendfs {
namespace {

struct ReplaceArguments {
  std::filesystem::path config_path;
  size_t server_index = 0;
  std::optional<std::string> address;
  std::optional<size_t> spare_index;
  std::optional<std::string> failure_domain;
  bool accepts_data_loss = false;
};

struct CheckStopArguments {
  std::filesystem::path config_path;
  std::set<size_t> server_indexes;
  uint32_t timeout_seconds = 10;
};

Result<> MoveServer(CommandClient& client, const ReplaceArguments& arguments, const std::string& address) {
  const size_t index = arguments.server_index;
  ASSIGN_OR_RETURN(const HealSummary summary, client.FetchSummary());
  const std::optional<size_t> member_index = summary.FindMemberIndex(index);
  Config config = client.config;
  config.cluster_map.SetServerAddress(index, address);
  const std::string domain = arguments.failure_domain.value_or(FindDomainOfHost(config, index));
  if (!domain.empty()) config.servers[index].failure_domain = domain;
  if (member_index)
    RETURN_IF_ERROR(
        CheckMove(summary, *member_index, address, NormalizeFailureDomain(GetFailureDomain(config, index))));

  // Saving validates the address and the failure domain, so it comes before the irreversible step.
  RETURN_IF_ERROR(SaveConfig(config, arguments.config_path));
  const std::string& old_address = client.config.cluster_map.GetServerAddress(index);
  if (Result<> result = client.loop.RunUntilComplete(RecordMove(client.session, index, old_address, address));
      !result) {
    // A repetition needs the old address.
    RETURN_IF_ERROR(SaveConfig(client.config, arguments.config_path));
    return result;
  }
  if (!member_index) {
    fmt::print(
        "Server {} is in no set, and is now at {}. Distribute {}, and start it there on an empty "
        "directory.\n",
        index, address, arguments.config_path.string());
    return {};
  }
  RETURN_IF_ERROR(client.loop.RunUntilComplete(MoveMember(client.session, *member_index, address)));
  fmt::print(
      "Server {0} is now at {1}, and its old machine can no longer serve. Next:\n"
      "  1. Copy {2} and both keys to the new machine.\n"
      "  2. Start server {0} there on an empty directory, without formatting it.\n"
      "  3. Copy the configuration to the other machines. Running clients and servers need no restart.\n",
      index, address, arguments.config_path.string());
  return {};
}

// Returns whether a peer has waited for the server.
Result<bool> EndWait(CommandClient& client, const ReplaceArguments& arguments) {
  const size_t server_index = arguments.server_index;
  ASSIGN_OR_RETURN(const HealSummary summary, client.FetchSummary());
  const std::optional<size_t> member_index = summary.FindMemberIndex(server_index);
  if (!member_index) return false;
  if (const std::vector<size_t> waiting_indexes = summary.ListWaitingPeers(*member_index);
      !waiting_indexes.empty() && !arguments.accepts_data_loss) {
    return MakeError(
        EBUSY,
        "server {0} waits for server {1}, which may have the only copy of confirmed writes; start "
        "server {1}, or add --accept-data-loss to let set {2} vote without them",
        fmt::join(waiting_indexes, " and server "), server_index, *member_index / kReplicaCount);
  }
  ASSIGN_OR_RETURN(const bool has_ended_wait,
                   client.loop.RunUntilComplete(EndWaitForServer(client.session, summary, *member_index)));
  if (!has_ended_wait) return false;
  fmt::print(
      "Set {0} votes again without server {1}. If the disk of server {2} has lost writes that it had "
      "confirmed,\nthose that only server {1} shares are missing now.\n",
      *member_index / kReplicaCount, server_index,
      fmt::join(summary.ListWaitingPeers(*member_index), " or "));
  return true;
}

// The configuration file may lack the servers that were added later.
Result<> CheckServerExists(CommandClient& client, size_t server_index) {
  if (server_index >= client.config.servers.size()) RETURN_IF_ERROR(client.FetchSummary());
  return CheckServerIndex(client.config, server_index);
}

Result<> ReplaceServer(const ReplaceArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  RETURN_IF_ERROR(CheckServerExists(*client, arguments.server_index));
  ASSIGN_OR_RETURN(const bool has_ended_wait, EndWait(*client, arguments));
  if (arguments.address) return MoveServer(*client, arguments, *arguments.address);
  // Only a member returns a lost write to its set.
  if (has_ended_wait && !arguments.spare_index) {
    fmt::print(
        "Server {0} stays a member and keeps its store, so start it again if you can. To give it up, run "
        "this\ncommand again for a spare, or with --address for a new machine.\n",
        arguments.server_index);
    return {};
  }
  ASSIGN_OR_RETURN(const size_t spare_index,
                   client->loop.RunUntilComplete(
                       ReplaceBySpare(client->session, arguments.server_index, arguments.spare_index)));
  fmt::print(
      "Server {0} has replaced server {1}, and is copying the data. Keep server {1} running until `mendfs "
      "heal "
      "wait`\nreturns. It then erases its store and becomes a spare.\n",
      spare_index, arguments.server_index);
  return {};
}

Result<> RunCheckStop(const CheckStopArguments& arguments) {
  ASSIGN_OR_RETURN(const auto admin, CommandClient::Connect(arguments.config_path));
  for (const size_t index : arguments.server_indexes) RETURN_IF_ERROR(CheckServerExists(*admin, index));
  ASSIGN_OR_RETURN(NetworkOptions client_options, admin->config.MakeNetworkOptions(Role::kClient));
  TcpNetwork client_network(admin->loop, std::move(client_options));
  Session client_session(admin->loop, client_network, admin->config.cluster_map);
  RETURN_IF_ERROR(
      admin->loop.RunUntilComplete(CheckStop(admin->session, client_session, arguments.server_indexes,
                                             std::chrono::seconds(arguments.timeout_seconds))));
  fmt::print("Safe to stop server {}.\n", fmt::join(arguments.server_indexes, ", "));
  return {};
}

}  // namespace

void AddMembershipSubcommands(CLI::App& server) {
  const auto replacement = std::make_shared<ReplaceArguments>();
  CLI::App& replace = *server.add_subcommand(
      "replace", "Replace a server by a spare or a new machine while clients keep running");
  replace.footer(
      "Both other servers of the set must vote. Without --address, a spare takes over, also from a server "
      "that\n"
      "votes. With it, a dead server moves to a new machine; that rewrites the configuration file, and is "
      "safe\n"
      "to repeat.\n\n"
      "If the other servers wait for a silent one, as after a power cut, it needs --accept-data-loss.\n"
      "It then lets them vote without that server, and stops unless --address or --spare is given.");
  AddConfigOption(replace, replacement->config_path);
  replace.add_option("--index", replacement->server_index, "The index of the server to replace")->required();
  CLI::Option* address =
      replace.add_option("--address", replacement->address, "The address of the new machine")
          ->type_name("HOST:PORT");
  replace
      .add_option("--failure-domain", replacement->failure_domain,
                  "Its failure domain; default: its host's, or unchanged")
      ->needs(address);
  replace
      .add_option("--spare", replacement->spare_index, "The index of the spare; default: the first that fits")
      ->excludes(address);
  replace.add_flag("--accept-data-loss", replacement->accepts_data_loss,
                   "Give up the writes that a waiting server has lost and only this one shares");
  SetAction(replace, [replacement] { return ReplaceServer(*replacement); });

  const auto arguments = std::make_shared<CheckStopArguments>();
  CLI::App& check = *server.add_subcommand("check-stop", "Say whether it is safe to stop servers now");
  check.footer(
      "Exits with 0 if the other two servers of each set vote, are reached by the clients, and together "
      "hold\n"
      "everything acknowledged so far, and otherwise with 1 and the reason. It needs both keys. It reserves\n"
      "nothing: stop one machine at a time.");
  AddConfigOption(check, arguments->config_path);
  check.add_option("--index", arguments->server_indexes, "The servers that would stop together")->required();
  check.add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for repairs in progress")
      ->check(CLI::Range(1U, UINT32_MAX).description(""))
      ->capture_default_str();
  SetAction(check, [arguments] { return RunCheckStop(*arguments); });
}

}  // namespace mendfs
