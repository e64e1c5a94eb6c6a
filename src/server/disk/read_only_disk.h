// A Disk for commands that must change nothing. A store recovers on it as usual, but its writes are
// discarded.
#pragma once

#include <filesystem>
#include <memory>

#include "server/storage/disk.h"

namespace mendfs {

class EventLoop;

// Locks `directory` like a PosixDisk. REQUIRES: it holds a volume.
std::unique_ptr<Disk> MakeReadOnlyDisk(EventLoop& loop, std::filesystem::path directory);

}  // namespace mendfs
