// mendfs get.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <deque>

#include "base/task_group.h"
#include "client/transaction/entries.h"
#include "tools/cli/archive/archive_download.h"
#include "tools/cli/file_client.h"
#include "tools/cli/local_destination.h"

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
  bool is_archive = false;
};

// The directories from the command's source down to one in its tree.
struct TreePath {
  FileId directory_id = 0;
  std::string name;
  std::shared_ptr<const TreePath> parent;  // Null for the source.
};
using TreePathPointer = std::shared_ptr<const TreePath>;

tl::unexpected<Error> MakeModifiedError() { return MakeError(EIO, "the file was modified during the copy"); }

class Download {
 public:
  explicit Download(FileClient& client)
      : client_(client), session_(client.session), files_(session_.scheduler) {}

  Task<Result<>> GetFile(FileId file_id, const fs::path& destination, const std::string& source_name) {
    const std::shared_ptr<void> handle = session_.KeepOpen(file_id);
    CO_ASSIGN_OR_RETURN(const Attributes source, co_await CheckSource(file_id));
    client_.total_bytes = source.size;
    CO_ASSIGN_OR_RETURN(const std::optional<LocalFile> stream,
                        co_await client_.RunBlocking([&] { return OpenStreamDestination(destination); }));
    if (stream) {
      // A stream cannot start again.
      const Result<> copied = co_await CopyContent(source, *stream);
      co_return HasErrorCode(copied, ESTALE) ? MakeModifiedError() : copied;
    }
    CO_ASSIGN_OR_RETURN(const LocalLocation location, co_await ResolveDestination(destination, source_name));
    if (!destination.has_filename() && location.directory.GetPath() != destination)
      co_return tl::unexpected(AddPath(destination, Error{ENOENT}));
    CO_RETURN_IF_ERROR(co_await client_.RunBlocking([&] { return sync_.AddDirectory(location.directory); }));
    CO_RETURN_IF_ERROR(co_await ReplaceFile(source, location));
    co_return co_await client_.RunBlocking([this] { return sync_.SyncDirectory(); });
  }

  // `location` is kept across attempts, because an earlier one may have created `destination`.
  Task<Result<>> GetTree(FileId directory_id, const fs::path& destination, const std::string& source_name,
                         std::optional<LocalLocation>& location) {
    if (!location) {
      CO_ASSIGN_OR_RETURN(location, co_await ResolveDestination(destination, source_name));
    }
    const auto path = std::make_shared<const TreePath>(directory_id);
    const Result<> result =
        co_await GetDirectory(path, location.value());  // NOLINT(bugprone-unchecked-optional-access)
    CO_RETURN_IF_ERROR(co_await files_.Join());
    CO_RETURN_IF_ERROR(result);
    co_return co_await client_.RunBlocking([this] { return sync_.SyncFileSystems(); });
  }

 private:
  Task<Result<LocalLocation>> ResolveDestination(const fs::path& path, const std::string& source_name) {
    co_return co_await client_.RunBlocking([&] { return ResolveLocalDestination(path, source_name); });
  }

  Task<Result<Attributes>> CheckSource(FileId file_id) {
    CO_ASSIGN_OR_RETURN(const Attributes source,
                        co_await CheckAccess(session_, client_.credentials, file_id, R_OK));
    if (!S_ISREG(source.mode)) co_return MakeError(EINVAL, "special files are not copied");
    co_return source;
  }

