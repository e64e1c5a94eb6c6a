#include "library/path_operations.h"

#include <sys/stat.h>
#include <unistd.h>

#include <iterator>
#include <type_traits>

#include "library/file_operations.h"

namespace mendfs::library {
namespace {

// Each further attempt needs another client to change the name between two steps of this one.
constexpr int kMaxPathAttempts = 64;
// Every write is synchronous and no descriptor exists, so the last three flags have no effect.
constexpr int kSupportedOpenFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_APPEND | O_NOFOLLOW |
                                    O_DIRECTORY | O_SYNC | O_DSYNC | O_CLOEXEC;

Task<Result<Location>> ResolveParent(ClientSession& client, std::string_view path) {
  return ResolvePath(client.GetSession(), client.GetCredentials(), path);
}

// A trailing slash asserts that the path names a directory.
bool RequiresDirectory(std::string_view path) { return path.ends_with('/'); }

Task<Result<>> CheckIsDirectory(ClientSession& client, const Location& location) {
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(client.GetSession(), client.GetCredentials(), location));
  co_return MakeResult(entry.type == S_IFDIR ? 0 : ENOTDIR);
}

// For a path at which something other than a directory will be created.
Task<Result<Location>> ResolveNewFile(ClientSession& client, std::string_view path) {
  if (RequiresDirectory(path)) co_return MakeError(EISDIR, "{:?} ends with a slash", path);
  co_return co_await ResolveParent(client, path);
}

// Repeats `attempt` while it fails with ESTALE, which means that the name has changed under it.
template <typename Attempt>
std::invoke_result_t<Attempt> RetryWhileStale(const std::string& path, Attempt attempt) {
  for (int index = 0; index < kMaxPathAttempts; ++index) {
    auto result = co_await attempt();
    if (!HasErrorCode(result, ESTALE)) co_return result;
  }
  co_return MakeError(EAGAIN, "{:?} changed during each of {} attempts", path, kMaxPathAttempts);
}

// Looks up `location`, the end of `path`. Following a symbolic link moves `location` to the link's target.
Task<Result<DirectoryEntry>> LookUpTarget(ClientSession& client, const std::string& path, SymlinkMode mode,
                                          LookupPurpose purpose, Location& location) {
  Session& session = client.GetSession();
  const Credentials& credentials = client.GetCredentials();
  Result<DirectoryEntry> entry = co_await LookUpEntry(session, credentials, location, purpose);
  if (entry && entry->type == S_IFLNK && (mode == SymlinkMode::kFollow || RequiresDirectory(path))) {
    CO_ASSIGN_OR_RETURN(location, co_await ResolvePath(session, credentials, path, /*follows_last=*/true));
    entry = co_await LookUpEntry(session, credentials, location, purpose);
    if (entry && entry->type == S_IFLNK) co_return MakeError(ESTALE);
  }
  if (entry && entry->type != S_IFDIR && RequiresDirectory(path)) co_return MakeError(ENOTDIR);
  co_return entry;
}

// Returns action(entry) for the file that `path` names.
template <typename Action>
auto ApplyToPath(ClientSession& client, const std::string& path, SymlinkMode mode, Action action) {
  return RetryWhileStale(
      path, [&client, &path, mode, action]() -> std::invoke_result_t<Action, DirectoryEntry> {
        CO_ASSIGN_OR_RETURN(Location location, co_await ResolveParent(client, path));
        CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                            co_await LookUpTarget(client, path, mode, LookupPurpose::kRead, location));
        co_return co_await action(entry);
      });
}

Task<Result<FileHandle>> OpenExisting(ClientSession& client, const DirectoryEntry& entry, int flags) {
  const bool is_read = (flags & O_ACCMODE) != O_WRONLY;
  const bool is_written = (flags & O_ACCMODE) != O_RDONLY;
  if (entry.type != S_IFDIR && (flags & O_DIRECTORY) != 0) co_return MakeError(ENOTDIR);
  if (entry.type == S_IFLNK) co_return MakeError(ELOOP);
  if (entry.type == S_IFDIR && (is_written || (flags & O_CREAT) != 0)) co_return MakeError(EISDIR);
  if (entry.type != S_IFDIR && entry.type != S_IFREG)
    co_return MakeError(ENXIO, "cannot open a special file");

  Session& session = client.GetSession();
  std::shared_ptr<void> keep_open = session.KeepOpen(entry.file_id);
  CO_RETURN_IF_ERROR(co_await CheckAccess(session, client.GetCredentials(), entry.file_id,
                                          (is_read ? R_OK : 0) | (is_written ? W_OK : 0)));
  if ((flags & O_TRUNC) != 0) {
    CO_RETURN_IF_ERROR(co_await SetAttributes(session, client.GetCredentials(), entry.file_id, {.size = 0},
                                              /*is_open_for_writing=*/true));
  }
  co_return client.RegisterFile(entry.file_id, flags, std::move(keep_open));
}

