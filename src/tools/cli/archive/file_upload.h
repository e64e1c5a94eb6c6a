// Copies one local file of any type but a directory into the file system, with its metadata.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/cli/archive/archive_state.h"
#include "tools/cli/archive/extent_reader.h"

namespace mendfs {

struct UploadSource {
  // Blocks. `file` is open for reading if it is a regular file.
  static Result<UploadSource> Read(LocalFile file, const Credentials& credentials);
  // Reports the extended attributes that the copy lacks.
  void ReportOmissions(ArchiveState& state) const;

  LocalFile file;
  FileMetadata metadata;
  std::vector<std::string> omitted_names;
  ExtentReader reader{file};
  std::optional<Buffer> first_chunk;  // If it has already been read.
};

// Returns nothing if the name is absent.
Task<Result<std::optional<FileMetadata>>> FindClusterMetadata(FileClient& client, const Location& location);
// `current` is the file's metadata.
Task<Result<>> WriteClusterMetadata(FileClient& client, const FileMetadata& current,
                                    const FileMetadata& metadata);

// `may_exist` is false in a new directory, which saves the lookup.
Task<Result<CopyAction>> UploadFile(FileClient& client, ArchiveState& state, UploadSource& source,
                                    Location location, bool may_exist);

}  // namespace mendfs
