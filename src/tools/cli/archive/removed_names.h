// The names that `get -a` has kept in a local directory although its source lacks them. `put -a` leaves them
// out, so that a restore gives the tree of the latest backup. Every call blocks.
#pragma once

#include <map>
#include <string>

#include "tools/cli/archive/file_metadata.h"
#include "tools/cli/local_destination.h"

namespace mendfs {

// A record of this file is a time in nanoseconds since 1970, a space, a name and a NUL.
inline constexpr const char* kRemovedNamesFile = ".mendfs-removed-names";

// Has, for each name, the time at which a run first missed it.
using RemovedNames = std::map<std::string, WallTime>;

// Fails if the file is malformed, or belongs to neither root nor the directory's owner.
Result<RemovedNames> ReadRemovedNames(const LocalFile& directory);
// Whoever can list the directory can read the file. Without names, it is removed.
Result<> WriteRemovedNames(const LocalFile& directory, const FileMetadata& directory_metadata,
                           const RemovedNames& names);
// For the copy of a part of an earlier backup. Takes `location` and its ancestors off the lists that the
// caller can read.
Result<> UnlistRemovedPath(const LocalLocation& location);

}  // namespace mendfs
