// The library's operations on open files and file content. BasicClient documents them.
#pragma once

#include <optional>
#include <string>

#include "base/task.h"
#include "library/client_session.h"

namespace mendfs::library {

Task<Result<>> CloseFile(ClientSession& client, FileHandle file);
Task<Result<std::string>> ReadRange(ClientSession& client, FileHandle file, uint64_t offset, size_t length);
Task<Result<>> WriteRange(ClientSession& client, FileHandle file, uint64_t offset, std::string bytes);
Task<Result<uint64_t>> AppendBytes(ClientSession& client, FileHandle file, std::string bytes);
Task<Result<>> SetFileLock(ClientSession& client, FileHandle file, LockMode mode, LockOptions options);
Task<Result<Attributes>> StatFile(ClientSession& client, FileHandle file);
Task<Result<Attributes>> SetFileAttributes(ClientSession& client, FileHandle file, AttributeChanges changes);

}  // namespace mendfs::library
