// mendfs server adopt, mendfs server recover.
#include <fcntl.h>
#include <fmt/chrono.h>

#include <span>

#include "server/disk/posix_disk.h"
#include "server/disk/posix_volume.h"
#include "server/disk/read_only_disk.h"
#include "server/disk/table_parity.h"
#include "server/node/damaged_store.h"
#include "server/node/offline_changes.h"
#include "server/node/store_owner.h"
#include "server/node/stored_layout.h"
#include "server/replica/audit_table.h"
#include "server/replica/complete_time.h"
#include "server/replica/identity.h"
#include "server/replica/lost_keys.h"
#include "server/replica/record_store.h"
#include "tools/admin/heal_summary.h"
#include "tools/cli/command_client.h"
#include "tools/cli/server/lost_replica_proof.h"
#include "tools/cli/server/server_directory.h"
#include "tools/cli/server/server_selection.h"
#include "tools/cli/server/server_subcommands.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

struct AdoptArguments {
  ServerSelection selection;
  bool accepts_data_loss = false;
  std::optional<size_t> set_count;
};

struct RecoverArguments {
  ServerSelection selection;
  bool accepts_data_loss = false;
  std::vector<size_t> destroyed_indexes;  // Of servers. Only for `server recover`.
};

enum class StoreAccess : uint8_t { kReadOnly, kReadWrite };

Result<> CheckHoldsReplica(const SelectedServer& server) {
  if (exists(server.directory / kVolumeName)) return {};
  return MakeError(ENOENT, "{} holds no replica", server.directory.string());
}

// Opens the store of a stopped server, calls `use_store`, and waits until its changes are durable.
Result<> UseStore(const SelectedServer& server, StoreAccess access,
                  const std::function<Result<>(Store&, Scheduler&)>& use_store) {
  RETURN_IF_ERROR(CheckHoldsReplica(server));
  const PrivateUmask private_umask;
  CreateFilesAsOwner(server.directory);
  StoreOptions options = server.config.store;
  options.scrub_bytes_per_second = 0;
  EventLoop loop;
  Error failure;
  const auto handle_failure = [&](const Error& error) {
    failure = error;
    loop.Stop();
  };
  const std::unique_ptr<Disk> disk = access == StoreAccess::kReadOnly
                                         ? MakeReadOnlyDisk(loop, server.directory)
                                         : std::make_unique<PosixDisk>(loop, server.directory);
  // Opening the store already adopts it, or discards its corrupt tail.
  RETURN_IF_ERROR(loop.RunUntilComplete(CheckOwnerLabels(*disk, server.node_options)));
  RETURN_IF_ERROR(loop.RunUntilComplete(CheckOwnerOfUnusableStore(*disk, server.node_options)));
  // The store takes its files for durable, and a copy may be only in the page cache.
  if (options.adopts_copy) {
    ASSIGN_OR_RETURN(const File volume, File::Open(server.directory / kVolumeName, O_RDONLY | O_DIRECTORY));
    RETURN_IF_ERROR(volume.SyncFileSystem());
  }
  // A read-only index restores the same blocks in memory. `disk` holds the lock of the directory.
  if (access == StoreAccess::kReadWrite) RestoreTableBlocks(server.directory / kVolumeName / kIndexName);
  ASSIGN_OR_RETURN(const auto store, loop.RunUntilComplete(OpenStore(loop, *disk, options,
                                                                     {.handle_failure = handle_failure})));
  // The store of a spare that has never joined a set is empty.
  if (store->GetRowCount(Table::kMetadata) > 0) RETURN_IF_ERROR(use_store(*store, loop));
  // As at a shutdown. The next start would otherwise treat the store like that of a crashed server.
  if (!loop.RunUntilStopped(store->SealLog())) return tl::unexpected(failure);
  return {};
}

// REQUIRES: UseStore has checked the owner.
Result<> SalvageDirectory(const SelectedServer& server) {
  const PrivateUmask private_umask;
  NodeOptions options = server.node_options;
  options.store = server.config.store;
  EventLoop loop;
  PosixDisk disk(loop, server.directory);
  return loop.RunUntilComplete(SalvageStore(disk, options));
}

// A backup and its own configuration look like a cluster that has never grown since. Only a member that still
// runs, or the operator, knows better.
Result<> CheckSetCount(const AdoptArguments& arguments, const ClusterMap& map) {
  const std::filesystem::path& path = arguments.selection.config_path;
  if (arguments.set_count) {
    if (*arguments.set_count == map.GetSetCount()) return {};
    return MakeError(
        EINVAL,
        "--set-count is {}, but {} lists {} sets; use the file that the last `mendfs set add` has written",
        *arguments.set_count, path.string(), map.GetSetCount());
  }
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(path));
  const Result<HealSummary> summary = client->FetchSummary();
  if (summary && std::ranges::any_of(summary->servers, &ServerBacklog::HasUsableStore)) return {};
  return MakeError(
      EINVAL,
      "no member is running that could confirm that {} has all sets, and with an outdated file the restored "
      "servers lose writes; add --set-count with the number of sets that the cluster has ever had, "
      "including the removed ones and those added after the copy",
      path.string());
}

