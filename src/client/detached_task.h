// Work whose result the caller does not need, such as the release of a closed file's locks.
#pragma once

#include "client/session.h"

namespace mendfs {

// Awaits `task`, which needs the set of `file_id`. In a client that waits for outages, a lost quorum makes it
// continue in the background instead, as a call of its own. REQUIRES: `task` refers only to the session.
Task<> DetachInOutage(Session& session, FileId file_id, Task<> task);

}  // namespace mendfs
