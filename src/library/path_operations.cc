#include "library/path_operations.h"

#include <sys/stat.h>
#include <unistd.h>

#include <iterator>
#include <type_traits>

#include "client/directory/read_directory.h"
#include "client/inodes.h"
#include "client/locks/executables.h"
#include "client/operations.h"
#include "client/operations/acls.h"
#include "client/operations/open.h"
#include "client/operations/set_attributes.h"
#include "client/stale_names.h"
#include "library/file_operations.h"
#include "protocol/stored_acl.h"

namespace mendfs::library {
namespace {

// Every write is synchronous and no descriptor exists, so the last three flags have no effect.
constexpr int kSupportedOpenFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_APPEND | O_NOFOLLOW |
                                    O_DIRECTORY | O_SYNC | O_DSYNC | O_CLOEXEC;

Task<Result<Location>> ResolveParent(const ClientCall& call, std::string_view path) {
  return ResolvePath(call.GetSession(), call.credentials, path);
}

// A trailing slash asserts that the path names a directory.
bool RequiresDirectory(std::string_view path) { return path.ends_with('/'); }

Task<Result<>> CheckIsDirectory(const ClientCall& call, const Location& location) {
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(call.GetSession(), call.credentials, location));
  co_return MakeResult(entry.type == S_IFDIR ? 0 : ENOTDIR);
}

// For a path at which something other than a directory will be created.
Task<Result<Location>> ResolveNewFile(const ClientCall& call, std::string_view path) {
  if (RequiresDirectory(path)) co_return MakeError(EISDIR, "{:?} ends with a slash", path);
  co_return co_await ResolveParent(call, path);
}

// Looks up `location`, the end of `path`. Following a symbolic link moves `location` to the link's target.
// Returns nothing if only the last component is absent.
Task<Result<std::optional<DirectoryEntry>>> LookUpTarget(const ClientCall& call, const std::string& path,
                                                         SymlinkMode mode, LookupPurpose purpose,
                                                         Location& location) {
  Session& session = call.GetSession();
  const Credentials& credentials = call.credentials;
  bool requires_directory = RequiresDirectory(path);
  Result<DirectoryEntry> entry = co_await LookUpEntry(session, credentials, location, purpose);
  if (entry && entry->type == S_IFLNK && (mode == SymlinkMode::kFollow || requires_directory)) {
    CO_ASSIGN_OR_RETURN(location, co_await ResolvePath(session, credentials, path, /*follows_last=*/true,
                                                       &requires_directory));
    entry = co_await LookUpEntry(session, credentials, location, purpose);
    if (entry && entry->type == S_IFLNK) co_return MakeError(ESTALE);
  }
  if (requires_directory && purpose == LookupPurpose::kCreate) co_return MakeError(EISDIR);
  if (HasErrorCode(entry, ENOENT)) co_return std::nullopt;
  if (entry && entry->type != S_IFDIR && requires_directory) co_return MakeError(ENOTDIR);
  co_return entry;
}

// Returns action(entry) for the file that `path` names.
template <typename Action>
auto ApplyToPath(const ClientCall& call, const std::string& path, SymlinkMode mode, Action action) {
  return RetryWhileStale(
      path, [&call, &path, mode, action]() -> std::invoke_result_t<Action, DirectoryEntry> {
        CO_ASSIGN_OR_RETURN(Location location, co_await ResolveParent(call, path));
        CO_ASSIGN_OR_RETURN(const std::optional<DirectoryEntry> entry,
                            co_await LookUpTarget(call, path, mode, LookupPurpose::kRead, location));
        if (!entry) co_return MakeError(ENOENT);
        co_return co_await action(*entry);
      });
}

std::shared_ptr<void> JoinHandles(std::shared_ptr<void> keep_open, ExecutableUse use) {
  if (use == nullptr) return keep_open;
  return std::make_shared<std::pair<std::shared_ptr<void>, ExecutableUse>>(std::move(keep_open),
                                                                           std::move(use));
}

FileHandle RegisterFile(const ClientCall& call, FileId file_id, int flags, std::shared_ptr<void> keep_open,
                        ExecutableUse use) {
  const bool is_executable = use != nullptr;
  FileHandle file =
      call.client.RegisterFile(file_id, flags, JoinHandles(std::move(keep_open), std::move(use)));
  file.state->may_exclude_others = is_executable;
  return file;
}

Task<Result<FileHandle>> OpenExisting(const ClientCall& call, const DirectoryEntry& entry, int flags) {
  const bool is_read = (flags & O_ACCMODE) != O_WRONLY;
  const bool is_written = (flags & O_ACCMODE) != O_RDONLY;
  if (entry.type != S_IFDIR && (flags & O_DIRECTORY) != 0) co_return MakeError(ENOTDIR);
  if (entry.type == S_IFLNK) co_return MakeError(ELOOP);
  if (entry.type == S_IFDIR && (is_written || (flags & O_CREAT) != 0)) co_return MakeError(EISDIR);
  if (entry.type != S_IFDIR && entry.type != S_IFREG)
    co_return MakeError(ENXIO, "cannot open a special file");

  Session& session = call.GetSession();
  std::shared_ptr<void> keep_open = session.KeepOpen(entry.file_id);
  CO_RETURN_IF_ERROR(co_await session.open_files.RequireReport(entry.file_id));
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await CheckAccess(session, call.credentials, entry.file_id,
                                           (is_read ? R_OK : 0) | (is_written ? W_OK : 0)));
  if (attributes.link_count == 0) CO_RETURN_IF_ERROR(co_await RenewOrphan(session, entry.file_id));
  ExecutableUse use;
  if (is_written && IsExecutable(attributes.mode)) {
    CO_ASSIGN_OR_RETURN(use, co_await StartWriting(session, entry.file_id));
  }
  if ((flags & O_TRUNC) != 0) {
    CO_RETURN_IF_ERROR(co_await SetAttributes(session, call.credentials, entry.file_id, {.size = 0},
                                              /*is_open_for_writing=*/true));
  }
  FileHandle file = RegisterFile(call, entry.file_id, flags, std::move(keep_open), std::move(use));
  co_return file;
}

