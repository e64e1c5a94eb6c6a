#include "tools/cli/file_client.h"

#include <sys/random.h>
#include <unistd.h>

#include "tools/cli/command_client.h"
#include "tools/cli/terminal.h"

namespace mendfs {
namespace {

constexpr std::string_view kTemporaryNamePrefix = ".mendfs-";
constexpr size_t kTemporaryNameDigitCount = 16;

Task<> ShowProgress(const FileClient& client) {
  Scheduler& scheduler = client.session.scheduler;
  const TimePoint start_time = scheduler.GetTime();
  const ProgressLine line;
  while (true) {
    co_await scheduler.Sleep(line.GetInterval());
    if (client.file_count == 0 && client.transferred_bytes == 0) continue;
    const double seconds = std::chrono::duration<double>(scheduler.GetTime() - start_time).count();
    const auto bytes = static_cast<double>(client.transferred_bytes);
    const std::string rate = fmt::format("{}, {}/s", FormatBytes(client.transferred_bytes),
                                         FormatBytes(static_cast<uint64_t>(bytes / seconds)));
    if (client.total_bytes > 0) {
      line.Draw(bytes / static_cast<double>(client.total_bytes), rate);
    } else {
      line.Draw(fmt::format("{} files{}", client.file_count.load(), bytes > 0 ? ", " + rate : ""));
    }
  }
}

Result<> RunFileAction(const std::filesystem::path& config_path, Role role,
                       const std::function<Task<Result<>>(FileClient&)>& action) {
  ASSIGN_OR_RETURN(const auto connection, CommandClient::Connect(config_path, role));
  WorkerPool workers(connection->loop, kFileWorkerCount);
  FileClient client{*connection, connection->session, workers, {geteuid(), getegid(), [](uint32_t group_id) {
                                                                  return group_member(group_id) != 0;
                                                                }}};
  TaskScope progress;
  progress.Spawn(ShowProgress(client));
  Result<> result = connection->loop.RunUntilComplete(action(client));
  progress.CancelAll();
  if (!HasErrorCode(result, EROFS)) connection->loop.RunUntilComplete(client.session.Drain());
  return result;
}

}  // namespace

void SetFileAction(CLI::App& command, std::function<Task<Result<>>(FileClient&)> action, Role role) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  AddConfigOption(command, *config_path);
  SetAction(command, [config_path, role, action = std::move(action)] {
    return RunFileAction(*config_path, role, action);
  });
}

Error AddPath(const std::filesystem::path& path, const Error& error) {
  return {error.code, EscapeName(path.native()) + (error.message.empty() ? "" : ": " + error.message)};
}

Task<Result<>> ApplyToListedName(FileClient& client, FileId directory_id, DirectoryEntry listed,
                                 std::function<Task<Result<>>(const DirectoryEntry&)> action) {
  const Location location{directory_id, listed.name};
  const auto attempt = [&]() -> Task<Result<>> {
    const Result<DirectoryEntry> entry = co_await LookUpEntry(client.session, client.credentials, location);
    if (entry) co_return co_await action(*entry);
    if (entry.error().code != ENOENT) co_return tl::unexpected(entry.error());
    const Result<> result = co_await action(listed);
    // A copy that has to start again also ends with ESTALE.
    const bool is_deleted = HasErrorCode(result, ESTALE) &&
                            HasErrorCode(co_await GetAttributes(client.session, listed.file_id), ESTALE);
    co_return is_deleted ? Result<>() : result;
  };
  co_return AddPath(listed.name, co_await RetryWhileStale(listed.name, attempt));
}

Task<Result<std::string>> ResolveDestination(FileClient& client, const std::string& path,
                                             const std::string& name, bool is_source_directory) {
  const Result<Location> target =
      co_await ResolvePath(client.session, client.credentials, path, /*follows_last=*/true);
  // A symbolic link that leads nowhere is replaced. Any other cause recurs when the caller resolves the path.
  if (!path.ends_with('/') &&
      (HasErrorCode(target, ENOENT) || HasErrorCode(target, ENOTDIR) || HasErrorCode(target, ELOOP)))
    co_return path;
  CO_RETURN_IF_ERROR(target);
  const Result<DirectoryEntry> entry = co_await LookUpEntry(client.session, client.credentials, *target);
  if (entry && S_ISDIR(entry->type)) co_return path + "/" + name;
  if (!entry && entry.error().code != ENOENT) co_return tl::unexpected(entry.error());
  if (path.ends_with('/') && (entry || !is_source_directory)) co_return MakeError(entry ? ENOTDIR : ENOENT);
  co_return path;
}

Task<Result<>> VisitDirectory(FileClient& client, FileId directory_id,
                              std::function<Task<Result<>>(std::vector<DirectoryEntry>)> visit) {
  CO_RETURN_IF_ERROR(co_await CheckAccess(client.session, client.credentials, directory_id, R_OK | X_OK));
  for (DirectoryCursor cursor;;) {
    CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                        co_await ReadDirectory(client.session, directory_id, cursor));
    if (entries.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await visit(std::move(entries)));
  }
}

Task<Result<Attributes>> CreateOrReplace(FileClient& client, const Location& location,
                                         std::function<Task<Result<Attributes>>(const Location&)> create) {
  Result<Attributes> created = co_await create(location);
  if (!HasErrorCode(created, EEXIST)) co_return created;
  const Location temporary{location.directory_id, MakeTemporaryName()};
  CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await create(temporary));
  const Result<> renamed =
      co_await Rename(client.session, client.credentials, temporary, location, RenameMode::kReplace);
  if (!renamed) std::ignore = co_await Unlink(client.session, client.credentials, temporary);
  CO_RETURN_IF_ERROR(renamed);
  co_return attributes;
}

mode_t ReadUmask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

std::string MakeTemporaryName() {
  uint64_t number = 0;
  MENDFS_CHECK(getrandom(&number, sizeof(number), 0) == sizeof(number));
  return fmt::format("{}{:0{}x}", kTemporaryNamePrefix, number, kTemporaryNameDigitCount);
}

bool IsTemporaryName(std::string_view name) {
  return name.size() == kTemporaryNamePrefix.size() + kTemporaryNameDigitCount &&
         name.starts_with(kTemporaryNamePrefix) &&
         name.find_first_not_of("0123456789abcdef", kTemporaryNamePrefix.size()) == std::string_view::npos;
}

std::string GetBaseName(const std::filesystem::path& path) {
  return path.has_filename() ? path.filename() : path.parent_path().filename();
}

}  // namespace mendfs
