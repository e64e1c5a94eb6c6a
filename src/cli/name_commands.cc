// mendfs mv, mendfs rm.
#include "base/task_group.h"
#include "cli/file_client.h"
#include "cli/terminal.h"
#include "client/entries.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentUnlinks = 256;

struct MoveArguments {
  std::string source;
  std::string destination;
  bool keeps_existing = false;
};

struct RemoveArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
};

Task<Result<>> MovePath(FileClient& client, const MoveArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Location source,
                      co_await ResolvePath(client.session, client.credentials, arguments.source));
  CO_ASSIGN_OR_RETURN(const Location destination,
                      co_await ResolveDestination(client, arguments.destination, source.name));
  co_return co_await Rename(client.session, client.credentials, source, destination,
                            arguments.keeps_existing ? RenameMode::kNoReplace : RenameMode::kReplace);
}

Task<Result<>> RemoveListedFile(FileClient& client, Location location) {
  const Result<> result = co_await Unlink(client.session, client.credentials, location);
  ++client.file_count;
  co_return HasErrorCode(result, ENOENT) ? Result<>() : AddPath(location.name, result);
}

Task<Result<>> RemoveTree(FileClient& client, Location location, FileId directory_id) {
  TaskGroup unlinks(client.session.scheduler);
  const auto remove_page = [&](std::vector<DirectoryEntry> entries) -> Task<Result<>> {
    for (const DirectoryEntry& entry : entries) {
      co_await unlinks.WaitUntilBelow(kMaxConcurrentUnlinks);
      if (unlinks.HasFailed()) co_return co_await unlinks.Join();
      if (S_ISDIR(entry.type)) {
        CO_RETURN_IF_ERROR(
            AddPath(entry.name, co_await RemoveTree(client, {directory_id, entry.name}, entry.file_id)));
      } else {
        unlinks.Spawn(RemoveListedFile(client, {directory_id, entry.name}));
      }
    }
    co_return {};
  };
  const Result<> listed = co_await VisitDirectory(client, directory_id, remove_page);
  CO_RETURN_IF_ERROR(co_await unlinks.Join());
  CO_RETURN_IF_ERROR(listed);
  co_return co_await RemoveDirectory(client.session, client.credentials, location);
}

Task<Result<>> RemovePath(FileClient& client, const std::string& path, bool is_recursive) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(client.session, client.credentials, path));
  if (IsDotName(location.name)) co_return MakeError(EINVAL, R"(the root, "." and ".." cannot be removed)");
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(client.session, client.credentials, location));
  if (S_ISDIR(entry.type)) {
    if (!is_recursive) co_return MakeError(EISDIR, "--recursive is required");
    co_return co_await RemoveTree(client, location, entry.file_id);
  }
  if (path.ends_with('/')) co_return MakeError(ENOTDIR);
  co_return co_await Unlink(client.session, client.credentials, location);
}

void AddMoveCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MoveArguments>();
  CLI::App& move = *app.add_subcommand("mv", "Rename a file or directory atomically, without a mount");
  move.add_option("SOURCE", arguments->source, "A path from the root of the file system")->required();
  move.add_option("DESTINATION", arguments->destination, "The new path, or an existing directory")
      ->required();
  move.add_flag("-n,--no-replace", arguments->keeps_existing, "Fail if the destination exists");
  SetFileAction(move, [arguments](FileClient& client) -> Task<Result<>> {
    const Result<> result = co_await MovePath(client, *arguments);
    if (result) co_return {};
    co_return MakeError(result.error().code, "cannot move {} to {}", EscapeName(arguments->source),
                        AddPath(arguments->destination, result.error()).message);
  });
}

void AddRemoveCommand(CLI::App& app) {
  const auto arguments = std::make_shared<RemoveArguments>();
  CLI::App& remove = *app.add_subcommand("rm", "Remove files or directories, without a mount");
  remove.add_option("PATH", arguments->paths, "Paths from the root of the file system")->required();
  remove.add_flag("-r,--recursive", arguments->is_recursive, "Remove directories with their contents");
  SetFileAction(remove, [arguments](FileClient& client) -> Task<Result<>> {
    for (const std::string& path : arguments->paths) {
      CO_RETURN_IF_ERROR(AddPath(path, co_await RemovePath(client, path, arguments->is_recursive)));
    }
    co_return {};
  });
}

const CommandRegistration kMoveRegistration(AddMoveCommand);
const CommandRegistration kRemoveRegistration(AddRemoveCommand);

}  // namespace
}  // namespace mendfs
