// Serves the READ requests that fill the page cache.
#pragma once

#include "fuse/request.h"

namespace mendfs::fuse {

// Replies under a page lease. A failure raises SIGBUS in a page fault, so that waits through any outage.
Task<Result<>> ServePageRead(Request& request, NodeId node_id, FileInfo info, ByteRange range);
// Must precede the reply that grants a lock on the file. Drops the pages that CheckNoLocalSuccessor now
// refuses.
Task<Result<>> DropPagesOfEvictedHolders(Adapter& adapter, FileId locked_file_id);

}  // namespace mendfs::fuse