  // One atomic read, and one job for all local steps.
  Task<Result<>> ReplaceSmallFile(const Attributes& source, const LocalLocation& location) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await Read(session_, source.file_id, 0, kMaxAtomicBytes));
    if (bytes.GetSize() != source.size) co_return MakeModifiedError();
    CO_RETURN_IF_ERROR(co_await client_.RunBlocking([&]() -> Result<> {
      ASSIGN_OR_RETURN(const std::shared_ptr<PendingFile> pending, PendingFile::Create(location, source));
      RETURN_IF_ERROR(pending->GetFile().Write(bytes.GetView()));
      return pending->Commit();
    }));
    client_.transferred_bytes += source.size;
    ++client_.file_count;
    co_return {};
  }

  Task<Result<>> ReplaceFile(const Attributes& source, const LocalLocation& location) {
    if (source.size < kMaxAtomicBytes) co_return co_await ReplaceSmallFile(source, location);
    CO_ASSIGN_OR_RETURN(std::shared_ptr<PendingFile> pending,
                        co_await client_.RunBlocking([&] { return PendingFile::Create(location, source); }));
    const Result<> copied = co_await CopyContent(source, pending->GetFile());
    CO_RETURN_IF_ERROR(co_await client_.RunBlocking([&] {
      const std::shared_ptr<PendingFile> file = std::move(pending);  // Its destructor blocks too.
      return copied ? file->Commit() : copied;
    }));
    ++client_.file_count;
    co_return {};
  }

  // Reads ahead, and writes in order so that the destination may be a pipe. Fails with ESTALE if the copy
  // must start again.
  Task<Result<>> CopyContent(const Attributes& source, const LocalFile& output) {
    const FileId file_id = source.file_id;
    const uint64_t size = source.size;
    CO_ASSIGN_OR_RETURN(const InodePointer initial_inode, co_await ReadInode(session_, file_id));
    std::deque<std::optional<Result<Buffer>>> chunks;
    const absl::Cleanup release_chunks = [&] { chunk_count_ -= chunks.size(); };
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
      if (bytes.GetSize() != std::min<uint64_t>(size - write_offset, kMaxAtomicBytes))
        co_return MakeModifiedError();
      CO_RETURN_IF_ERROR(co_await client_.RunBlocking([&] { return output.Write(bytes.GetView()); }));
      write_offset += bytes.GetSize();
      client_.transferred_bytes += bytes.GetSize();
    }
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session_, file_id));
    if (inode->size != size || inode->modification_time != source.modification_time)
      co_return MakeModifiedError();
    // A writer can restore the modification time.
    co_return MakeResult(HasSameBytes(*inode, *initial_inode) ? 0 : ESTALE);
  }

  Task<Result<>> GetListedFile(DirectoryEntry entry, LocalLocation location) {
    if (S_ISDIR(entry.type)) co_return MakeError(EISDIR, "a directory replaced the file during the copy");
    if (S_ISLNK(entry.type)) {
      CO_ASSIGN_OR_RETURN(const std::string target, co_await ReadSymlink(session_, entry.file_id));
      co_return co_await client_.RunBlocking([&] { return InstallSymlink(location, target); });
    }
    const std::shared_ptr<void> handle = session_.KeepOpen(entry.file_id);
    CO_ASSIGN_OR_RETURN(const Attributes source, co_await CheckSource(entry.file_id));
    co_return co_await ReplaceFile(source, location);
  }

  // A directory that has moved elsewhere may have left the tree, or belong in a part that is already copied.
  Task<Result<>> CheckParent(const TreePath& path) {
    const FileId parent_id = path.parent->directory_id;
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session_, path.directory_id));
    if (inode->parent_id == parent_id) co_return {};
    const Result<DirectoryEntry> entry =
        co_await LookUpEntry(session_, client_.credentials, {parent_id, path.name});
    if (!HasErrorCode(entry, ENOENT)) CO_RETURN_IF_ERROR(entry);
    if (entry && entry->file_id == path.directory_id) co_return {};
    co_return MakeError(ENOENT, "the directory {:?} was moved to another one during the copy", path.name);
  }

  // Follows each read of entries, which shows that their files were in the tree.
  Task<Result<>> CheckPath(const TreePath& path) {
    TaskGroup checks(session_.scheduler);
    for (const TreePath* component = &path; component->parent; component = component->parent.get())
      checks.Spawn(CheckParent(*component));
    co_return co_await checks.Join();
  }

  Task<Result<>> GetEntry(TreePathPointer parent, DirectoryEntry listed, LocalLocation location) {
    const auto get_current = [&](const DirectoryEntry& current) -> Task<Result<>> {
      if (current.file_id != listed.file_id) CO_RETURN_IF_ERROR(co_await CheckPath(*parent));
      if (!S_ISDIR(listed.type) || !S_ISDIR(current.type))
        co_return co_await GetListedFile(current, location);
      const auto path = std::make_shared<const TreePath>(current.file_id, listed.name, parent);
      CO_RETURN_IF_ERROR(co_await CheckParent(*path));
      co_return co_await GetDirectory(path, location);
    };
    co_return co_await ApplyToListedName(client_, parent->directory_id, listed, get_current);
  }

  Task<Result<>> GetDirectory(TreePathPointer path, const LocalLocation& location) {
    const FileId directory_id = path->directory_id;
    CO_ASSIGN_OR_RETURN(const InodePointer inode, co_await ReadInode(session_, directory_id));
    const mode_t permissions = S_IRWXU | (inode->mode & kCopiedDirectoryBits);
    bool is_created = false;
    const auto make_directory = [&]() -> Result<LocalFile> {
      ASSIGN_OR_RETURN(LocalFile opened,
                       location.directory.MakeDirectory(location.name, permissions, &is_created));
      RETURN_IF_ERROR(sync_.AddDirectory(opened));
      return opened;
    };
    CO_ASSIGN_OR_RETURN(const LocalFile directory, co_await client_.RunBlocking(make_directory));
    const auto get_page = [&](std::vector<DirectoryEntry> entries) -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await CheckPath(*path));
      for (const DirectoryEntry& entry : entries) {
        if (IsDotName(entry.name)) co_return MakeError(EINVAL, "invalid file name {:?}", entry.name);
        co_await files_.WaitUntilBelow(kMaxConcurrentFiles);
        if (files_.HasFailed()) co_return co_await files_.Join();
        const LocalLocation child{directory, entry.name};
        if (S_ISDIR(entry.type)) {
          CO_RETURN_IF_ERROR(co_await GetEntry(path, entry, child));
        } else {
          files_.Spawn(GetEntry(path, entry, child));
        }
      }
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await VisitDirectory(client_, directory_id, get_page));
    const mode_t added_bits = S_IRWXU & ~inode->mode;
    if (!is_created || added_bits == 0) co_return {};
    CO_RETURN_IF_ERROR(co_await files_.Join());
    co_return co_await client_.RunBlocking([&] { return directory.ClearModeBits(added_bits); });
  }

  FileClient& client_;
  Session& session_;
  size_t chunk_count_ = 0;
  DestinationSync sync_;
  TaskGroup files_;
};