Result<> AdoptDirectory(const AdoptArguments& arguments) {
  const ServerSelection& selection = arguments.selection;
  ASSIGN_OR_RETURN(SelectedServer server, LoadSelectedServer(selection));
  server.config.store.adopts_copy = true;
  server.config.store.adopts_only_sealed_log = !arguments.accepts_data_loss;
  RETURN_IF_ERROR(server.config.MakeNetworkOptions(Role::kAdmin));
  if (server.config.cluster_map.IsServerRemoved(selection.server_index)) {
    return MakeError(EINVAL,
                     "server {} is removed in {}, so nothing would use its files; if all sets return to "
                     "backups from before "
                     "`mendfs set remove`, delete `removed = true` from its set and that set's servers",
                     selection.server_index, selection.config_path.string());
  }
  RETURN_IF_ERROR(CheckHoldsReplica(server));
  RETURN_IF_ERROR(CheckSetCount(arguments, server.config.cluster_map));
  const auto adopt_store = [&] {
    return UseStore(server, StoreAccess::kReadWrite, [&](Store& store, Scheduler& scheduler) {
      return AdoptReplica(scheduler, store, server.node_options);
    });
  };
  Result<> result = adopt_store();
  // A server does not salvage a copy.
  if (HasErrorCode(result, EUCLEAN) && SalvageDirectory(server)) result = adopt_store();
  RETURN_IF_ERROR(result);
  fmt::print(
      "Adopted {} as server {}. Once all members of its set vote, run `mendfs repair`; until then, deleted "
      "files keep their space.\nIf the server has run since this copy was made, later writes that no other "
      "running member has are missing.\n",
      server.directory.string(), selection.server_index);
  return {};
}

// A server that rejects the handshake is running, and may be a member of any set.
Result<> CheckNoServerRejects(const HealSummary& summary) {
  for (const auto* servers : {&summary.servers, &summary.spares}) {
    for (const ServerBacklog& server : *servers) {
      if (!HasErrorCode(server.status, EACCES) && !HasErrorCode(server.status, EPROTO) &&
          !HasErrorCode(server.status, kIdentityMismatchCode))
        continue;
      return MakeError(EBUSY,
                       "server {} at {} is running and may have a usable replica, but rejects the connection "
                       "({}); correct its key, version or configuration, or stop it",
                       server.server_index, server.address, FormatError(server.status.error()));
    }
  }
  return {};
}

Result<> CheckPeersAreLost(const HealSummary& summary, size_t member_index, size_t server_index) {
  const size_t first_index = member_index - member_index % kReplicaCount;
  for (const ServerBacklog& member : std::span(summary.servers).subspan(first_index, kReplicaCount)) {
    if (member.server_index == server_index || !member.HasUsableStore()) continue;
    return MakeError(EBUSY, "server {} has a usable replica, so the set needs no recovery; start server {}",
                     member.server_index, server_index);
  }
  return {};
}

// A move keeps the server index, so only the address or the id distinguishes the old store.
Result<> CheckNotMoved(const ReplicaMetadata& metadata, const std::string& address) {
  const Member& member = metadata.membership.members[metadata.member_index % kReplicaCount];
  if (member.server_index != metadata.server_index || member.address.empty() ||
      (metadata.IsMember() && member.address == address))
    return {};
  return MakeError(
      EBUSY,
      "server {0} has moved to {1}, where it may have a newer replica; if no such replica is left, "
      "run `mendfs server adopt` on this directory first",
      metadata.server_index, member.address);
}

std::array<size_t, 2> GetPeerServers(const ReplicaMetadata& metadata) {
  const auto [next_index, previous_index] = GetPeerServerIndexes(metadata.member_index % kReplicaCount);
  return {metadata.membership.members[next_index].server_index,
          metadata.membership.members[previous_index].server_index};
}

