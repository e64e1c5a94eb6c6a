// The repair of RocksDB's MANIFEST after a power cut or a flipped bit.
#pragma once

#include <string>

namespace mendfs {

// Corrects one flipped bit in each record of `manifest`.
//
// A file system can make the size of an unsynced append durable without all of its sectors, which then read
// as zeros. RocksDB accepts only a short last record, so with `may_truncate` a damaged MANIFEST ends at the
// first such sector. The replay of the log detects a checkpoint that it cannot repeat.
std::string RepairManifest(std::string manifest, bool may_truncate);

}  // namespace mendfs