Task<Result<FileHandle>> OpenOnce(const ClientCall& call, const std::string& path, int flags,
                                  uint32_t permissions) {
  CO_RETURN_IF_ERROR(call.GetSession().open_files.CheckLimit());
  const bool may_create = (flags & O_CREAT) != 0;
  const bool must_create = may_create && (flags & O_EXCL) != 0;
  CO_ASSIGN_OR_RETURN(Location location, co_await (may_create ? ResolveNewFile : ResolveParent)(call, path));
  if (!must_create) {
    CO_ASSIGN_OR_RETURN(
        const std::optional<DirectoryEntry> entry,
        co_await LookUpTarget(call, path,
                              (flags & O_NOFOLLOW) != 0 ? SymlinkMode::kNoFollow : SymlinkMode::kFollow,
                              may_create ? LookupPurpose::kCreate : LookupPurpose::kRead, location));
    if (entry) co_return co_await OpenExisting(call, *entry, flags);
    if (!may_create) co_return MakeError(ENOENT);
  }
  const NewFile file{.mode = S_IFREG | (permissions & ALLPERMS)};
  std::shared_ptr<void> keep_open;
  const TimePoint start_time = call.GetSession().scheduler.GetTime();
  const Result<Attributes> created =
      co_await Create(call.GetSession(), call.credentials, location, file, nullptr, &keep_open);
  if (HasErrorCode(created, EEXIST) && !must_create) co_return MakeError(ESTALE);
  if (!created) co_return tl::unexpected(created.error());
  ExecutableUse use;
  if ((flags & O_ACCMODE) != O_RDONLY && IsExecutable(created->mode))
    use = co_await StartWritingNewFile(call.GetSession(), created->file_id);
  CO_RETURN_IF_ERROR(
      co_await call.GetSession().open_files.RequireReportAfterChange(created->file_id, start_time));
  co_return RegisterFile(call, created->file_id, flags, std::move(keep_open), std::move(use));
}

