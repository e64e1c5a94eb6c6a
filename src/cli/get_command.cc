// mendfs get.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <deque>

#include "base/task_group.h"
#include "cli/file_client.h"
#include "client/entries.h"
#include "config/files.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConcurrentFiles = 64;
// Over all files, besides the one read that each file may always have.
constexpr size_t kMaxReadAheadCount = 16;

struct GetArguments {
  std::string source;
  fs::path destination = ".";
  bool is_recursive = false;
};

class Download {
 public:
  explicit Download(FileClient& client)
      : client_(client), session_(client.session), files_(session_.scheduler) {}

  // An empty `path` means the standard output. Opens the destination only if the source is readable.
  Task<Result<>> GetFile(FileId file_id, fs::path path, int open_flags) {
    const std::shared_ptr<void> handle = session_.KeepOpen(file_id);
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await CheckAccess(session_, client_.credentials, file_id, R_OK));
    if (!S_ISREG(attributes.mode)) co_return MakeError(EINVAL, "special files are not copied");
    if (!is_tree_) client_.total_bytes = attributes.size;
    const int descriptor = path.empty()
                               ? dup(STDOUT_FILENO)
                               : open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | open_flags,
                                      attributes.mode & ACCESSPERMS);
    if (descriptor < 0) co_return tl::unexpected(AddPath(path, Error{errno}));
    absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
    CO_RETURN_IF_ERROR(co_await CopyContent(file_id, attributes.size, descriptor));
    std::move(close_descriptor).Cancel();
    if (close(descriptor) != 0) co_return tl::unexpected(AddPath(path, Error{errno}));
    ++client_.file_count;
    co_return {};
  }

  Task<Result<>> GetTree(FileId directory_id, const fs::path& path) {
    is_tree_ = true;
    const Result<> result = co_await GetDirectory(directory_id, path);
    CO_RETURN_IF_ERROR(co_await files_.Join());
    co_return result;
  }

 private:
  // Reads ahead, and writes in order so that the destination may be a pipe.
  Task<Result<>> CopyContent(FileId file_id, uint64_t size, int descriptor) {
    std::deque<std::optional<Result<Buffer>>> chunks;
    Signal chunk_read(session_.scheduler);
    const auto read_chunk = [&](uint64_t offset, std::optional<Result<Buffer>>& chunk) -> Task<> {
      chunk = co_await Read(session_, file_id, offset, kMaxAtomicBytes);
      chunk_read.NotifyAll();
    };
    TaskScope reads;
    for (uint64_t read_offset = 0, write_offset = 0; write_offset < size;
         chunks.pop_front(), --chunk_count_) {
      for (; read_offset < size && (chunks.empty() || chunk_count_ < kMaxReadAheadCount);
           read_offset += kMaxAtomicBytes) {
        ++chunk_count_;
        reads.Spawn(read_chunk(read_offset, chunks.emplace_back()));
      }
      while (!chunks.front()) co_await chunk_read.Wait();
      CO_ASSIGN_OR_RETURN(const Buffer bytes, *chunks.front());
      if (bytes.GetSize() < std::min<uint64_t>(size - write_offset, kMaxAtomicBytes))
        co_return MakeError(EIO, "the file was truncated during the copy");
      CO_RETURN_IF_ERROR(WriteAll(descriptor, bytes.GetView(), "the destination"));
      write_offset += bytes.GetSize();
      client_.transferred_bytes += bytes.GetSize();
    }
    co_return {};
  }

  Task<Result<>> GetListedFile(DirectoryEntry entry, fs::path path) {
    if (!S_ISLNK(entry.type))
      co_return AddPath(entry.name, co_await GetFile(entry.file_id, path, O_NOFOLLOW));
    CO_ASSIGN_OR_RETURN(const std::string target,
                        AddPath(entry.name, co_await ReadSymlink(session_, entry.file_id)));
    unlink(path.c_str());
    co_return AddPath(path, MakeResult(symlink(target.c_str(), path.c_str()) == 0 ? 0 : errno));
  }

  // Follows no symbolic link below the destination, so nothing is written outside it.
  Task<Result<>> GetDirectory(FileId directory_id, const fs::path& path) {
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session_, directory_id));
    if (mkdir(path.c_str(), S_IRWXU | (inode->mode & ACCESSPERMS)) != 0) {
      const Error mkdir_error{errno};
      if (std::error_code error; !is_directory(symlink_status(path, error)))
        co_return tl::unexpected(AddPath(path, mkdir_error));
    }
    const auto get_page = [&](std::vector<DirectoryEntry> entries) -> Task<Result<>> {
      for (const DirectoryEntry& entry : entries) {
        if (IsDotName(entry.name) || entry.name.find('/') != std::string::npos)
          co_return MakeError(EIO, "the listing has the invalid name {:?}", entry.name);
        co_await files_.WaitUntilBelow(kMaxConcurrentFiles);
        if (files_.HasFailed()) co_return co_await files_.Join();
        if (S_ISDIR(entry.type)) {
          CO_RETURN_IF_ERROR(AddPath(entry.name, co_await GetDirectory(entry.file_id, path / entry.name)));
        } else {
          files_.Spawn(GetListedFile(entry, path / entry.name));
        }
      }
      co_return {};
    };
    co_return co_await VisitDirectory(client_, directory_id, get_page);
  }

  FileClient& client_;
  Session& session_;
  bool is_tree_ = false;
  size_t chunk_count_ = 0;
  TaskGroup files_;
};

Task<Result<>> GetPath(FileClient& client, const GetArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolvePath(client.session, client.credentials,
                                                                    arguments.source, /*follows_last=*/true));
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(client.session, client.credentials, location));
  fs::path destination = arguments.destination;
  if (std::error_code error; destination == "-") {
    destination.clear();
  } else if (is_directory(destination, error)) {
    const std::string name = GetBaseName(arguments.source);
    destination /= name == ".." ? "." : name;
  }
  Download download(client);
  if (!S_ISDIR(entry.type)) co_return co_await download.GetFile(entry.file_id, destination, 0);
  if (!arguments.is_recursive || destination.empty())
    co_return MakeError(EISDIR, "--recursive and a destination path are required");
  co_return co_await download.GetTree(entry.file_id, destination);
}

void AddGetCommand(CLI::App& app) {
  const auto arguments = std::make_shared<GetArguments>();
  CLI::App& get = *app.add_subcommand("get", "Copy a file out of the file system, without a mount");
  get.footer("As with cp, a failed copy leaves a partial destination.");
  get.add_option("SOURCE", arguments->source, "A path from the root of the file system")->required();
  get.add_option("DESTINATION", arguments->destination,
                 "A local path or directory, or - for the standard output; default: .");
  get.add_flag("-r,--recursive", arguments->is_recursive, "Copy a directory with its contents");
  SetFileAction(get, [arguments](FileClient& client) -> Task<Result<>> {
    co_return AddPath(arguments->source, co_await GetPath(client, *arguments));
  });
}

const CommandRegistration kRegistration(AddGetCommand);

}  // namespace
}  // namespace mendfs
