// What the commands that work on files without a mount share.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "cli/command.h"
#include "client/operations.h"

namespace mendfs {

struct FileClient {
  Session& session;
  Credentials credentials;  // Of this process.

  // A command that adds to these shows its progress once it has run for a while.
  uint64_t file_count = 0;
  uint64_t transferred_bytes = 0;
  uint64_t total_bytes = 0;  // 0 if unknown.
};

// Adds the --config option, and runs `action` with the client key.
void SetFileAction(CLI::App& command, std::function<Task<Result<>>(FileClient&)> action);

// Puts the path in front of the error's message.
Error AddPath(const std::filesystem::path& path, const Error& error);

template <typename T>
Result<T> AddPath(const std::filesystem::path& path, Result<T> result) {
  if (!result) result.error() = AddPath(path, result.error());
  return result;
}

// Resolves the destination of a copy or a move as cp does: `name` in `path` if that is a directory.
Task<Result<Location>> ResolveDestination(FileClient& client, const std::string& path,
                                          const std::string& name);

// Calls `visit` with each page of the listing. Checks the read permission.
Task<Result<>> VisitDirectory(FileClient& client, FileId directory_id,
                              std::function<Task<Result<>>(std::vector<DirectoryEntry>)> visit);

// The last component of `path`, whether or not a slash follows it.
std::string GetBaseName(const std::filesystem::path& path);

}  // namespace mendfs
