// The Volume in one directory: `superblock`, `watermark`, `reserve`, `segments/*`, and RocksDB in `index`.
#pragma once

#include <filesystem>
#include <memory>

#include "server/storage/disk.h"

namespace mendfs {

class EventLoop;

// The index's directory within that of a volume.
inline constexpr std::string_view kIndexName = "index";

// Blocks. Creates `directory` if it is missing.
Result<> PreparePosixVolume(const std::filesystem::path& directory);
// REQUIRES: `directory` is prepared.
Result<std::unique_ptr<Volume>> MakePosixVolume(EventLoop& loop, std::filesystem::path directory);

}  // namespace mendfs
