// `get -a`.
#pragma once

#include <string>

#include "tools/cli/file_client.h"

namespace mendfs {

// Makes `destination` a copy of `source`, and prints the summary.
Task<Result<>> DownloadArchive(FileClient& client, std::string source, std::filesystem::path destination);

}  // namespace mendfs
