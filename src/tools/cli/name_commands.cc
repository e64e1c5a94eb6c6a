// mendfs mkdir, mendfs mv, mendfs rm.
#include <deque>

#include "base/task_group.h"
#include "client/operations/unlink.h"
#include "client/transaction/directory_snapshot.h"
#include "client/transaction/entries.h"
#include "rpc/retry.h"
#include "tools/cli/file_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentUnlinks = 256;
// Deeper directories are checked at intervals, which keeps the time linear.
constexpr size_t kMaxLeasedDepth = 256;

struct MakeDirectoryArguments {
  std::vector<std::string> paths;
  uint32_t shard_count = 0;
};

struct MoveArguments {
  std::string source;
  std::string destination;
  bool keeps_existing = false;
};

struct RemoveArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
};

Task<Result<>> MakeDirectoryAtPath(FileClient& client, const std::string& path, uint32_t shard_count) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(client.session, client.credentials, path));
  const NewFile directory{.mode = S_IFDIR | ACCESSPERMS, .shard_count = shard_count, .umask = ReadUmask()};
  CO_RETURN_IF_ERROR(co_await Create(client.session, client.credentials, location, directory));
  co_return {};
}

Task<Result<>> MovePath(FileClient& client, const MoveArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Location source,
                      co_await ResolvePath(client.session, client.credentials, arguments.source));
  bool is_directory = false;
  if (arguments.source.ends_with('/') || arguments.destination.ends_with('/')) {
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                        co_await LookUpEntry(client.session, client.credentials, source));
    is_directory = S_ISDIR(entry.type);
    if (!is_directory && arguments.source.ends_with('/')) co_return MakeError(ENOTDIR);
  }
  CO_ASSIGN_OR_RETURN(const std::string destination_path,
                      co_await ResolveDestination(client, arguments.destination, source.name, is_directory));
  CO_ASSIGN_OR_RETURN(const Location destination,
                      co_await ResolvePath(client.session, client.credentials, destination_path));
  co_return co_await Rename(client.session, client.credentials, source, destination,
                            arguments.keeps_existing ? RenameMode::kNoReplace : RenameMode::kReplace);
}

// Sends no removal below a directory that has been moved out of the tree.
class TreeRemoval {
 public:
  explicit TreeRemoval(FileClient& client) : client_(client) {}

  // Fails with ENOENT once the directory or one of its ancestors has left the tree.
  Task<Result<>> RemoveTree(Location location, FileId directory_id) {
    path_.push_back({location, directory_id});
    const Result<> result = co_await RemoveEntries(directory_id);
    path_.pop_back();
    if (HasErrorCode(result, ESTALE)) co_return MakeError(ENOENT, "the directory has been removed");
    CO_RETURN_IF_ERROR(result);
    co_return co_await RemoveBelowPath(location, path_.size(), RemoveDirectoryIf);
  }

 private:
  struct Component {
    Location location;
    FileId directory_id = 0;
  };

  struct LeasedName {
    Key key;
    Version version;
  };

