// The attributes of a file, with the field of its inode that only a mount needs.
#pragma once

#include <functional>

#include "client/session.h"

namespace mendfs {

// Like GetAttributes. Sets `parent_id`, which is 0 unless the file is a directory. The optional
// `needs_times` is called before a read of unpublished shards. If it returns false, the directory's times may
// lack the changes of those shards.
Task<Result<Attributes>> GetAttributesAndParent(Session& session, FileId file_id, FileId& parent_id,
                                                std::function<Task<bool>()> needs_times = nullptr);

}  // namespace mendfs
