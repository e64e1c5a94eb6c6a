// RocksDB's access to the files of the index, and the translation of its errors.
#pragma once

#include <rocksdb/env.h>
#include <rocksdb/status.h>

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace mendfs {

// Fails with EUCLEAN only for wrong bytes or a missing file.
Result<> ConvertStatus(const rocksdb::Status& status);

// `commit_path` is the table file that the index ingests. The caller deletes it before it opens the database.
// Without `may_write`, each table file is checked against its parity, and restored in memory.
std::unique_ptr<rocksdb::Env> MakeRocksDbEnvironment(const std::filesystem::path& commit_path,
                                                     bool may_truncate_manifest, bool may_write);

}  // namespace mendfs
