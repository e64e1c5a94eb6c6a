// Conversions between the types of the client operations and those of libfuse.
#pragma once

#include <fuse_lowlevel.h>

#include "base/scheduler.h"
#include "client/session.h"
#include "fuse/node_table.h"
#include "mendfs/types.h"

namespace mendfs::fuse {

struct stat ConvertToStat(const Attributes& attributes);

inline double ConvertToSeconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// The timeouts are zero, so the kernel caches neither the name nor the attributes.
fuse_entry_param ConvertToEntry(NodeId node_id, const Attributes& attributes);
// `field_mask` combines the FUSE_SET_ATTR flags. Times saturate at the limits of WallTime.
AttributeChanges ConvertToChanges(const struct stat& status, unsigned field_mask);

// True if the handle has been opened with any bit of `flag`.
inline bool HasFlag(const fuse_file_info& info, unsigned flag) {
  return (static_cast<unsigned>(info.flags) & flag) != 0;
}

}  // namespace mendfs::fuse
