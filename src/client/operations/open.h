// Opens an existing file.
#pragma once

#include "client/inodes.h"

namespace mendfs {

// Waits until the servers keep the file open, and returns its inode. Fails with ESTALE if it was deleted
// before that. With `expects_read`, the bytes of a small file are loaded meanwhile. REQUIRES: the caller
// holds a handle from Session::KeepOpen.
Task<Result<SnapshotPointer>> ConfirmOpen(Session& session, FileId file_id, bool expects_read);

// For an open that has found the file without links after its report. A collector that lacked the report may
// be deleting it, so this rewrites the inode, which cancels that deletion and restarts
// Timing::orphan_lifetime. Fails with ESTALE if the file has been deleted.
Task<Result<>> RenewOrphan(Session& session, FileId file_id);

}  // namespace mendfs
