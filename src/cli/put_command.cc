// mendfs put.
#include <fcntl.h>
#include <unistd.h>

#include "base/task_group.h"
#include "cli/file_client.h"
#include "cli/local_file.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConcurrentFiles = 128;
// Opening each file in a job of its own would make the walk wait for two thread switches per file.
constexpr size_t kOpenBatchCount = 32;

struct PutArguments {
  fs::path source;
  std::string destination;
  bool is_recursive = false;
  bool keeps_existing = false;
};

// REQUIRES: no other thread creates a file.
mode_t ReadUmask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

// Sets `is_at_end` with the last chunk. Fails once the source has been modified.
Result<Buffer> ReadChunk(const LocalFile& source, bool& is_at_end) {
  // The additional byte lets one call see the end of a small file.
  const size_t source_bytes = source.GetStatus().st_size;
  const size_t capacity =
      source_bytes > 0 ? std::min<size_t>(source_bytes + 1, kMaxAtomicBytes) : kMaxAtomicBytes;
  Result<size_t> size;
  const Buffer buffer =
      Buffer::Create(capacity, [&](char* output) { size = source.Read({output, capacity}); });
  RETURN_IF_ERROR(size);
  RETURN_IF_ERROR(source.CheckUnmodified());
  is_at_end = *size < capacity;
  return buffer.Slice(0, *size);
}

Result<std::vector<LocalFile>> OpenSources(const LocalFile& directory, std::span<const std::string> names) {
  std::vector<LocalFile> sources;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(sources.emplace_back(), directory.OpenSource(name));
  }
  return sources;
}

class Upload {
 public:
  Upload(FileClient& client, RenameMode mode)
      : client_(client), mode_(mode), small_files_(client.session.scheduler) {}

  Task<Result<>> PutFile(LocalFile source, Location location, uint32_t permissions) {
    bool has_source_failed = false;
    bool is_at_end = false;
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      if (is_at_end) co_return Buffer();
      Result<Buffer> chunk = co_await client_.RunBlocking([&] { return ReadChunk(source, is_at_end); });
      has_source_failed = !chunk;
      if (chunk) client_.transferred_bytes += chunk->GetSize();
      co_return chunk;
    };
    Result<Attributes> published = co_await PublishFile(client_.session, client_.credentials, location,
                                                        permissions, mode_, read_content);
    if (HasErrorCode(published, EEXIST)) published = MakeError(EEXIST, "the destination exists");
    CO_RETURN_IF_ERROR(has_source_failed ? published : AddPath(source.GetPath(), published));
    ++client_.file_count;
    co_return {};
  }

  Task<Result<>> PutTree(const LocalFile& directory, const Location& location) {
    const Result<> result = co_await PutDirectory(directory, location);
    CO_RETURN_IF_ERROR(co_await small_files_.Join());
    co_return result;
  }

 private:
  Task<Result<FileId>> MakeDirectory(const Location& location, uint32_t permissions) {
    const Result<Attributes> created =
        co_await Create(client_.session, client_.credentials, location, {S_IFDIR | S_IRWXU | permissions});
    if (!HasErrorCode(created, EEXIST)) co_return created.map(&Attributes::file_id);
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                        co_await LookUpEntry(client_.session, client_.credentials, location));
    if (!S_ISDIR(entry.type)) co_return MakeError(ENOTDIR, "the destination exists");
    co_return entry.file_id;
  }

  Task<Result<>> PutSymlink(const std::string& target, const Location& location) {
    Session& session = client_.session;
    const Credentials& credentials = client_.credentials;
    const NewFile link{.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target};
    const Result<Attributes> created = co_await Create(session, credentials, location, link);
    if (!HasErrorCode(created, EEXIST) || mode_ != RenameMode::kReplace)
      co_return created.map([](const Attributes& /*attributes*/) {});
    const Location temporary{location.directory_id, MakeTemporaryName()};
    CO_RETURN_IF_ERROR(co_await Create(session, credentials, temporary, link));
    const Result<> renamed = co_await Rename(session, credentials, temporary, location, mode_);
    if (!renamed) std::ignore = co_await Unlink(session, credentials, temporary);
    co_return renamed;
  }

  Task<Result<>> PutEntry(const LocalFile& source, const Location& location) {
    const struct stat& status = source.GetStatus();
    if (S_ISDIR(status.st_mode)) co_return co_await PutDirectory(source, location);
    if (S_ISLNK(status.st_mode)) {
      CO_ASSIGN_OR_RETURN(const std::string target,
                          co_await client_.RunBlocking([&] { return source.ReadSymlink(); }));
      co_return AddPath(source.GetPath(), co_await PutSymlink(target, location));
    }
    const uint32_t permissions = status.st_mode & ACCESSPERMS;
    // A large file has many writes in flight itself.
    if (status.st_size > kMaxAtomicBytes) co_return co_await PutFile(source, location, permissions);
    co_await small_files_.WaitUntilBelow(kMaxConcurrentFiles);
    small_files_.Spawn(PutFile(source, location, permissions));
    co_return small_files_.HasFailed() ? co_await small_files_.Join() : Result<>();
  }

  Task<Result<>> PutDirectory(const LocalFile& directory, const Location& location) {
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                        co_await client_.RunBlocking([&] { return directory.ListNames(); }));
    const uint32_t permissions = directory.GetStatus().st_mode & kCopiedDirectoryBits;
    CO_ASSIGN_OR_RETURN(const FileId directory_id,
                        AddPath(directory.GetPath(), co_await MakeDirectory(location, permissions)));
    for (size_t first = 0; first < names.size(); first += kOpenBatchCount) {
      const auto batch = std::span(names).subspan(first, std::min(kOpenBatchCount, names.size() - first));
      CO_ASSIGN_OR_RETURN(const std::vector<LocalFile> sources,
                          co_await client_.RunBlocking([&] { return OpenSources(directory, batch); }));
      for (size_t index = 0; index < batch.size(); ++index) {
        const Location child{directory_id, batch[index]};
        CO_RETURN_IF_ERROR(co_await PutEntry(sources[index], child));
      }
    }
    co_return {};
  }

  FileClient& client_;
  RenameMode mode_;
  TaskGroup small_files_;
};

