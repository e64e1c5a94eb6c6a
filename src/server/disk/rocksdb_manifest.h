// The repair of RocksDB's MANIFEST after a power cut or damage.
#pragma once

#include <string>
#include <string_view>

namespace mendfs {

// Corrects one flipped bit in each record of `manifest`, and takes any other damaged or missing record from
// `copy`. Returns whether all records are then valid.
//
// A file system can make the size of an unsynced append durable without all of its sectors, which then read
// as zeros. RocksDB accepts only a short last record, so with `may_truncate` a damaged MANIFEST ends at the
// first such sector. The replay of the log detects a checkpoint that it cannot repeat.
bool RepairManifest(std::string& manifest, std::string_view copy, bool may_truncate);

}  // namespace mendfs
