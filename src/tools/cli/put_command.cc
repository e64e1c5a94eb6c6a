// mendfs put.
#include <fcntl.h>
#include <unistd.h>

#include "base/task_group.h"
#include "tools/cli/archive/archive_upload.h"
#include "tools/cli/file_client.h"
#include "tools/cli/local_file.h"
#include "tools/cli/source_reader.h"
#include "tools/cli/time_argument.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConcurrentUploads = 128;
// Opening each file in a job of its own would make the walk wait for two thread switches per file.
constexpr size_t kOpenBatchCount = 32;

struct PutArguments {
  fs::path source;
  std::string destination;
  bool is_recursive = false;
  bool is_archive = false;
  std::optional<std::string> removed_since_text;
  bool keeps_existing = false;
};

struct Destination {
  std::string path;
  Location location;  // To which `path` led.
};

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

  Task<Result<>> PutFile(LocalFile source, Destination destination, uint32_t permissions,
                         uint32_t umask = 0) {
    bool has_source_failed = false;
    SourceReader reader(source);
    const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
      if (reader.IsAtEnd()) co_return Buffer();
      Result<Buffer> chunk = co_await client_.RunBlocking([&] { return reader.ReadChunk(); });
      has_source_failed = !chunk;
      if (chunk) client_.transferred_bytes += chunk->GetSize();
      co_return chunk;
    };
    Result<Attributes> published = co_await PublishFile(
        client_.session, client_.credentials, destination.location, permissions, mode_, read_content,
        [&] { return ConfirmDestination(destination); }, /*copy=*/nullptr, umask);
    if (HasErrorCode(published, EEXIST)) published = MakeError(EEXIST, "the destination exists");
    CO_RETURN_IF_ERROR(has_source_failed ? published : AddPath(source.GetPath(), published));
    ++client_.file_count;
    co_return {};
  }

  Task<Result<>> PutTree(const LocalFile& directory, const Destination& destination) {
    const Result<> result = co_await PutDirectory(directory, destination);
    CO_RETURN_IF_ERROR(co_await small_files_.Join());
    co_return result;
  }

 private:
  // Another directory at the path is refused, because a symbolic link could otherwise redirect the copy.
  Task<Result<Location>> ConfirmDestination(const Destination& destination) {
    CO_ASSIGN_OR_RETURN(const Location location,
                        co_await ResolvePath(client_.session, client_.credentials, destination.path));
    if (location.directory_id == destination.location.directory_id) co_return location;
    co_return MakeError(ENOENT, "the destination's directory was replaced during the copy");
  }

  // Sets `created_mode` unless the directory exists.
  Task<Result<FileId>> MakeDirectory(const Destination& destination, uint32_t permissions,
                                     std::optional<uint32_t>& created_mode) {
    CO_ASSIGN_OR_RETURN(const Location location, co_await ConfirmDestination(destination));
    const Result<Attributes> created =
        co_await Create(client_.session, client_.credentials, location, {S_IFDIR | S_IRWXU | permissions});
    if (created) created_mode = created->mode;
    if (!HasErrorCode(created, EEXIST)) co_return created.map(&Attributes::file_id);
    CO_ASSIGN_OR_RETURN(const DirectoryEntry entry,
                        co_await LookUpEntry(client_.session, client_.credentials, location));
    if (!S_ISDIR(entry.type)) co_return MakeError(ENOTDIR, "the destination exists");
    co_return entry.file_id;
  }

  Task<Result<>> PutSymlink(const std::string& target, const Destination& destination) {
    CO_ASSIGN_OR_RETURN(const Location location, co_await ConfirmDestination(destination));
    const NewFile link{.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target};
    const auto create = [&](const Location& name) {
      return Create(client_.session, client_.credentials, name, link);
    };
    CO_RETURN_IF_ERROR(co_await (mode_ == RenameMode::kReplace ? CreateOrReplace(client_, location, create)
                                                               : create(location)));
    co_return {};
  }

  Task<Result<>> PutEntry(const LocalFile& source, const Destination& destination) {
    const struct stat& status = source.GetStatus();
    if (S_ISDIR(status.st_mode)) co_return co_await PutDirectory(source, destination);
    if (S_ISLNK(status.st_mode)) {
      CO_ASSIGN_OR_RETURN(const std::string target,
                          co_await client_.RunBlocking([&] { return source.ReadSymlink(); }));
      co_return AddPath(source.GetPath(), co_await PutSymlink(target, destination));
    }
    const uint32_t permissions = status.st_mode & ACCESSPERMS;
    // A large file has many writes in flight itself.
    if (status.st_size > kMaxAtomicBytes) co_return co_await PutFile(source, destination, permissions);
    co_await small_files_.WaitUntilBelow(kMaxConcurrentUploads);
    small_files_.Spawn(PutFile(source, destination, permissions));
    co_return small_files_.HasFailed() ? co_await small_files_.Join() : Result<>();
  }

  Task<Result<>> PutDirectory(const LocalFile& directory, const Destination& destination) {
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                        co_await client_.RunBlocking([&] { return directory.ListNames(); }));
    const uint32_t permissions = directory.GetStatus().st_mode & kCopiedDirectoryBits;
    std::optional<uint32_t> created_mode;
    CO_ASSIGN_OR_RETURN(
        const FileId directory_id,
        AddPath(directory.GetPath(), co_await MakeDirectory(destination, permissions, created_mode)));
    for (size_t first = 0; first < names.size(); first += kOpenBatchCount) {
      const auto batch = std::span(names).subspan(first, std::min(kOpenBatchCount, names.size() - first));
      CO_ASSIGN_OR_RETURN(const std::vector<LocalFile> sources,
                          co_await client_.RunBlocking([&] { return OpenSources(directory, batch); }));
      for (size_t index = 0; index < batch.size(); ++index) {
        const Destination child{destination.path + "/" + batch[index], {directory_id, batch[index]}};
        CO_RETURN_IF_ERROR(co_await PutEntry(sources[index], child));
      }
    }
    const uint32_t added_bits = S_IRWXU & ~permissions;
    if (!created_mode || added_bits == 0) co_return {};
    CO_RETURN_IF_ERROR(co_await small_files_.Join());
    const AttributeChanges changes{.mode = *created_mode & ALLPERMS & ~added_bits};
    CO_RETURN_IF_ERROR(
        AddPath(directory.GetPath(),
                co_await SetAttributes(client_.session, client_.credentials, directory_id, changes)));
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
  const std::string name = reads_standard_input || GetBaseName(source) == ".." ? "." : GetBaseName(source);
  const bool is_directory = co_await client.RunBlocking([&] {
    std::error_code error;
    return !reads_standard_input && fs::is_directory(source, error);
  });
  Destination destination;
  CO_ASSIGN_OR_RETURN(destination.path,
                      AddPath(arguments.destination, co_await ResolveDestination(
                                                         client, arguments.destination, name, is_directory)));
  CO_ASSIGN_OR_RETURN(destination.location,
                      AddPath(arguments.destination,
                              co_await ResolvePath(client.session, client.credentials, destination.path)));
  CO_ASSIGN_OR_RETURN(const LocalFile file, co_await client.RunBlocking([&] {
    return reads_standard_input ? LocalFile::Duplicate(STDIN_FILENO, "the standard input")
                                : LocalFile::OpenArgument(source, O_RDONLY);
  }));
  const struct stat& status = file.GetStatus();
  Upload upload(client, arguments.keeps_existing ? RenameMode::kNoReplace : RenameMode::kReplace);
  if (S_ISDIR(status.st_mode)) {
    if (arguments.is_recursive) co_return co_await upload.PutTree(file, destination);
    co_return tl::unexpected(AddPath(source, Error{EISDIR, "--recursive is required"}));
  }
  client.total_bytes = status.st_size;
  // The mode of a pipe or a device says nothing about its content.
  const bool keeps_mode = !reads_standard_input && S_ISREG(status.st_mode);
  if (keeps_mode) co_return co_await upload.PutFile(file, destination, status.st_mode & ACCESSPERMS);
  co_return co_await upload.PutFile(file, destination, DEFFILEMODE, ReadUmask());
}

