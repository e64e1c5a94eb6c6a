// The end of RocksDB's MANIFEST after a power cut.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace mendfs {

// A file system can make the size of an unsynced append durable without all of its sectors, which then read
// as zeros. RocksDB accepts only a short last record, so this truncates the MANIFEST in `directory` at the
// first such sector. Returns whether there was one. The replay of the log detects a checkpoint that it cannot
// repeat.
Result<bool> TruncateTornManifest(const std::filesystem::path& directory);

}  // namespace mendfs
