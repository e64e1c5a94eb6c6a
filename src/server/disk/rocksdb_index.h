// The Index on RocksDB. Each commit is one ingested table file, so RocksDB's log and memtable stay unused.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>

#include "server/storage/disk.h"

namespace mendfs {

// `is_new` creates an index in the empty `directory`. Otherwise a missing file fails with EUCLEAN. So does a
// torn MANIFEST, unless `may_truncate_manifest`.
Result<std::unique_ptr<Index>> OpenRocksDbIndex(const std::filesystem::path& directory, bool is_new,
                                                uint64_t cache_bytes, bool may_truncate_manifest = false);
// Changes no file. Commit fails with ENOSPC, after which an index stays readable.
Result<std::unique_ptr<Index>> OpenReadOnlyRocksDbIndex(const std::filesystem::path& directory,
                                                        uint64_t cache_bytes, bool may_truncate_manifest);

}  // namespace mendfs
