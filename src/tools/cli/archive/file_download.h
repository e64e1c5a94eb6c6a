// Copies one file of any type but a directory out of the file system, with its metadata.
#pragma once

#include <string>

#include "client/inodes.h"
#include "tools/cli/archive/archive_state.h"
#include "tools/cli/local_destination.h"

namespace mendfs {

struct DownloadTarget {
  LocalLocation location;
  LocalFile top_directory;  // Of the whole copy.
  std::string path;         // Of `location`, relative to `top_directory`.
  bool may_exist = true;    // False in a new directory.
};

// Fails with ESTALE if the source has been deleted.
Task<Result<CopyAction>> DownloadFile(FileClient& client, ArchiveState& state, FileId file_id,
                                      InodePointer inode, const DownloadTarget& target);

}  // namespace mendfs