// The servers that a backup or a replaced server names may have joined other sets since.
Result<std::array<size_t, 2>> ChoosePeerServers(const HealSummary& summary, const ReplicaMetadata& metadata,
                                                const ClusterMap& map) {
  const size_t set_index = metadata.member_index / kReplicaCount;
  std::array<size_t, 2> peer_indexes = GetPeerServers(metadata);
  for (size_t& peer_index : peer_indexes) {
    if (!FindOtherSet(summary, peer_index, set_index) && !map.IsServerRemoved(peer_index)) continue;
    std::vector<size_t> candidates;
    for (size_t index = 0; index < map.GetServerCount(); ++index) {
      if (index != metadata.server_index && !map.IsServerRemoved(index) &&
          std::ranges::count(peer_indexes, index) == 0 && !FindOtherSet(summary, index, set_index))
        candidates.push_back(index);
    }
    if (candidates.empty()) {
      return MakeError(
          EBUSY, "server {} now belongs to another set, and no server is free to replace it; add a spare",
          peer_index);
    }
    // A server that does not answer may belong to a set that is down.
    peer_index = std::ranges::min(candidates, {}, [&](size_t index) {
      return std::pair(
          summary.FindStatus(index) == nullptr,
          summary.FindMemberIndex(index).value_or(metadata.member_index) / kReplicaCount != set_index);
    });
  }
  return peer_indexes;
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
  const LostKeys lost_keys(store);
  for (const LostKey& lost : lost_keys.List())
    fmt::print("  - {}, which it has lost to damage.\n", FormatKey(lost.key));
  if (const size_t range_count = lost_keys.GetUnlistedRanges().size(); range_count > 0)
    fmt::print("  - the names and files in {} damaged key ranges of its index.\n", range_count);
  if (const std::optional<WallTime> time = LoadCompleteTime(store)) {
    fmt::print("Server {} was last known to be up to date at {:%F %T} UTC. It may lack any later change.\n",
               metadata.server_index,
               std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(Duration(*time))));
  } else {
    fmt::print("Server {} has no record of when it was last up to date.\n", metadata.server_index);
  }
}

Result<> CheckLossIsAccepted(const RecoverArguments& arguments) {
  if (arguments.accepts_data_loss) return {};
  return MakeError(ECANCELED, "nothing was changed; add --accept-data-loss to proceed");
}

Result<> RecoverKeys(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(const SelectedServer server, LoadSelectedServer(arguments.selection));
  std::vector<LostKey> lost_keys;
  RETURN_IF_ERROR(UseStore(server, StoreAccess::kReadOnly, [&](Store& store, Scheduler&) -> Result<> {
    lost_keys = LostKeys(store).List();
    return {};
  }));
  for (const LostKey& lost : lost_keys) fmt::print("{}\n", FormatKey(lost.key));
  fmt::print("Server {} has {} lost keys.\n", arguments.selection.server_index, lost_keys.size());
  if (lost_keys.empty()) return {};
  RETURN_IF_ERROR(CheckLossIsAccepted(arguments));
  RETURN_IF_ERROR(UseStore(server, StoreAccess::kReadWrite, [&](Store& store, Scheduler&) {
    return AcceptKeyLoss(store, server.node_options);
  }));
  fmt::print("Start the server, which then takes them from a peer. Run `mendfs repair` and `mendfs fsck`.\n");
  return {};
}

// An added server may have a replica of the set, and no running server may have told the command about it.
Result<> CheckAllServersAreKnown(Store& store, const ReplicaMetadata& metadata, const ClusterMap& map) {
  ClusterMap stored_map = map;
  RETURN_IF_ERROR(ApplyLayout(stored_map, LoadStoredLayout(store).encoded_layout));
  if (stored_map.GetServerCount() == map.GetServerCount() && metadata.member_index < map.GetMemberCount())
    return {};
  return MakeError(
      EINVAL,
      "the configuration lacks servers that were added later; use the file that the latest `mendfs set "
      "add` or `mendfs spare add` has written, or start a server of another set");
}