Task<Result<FileHandle>> OpenOnce(ClientSession& client, const std::string& path, int flags,
                                  uint32_t permissions) {
  CO_RETURN_IF_ERROR(client.GetSession().open_files.CheckLimit());
  const bool may_create = (flags & O_CREAT) != 0;
  const bool must_create = may_create && (flags & O_EXCL) != 0;
  CO_ASSIGN_OR_RETURN(Location location,
                      co_await (may_create ? ResolveNewFile : ResolveParent)(client, path));
  if (!must_create) {
    const Result<DirectoryEntry> entry = co_await LookUpTarget(
        client, path, (flags & O_NOFOLLOW) != 0 ? SymlinkMode::kNoFollow : SymlinkMode::kFollow,
        may_create ? LookupPurpose::kCreate : LookupPurpose::kRead, location);
    if (entry) co_return co_await OpenExisting(client, *entry, flags);
    if (!may_create || entry.error().code != ENOENT) co_return tl::unexpected(entry.error());
  }
  const NewFile file{.mode = S_IFREG | (permissions & ALLPERMS)};
  const Result<Attributes> created =
      co_await Create(client.GetSession(), client.GetCredentials(), location, file);
  if (HasErrorCode(created, EEXIST) && !must_create) co_return MakeError(ESTALE);
  if (!created) co_return tl::unexpected(created.error());
  co_return client.RegisterFile(created->file_id, flags, client.GetSession().KeepOpen(created->file_id));
}

Task<Result<Buffer>> RequestPiece(ClientSession& client, const ByteSource& source) {
  struct Delivery {
    Signal arrival;
    std::optional<Result<std::string>> piece;
  };
  // The source holds no strong reference, so that the delivery is always destroyed on the client's thread.
  const auto delivery = std::make_shared<Delivery>(Signal(client.GetScheduler()));
  source([owner = client.shared_from_this(),
          weak_delivery = std::weak_ptr(delivery)](Result<std::string> piece) {
    owner->Dispatch([weak_delivery, piece = std::move(piece)]() mutable {
      const auto target = weak_delivery.lock();
      if (!target) return;
      target->piece = std::move(piece);
      target->arrival.NotifyOne();
    });
  });
  if (!delivery->piece) co_await delivery->arrival.Wait();
  co_return std::move(*delivery->piece).map(Buffer::Adopt);
}

Task<Result<Attributes>> PublishContent(ClientSession& client, const std::string& path,
                                        PublishOptions options, ContentSource read_content) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveNewFile(client, path));
  co_return co_await PublishFile(client.GetSession(), client.GetCredentials(), location,
                                 options.permissions & ALLPERMS, options.rename_mode, read_content);
}

Task<Result<std::vector<DirectoryEntry>>> ListEntries(ClientSession& client,
                                                      const DirectoryEntry& directory) {
  if (directory.type != S_IFDIR) co_return MakeError(ENOTDIR);
  CO_RETURN_IF_ERROR(
      co_await CheckAccess(client.GetSession(), client.GetCredentials(), directory.file_id, R_OK));
  std::vector<DirectoryEntry> entries;
  DirectoryCursor cursor;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto page, co_await ReadDirectory(client.GetSession(), directory.file_id, cursor));
    if (page.empty()) co_return entries;
    std::ranges::move(page, std::back_inserter(entries));
  }
}

}  // namespace

Task<Result<FileHandle>> OpenPath(ClientSession& client, std::string path, int flags, uint32_t permissions) {
  const int access_mode = flags & O_ACCMODE;
  if ((flags & ~kSupportedOpenFlags) != 0 || access_mode == O_ACCMODE ||
      ((flags & O_TRUNC) != 0 && access_mode == O_RDONLY) ||
      ((flags & O_CREAT) != 0 && (flags & O_DIRECTORY) != 0)) {
    co_return MakeError(EINVAL, "unsupported combination of open flags {:#o}", flags);
  }
  co_return co_await RetryWhileStale(path, [&] { return OpenOnce(client, path, flags, permissions); });
}

