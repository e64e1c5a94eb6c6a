// Tells ftruncate from the rollback of a failed asynchronous write, which truncates to the kernel's cached
// size and so would delete what other mounts have appended. The two SETATTR requests are equal, but ftruncate
// first announces itself with a GETXATTR of "security.capability". So do chown, fallocate and
// copy_file_range.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

void AddAnnouncement(const Request& request, NodeId node_id);
// For each request that the kernel announces. Returns false if the calling thread has announced none.
bool TakeAnnouncement(const Request& request, NodeId node_id, bool has_handle = true);
// For a failed write. A call that the kernel refused after its announcement must not admit the rollback.
void DiscardAnnouncements(const Request& request, NodeId node_id);

}  // namespace mendfs::fuse
