#include "tools/cli/archive/archive_download.h"

#include <absl/time/clock.h>
#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "base/task_group.h"
#include "client/directory/read_shards.h"
#include "client/permissions.h"
#include "tools/cli/archive/file_download.h"
#include "tools/cli/archive/local_metadata.h"
#include "tools/cli/archive/removed_names.h"
#include "tools/cli/archive/tree_copy.h"

namespace mendfs {
namespace {

class DirectoryDownload final : public DirectoryCopy {
 public:
  DirectoryDownload(ArchiveState& state, std::filesystem::path source_path, FileMetadata source)
      : state_(state), source_path_(std::move(source_path)), source_(std::move(source)) {}

  // Creates the destination if it is absent. `parent` is null for the top directory.
  static Task<Result<std::unique_ptr<DirectoryCopy>>> Open(FileClient& client, ArchiveState& state,
                                                           FileId directory_id,
                                                           std::filesystem::path source_path,
                                                           LocalLocation location,
                                                           const DirectoryDownload* parent) {
    CO_ASSIGN_OR_RETURN(FileMetadata source,
                        AddPath(source_path, co_await ReadSourceMetadata(client, directory_id)));
    auto download = std::make_unique<DirectoryDownload>(state, std::move(source_path), std::move(source));
    CO_RETURN_IF_ERROR(co_await client.RunBlocking(
        [&] { return download->PrepareDestination(location, client.credentials); }));
    download->top_directory_ = parent != nullptr ? parent->top_directory_ : download->destination_;
    download->parent_ = parent;
    if (parent != nullptr) download->path_ = parent->path_ + location.name + "/";
    co_return download;
  }

  Task<Result<std::vector<std::string>>> ListNextNames(FileClient& client) override {
    Result<std::vector<DirectoryEntry>> entries =
        co_await ReadDirectory(client.session, source_.attributes.file_id, cursor_);
    if (parent_ != nullptr && (HasErrorCode(entries, ESTALE) || HasErrorCode(entries, ENOENT))) {
      CO_RETURN_IF_ERROR(co_await parent_->CheckNameChanged(client, source_path_.filename(),
                                                            source_.attributes.file_id, entries.error()));
      entries = std::vector<DirectoryEntry>();
    }
    CO_RETURN_IF_ERROR(AddPath(source_path_, entries.map([](const auto& /*page*/) {})));
    std::vector<std::string> names;
    names.reserve(entries->size());
    for (DirectoryEntry& entry : *entries) {
      if (IsDotName(entry.name)) co_return MakeError(EINVAL, "invalid file name {:?}", entry.name);
      names.push_back(std::move(entry.name));
    }
    is_listed_ = names.empty();
    co_return names;
  }

  Task<DeferredNames> CopyFiles(FileClient& client, std::span<const std::string> names,
                                bool defers_large_files) override {
    DeferredNames deferred;
    const auto copy_name = [&](const std::string& name) -> Task<> {
      const Result<> result = co_await RetryWhileStale(
          name, [&] { return CopyFile(client, name, defers_large_files, deferred); });
      if (result) co_return;
      MarkPresent(name);
      state_.ReportFailure(AddPath(source_path_ / name, result.error()));
    };
    TaskGroup downloads(client.session.scheduler);
    for (const std::string& name : names) downloads.Spawn(copy_name(name));
    co_await downloads.WaitForAll();
    co_return deferred;
  }

  Task<Result<std::unique_ptr<DirectoryCopy>>> OpenSubdirectory(FileClient& client,
                                                                std::string name) override {
    auto child = co_await RetryWhileStale(name, [&] { return OpenCurrentSubdirectory(client, name); });
    if (!child || *child != nullptr) MarkPresent(name);
    co_return child;
  }

  Task<Result<>> Finish(FileClient& client) override {
    co_return co_await client.RunBlocking([this]() -> Result<> {
      if (is_listed_ && !is_new_) RETURN_IF_ERROR(RecordRemovedNames());
      ASSIGN_OR_RETURN(const FileMetadata current,
                       destination_.Reopen(O_PATH).and_then(
                           [](const LocalFile& file) { return ReadLocalMetadata(file); }));
      if (current.HasSameAccess(source_) &&
          current.attributes.modification_time == source_.attributes.modification_time)
        return {};
      return WriteLocalMetadata(destination_, current, source_);
    });
  }

