// mendfs server adopt, mendfs server recover.
#include "admin/heal_summary.h"
#include "cli/command_client.h"
#include "cli/server_directory.h"
#include "cli/server_selection.h"
#include "cli/server_subcommands.h"
#include "cli/terminal.h"
#include "disk/posix_disk.h"
#include "replica/audit_table.h"
#include "replica/identity.h"
#include "replica/lost_keys.h"
#include "replica/record_store.h"
#include "server/offline_changes.h"
#include "server/store_owner.h"

namespace mendfs {
namespace {

struct RecoverArguments {
  ServerSelection selection;
  bool accepts_data_loss = false;
};

// Opens the replica of a stopped server, applies `change`, and waits until that is durable.
Result<> ChangeStore(const SelectedServer& server,
                     const std::function<Result<>(Store&, Scheduler&)>& change) {
  const auto no_replica = MakeError(ENOENT, "{} holds no replica", server.directory.string());
  if (!exists(server.directory / kVolumeName)) return no_replica;

  const PrivateUmask private_umask;
  StoreOptions options = server.config.store;
  options.scrub_bytes_per_second = 0;
  EventLoop loop;
  Error failure;
  const auto handle_failure = [&](const Error& error) {
    failure = error;
    loop.Stop();
  };
  PosixDisk disk(loop, server.directory);
  // Opening the store already adopts it, or discards its corrupt tail.
  RETURN_IF_ERROR(loop.RunUntilComplete(CheckOwnerLabels(disk, server.node_options)));
  RETURN_IF_ERROR(loop.RunUntilComplete(CheckOwnerOfUnusableStore(disk, server.node_options)));
  ASSIGN_OR_RETURN(const auto store, loop.RunUntilComplete(OpenStore(
                                         loop, disk, options, {[](std::string_view) {}, handle_failure})));
  if (store->GetRowCount(Table::kMetadata) == 0) return no_replica;
  RETURN_IF_ERROR(change(*store, loop));
  if (!loop.RunUntilStopped(store->WaitUntilDurable(store->GetPosition()))) return tl::unexpected(failure);
  return {};
}

Result<> AdoptDirectory(const ServerSelection& selection) {
  ASSIGN_OR_RETURN(SelectedServer server, LoadSelectedServer(selection));
  server.config.store.adopts_copy = true;
  RETURN_IF_ERROR(server.config.MakeNetworkOptions(Role::kAdmin));
  RETURN_IF_ERROR(ChangeStore(
      server, [&](Store& store, Scheduler&) { return ForgetStoredAddresses(store, server.node_options); }));
  fmt::print("Adopted {} as server {}.\n", server.directory.string(), selection.server_index);
  return {};
}

Result<> CheckPeersAreLost(const ServerSelection& selection) {
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(selection.config_path));
  ASSIGN_OR_RETURN(const HealSummary summary, client->FetchSummary());
  // A stopped spare that has joined a set appears in no report if both of its peers are down.
  const std::optional<size_t> member_index = summary.FindMemberIndex(selection.server_index);
  if (!member_index) return {};
  for (const size_t index : GetPeerServerIndexes(*member_index)) {
    const Result<ServerStatus>& status = summary.servers[index].status;
    if (!status || status->state > ReplicaState::kVoting) continue;
    return MakeError(EBUSY, "server {} has a usable replica, so the set needs no recovery; start server {}",
                     summary.servers[index].server_index, selection.server_index);
  }
  if (summary.servers[*member_index].status) {
    return MakeError(EBUSY, "server {} is running; stop it first", selection.server_index);
  }
  return {};
}

std::array<size_t, 2> GetPeerServers(const ReplicaMetadata& metadata) {
  const auto [next_index, previous_index] = GetPeerServerIndexes(metadata.member_index % kReplicaCount);
  return {metadata.membership.members[next_index].server_index,
          metadata.membership.members[previous_index].server_index};
}

void DescribeLoss(Store& store, const ReplicaMetadata& metadata) {
  const auto [first_peer, second_peer] = GetPeerServers(metadata);
  fmt::print(
      "Server {0} holds {3} records and {4} of file data.\n"
      "Recovery from it loses:\n"
      "  - every change that only servers {1} and {2} acknowledged: all that server {0} had not\n"
      "    caught up on after an absence, and possibly the last second before the failure. No record of\n"
      "    these changes is left.\n"
      "  - data of at most {5} files ({6}) that it had not finished copying. Reads of that data fail\n"
      "    with EIO.\n",
      metadata.server_index, first_peer, second_peer, CountRecords(store),
      FormatBytes(store.GetStatistics().blob_bytes), AuditTable::GetTotals(store).file_count,
      FormatBytes(AuditTable::GetTotals(store).file_bytes));
}

Result<> RecoverKeys(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const SelectedServer server, LoadSelectedServer(arguments.selection));
  return ChangeStore(server, [&](Store& store, Scheduler&) -> Result<> {
    LostKeys lost_keys(store);
    for (const LostKey& lost : lost_keys.List()) fmt::print("{}\n", FormatKey(lost.key));
    fmt::print("Server {} has {} lost keys.\n", arguments.selection.server_index, lost_keys.GetCount());
    if (lost_keys.GetCount() == 0) return {};
    if (!arguments.accepts_data_loss)
      return MakeError(ECANCELED, "nothing was changed; add --accept-data-loss to proceed");
    lost_keys.AcceptLoss();
    fmt::print(
        "Start the server, which then takes them from a peer. Run `mendfs repair` and `mendfs fsck`.\n");
    return {};
  });
}

