// `set remove`: takes a drained set out of the cluster, so that its servers may be switched off.
#pragma once

#include "client/session.h"

namespace mendfs {

// Fails with EBUSY unless the set is draining and empty, and every other set has stored where its slots are.
// With `is_forced`, a set that does not answer counts as empty if the other sets own all slots.
Task<Result<>> RemoveSet(Session& session, size_t set_index, bool is_forced = false);

}  // namespace mendfs