 private:
  static Task<Result<FileMetadata>> ReadSourceMetadata(FileClient& client, FileId directory_id) {
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(client.session, directory_id));
    if (!S_ISDIR(inode->mode))
      co_return MakeError(ENOTDIR, "a file has replaced the directory during the copy");
    CO_RETURN_IF_ERROR(CheckPermission(client.credentials, *inode, R_OK | X_OK));
    FileMetadata metadata = FileMetadata::FromInode(directory_id, *inode, client.credentials);
    // The summary in the inode may lag behind the latest names.
    CO_RETURN_IF_ERROR(co_await ReadAllShards(client.session, directory_id));
    CO_ASSIGN_OR_RETURN(metadata.attributes, co_await GetAttributes(client.session, directory_id));
    metadata.RestrictToCaller(client.credentials);
    co_return metadata;
  }

  // Blocks. An existing directory gets its new owner and mode before any new file is visible in it.
  Result<> PrepareDestination(const LocalLocation& location, const Credentials& credentials) {
    ASSIGN_OR_RETURN(destination_, location.directory.MakeDirectory(location.name, S_IRWXU, &is_new_));
    RETURN_IF_ERROR(state_.destination_sync.AddDirectory(destination_));
    if (is_new_) return {};
    ASSIGN_OR_RETURN(const FileMetadata current, ReadLocalMetadata(destination_));
    const FileMetadata writable = source_.AddWritePermission(credentials);
    ASSIGN_OR_RETURN(const std::vector<std::string> names, destination_.ListNames());
    absent_names_.insert(names.begin(), names.end());
    ASSIGN_OR_RETURN(previous_removed_names_, ReadRemovedNames(destination_));
    has_new_access_ = !current.HasSameAccess(source_);
    // The list must stay valid if the run ends between the changes of the two owners.
    if (has_new_access_ && !previous_removed_names_.empty() && credentials.user_id == 0)
      RETURN_IF_ERROR(WriteRemovedNames(destination_, FileMetadata{}, previous_removed_names_));
    // The caller may be able to fill a directory of another user. Finish reports the failure.
    if (!current.HasSameAccess(writable)) std::ignore = WriteLocalMetadata(destination_, current, writable);
    return {};
  }

  void MarkPresent(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    absent_names_.erase(name);
  }

  // Blocks. Also removes what an interrupted run has left.
  Result<> RecordRemovedNames() {
    const WallTime now = absl::GetCurrentTimeNanos();
    RemovedNames names;
    for (const std::string& name : absent_names_) {
      if (IsTemporaryName(name)) {
        RETURN_IF_ERROR(destination_.RemoveEntry(name));
      } else if (name != kRemovedNamesFile) {
        const auto previous = previous_removed_names_.find(name);
        names[name] = previous != previous_removed_names_.end() ? previous->second : now;
      }
    }
    if (names == previous_removed_names_) {
      if (names.empty()) return {};
      ASSIGN_OR_RETURN(const std::optional<struct stat> list, destination_.FindEntry(kRemovedNamesFile));
      if (list && (list->st_mode & ALLPERMS) != 0 && !has_new_access_) return {};
    }
    return WriteRemovedNames(destination_, source_, names);
  }

  // `error` proves the removal of a subdirectory only if `name` no longer leads to it.
  Task<Result<>> CheckNameChanged(FileClient& client, std::string name, FileId directory_id,
                                  const Error& error) const {
    CO_ASSIGN_OR_RETURN(const std::optional<DirectoryEntry> entry,
                        AddPath(source_path_ / name, co_await FindEntry(client, name)));
    if (!entry || entry->file_id != directory_id) co_return {};
    co_return tl::unexpected(AddPath(
        source_path_ / name,
        Error{EIO, fmt::format("the directory exists, and cannot be copied: {}", FormatError(error))}));
  }

  // Fails with ESTALE if the name has changed meanwhile.
  Task<Result<std::unique_ptr<DirectoryCopy>>> OpenCurrentSubdirectory(FileClient& client,
                                                                       const std::string& name) {
    CO_ASSIGN_OR_RETURN(const std::optional<DirectoryEntry> entry,
                        AddPath(source_path_ / name, co_await FindEntry(client, name)));
    if (!entry) co_return nullptr;
    auto child =
        co_await Open(client, state_, entry->file_id, source_path_ / name, {destination_, name}, this);
    if (HasErrorCode(child, ESTALE))
      CO_RETURN_IF_ERROR(co_await CheckNameChanged(client, name, entry->file_id, child.error()));
    co_return child;
  }

