// mendfs server replace, mendfs server check-stop.
#include <fmt/ranges.h>

#include <set>

#include "admin/replace_server.h"
#include "admin/wait_for_heal.h"
#include "base/task_group.h"
#include "cli/command_client.h"
#include "cli/server_selection.h"
#include "cli/server_subcommands.h"

namespace mendfs {
namespace {

struct ReplaceArguments {
  std::filesystem::path config_path;
  size_t server_index = 0;
  std::string address;
  std::optional<std::string> failure_domain;
};

struct CheckStopArguments {
  std::filesystem::path config_path;
  std::set<size_t> server_indexes;
  uint32_t timeout_seconds = 10;
};

Result<> ReplaceServer(const ReplaceArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  const size_t index = arguments.server_index;
  RETURN_IF_ERROR(CheckServerIndex(client->config, index));
  ASSIGN_OR_RETURN(const HealSummary summary, client->FetchSummary());
  ASSIGN_OR_RETURN(const Membership membership, PlanReplacement(summary, index, arguments.address));

  // Saving validates the address and the failure domain, so it comes before the irreversible step.
  Config config = client->config;
  config.cluster_map.set_addresses[index / kReplicaCount][index % kReplicaCount] = arguments.address;
  if (arguments.failure_domain) config.servers[index].failure_domain = *arguments.failure_domain;
  RETURN_IF_ERROR(SaveConfig(config, arguments.config_path));
  RETURN_IF_ERROR(client->loop.RunUntilComplete(AnnounceReplacement(client->session, index, membership)));
  fmt::print(
      "Server {0} is now at {1}, and its old machine can no longer serve. Next:\n"
      "  1. Copy {2} and both keys to the new machine.\n"
      "  2. Start server {0} there on an empty directory, without formatting it.\n"
      "  3. Copy the configuration to the other machines. Running clients and servers need no restart.\n",
      index, arguments.address, arguments.config_path.string());
  return {};
}

Task<Result<>> WaitForSet(ReplicaSet& set, size_t set_index, std::set<size_t>& unhealed_sets) {
  unhealed_sets.insert(set_index);
  CO_RETURN_IF_ERROR(co_await WaitForSetHeal(set));
  unhealed_sets.erase(set_index);
  co_return {};
}

Result<> CheckRemainingServers(CommandClient& client, const HealSummary& summary,
                               const std::set<size_t>& server_indexes) {
  for (const size_t index : server_indexes) {
    RETURN_IF_ERROR(CheckServerIndex(client.config, index));
    RETURN_IF_ERROR(CheckPeersVote(summary, index));
    for (const size_t peer_index : GetPeerServerIndexes(index)) {
      if (server_indexes.contains(peer_index)) {
        return MakeError(EBUSY, "servers {} and {} are both in set {}", index, peer_index,
                         index / kReplicaCount);
      }
      if (client.session.cluster.GetSet(index / kReplicaCount)
              .GetChannel(peer_index % kReplicaCount)
              .IsFull()) {
        return MakeError(EBUSY, "set {} needs server {}, because the disk of server {} is full",
                         index / kReplicaCount, index, peer_index);
      }
    }
  }
  return {};
}

// A backlog is never empty under load, so the heal barrier decides whether the peers hold everything.
Result<> CheckStop(const CheckStopArguments& arguments) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.config_path));
  ASSIGN_OR_RETURN(const HealSummary summary, client->FetchSummary());
  RETURN_IF_ERROR(CheckRemainingServers(*client, summary, arguments.server_indexes));
  std::set<size_t> unhealed_sets;
  TaskGroup barriers(client->loop);
  for (const size_t index : arguments.server_indexes) {
    const size_t set_index = index / kReplicaCount;
    if (summary.servers[index].IsVoting())
      barriers.Spawn(WaitForSet(client->session.cluster.GetSet(set_index), set_index, unhealed_sets));
  }
  const std::optional<Result<>> result = client->RunWithTimeout(barriers.Join(), arguments.timeout_seconds);
  if (!result) {
    return MakeError(EBUSY, "set {} is still being repaired after {} s; see `mendfs heal status`",
                     fmt::join(unhealed_sets, ", "), arguments.timeout_seconds);
  }
  RETURN_IF_ERROR(*result);
  fmt::print("Safe to stop server {}.\n", fmt::join(arguments.server_indexes, ", "));
  return {};
}

}  // namespace

void AddMembershipSubcommands(CLI::App& server) {
  const auto replacement = std::make_shared<ReplaceArguments>();
  CLI::App& replace =
      *server.add_subcommand("replace", "Move a dead server to a new machine while clients keep running");
  replace.footer("Both other servers of the set must vote. Rewrites the configuration file. Safe to repeat.");
  AddConfigOption(replace, replacement->config_path);
  replace.add_option("--index", replacement->server_index, "The index of the dead server")->required();
  replace.add_option("--address", replacement->address, "The address of the new machine")
      ->type_name("HOST:PORT")
      ->required();
  replace.add_option("--failure-domain", replacement->failure_domain,
                     "Its failure domain; default: unchanged");
  SetAction(replace, [replacement] { return ReplaceServer(*replacement); });

  const auto arguments = std::make_shared<CheckStopArguments>();
  CLI::App& check = *server.add_subcommand("check-stop", "Say whether it is safe to stop servers now");
  check.footer(
      "Exits with 0 if the other two servers of each set vote and hold everything acknowledged so far, and\n"
      "otherwise with 1 and the reason. It reserves nothing: stop one machine at a time.");
  AddConfigOption(check, arguments->config_path);
  check.add_option("--index", arguments->server_indexes, "The servers that would stop together")->required();
  check.add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for repairs in progress")
      ->capture_default_str();
  SetAction(check, [arguments] { return CheckStop(*arguments); });
}

}  // namespace mendfs