Task<Result<Buffer>> RequestPiece(const ClientCall& call, const ByteSource& source) {
  struct Delivery {
    Signal arrival;
    std::optional<Result<std::string>> piece;
  };
  // The source holds no strong reference, so that the delivery is always destroyed on the client's thread.
  const auto delivery = std::make_shared<Delivery>(Signal(call.client.GetScheduler()));
  source([owner = call.client.shared_from_this(),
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

// Joins the small pieces of a source, because each buffer costs a round and an extent.
class PieceReader {
 public:
  PieceReader(const ClientCall& call, const ByteSource& source) : call_(call), source_(source) {}

  Task<Result<Buffer>> ReadBuffer() {
    std::string joined;
    while (!next_piece_ && joined.size() < kMaxAtomicBytes - kMaxJoinedPieceBytes) {
      // A source that delivers at once must not keep the event loop from the other calls.
      if (!joined.empty()) co_await call_.client.GetScheduler().Yield();
      CO_ASSIGN_OR_RETURN(Buffer piece, co_await RequestPiece(call_, source_));
      if (piece.GetSize() == 0 || piece.GetSize() > kMaxJoinedPieceBytes) {
        next_piece_ = std::move(piece);
      } else {
        joined.append(piece.GetView());
      }
    }
    if (!joined.empty()) co_return Buffer::Adopt(std::move(joined));
    co_return std::exchange(next_piece_, std::nullopt).value_or(Buffer());
  }

 private:
  static constexpr size_t kMaxJoinedPieceBytes = size_t{64} << 10U;

  const ClientCall& call_;
  const ByteSource& source_;
  std::optional<Buffer> next_piece_;  // A large piece, or the empty last one.
};

Task<Result<Attributes>> PublishContent(const ClientCall& call, const std::string& path,
                                        PublishOptions options, ContentSource read_content) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveNewFile(call, path));
  co_return co_await PublishFile(call.GetSession(), call.credentials, location,
                                 options.permissions & ALLPERMS, options.rename_mode, read_content,
                                 [&] { return ResolveNewFile(call, path); });
}

Task<Result<std::vector<DirectoryEntry>>> ListEntries(const ClientCall& call,
                                                      const DirectoryEntry& directory) {
  if (directory.type != S_IFDIR) co_return MakeError(ENOTDIR);
  CO_RETURN_IF_ERROR(co_await CheckAccess(call.GetSession(), call.credentials, directory.file_id, R_OK));
  std::vector<DirectoryEntry> entries;
  DirectoryCursor cursor;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto page, co_await ReadDirectoryNames(call.GetSession(), directory.file_id, cursor));
    if (page.empty()) co_return entries;
    std::ranges::move(page, std::back_inserter(entries));
  }
}

}  // namespace

Task<Result<FileHandle>> OpenPath(const ClientCall& call, std::string path, int flags, uint32_t permissions) {
  const int access_mode = flags & O_ACCMODE;
  if ((flags & ~kSupportedOpenFlags) != 0 || access_mode == O_ACCMODE ||
      ((flags & O_TRUNC) != 0 && access_mode == O_RDONLY) ||
      ((flags & O_CREAT) != 0 && (flags & O_DIRECTORY) != 0)) {
    co_return MakeError(EINVAL, "unsupported combination of open flags {:#o}", flags);
  }
  co_return co_await RetryWhileStale(path, [&] { return OpenOnce(call, path, flags, permissions); });
}

Task<Result<std::string>> ReadPath(const ClientCall& call, std::string path) {
  co_return co_await RetryWhileStale(path, [&]() -> Task<Result<std::string>> {
    CO_ASSIGN_OR_RETURN(FileHandle file, co_await OpenOnce(call, path, O_RDONLY, 0));
    co_return co_await ReadRange(call, std::move(file), 0, SIZE_MAX);
  });
}

Task<Result<Attributes>> PublishBytes(const ClientCall& call, std::string path, std::string bytes,
                                      PublishOptions options) {
  Buffer content = Buffer::Adopt(std::move(bytes));
  co_return co_await PublishContent(call, path, options,
                                    [&]() -> Task<Result<Buffer>> { co_return std::exchange(content, {}); });
}

Task<Result<Attributes>> PublishStream(const ClientCall& call, std::string path, ByteSource source,
                                       PublishOptions options) {
  if (!source) co_return MakeError(EINVAL, "source is empty");
  PieceReader reader(call, source);
  co_return co_await PublishContent(call, path, options, [&] { return reader.ReadBuffer(); });
}

Task<Result<Attributes>> StatPath(const ClientCall& call, std::string path, SymlinkMode mode) {
  co_return co_await ApplyToPath(call, path, mode, [&](const DirectoryEntry& entry) {
    return GetAttributes(call.GetSession(), entry.file_id);
  });
}