  // Returns nothing if the name or its directory has been removed.
  Task<Result<std::optional<DirectoryEntry>>> FindEntry(FileClient& client, const std::string& name) const {
    const Result<DirectoryEntry> entry =
        co_await LookUpEntry(client.session, client.credentials, {source_.attributes.file_id, name});
    if (HasErrorCode(entry, ENOENT) || HasErrorCode(entry, ESTALE)) co_return std::nullopt;
    co_return entry;
  }

  Task<Result<>> CopyFile(FileClient& client, const std::string& name, bool defers_large_files,
                          DeferredNames& deferred) {
    CO_ASSIGN_OR_RETURN(const std::optional<DirectoryEntry> entry, co_await FindEntry(client, name));
    if (!entry) co_return {};
    if (name == kRemovedNamesFile) co_return MakeError(EINVAL, "the name is reserved in a backup");
    if (S_ISDIR(entry->type)) {
      deferred.directories.push_back(name);
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(client.session, entry->file_id));
    if (defers_large_files && inode->size > kMaxBatchedFileBytes) {
      deferred.large_files.push_back(name);
      co_return {};
    }
    const DownloadTarget target{{destination_, name}, top_directory_, path_ + name, !is_new_};
    CO_ASSIGN_OR_RETURN(const CopyAction action,
                        co_await DownloadFile(client, state_, entry->file_id, inode, target));
    MarkPresent(name);
    state_.CountFile(action);
    co_return {};
  }

  ArchiveState& state_;
  const std::filesystem::path source_path_;
  const FileMetadata source_;
  DirectoryCursor cursor_;
  LocalFile destination_;
  LocalFile top_directory_;
  std::string path_;  // Relative to `top_directory_`, with a trailing slash unless it is empty.
  const DirectoryDownload* parent_ = nullptr;
  bool is_new_ = false;
  bool is_listed_ = false;
  bool has_new_access_ = false;
  RemovedNames previous_removed_names_;
  std::mutex mutex_;
  // Those of the destination that the source has not yet been seen to have. Guarded by mutex_ until Finish.
  std::set<std::string> absent_names_;
};

Task<Result<>> FinishDownload(FileClient& client, ArchiveState& state, const LocalLocation& destination) {
  const Result<> synced = co_await client.RunBlocking([&]() -> Result<> {
    RETURN_IF_ERROR(UnlistRemovedPath(destination));
    return state.destination_sync.SyncFileSystems();
  });
  if (!synced) state.ReportFailure(synced.error());
  co_return state.PrintSummary();
}

}  // namespace

Task<Result<>> DownloadArchive(FileClient& client, std::string source, std::filesystem::path destination) {
  if (destination == "-") co_return MakeError(EINVAL, "--archive needs a destination path");
  CO_ASSIGN_OR_RETURN(const Location source_location,
                      AddPath(source, co_await ResolvePath(client.session, client.credentials, source,
                                                           /*follows_last=*/true)));
  CO_ASSIGN_OR_RETURN(
      const DirectoryEntry entry,
      AddPath(source, co_await LookUpEntry(client.session, client.credentials, source_location)));
  CO_ASSIGN_OR_RETURN(const LocalLocation location, co_await client.RunBlocking([&] {
    return ResolveLocalDestination(destination, S_ISDIR(entry.type) ? "." : GetBaseName(source));
  }));
  ArchiveState state(client);
  if (S_ISDIR(entry.type)) {
    CO_ASSIGN_OR_RETURN(
        const std::unique_ptr<DirectoryCopy> directory,
        co_await DirectoryDownload::Open(client, state, entry.file_id, source, location, nullptr));
    CO_RETURN_IF_ERROR(co_await CopyTree(client, state, *directory));
    co_return co_await FinishDownload(client, state, location);
  }
  if (!destination.has_filename() && location.directory.GetPath() != destination)
    co_return tl::unexpected(AddPath(destination, Error{ENOENT}));
  CO_ASSIGN_OR_RETURN(const InodePointer inode,
                      AddPath(source, co_await ReadInode(client.session, entry.file_id)));
  client.total_bytes = inode->size;
  CO_RETURN_IF_ERROR(
      co_await client.RunBlocking([&] { return state.destination_sync.AddDirectory(location.directory); }));
  const DownloadTarget target{location, location.directory, location.name};
  CO_ASSIGN_OR_RETURN(const CopyAction action,
                      AddPath(source, co_await DownloadFile(client, state, entry.file_id, inode, target)));
  state.CountFile(action);
  co_return co_await FinishDownload(client, state, location);
}

}  // namespace mendfs
