#include "fuse/adapter.h"

#include "fuse/conversions.h"

namespace mendfs::fuse {

Adapter::Adapter(Scheduler& scheduler, Session& session)
    : scheduler(scheduler),
      session(session),
      leases(session,
             [this](FileId file_id) {
               // A negative offset leaves the pages alone, so the kernel takes no lock that a request may
               // hold.
               return kernel == nullptr ||
                      fuse_lowlevel_notify_inval_inode(kernel, ConvertToNodeId(file_id), -1, 0) == 0;
             }),
      requests(scheduler) {}

}  // namespace mendfs::fuse
