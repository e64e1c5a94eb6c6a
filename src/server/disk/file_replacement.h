// Moves the content of a file to other blocks, for a sector that stays unreadable after an overwrite.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/result.h"

namespace mendfs {

// Atomically and durably replaces `path` with a new file that holds `bytes`. Their trailing zeros become a
// hole. One call at a time may use a directory.
Result<> ReplaceFile(const std::filesystem::path& path, std::string_view bytes);

}  // namespace mendfs
