// Whole-file reads and atomic writes of small files.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "mendfs/types.h"

namespace mendfs {

// Fails with EFBIG above `max_bytes`. Sets `status`, if given, to that of the file that was read.
Result<std::string> ReadSmallFile(const std::filesystem::path& path, size_t max_bytes,
                                  struct stat* status = nullptr);

// After a crash, `path` has its old or its new content. With RenameMode::kNoReplace, fails with EEXIST.
Result<> WriteFileAtomically(const std::filesystem::path& path, std::string_view content, mode_t permissions,
                             RenameMode mode);

}  // namespace mendfs