Result<> RecoverSet(const RecoverArguments& arguments) {
  ASSIGN_OR_RETURN(SelectedServer server, LoadSelectedServer(arguments.selection));
  server.config.store.discards_corrupt_tail = arguments.accepts_data_loss;
  const size_t index = arguments.selection.server_index;
  ASSIGN_OR_RETURN(const auto client, CommandClient::Connect(arguments.selection.config_path));
  ASSIGN_OR_RETURN(const HealSummary summary, client->FetchSummary());
  const ClusterMap& map = server.node_options.cluster_map = client->config.cluster_map;
  for (const size_t destroyed_index : arguments.destroyed_indexes) {
    RETURN_IF_ERROR(CheckServerIndex(client->config, destroyed_index));
    if (destroyed_index == index) return MakeError(EINVAL, "--destroyed-server {} names the survivor", index);
  }
  RETURN_IF_ERROR(CheckNoServerRejects(summary));
  if (const std::optional<size_t> member_index = summary.FindMemberIndex(index))
    RETURN_IF_ERROR(CheckPeersAreLost(summary, *member_index, index));
  if (summary.FindStatus(index) != nullptr)
    return MakeError(EBUSY, "server {} is running; stop it first", index);
  ReplicaMetadata metadata;
  std::array<size_t, 2> peer_indexes{};
  ServerAddressSet possible_replicas;
  RETURN_IF_ERROR(UseStore(server, StoreAccess::kReadOnly, [&](Store& store, Scheduler&) -> Result<> {
    ASSIGN_OR_RETURN(metadata, LoadMetadata(store, map, index));
    RETURN_IF_ERROR(CheckAllServersAreKnown(store, metadata, map));
    RETURN_IF_ERROR(CheckSurvivor(store, metadata));
    // A server that has died does not know of its replacement, so only its store names the set to examine.
    RETURN_IF_ERROR(CheckPeersAreLost(summary, metadata.member_index, index));
    RETURN_IF_ERROR(CheckNotMoved(metadata, server.node_options.GetAdvertisedAddress()));
    ASSIGN_OR_RETURN(peer_indexes, ChoosePeerServers(summary, metadata, map));
    possible_replicas = ListPossibleReplicas(summary, store, metadata, map);
    DescribeLoss(store, metadata);
    return {};
  }));
  if (!metadata.member_id) return MakeError(ENOENT, "{} holds no replica", server.directory.string());
  ASSIGN_OR_RETURN(const ServerAddressSet silent_servers,
                   client->loop.RunUntilComplete(ListSilentServers(client->session.cluster, possible_replicas,
                                                                   metadata.member_index / kReplicaCount,
                                                                   arguments.destroyed_indexes)));
  const Result<> proof = CheckNoServerIsSilent(silent_servers);
  if (!proof && !arguments.accepts_data_loss)
    fmt::print("The recovery is not possible yet: {}.\n", proof.error().message);
  RETURN_IF_ERROR(CheckLossIsAccepted(arguments));
  RETURN_IF_ERROR(proof);
  RETURN_IF_ERROR(UseStore(server, StoreAccess::kReadWrite, [&](Store& store, Scheduler& scheduler) {
    return DeclareSoleSurvivor(scheduler, store, server.node_options, peer_indexes);
  }));
  const auto [first_peer, second_peer] = peer_indexes;
  fmt::print(
      "\nServer {0} is now the only replica of set {3}. Next:\n"
      "  1. Start server {0}.\n"
      "  2. Start server {1} on an empty directory, unless it runs. The set serves again once it votes.\n"
      "  3. Start server {2} on an empty directory, unless it runs.\n"
      "  4. When all three vote, run `mendfs repair` and `mendfs fsck`, and remount the clients.\n"
      "Never start a server on an old directory of server {1} or {2}.\n",
      index, first_peer, second_peer, metadata.member_index / kReplicaCount);
  return {};
}

CLI::App& AddRecoverOptions(
    CLI::App& command, const std::string& loss_description, Result<> (*recover)(const RecoverArguments&),
    const std::shared_ptr<RecoverArguments>& arguments = std::make_shared<RecoverArguments>()) {
  AddServerSelectionOptions(command, arguments->selection);
  command.add_flag("--accept-data-loss", arguments->accepts_data_loss, loss_description);
  SetAction(command, [arguments, recover] { return recover(*arguments); });
  return command;
}

}  // namespace

void AddDirectorySubcommands(CLI::App& server) {
  const auto adoption = std::make_shared<AdoptArguments>();
  CLI::App& adopt = *server.add_subcommand("adopt", "Declare a moved or copied directory the original");
  adopt.footer(
      "Only for a directory that was copied after its server stopped for the last time. Adopting an older\n"
      "copy can lose acknowledged writes; start a server on it without this command and it is rebuilt.\n"
      "The addresses in the configuration replace those that `server replace` stored in the directory.");
  adopt
      .add_option("--set-count", adoption->set_count,
                  "The number of sets that the cluster has ever had; required if no member is running")
      ->type_name("N");
  adopt.add_flag("--accept-data-loss", adoption->accepts_data_loss,
                 "Vote beside a silent peer even if the server was not shut down");
  AddServerSelectionOptions(adopt, adoption->selection);
  SetAction(adopt, [adoption] { return AdoptDirectory(*adoption); });

  const auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& recover =
      *server.add_subcommand("recover", "Rebuild a set that has lost two disks from its one survivor");
  recover
      .add_option("--destroyed-server", arguments->destroyed_indexes,
                  "A server that does not answer, and whose store can never run again; may be repeated")
      ->allow_extra_args(false);
  AddRecoverOptions(recover, "Give up every change that the survivor lacks", RecoverSet, arguments)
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
