// What the commands that work on files without a mount share.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <type_traits>

#include "client/operations.h"
#include "client/stale_names.h"
#include "runtime/worker_pool.h"
#include "tools/cli/command.h"

namespace mendfs {

// The mode bits that a copy of a directory keeps. Without the sticky bit, users could delete each other's
// files.
inline constexpr uint32_t kCopiedDirectoryBits = ACCESSPERMS | S_ISVTX;

inline constexpr size_t kFileWorkerCount = 8;

struct CommandClient;

struct FileClient {
  // Returns job(), which runs off the event loop: a slow disk or pipe must not stop the renewals that keep
  // open files alive. REQUIRES: the task is not cancelled.
  template <typename Job>
  Task<std::invoke_result_t<const Job&>> RunBlocking(const Job& job) {
    std::optional<std::invoke_result_t<const Job&>> output;
    co_await workers.Execute([&] { output.emplace(job()); });
    co_return std::move(*output);
  }

  CommandClient& connection;
  Session& session;
  WorkerPool& workers;
  Credentials credentials;  // Of this process.

  // A command that adds to these shows its progress once it has run for a while.
  std::atomic<uint64_t> file_count = 0;
  std::atomic<uint64_t> transferred_bytes = 0;
  uint64_t total_bytes = 0;  // 0 if unknown.
};

// Adds the --config option, and runs `action` with the key of `role`.
void SetFileAction(CLI::App& command, std::function<Task<Result<>>(FileClient&)> action,
                   Role role = Role::kClient);

// Puts the path in front of the error's message.
Error AddPath(const std::filesystem::path& path, const Error& error);

template <typename T>
Result<T> AddPath(const std::filesystem::path& path, Result<T> result) {
  if (!result) result.error() = AddPath(path, result.error());
  return result;
}

// Returns action(entry) for the file that a listed name leads to now. If its name is gone, `action` gets the
// listed file, which may only have been renamed. A file that has been deleted is skipped.
Task<Result<>> ApplyToListedName(FileClient& client, FileId directory_id, DirectoryEntry listed,
                                 std::function<Task<Result<>>(const DirectoryEntry&)> action);

// Returns the path of the destination of a copy or a move as cp does: `name` in `path` if that is a
// directory. A new path may end with a slash only if `is_source_directory`.
Task<Result<std::string>> ResolveDestination(FileClient& client, const std::string& path,
                                             const std::string& name, bool is_source_directory);

// Calls `visit` with each page of the listing. Checks the read permission.
Task<Result<>> VisitDirectory(FileClient& client, FileId directory_id,
                              std::function<Task<Result<>>(std::vector<DirectoryEntry>)> visit);

// Calls `create` for `location`. If that name exists, calls it for a temporary one, which then replaces it.
Task<Result<Attributes>> CreateOrReplace(FileClient& client, const Location& location,
                                         std::function<Task<Result<Attributes>>(const Location&)> create);

// REQUIRES: no other thread creates a file.
mode_t ReadUmask();

// A random hidden name, under which a copy is completed.
std::string MakeTemporaryName();
bool IsTemporaryName(std::string_view name);

// The last component of `path`, whether or not a slash follows it.
std::string GetBaseName(const std::filesystem::path& path);

}  // namespace mendfs