Task<Result<Attributes>> SetPathAttributes(const ClientCall& call, std::string path, AttributeChanges changes,
                                           SymlinkMode mode) {
  co_return co_await ApplyToPath(
      call, path, mode, [&](const DirectoryEntry& entry) -> Task<Result<Attributes>> {
        Session& session = call.GetSession();
        if (changes.size && entry.type == S_IFREG) {
          CO_ASSIGN_OR_RETURN(const Attributes attributes,
                              co_await CheckAccess(session, call.credentials, entry.file_id, W_OK));
          if (IsExecutable(attributes.mode))
            CO_RETURN_IF_ERROR(co_await CheckNotExecuted(session, entry.file_id));
        }
        if (entry.type == S_IFDIR)
          co_return co_await SetAttributesAndGetTimes(session, call.credentials, entry.file_id, changes);
        co_return co_await SetAttributes(session, call.credentials, entry.file_id, changes);
      });
}

Task<Result<Acl>> GetPathAcl(const ClientCall& call, std::string path, AclType type) {
  co_return co_await ApplyToPath(
      call, path, SymlinkMode::kFollow, [&](const DirectoryEntry& entry) -> Task<Result<Acl>> {
        CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(call.GetSession(), entry.file_id));
        co_return LoadAcl(inode->extended_attributes, type);
      });
}

Task<Result<>> SetPathAcl(const ClientCall& call, std::string path, AclType type, Acl acl) {
  std::ranges::sort(acl, {},
                    [](const AclEntry& entry) { return std::tuple(entry.tag, entry.id, entry.permissions); });
  co_return co_await ApplyToPath(call, path, SymlinkMode::kFollow, [&](const DirectoryEntry& entry) {
    return SetAcl(call.GetSession(), call.credentials, entry.file_id, type, acl);
  });
}

Task<Result<Attributes>> CreatePath(const ClientCall& call, std::string path, NewFile file) {
  CO_ASSIGN_OR_RETURN(const Location location,
                      co_await (S_ISDIR(file.mode) ? ResolveParent : ResolveNewFile)(call, path));
  co_return co_await Create(call.GetSession(), call.credentials, location, file);
}

Task<Result<Attributes>> LinkPath(const ClientCall& call, std::string existing_path, std::string new_path) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveNewFile(call, new_path));
  co_return co_await ApplyToPath(
      call, existing_path, SymlinkMode::kNoFollow, [&](const DirectoryEntry& entry) {
        return CreateHardLink(call.GetSession(), call.credentials, entry.file_id, location);
      });
}

Task<Result<>> UnlinkPath(const ClientCall& call, std::string path) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveParent(call, path));
  if (RequiresDirectory(path)) {
    CO_RETURN_IF_ERROR(co_await CheckIsDirectory(call, location));
    co_return MakeError(EISDIR);
  }
  co_return co_await Unlink(call.GetSession(), call.credentials, location);
}

Task<Result<>> RemoveDirectoryPath(const ClientCall& call, std::string path) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolveParent(call, path));
  co_return co_await RemoveDirectory(call.GetSession(), call.credentials, location);
}

Task<Result<>> RenamePath(const ClientCall& call, std::string source, std::string destination,
                          RenameMode mode) {
  CO_ASSIGN_OR_RETURN(const Location source_location, co_await ResolveParent(call, source));
  CO_ASSIGN_OR_RETURN(const Location destination_location, co_await ResolveParent(call, destination));
  if (RequiresDirectory(source) || RequiresDirectory(destination)) {
    CO_RETURN_IF_ERROR(co_await CheckIsDirectory(call, source_location));
  }
  co_return co_await Rename(call.GetSession(), call.credentials, source_location, destination_location, mode);
}

Task<Result<std::string>> ReadSymlinkPath(const ClientCall& call, std::string path) {
  co_return co_await ApplyToPath(call, path, SymlinkMode::kNoFollow, [&](const DirectoryEntry& entry) {
    return ReadSymlink(call.GetSession(), entry.file_id);
  });
}

Task<Result<std::vector<DirectoryEntry>>> ListDirectory(const ClientCall& call, std::string path) {
  co_return co_await ApplyToPath(call, path, SymlinkMode::kFollow,
                                 [&](const DirectoryEntry& entry) { return ListEntries(call, entry); });
}

}  // namespace mendfs::library