Task<Result<>> GetPath(FileClient& client, const GetArguments& arguments,
                       std::optional<LocalLocation>& tree_location) {
  CO_ASSIGN_OR_RETURN(const Location location, co_await ResolvePath(client.session, client.credentials,
                                                                    arguments.source, /*follows_last=*/true));
  CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                      co_await LookUpEntry(client.session, client.credentials, location));
  const std::string name = GetBaseName(arguments.source);
  Download download(client);
  if (!S_ISDIR(entry.type)) co_return co_await download.GetFile(entry.file_id, arguments.destination, name);
  if (!arguments.is_recursive || arguments.destination == "-")
    co_return MakeError(EISDIR, "--recursive and a destination path are required");
  co_return co_await download.GetTree(entry.file_id, arguments.destination, name, tree_location);
}

void AddGetCommand(CLI::App& app) {
  const auto arguments = std::make_shared<GetArguments>();
  CLI::App& get = *app.add_subcommand("get", "Copy a file out of the file system, without a mount");
  get.footer("Each file appears atomically and complete. A device, a FIFO or - is written directly.");
  get.add_option("SOURCE", arguments->source, "A path from the root of the file system")->required();
  CLI::Option* const destination_option =
      get.add_option("DESTINATION", arguments->destination,
                     "A local path or directory, or - for the standard output; default: .");
  get.add_flag("-r,--recursive", arguments->is_recursive, "Copy a directory with its contents");
  get.add_flag("-a,--archive", arguments->is_archive,
               "Keep owners, times, links, holes and extended attributes, and skip unchanged files. For a "
               "directory, DESTINATION itself becomes the copy")
      ->needs(destination_option);
  SetFileAction(get, [arguments](FileClient& client) -> Task<Result<>> {
    if (arguments->is_archive)
      co_return co_await DownloadArchive(client, arguments->source, arguments->destination);
    std::optional<LocalLocation> tree_location;
    co_return AddPath(arguments->source, co_await RetryWhileStale(arguments->source, [&] {
                        return GetPath(client, *arguments, tree_location);
                      }));
  });
}

const CommandRegistration kGetRegistration(AddGetCommand);

}  // namespace
}  // namespace mendfs