  Task<Result<>> CheckComponent(const Component& component) {
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                        co_await LookUpEntry(client_.session, client_.credentials, component.location));
    if (entry.file_id == component.directory_id) co_return {};
    co_return MakeError(ENOENT, "the directory has been replaced");
  }

  // Returns the names of the path that are held under a lease.
  Task<Result<std::vector<LeasedName>>> LeasePath(size_t depth) {
    std::vector<LeasedName> names;
    for (size_t index = 0; index < std::min(depth, kMaxLeasedDepth); ++index) {
      const Component& component = path_[index];
      CO_RETURN_IF_ERROR(co_await CheckComponent(component));
      Key key = MakeEntryKey(component.location.directory_id, component.location.name);
      if (const SnapshotPointer entry = client_.session.reader.FindLeasedValue(key))
        names.push_back({std::move(key), entry->version});
    }
    co_return names;
  }

  // A move recalls the lease on its source before it commits.
  bool AreUnchanged(std::span<const LeasedName> names) {
    return std::ranges::all_of(names, [this](const LeasedName& name) {
      const SnapshotPointer entry = client_.session.reader.FindLeasedValue(name.key);
      return entry != nullptr && entry->version == name.version;
    });
  }

  // Fails with EAGAIN if the path may have changed since its check.
  Task<Result<>> AttemptRemoval(const Location& location, size_t depth, decltype(&UnlinkIf) remove_if) {
    Session& session = client_.session;
    const TimePoint check_time = session.scheduler.GetTime();
    CO_ASSIGN_OR_RETURN(const std::vector<LeasedName> names, co_await LeasePath(depth));
    const bool is_leased = names.size() == std::min(depth, kMaxLeasedDepth);
    co_return co_await remove_if(session, client_.credentials, location, [&] {
      return AreUnchanged(names) &&
             (is_leased || depth > kMaxLeasedDepth || !IsDirectoryReadOutdated(session, check_time));
    });
  }

  Task<Result<>> RemoveBelowPath(const Location& location, size_t depth, decltype(&UnlinkIf) remove_if) {
    co_return co_await RetryWhile(client_.session.cluster, EAGAIN,
                                  [&] { return AttemptRemoval(location, depth, remove_if); });
  }

  Task<Result<>> RemoveListedFile(Location location, size_t depth) {
    const Result<> result = co_await RemoveBelowPath(location, depth, UnlinkIf);
    ++client_.file_count;
    co_return HasErrorCode(result, ENOENT) ? Result<>() : AddPath(location.name, result);
  }

  // The interval grows with the depth. A failed check stays due.
  Task<Result<>> CheckPathIfDue() {
    if (++unchecked_count_ < std::max(kMaxConcurrentUnlinks, path_.size())) co_return {};
    for (const Component& component : path_) CO_RETURN_IF_ERROR(co_await CheckComponent(component));
    unchecked_count_ = 0;
    co_return {};
  }

  Task<Result<>> RemoveEntries(FileId directory_id) {
    CO_RETURN_IF_ERROR(co_await CheckComponent(path_.back()));
    TaskGroup unlinks(client_.session.scheduler);
    const auto remove_page = [&](std::vector<DirectoryEntry> entries) -> Task<Result<>> {
      // The page may have names that were created after a move.
      unchecked_count_ = std::max(unchecked_count_, kMaxConcurrentUnlinks);
      for (const DirectoryEntry& entry : entries) {
        co_await unlinks.WaitUntilBelow(kMaxConcurrentUnlinks);
        if (unlinks.HasFailed()) co_return co_await unlinks.Join();
        CO_RETURN_IF_ERROR(co_await CheckPathIfDue());
        if (S_ISDIR(entry.type)) {
          const Result<> removed = co_await RemoveTree({directory_id, entry.name}, entry.file_id);
          if (!HasErrorCode(removed, ENOENT)) CO_RETURN_IF_ERROR(AddPath(entry.name, removed));
          CO_RETURN_IF_ERROR(co_await CheckComponent(path_.back()));
        } else {
          unlinks.Spawn(RemoveListedFile({directory_id, entry.name}, path_.size()));
        }
      }
      co_return {};
    };
    const Result<> listed = co_await VisitDirectory(client_, directory_id, remove_page);
    CO_RETURN_IF_ERROR(co_await unlinks.Join());
    co_return listed;
  }

  FileClient& client_;
  std::deque<Component> path_;  // Running unlinks refer to its elements.
  size_t unchecked_count_ = 0;
};

Task<Result<>> RemovePath(FileClient& client, const std::string& path, bool is_recursive) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await ResolvePath(client.session, client.credentials, path));
  if (IsDotName(location.name)) co_return MakeError(EINVAL, R"(the root, "." and ".." cannot be removed)");
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(client.session, client.credentials, location));
  if (S_ISDIR(entry.type)) {
    if (!is_recursive) co_return MakeError(EISDIR, "--recursive is required");
    TreeRemoval removal(client);
    co_return co_await removal.RemoveTree(location, entry.file_id);
  }
  if (path.ends_with('/')) co_return MakeError(ENOTDIR);
  co_return co_await Unlink(client.session, client.credentials, location);
}

void AddMakeDirectoryCommand(CLI::App& app) {
  const auto arguments = std::make_shared<MakeDirectoryArguments>();
  CLI::App& command = *app.add_subcommand("mkdir", "Create directories, without a mount");
  AddListArgument(command, "PATH", arguments->paths, "Paths from the root of the file system");
  // Fewer shards make mkdir, readdir and rmdir cheaper on many sets. The default is larger because the count
  // cannot change, and bounds the sets that share a busy directory's load. Lower it for a tree of many small
  // directories. See journal/shard-count.md.
  command
      .add_option("--shards", arguments->shard_count,
                  "The most replica sets that hold the names of this directory, and of each one that is "
                  "created below it; by default inherited")
      ->check(CLI::IsMember({1, 2, 4, 8, 16, 32, 64, 128}));
  SetFileAction(command, [arguments](FileClient& client) -> Task<Result<>> {
    for (const std::string& path : arguments->paths) {
      CO_RETURN_IF_ERROR(AddPath(path, co_await MakeDirectoryAtPath(client, path, arguments->shard_count)));
    }
    co_return {};
  });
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
  AddListArgument(remove, "PATH", arguments->paths, "Paths from the root of the file system");
  remove.add_flag("-r,--recursive", arguments->is_recursive, "Remove directories with their contents");
  SetFileAction(remove, [arguments](FileClient& client) -> Task<Result<>> {
    for (const std::string& path : arguments->paths) {
      CO_RETURN_IF_ERROR(AddPath(path, co_await RemovePath(client, path, arguments->is_recursive)));
    }
    co_return {};
  });
}

const CommandRegistration kMakeDirectoryRegistration(AddMakeDirectoryCommand);
const CommandRegistration kMoveRegistration(AddMoveCommand);
const CommandRegistration kRemoveRegistration(AddRemoveCommand);

}  // namespace
}  // namespace mendfs