Task<Result<>> PutPath(FileClient& client, const PutArguments& arguments) {
  const fs::path& source = arguments.source;
  const bool reads_standard_input = source == "-";
  // The name "." makes the standard input fail on a directory, and merges the contents of "." and "..".
  const std::string name = GetBaseName(source);
  CO_ASSIGN_OR_RETURN(const Location location,
                      AddPath(arguments.destination, co_await ResolveDestination(
                                                         client, arguments.destination,
                                                         reads_standard_input || name == ".." ? "." : name)));
  CO_ASSIGN_OR_RETURN(const LocalFile file, co_await client.RunBlocking([&] {
    return reads_standard_input ? LocalFile::Duplicate(STDIN_FILENO, "the standard input")
                                : LocalFile::OpenArgument(source, O_RDONLY);
  }));
  const struct stat& status = file.GetStatus();
  Upload upload(client, arguments.keeps_existing ? RenameMode::kNoReplace : RenameMode::kReplace);
  if (S_ISDIR(status.st_mode)) {
    if (arguments.is_recursive) co_return co_await upload.PutTree(file, location);
    co_return tl::unexpected(AddPath(source, Error{EISDIR, "--recursive is required"}));
  }
  client.total_bytes = status.st_size;
  // The mode of a pipe or a device says nothing about its content.
  const bool keeps_mode = !reads_standard_input && S_ISREG(status.st_mode);
  const uint32_t permissions = keeps_mode ? status.st_mode & ACCESSPERMS : DEFFILEMODE & ~ReadUmask();
  co_return co_await upload.PutFile(file, location, permissions);
}

void AddPutCommand(CLI::App& app) {
  const auto arguments = std::make_shared<PutArguments>();
  CLI::App& put = *app.add_subcommand("put", "Copy a local file into the file system, without a mount");
  put.footer(
      "Each file appears atomically and complete. Permission bits are kept; owners and times are not.");
  put.add_option("SOURCE", arguments->source, "A local path, or - for the standard input")->required();
  put.add_option("DESTINATION", arguments->destination, "The new path, or an existing directory")->required();
  put.add_flag("-r,--recursive", arguments->is_recursive, "Copy a directory with its contents");
  put.add_flag("-n,--no-replace", arguments->keeps_existing, "Fail if a file exists");
  SetFileAction(put, [arguments](FileClient& client) { return PutPath(client, *arguments); });
}

const CommandRegistration kRegistration(AddPutCommand);

}  // namespace
}  // namespace mendfs
