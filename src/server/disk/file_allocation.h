// Takes blocks of the file system ahead of need, and keeps them. See Volume::AllocateSegment,
// Volume::TruncateSegment and Volume::RecycleSegment for the contracts.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace mendfs {

// REQUIRES: the file has no hole before an allocated block.
Result<uint64_t> AllocateFile(const std::filesystem::path& path, uint64_t size, bool may_create);
Result<> TruncateFile(const std::filesystem::path& path, uint64_t size);
Result<> RecycleFile(const std::filesystem::path& path, uint64_t size, const std::filesystem::path& new_path);

}  // namespace mendfs
