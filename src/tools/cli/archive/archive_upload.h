// `put -a`.
#pragma once

#include <string>

#include "tools/cli/file_client.h"

namespace mendfs {

// Makes `destination` a copy of the directory or regular file `source`, and prints the summary.
// Of the removed names in a backup, it copies those from `min_removal_time` on.
Task<Result<>> UploadArchive(FileClient& client, std::filesystem::path source, std::string destination,
                             std::optional<WallTime> min_removal_time);

}  // namespace mendfs
