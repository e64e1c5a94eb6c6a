// mendfs put.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "base/task_group.h"
#include "cli/file_client.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConcurrentFiles = 128;
constexpr uint32_t kStandardInputPermissions = 0644;
constexpr int kPollMilliseconds = 5;

struct PutArguments {
  fs::path source;
  std::string destination;
  bool is_recursive = false;
  bool keeps_existing = false;
};

class Upload {
 public:
  Upload(FileClient& client, RenameMode mode)
      : client_(client), mode_(mode), small_files_(client.session.scheduler) {}

  Task<Result<>> PutStream(int descriptor, const Location& location, uint32_t permissions,
                           size_t buffer_bytes) {
    const ContentSource read_content = [&] { return ReadChunk(descriptor, buffer_bytes); };
    const Result<Attributes> published = co_await PublishFile(client_.session, client_.credentials, location,
                                                              permissions, mode_, read_content);
    if (HasErrorCode(published, EEXIST)) co_return MakeError(EEXIST, "the destination exists");
    CO_RETURN_IF_ERROR(published);
    ++client_.file_count;
    co_return {};
  }

  Task<Result<>> PutFile(fs::path path, Location location) {
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
    struct stat status{};
    if (descriptor < 0 || fstat(descriptor, &status) != 0)
      co_return tl::unexpected(AddPath(path, Error{errno}));
    const size_t buffer_bytes =
        status.st_size > 0 ? std::min<size_t>(status.st_size, kMaxAtomicBytes) : kMaxAtomicBytes;
    co_return AddPath(path,
                      co_await PutStream(descriptor, location, status.st_mode & ACCESSPERMS, buffer_bytes));
  }

  Task<Result<>> PutTree(const fs::path& path, const Location& location) {
    const Result<> result = co_await PutDirectory(path, location);
    CO_RETURN_IF_ERROR(co_await small_files_.Join());
    co_return result;
  }

 private:
  // A slow pipe must not block the loop, which keeps the unpublished file alive.
  Task<Result<Buffer>> ReadChunk(int descriptor, size_t buffer_bytes) {
    char* bytes = nullptr;
    const Buffer buffer = Buffer::Create(buffer_bytes, [&](char* output) { bytes = output; });
    size_t size = 0;
    for (ssize_t count = 1; count > 0 && size < buffer_bytes; size += count) {
      for (pollfd input{descriptor, POLLIN}; poll(&input, 1, kPollMilliseconds) == 0;)
        co_await client_.session.scheduler.Yield();
      count = read(descriptor, bytes + size, buffer_bytes - size);
      if (count < 0) co_return MakeError(errno, "cannot read the source");
    }
    client_.transferred_bytes += size;
    co_return buffer.Slice(0, size);
  }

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
    if (mode_ == RenameMode::kReplace) {
      const Result<> removed = co_await Unlink(client_.session, client_.credentials, location);
      if (!HasErrorCode(removed, ENOENT)) CO_RETURN_IF_ERROR(removed);
    }
    CO_RETURN_IF_ERROR(co_await Create(client_.session, client_.credentials, location,
                                       {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target}));
    co_return {};
  }

  Task<Result<>> PutEntry(const fs::path& path, Location location) {
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) co_return tl::unexpected(AddPath(path, Error{errno}));
    if (S_ISDIR(status.st_mode)) co_return co_await PutDirectory(path, location);
    if (S_ISLNK(status.st_mode)) {
      std::error_code error;
      const fs::path target = read_symlink(path, error);
      co_return AddPath(path, error ? MakeResult(error.value()) : co_await PutSymlink(target, location));
    }
    if (!S_ISREG(status.st_mode))
      co_return tl::unexpected(AddPath(path, Error{EINVAL, "special files are not copied"}));
    // A large file has many writes in flight itself.
    if (status.st_size > kMaxAtomicBytes) co_return co_await PutFile(path, std::move(location));
    co_await small_files_.WaitUntilBelow(kMaxConcurrentFiles);
    small_files_.Spawn(PutFile(path, std::move(location)));
    co_return small_files_.HasFailed() ? co_await small_files_.Join() : Result<>();
  }

  Task<Result<>> PutDirectory(const fs::path& path, const Location& location) {
    std::error_code error;
    const auto permissions = static_cast<uint32_t>(status(path, error).permissions() & fs::perms::all);
    CO_ASSIGN_OR_RETURN(const FileId directory_id,
                        AddPath(path, co_await MakeDirectory(location, permissions)));
    for (fs::directory_iterator entry(path, error); entry != fs::directory_iterator();
         entry.increment(error)) {
      CO_RETURN_IF_ERROR(co_await PutEntry(entry->path(), {directory_id, entry->path().filename()}));
    }
    co_return AddPath(path, MakeResult(error.value()));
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
  Upload upload(client, arguments.keeps_existing ? RenameMode::kNoReplace : RenameMode::kReplace);
  if (reads_standard_input) {
    co_return AddPath(
        arguments.destination,
        co_await upload.PutStream(STDIN_FILENO, location, kStandardInputPermissions, kMaxAtomicBytes));
  }
  struct stat status{};
  if (stat(source.c_str(), &status) != 0) co_return tl::unexpected(AddPath(source, Error{errno}));
  if (!S_ISDIR(status.st_mode)) {
    client.total_bytes = status.st_size;
    co_return co_await upload.PutFile(source, location);
  }
  if (!arguments.is_recursive)
    co_return tl::unexpected(AddPath(source, Error{EISDIR, "--recursive is required"}));
  co_return co_await upload.PutTree(source, location);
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
