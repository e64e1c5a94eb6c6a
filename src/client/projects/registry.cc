#include "client/projects/registry.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "client/directory/read_directory.h"
#include "client/inodes.h"
#include "client/transaction/materialize.h"
#include "protocol/projects.h"

namespace mendfs {
namespace {

// A removal chooses a shard whose set works.
constexpr uint32_t kMinTrashShardCount = 16;

Location GetRegistryLocation() { return {kRootId, std::string(kRegistryName)}; }

Task<Result<FileId>> FindRegistry(Session& session) {
  const Location location = GetRegistryLocation();
  CO_ASSIGN_OR_RETURN(const DirectoryEntry registry,
                      co_await LookUpEntry(session, GetRegistryCredentials(), location));
  co_return registry.file_id;
}

Task<Result<FileId>> OpenPrivateDirectory(Session& session, Location location, uint32_t shard_count) {
  const Credentials& credentials = GetRegistryCredentials();
  Result<Attributes> directory = co_await LookUp(session, credentials, location);
  if (HasErrorCode(directory, ENOENT)) {
    const Inode attributes{.mode = S_IFDIR | S_IRWXU};
    const NewFile file{.mode = attributes.mode, .shard_count = shard_count, .attributes = &attributes};
    directory = co_await Create(session, credentials, location, file);
    if (HasErrorCode(directory, EEXIST)) directory = co_await LookUp(session, credentials, location);
  }
  CO_RETURN_IF_ERROR(directory);
  if (directory->mode != (S_IFDIR | S_IRWXU) || directory->user_id != 0) {
    co_return MakeError(EEXIST, "the name {:?} is reserved for projects, and an earlier release has used it",
                        location.name);
  }
  // Other sessions use the id without a lookup.
  CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(session, directory->file_id));
  co_return directory->file_id;
}

}  // namespace

const Credentials& GetRegistryCredentials() {
  static const Credentials kCredentials{.may_use_registry = true};
  return kCredentials;
}

Task<Result<FileId>> RegisterProject(Session& session, FileId project_id) {
  CO_ASSIGN_OR_RETURN(const FileId registry_id,
                      co_await OpenPrivateDirectory(session, GetRegistryLocation(), 1));
  const uint32_t shard_count =
      std::max(kMinTrashShardCount, ChooseDefaultShardCount(session.cluster.GetSetCount()));
  const Location location{registry_id, std::to_string(project_id)};
  co_return co_await OpenPrivateDirectory(session, location, shard_count);
}

Task<Result<>> UnregisterProject(Session& session, FileId project_id) {
  CO_ASSIGN_OR_RETURN(const FileId registry_id, co_await FindRegistry(session));
  const Location location{registry_id, std::to_string(project_id)};
  co_return co_await RemoveDirectory(session, GetRegistryCredentials(), location);
}

Task<Result<std::vector<RegisteredProject>>> ListRegisteredProjects(Session& session) {
  std::vector<RegisteredProject> projects;
  const Result<FileId> registry_id = co_await FindRegistry(session);
  if (HasErrorCode(registry_id, ENOENT)) co_return projects;
  CO_RETURN_IF_ERROR(registry_id);
  for (DirectoryCursor cursor; cursor.shard_index < GetShardCount(*registry_id);) {
    CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                        co_await ReadDirectoryPage(session, *registry_id, cursor));
    for (const DirectoryEntry& entry : entries) {
      FileId project_id = 0;
      if (S_ISDIR(entry.type) && absl::SimpleAtoi(entry.name, &project_id))
        projects.push_back({project_id, entry.file_id});
    }
  }
  co_return projects;
}

Task<Result<KeeperState>> ReadKeeperState(Session& session) {
  CO_ASSIGN_OR_RETURN(const FileId registry_id, co_await FindRegistry(session));
  // A lease would delay the keeper's next update.
  CO_ASSIGN_OR_RETURN(const SnapshotPointer snapshot,
                      co_await session.reader.Read(MakeInodeKey(registry_id)));
  const Inode* registry = snapshot->value.FindInode();
  co_return DecodeKeeperState(registry != nullptr ? std::string_view(registry->keeper_state) : "");
}

Task<Result<>> UpdateKeeperState(Session& session, SpaceNeed space_need,
                                 absl::FunctionRef<Result<>(KeeperState&)> change) {
  CO_ASSIGN_OR_RETURN(const FileId registry_id, co_await FindRegistry(session));
  co_return co_await UpdateInode(session, registry_id,
                                 [&](Proposal& proposal, const Inode& inode) -> Result<> {
                                   ASSIGN_OR_RETURN(KeeperState state, DecodeKeeperState(inode.keeper_state));
                                   RETURN_IF_ERROR(change(state));
                                   RETURN_IF_ERROR(proposal.RequireSpace(space_need));
                                   ModifyInode(proposal).keeper_state = EncodeKeeperState(state);
                                   return {};
                                 });
}

Task<Result<>> RecordTrashSeconds(Session& session, FileId trash_directory_id, uint64_t trash_seconds,
                                  bool may_lower) {
  if (trash_seconds == 0) co_return {};
  const auto record = [&](Proposal& proposal, const Inode& inode) -> Result<> {
    if (trash_seconds > inode.trash_seconds || (trash_seconds < inode.trash_seconds && may_lower))
      ModifyInode(proposal).trash_seconds = trash_seconds;
    return {};
  };
  co_return co_await UpdateInode(session, trash_directory_id, record);
}

}  // namespace mendfs
