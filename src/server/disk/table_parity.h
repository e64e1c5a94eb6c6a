// A file with the block parity of each of RocksDB's table files. See journal/bugs/damaged-block-stops-set.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"

namespace mendfs {

bool IsTablePath(const std::filesystem::path& path);
// Release 0.2.0 deletes a table file without its parity.
bool IsOrphanedTableParity(const std::filesystem::path& path);

// Does not sync, because the reader verifies each group. REQUIRES: the table file is complete.
Result<> WriteTableParity(const std::filesystem::path& table_path);
Result<> DeleteTableParity(const std::filesystem::path& table_path);
// Writes nothing. Returns the whole file if its parity restores at least one block.
std::optional<std::string> ReadRestoredTable(const std::filesystem::path& table_path);
// Durably overwrites the damaged blocks that the parity restores, or replaces their file, and returns the
// number of such repairs. REQUIRES: the index is closed.
uint64_t RestoreTableBlocks(const std::filesystem::path& index_directory);

}  // namespace mendfs
