// FUSE_SYNCFS, which the kernel sends for syncfs and sync from protocol 7.47 on, and to a fuseblk mount from
// Linux 6.18 on.
#pragma once

#include <fuse_lowlevel.h>

namespace mendfs::fuse {

void AddSyncHandlers(fuse_lowlevel_ops& operations);

// libfuse 3.14 has no callback for that request, so this turns it into FUSE_ACCESS, which has the same size
// and which a mount with default_permissions never gets. Must precede fuse_session_process_buf.
void ConvertSyncRequest(const fuse_buf& request);

}  // namespace mendfs::fuse
