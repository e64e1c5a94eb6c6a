// `put -a`.
#pragma once

#include <string>

#include "tools/cli/file_client.h"

namespace mendfs {

// Makes `destination` a copy of the directory or regular file `source`, and prints the summary.
Task<Result<>> UploadArchive(FileClient& client, std::filesystem::path source, std::string destination);

}  // namespace mendfs
