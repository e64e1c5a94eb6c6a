// Reads and sets the metadata of a local file of any type, which may be open with O_PATH. Every call blocks.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/archive/file_metadata.h"
#include "tools/cli/local_file.h"

namespace mendfs {

// Leaves out the extended attributes that mendfs cannot store. With `omitted_names`, it lists them there,
// except for a SELinux label, and narrows the mode so that it grants nothing that an omitted ACL has denied.
Result<FileMetadata> ReadLocalMetadata(const LocalFile& file,
                                       std::vector<std::string>* omitted_names = nullptr);

// `current` is the file's metadata, or the default for a new file.
Result<> WriteLocalMetadata(const LocalFile& file, const FileMetadata& current, const FileMetadata& metadata);

}  // namespace mendfs
