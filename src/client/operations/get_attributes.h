// The attributes of a file, with the field of its inode that only a mount needs.
#pragma once

#include "client/session.h"

namespace mendfs {

// Like GetAttributes. Sets `parent_id`, which is 0 unless the file is a directory.
Task<Result<Attributes>> GetAttributesAndParent(Session& session, FileId file_id, FileId& parent_id);

}  // namespace mendfs