void AddPutCommand(CLI::App& app) {
  const auto arguments = std::make_shared<PutArguments>();
  CLI::App& put = *app.add_subcommand("put", "Copy a local file into the file system, without a mount");
  put.footer(
      "Each file appears atomically and complete. Permission bits are kept; owners and times only with "
      "--archive.");
  put.add_option("SOURCE", arguments->source, "A local path, or - for the standard input")->required();
  put.add_option("DESTINATION", arguments->destination, "The new path, or an existing directory")->required();
  put.add_flag("-r,--recursive", arguments->is_recursive, "Copy a directory with its contents");
  CLI::Option* const archive_flag =
      put.add_flag("-a,--archive", arguments->is_archive,
                   "Keep owners, times, links, holes and extended attributes, and skip unchanged files. For "
                   "a directory, DESTINATION itself becomes the copy");
  put.add_flag("-n,--no-replace", arguments->keeps_existing, "Fail if a file exists")->excludes(archive_flag);
  put.add_option("--removed-since", arguments->removed_since_text,
                 "Also restore the removed files of a backup that `get -a` has first missed from this local "
                 "time on, such as \"2027-01-31 14:30\", or within this age, such as 48h")
      ->type_name("TIME")
      ->needs(archive_flag);
  SetFileAction(put, [arguments](FileClient& client) -> Task<Result<>> {
    if (!arguments->is_archive) co_return co_await PutPath(client, *arguments);
    CO_ASSIGN_OR_RETURN(const std::optional<WallTime> min_removal_time,
                        ParseRemovalTime(arguments->removed_since_text, "--removed-since"));
    co_return co_await UploadArchive(client, arguments->source, arguments->destination, min_removal_time);
  });
}

const CommandRegistration kPutRegistration(AddPutCommand);

}  // namespace
}  // namespace mendfs
