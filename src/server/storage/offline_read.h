// Reads one row of a store that cannot be opened, without recovering or repairing it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "server/storage/disk.h"

namespace mendfs {

// Blocks. Returns some value that the row has had, from the intact parts of the log or else from the index.
std::optional<std::string> FindRowInClosedStore(Volume& volume, Table table, std::string_view key);

}  // namespace mendfs