Task<Result<std::string>> ReadPath(ClientSession& client, std::string path) {
  CO_ASSIGN_OR_RETURN(FileHandle file, co_await OpenPath(client, std::move(path), O_RDONLY, 0));
  co_return co_await ReadRange(client, std::move(file), 0, SIZE_MAX);
}

Task<Result<Attributes>> PublishBytes(ClientSession& client, std::string path, std::string bytes,
                                      PublishOptions options) {
  Buffer content = Buffer::Adopt(std::move(bytes));
  co_return co_await PublishContent(client, path, options,
                                    [&]() -> Task<Result<Buffer>> { co_return std::exchange(content, {}); });
}

Task<Result<Attributes>> PublishStream(ClientSession& client, std::string path, ByteSource source,
                                       PublishOptions options) {
  if (!source) co_return MakeError(EINVAL, "source is empty");
  co_return co_await PublishContent(client, path, options, [&] { return RequestPiece(client, source); });
}

Task<Result<Attributes>> StatPath(ClientSession& client, std::string path, SymlinkMode mode) {
  co_return co_await ApplyToPath(client, path, mode, [&](const DirectoryEntry& entry) {
    return GetAttributes(client.GetSession(), entry.file_id);
  });
}

Task<Result<Attributes>> SetPathAttributes(ClientSession& client, std::string path, AttributeChanges changes,
                                           SymlinkMode mode) {
  co_return co_await ApplyToPath(client, path, mode, [&](const DirectoryEntry& entry) {
    return SetAttributes(client.GetSession(), client.GetCredentials(), entry.file_id, changes);
  });
}

Task<Result<Attributes>> CreatePath(ClientSession& client, std::string path, NewFile file) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await (S_ISDIR(file.mode) ? ResolveParent : ResolveNewFile)(client, path));
  co_return co_await Create(client.GetSession(), client.GetCredentials(), location, file);
}

Task<Result<Attributes>> LinkPath(ClientSession& client, std::string existing_path, std::string new_path) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveNewFile(client, new_path));
  co_return co_await ApplyToPath(
      client, existing_path, SymlinkMode::kNoFollow, [&](const DirectoryEntry& entry) {
        return CreateHardLink(client.GetSession(), client.GetCredentials(), entry.file_id, location);
      });
}

Task<Result<>> UnlinkPath(ClientSession& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveParent(client, path));
  if (RequiresDirectory(path)) {
    CO_RETURN_IF_ERROR(co_await CheckIsDirectory(client, location));
    co_return MakeError(EISDIR);
  }
  co_return co_await Unlink(client.GetSession(), client.GetCredentials(), location);
}

Task<Result<>> RemoveDirectoryPath(ClientSession& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveParent(client, path));
  co_return co_await RemoveDirectory(client.GetSession(), client.GetCredentials(), location);
}

Task<Result<>> RenamePath(ClientSession& client, std::string source, std::string destination,
                          RenameMode mode) {
  CO_ASSIGN_OR_RETURN(const Location source_location, co_await ResolveParent(client, source));
  CO_ASSIGN_OR_RETURN(const Location destination_location, co_await ResolveParent(client, destination));
  if (RequiresDirectory(source) || RequiresDirectory(destination)) {
    CO_RETURN_IF_ERROR(co_await CheckIsDirectory(client, source_location));
  }
  co_return co_await Rename(client.GetSession(), client.GetCredentials(), source_location,
                            destination_location, mode);
}

Task<Result<std::string>> ReadSymlinkPath(ClientSession& client, std::string path) {
  co_return co_await ApplyToPath(client, path, SymlinkMode::kNoFollow, [&](const DirectoryEntry& entry) {
    return ReadSymlink(client.GetSession(), entry.file_id);
  });
}

Task<Result<std::vector<DirectoryEntry>>> ListDirectory(ClientSession& client, std::string path) {
  co_return co_await ApplyToPath(client, path, SymlinkMode::kFollow,
                                 [&](const DirectoryEntry& entry) { return ListEntries(client, entry); });
}

}  // namespace mendfs::library