Result<> RecoverSet(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(SelectedServer server, LoadSelectedServer(arguments.selection));
  server.config.store.discards_corrupt_tail = arguments.accepts_data_loss;
  const size_t index = arguments.selection.server_index;
  RETURN_IF_ERROR(CheckPeersAreLost(arguments.selection));
  ReplicaMetadata metadata;
  RETURN_IF_ERROR(ChangeStore(server, [&](Store& store, Scheduler& scheduler) -> Result<> {
    ASSIGN_OR_RETURN(metadata, LoadMetadata(store, server.config.cluster_map, index));
    DescribeLoss(store, metadata);
    if (!arguments.accepts_data_loss)
      return MakeError(ECANCELED, "nothing was changed; add --accept-data-loss to proceed");
    return DeclareSoleSurvivor(scheduler, store, server.node_options);
  }));
  const auto [first_peer, second_peer] = GetPeerServers(metadata);
  fmt::print(
      "\nServer {0} is now the only replica of set {3}. Next:\n"
      "  1. Start server {0}.\n"
      "  2. Start server {1} on an empty directory. The set serves again once it votes.\n"
      "  3. Start server {2} on an empty directory.\n"
      "  4. When all three vote, run `mendfs repair` and `mendfs fsck`, and remount the clients.\n"
      "Never start a server on an old directory of server {1} or {2}.\n",
      index, first_peer, second_peer, metadata.member_index / kReplicaCount);
  return {};
}

CLI::App& AddRecoverOptions(CLI::App& command, const std::string& loss_description,
                            Result<> (*recover)(const RecoverArguments&)) {
  const auto arguments = std::make_shared<RecoverArguments>();
  AddServerSelectionOptions(command, arguments->selection);
  command.add_flag("--accept-data-loss", arguments->accepts_data_loss, loss_description);
  SetAction(command, [arguments, recover] { return recover(*arguments); });
  return command;
}

}  // namespace

void AddDirectorySubcommands(CLI::App& server) {
  const auto selection = std::make_shared<ServerSelection>();
  CLI::App& adopt = *server.add_subcommand("adopt", "Declare a moved or copied directory the original");
  adopt.footer(
      "Only for a directory that was copied after its server stopped for the last time. Adopting an older\n"
      "copy can lose acknowledged writes; start a server on it without this command and it is rebuilt.\n"
      "The addresses in the configuration replace those that `server replace` stored in the directory.");
  AddServerSelectionOptions(adopt, *selection);
  SetAction(adopt, [selection] { return AdoptDirectory(*selection); });

  AddRecoverOptions(
      *server.add_subcommand("recover", "Rebuild a set that has lost two disks from its one survivor"),
      "Give up every change that the survivor lacks", RecoverSet)
      .footer(
          "Run it on the survivor's machine, with its server stopped, and only if both other disks are lost "
          "for\n"
          "good. Without --accept-data-loss it describes what may be lost and changes nothing.");
  AddRecoverOptions(
      *server.add_subcommand("recover-keys", "Replace the lost records of a server with a peer's older ones"),
      "Give up the changes of these keys that the peer lacks", RecoverKeys)
      .footer(
          "For keys whose latest record was only in a damaged index block and on a disk that is lost for "
          "good.\n"
          "Run it on the machine with the damaged index, with its server stopped. Without --accept-data-loss "
          "it\n"
          "lists the keys and changes nothing.");
}

}  // namespace mendfs
