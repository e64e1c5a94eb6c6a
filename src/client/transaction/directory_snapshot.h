// Bounds the age of the directory by which a change of a name checks the caller's permissions and the
// project's trash. A client can be paused for any time between its read of the directory and its commit.
#pragma once

#include "client/session.h"

namespace mendfs {

// A call that is slow without a pause must still end.
inline constexpr int kMaxDirectoryRereadCount = 2;

// Whether a change must read its directory again before it sends its accept.
bool IsDirectoryReadOutdated(Session& session, TimePoint read_time);

}  // namespace mendfs
