// The library's operations on open files and file content. BasicClient documents them.
#pragma once

#include <optional>
#include <string>

#include "base/task.h"
#include "library/client_call.h"

namespace mendfs::library {

Task<Result<>> CloseFile(const ClientCall& call, FileHandle file);
Task<Result<std::string>> ReadRange(const ClientCall& call, FileHandle file, uint64_t offset, size_t length);
Task<Result<>> WriteRange(const ClientCall& call, FileHandle file, uint64_t offset, std::string bytes);
Task<Result<uint64_t>> AppendBytes(const ClientCall& call, FileHandle file, std::string bytes);
Task<Result<>> SetFileLock(const ClientCall& call, FileHandle file, LockMode mode, LockOptions options);
Task<Result<Attributes>> StatFile(const ClientCall& call, FileHandle file);
Task<Result<Attributes>> SetFileAttributes(const ClientCall& call, FileHandle file, AttributeChanges changes);

}  // namespace mendfs::library
