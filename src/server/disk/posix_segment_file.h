// Appends to a segment with direct I/O, and keeps file system metadata out of the syncs of small writes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "server/disk/async_writer.h"
#include "server/storage/disk.h"

namespace mendfs {

// See Volume::OpenSegment.
Result<std::shared_ptr<SegmentFile>> OpenPosixSegmentFile(const std::filesystem::path& path, uint64_t size,
                                                          AsyncWriter& writer);

}  // namespace mendfs
