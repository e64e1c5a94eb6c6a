#include "tools/cli/archive/archive_upload.h"

#include <fcntl.h>

#include "base/task_group.h"
#include "client/directory/read_shards.h"
#include "client/transaction/materialize.h"
#include "tools/cli/archive/file_upload.h"
#include "tools/cli/archive/removed_names.h"
#include "tools/cli/archive/tree_copy.h"

namespace mendfs {
namespace {

class DirectoryUpload final : public DirectoryCopy {
 public:
  DirectoryUpload(ArchiveState& state, UploadSource source, FileMetadata destination, bool is_new)
      : state_(state), source_(std::move(source)), destination_(std::move(destination)), is_new_(is_new) {}

  // Creates the destination if it is absent.
  static Task<Result<std::unique_ptr<DirectoryCopy>>> Open(FileClient& client, ArchiveState& state,
                                                           LocalFile directory, Location location,
                                                           bool may_exist) {
    CO_ASSIGN_OR_RETURN(UploadSource source, co_await client.RunBlocking([&] {
      return UploadSource::Read(directory, client.credentials);
    }));
    FileMetadata writable = source.metadata.AddWritePermission(client.credentials);
    std::optional<FileMetadata> existing;
    if (may_exist) {
      CO_ASSIGN_OR_RETURN(existing,
                          AddPath(directory.GetPath(), co_await FindClusterMetadata(client, location)));
    }
    CO_ASSIGN_OR_RETURN(
        FileMetadata destination,
        AddPath(directory.GetPath(), co_await PrepareDestination(client, location, existing, writable)));
    co_return std::make_unique<DirectoryUpload>(state, std::move(source), std::move(destination), !existing);
  }

  Task<Result<std::vector<std::string>>> ListNextNames(FileClient& client) override {
    if (std::exchange(is_listed_, true)) co_return std::vector<std::string>();
    co_return co_await client.RunBlocking([this] { return ListSourceNames(); });
  }

  Task<DeferredNames> CopyFiles(FileClient& client, std::span<const std::string> names,
                                bool defers_large_files) override {
    DeferredNames deferred;
    std::vector<std::pair<std::string, UploadSource>> sources;
    co_await client.workers.Execute([&] {
      for (const std::string& name : names) {
        const Result<> result = OpenSource(name, client.credentials, defers_large_files, deferred, sources);
        if (!result && result.error().code != ENOENT) state_.ReportFailure(result.error());
      }
    });
    TaskGroup uploads(client.session.scheduler);
    for (auto& [name, source] : sources) uploads.Spawn(CopyFile(client, source, name));
    co_await uploads.WaitForAll();
    co_return deferred;
  }

  Task<Result<std::unique_ptr<DirectoryCopy>>> OpenSubdirectory(FileClient& client,
                                                                std::string name) override {
    const Result<LocalFile> directory =
        co_await client.RunBlocking([&] { return source_.file.OpenEntry(name, O_PATH | O_DIRECTORY); });
    if (HasErrorCode(directory, ENOENT)) co_return nullptr;
    CO_RETURN_IF_ERROR(directory);
    co_return co_await Open(client, state_, *directory, {GetDestinationId(), name}, !is_new_);
  }

  Task<Result<>> Finish(FileClient& client) override {
    source_.ReportOmissions(state_);
    co_return AddPath(source_.file.GetPath(), co_await UpdateDestination(client));
  }

 private:
  // An existing directory gets its new owner and mode before any new file is visible in it.
  static Task<Result<FileMetadata>> PrepareDestination(FileClient& client, const Location& location,
                                                       const std::optional<FileMetadata>& existing,
                                                       FileMetadata writable) {
    if (!existing) {
      const Inode attributes = writable.MakeInodeAttributes();
      const NewFile directory{.mode = attributes.mode, .attributes = &attributes};
      CO_ASSIGN_OR_RETURN(writable.attributes,
                          co_await Create(client.session, client.credentials, location, directory));
      // Other sessions use its id.
      CO_RETURN_IF_ERROR(co_await MaterializeLocalCreation(client.session, writable.attributes.file_id));
      co_return writable;
    }
    if (!S_ISDIR(existing->attributes.mode)) co_return MakeError(ENOTDIR, "the destination exists");
    // The caller may be able to fill a directory of another user. Finish reports the failure.
    if (existing->HasSameAccess(writable) || !co_await WriteClusterMetadata(client, *existing, writable))
      co_return *existing;
    writable.attributes.file_id = existing->attributes.file_id;
    co_return writable;
  }

  FileId GetDestinationId() const { return destination_.attributes.file_id; }

  // Blocks.
  Result<std::vector<std::string>> ListSourceNames() const {
    ASSIGN_OR_RETURN(std::vector<std::string> names, source_.file.ListNames());
    if (std::erase(names, kRemovedNamesFile) == 0) return names;
    ASSIGN_OR_RETURN(const RemovedNames removed_names, ReadRemovedNames(source_.file));
    state_.CountRemovedNames(std::erase_if(names, [&](const std::string& name) {
      const auto removed = removed_names.find(name);
      return removed != removed_names.end() && removed->second < state_.min_removal_time.value_or(INT64_MAX);
    }));
    return names;
  }

