// Moves one member of a set to a new machine.
#pragma once

#include <string>

#include "admin/heal_summary.h"

namespace mendfs {

// Fails with EBUSY, and names the cause, unless both peers of the server vote.
Result<> CheckPeersVote(const HealSummary& summary, size_t server_index);

// Returns the membership in which the server has `address`, and its earlier incarnation no vote. Fails with
// EBUSY if a peer does not vote or the old machine still does. Idempotent.
Result<Membership> PlanReplacement(const HealSummary& summary, size_t server_index,
                                   const std::string& address);

// Returns once both peers of the server durably hold `membership`. Clients learn it from their next reply.
Task<Result<>> AnnounceReplacement(Session& session, size_t server_index, Membership membership);

}  // namespace mendfs
