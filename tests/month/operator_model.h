// The only intervention of a month: an operator runs `mendfs server replace` for a server that its peers
// wait for.
#pragma once

#include "client/session.h"

namespace mendfs {

// Runs until cancelled. The operator acts once `status` has advised that for `reaction_time`.
Task<> EndWaitsAsOperator(Session& session, Duration reaction_time, uint64_t& command_count);

}  // namespace mendfs