  // Removes what an interrupted run has left.
  Task<Result<>> RemoveTemporaryNames(FileClient& client) const {
    const auto remove_names = [&](std::vector<DirectoryEntry> entries) -> Task<Result<>> {
      for (const DirectoryEntry& entry : entries) {
        if (S_ISDIR(entry.type) || !IsTemporaryName(entry.name)) continue;
        CO_ASSIGN_OR_RETURN(const std::optional<struct stat> source,
                            co_await client.RunBlocking([&] { return source_.file.FindEntry(entry.name); }));
        if (source) continue;
        const Result<> removed =
            co_await Unlink(client.session, client.credentials, {GetDestinationId(), entry.name});
        if (!HasErrorCode(removed, ENOENT)) CO_RETURN_IF_ERROR(removed);
      }
      co_return {};
    };
    co_return co_await VisitDirectory(client, GetDestinationId(), remove_names);
  }

  // Blocks. Adds `name` to `deferred` or `sources`.
  Result<> OpenSource(const std::string& name, const Credentials& credentials, bool defers_large_files,
                      DeferredNames& deferred,
                      std::vector<std::pair<std::string, UploadSource>>& sources) const {
    ASSIGN_OR_RETURN(LocalFile file, source_.file.OpenEntry(name, O_PATH));
    const struct stat status = file.GetStatus();
    const bool is_large = S_ISREG(status.st_mode) && std::cmp_greater(status.st_size, kMaxBatchedFileBytes);
    if (S_ISDIR(status.st_mode) || (is_large && defers_large_files)) {
      (is_large ? deferred.large_files : deferred.directories).push_back(name);
      return {};
    }
    if (S_ISREG(status.st_mode)) {
      ASSIGN_OR_RETURN(file, file.Reopen(O_RDONLY));
    }
    ASSIGN_OR_RETURN(UploadSource source, UploadSource::Read(std::move(file), credentials));
    // In an existing directory, most files need no read.
    if (is_new_ && S_ISREG(status.st_mode)) {
      ASSIGN_OR_RETURN(source.first_chunk, source.reader.ReadChunk());
    }
    sources.emplace_back(name, std::move(source));
    return {};
  }

  Task<> CopyFile(FileClient& client, UploadSource& source, std::string name) {
    const Result<CopyAction> action =
        co_await UploadFile(client, state_, source, {GetDestinationId(), std::move(name)}, !is_new_);
    if (action) {
      state_.CountFile(*action);
      source.ReportOmissions(state_);
    } else {
      state_.ReportFailure(AddPath(source.file.GetPath(), action.error()));
    }
  }

  Task<Result<>> UpdateDestination(FileClient& client) {
    if (!is_new_ && destination_.HasSameAccess(source_.metadata)) {
      // The summary in the inode may lag behind the latest names.
      CO_RETURN_IF_ERROR(co_await ReadAllShards(client.session, GetDestinationId()));
      CO_ASSIGN_OR_RETURN(const Attributes current,
                          co_await GetAttributes(client.session, GetDestinationId()));
      if (current.modification_time == source_.metadata.attributes.modification_time) co_return {};
    }
    // An interrupted run has not set the time.
    if (!is_new_) CO_RETURN_IF_ERROR(co_await RemoveTemporaryNames(client));
    co_return co_await WriteClusterMetadata(client, destination_, source_.metadata);
  }

  ArchiveState& state_;
  const UploadSource source_;
  const FileMetadata destination_;
  const bool is_new_;
  bool is_listed_ = false;
};

}  // namespace

Task<Result<>> UploadArchive(FileClient& client, std::filesystem::path source, std::string destination,
                             std::optional<WallTime> min_removal_time) {
  CO_ASSIGN_OR_RETURN(const LocalFile file,
                      co_await client.RunBlocking([&] { return LocalFile::OpenArgument(source, O_PATH); }));
  const bool is_directory = S_ISDIR(file.GetStatus().st_mode);
  if (!is_directory && !S_ISREG(file.GetStatus().st_mode))
    co_return tl::unexpected(AddPath(source, Error{EINVAL, "--archive needs a directory or a regular file"}));
  if (!is_directory) {
    CO_ASSIGN_OR_RETURN(destination, AddPath(destination, co_await ResolveDestination(
                                                              client, destination, GetBaseName(source),
                                                              /*is_source_directory=*/false)));
  }
  CO_ASSIGN_OR_RETURN(const Location location,
                      AddPath(destination, co_await ResolvePath(client.session, client.credentials,
                                                                destination, /*follows_last=*/is_directory)));
  ArchiveState state(client);
  state.min_removal_time = min_removal_time;
  if (is_directory) {
    CO_ASSIGN_OR_RETURN(const std::unique_ptr<DirectoryCopy> directory,
                        co_await DirectoryUpload::Open(client, state, file, location, /*may_exist=*/true));
    CO_RETURN_IF_ERROR(co_await CopyTree(client, state, *directory));
    co_return state.PrintSummary();
  }
  CO_ASSIGN_OR_RETURN(UploadSource upload, co_await client.RunBlocking([&] {
    return file.Reopen(O_RDONLY).and_then(
        [&](LocalFile opened) { return UploadSource::Read(std::move(opened), client.credentials); });
  }));
  client.total_bytes = upload.metadata.attributes.size;
  CO_ASSIGN_OR_RETURN(
      const CopyAction action,
      AddPath(source, co_await UploadFile(client, state, upload, location, /*may_exist=*/true)));
  state.CountFile(action);
  upload.ReportOmissions(state);
  co_return state.PrintSummary();
}

}  // namespace mendfs
