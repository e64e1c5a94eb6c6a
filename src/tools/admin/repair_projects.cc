#include "tools/admin/repair_projects.h"

#include "client/inodes.h"
#include "client/projects/registry.h"
#include "client/projects/settings.h"

namespace mendfs {
namespace {

// In a lost registry it has its project's id as its name, and in /lost+found its own.
Task<Result<std::optional<Location>>> FindTrashDirectory(Session& session, FileId project_id,
                                                         FileId trash_id) {
  const Result<InodePointer> trash = co_await ReadInode(session, trash_id);
  if (HasErrorCode(trash, ESTALE)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(trash);
  for (const FileId name : {project_id, trash_id}) {
    const Location location{(*trash)->parent_id, std::to_string(name)};
    const Result<DirectoryEntry> entry = co_await LookUpEntry(session, GetRegistryCredentials(), location);
    if (entry && entry->file_id == trash_id) co_return location;
    if (!HasErrorCode(entry, ENOENT) && !HasErrorCode(entry, ESTALE)) CO_RETURN_IF_ERROR(entry);
  }
  co_return std::nullopt;
}

// Returns 0 without a registry.
Task<Result<FileId>> FindRegistry(Session& session) {
  const Location location{kRootId, std::string(kRegistryName)};
  const Result<DirectoryEntry> entry = co_await LookUpEntry(session, GetRegistryCredentials(), location);
  if (HasErrorCode(entry, ENOENT)) co_return 0;
  co_return entry.map(&DirectoryEntry::file_id);
}

}  // namespace

Task<Result<>> RepairRegistration(Session& session, const TreeRepairOptions& options, FileId project_id) {
  CO_ASSIGN_OR_RETURN(const std::optional<ProjectSettings> settings,
                      co_await ReadProjectSettings(session, project_id));
  if (!settings || settings->trash_directory_id == 0) co_return {};
  const FileId previous_id = settings->trash_directory_id;
  CO_ASSIGN_OR_RETURN(const std::optional<Location> location,
                      co_await FindTrashDirectory(session, project_id, previous_id));
  CO_ASSIGN_OR_RETURN(FileId registry_id, co_await FindRegistry(session));
  if (location && location->directory_id == registry_id) co_return {};
  if (!co_await ReportProblem(
          options, FormatKey(MakeInodeKey(project_id)),
          location ? "the project's registration is lost" : "the project's registration and trash are lost"))
    co_return {};
  CO_ASSIGN_OR_RETURN(const FileId trash_id, co_await RegisterProject(session, project_id));
  if (location) {
    CO_ASSIGN_OR_RETURN(registry_id, co_await FindRegistry(session));
    const Location destination{registry_id, std::to_string(project_id)};
    const Result<> moved =
        co_await Rename(session, GetRegistryCredentials(), *location, destination, RenameMode::kReplace);
    if (!HasErrorCode(moved, ENOTEMPTY)) co_return moved;
  }
  co_return co_await UpdateProjectSettings(
      session, project_id, [&](ProjectSettings& changed) { changed.trash_directory_id = trash_id; });
}

}  // namespace mendfs
