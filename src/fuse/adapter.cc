#include "fuse/adapter.h"

#include <fuse_lowlevel.h>

namespace mendfs::fuse {

Adapter::Adapter(Scheduler& scheduler, Session& session)
    : scheduler(scheduler),
      session(session),
      leases(session,
             [this](FileId file_id) {
               // A negative offset skips the pages, whose locks a request may hold.
               bool is_invalidated = true;
               for (const NodeId node_id : nodes.GetNodeIds(file_id)) {
                 if (kernel != nullptr && fuse_lowlevel_notify_inval_inode(kernel, node_id, -1, 0) != 0)
                   is_invalidated = false;
               }
               return is_invalidated;
             }),
      requests(scheduler) {}

}  // namespace mendfs::fuse
