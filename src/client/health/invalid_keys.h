// Removes what an earlier release has stored under a key that IsCanonicalKey refuses. No lookup finds such a
// key, and listings omit it.
#pragma once

#include "client/session.h"

namespace mendfs {

// Leaves a tombstone. A file loses the link that the key held.
Task<Result<>> RemoveInvalidKey(Session& session, Key key);

}  // namespace mendfs
