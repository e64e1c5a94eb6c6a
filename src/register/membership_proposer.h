// Chooses the next membership of a set, with one Paxos instance among the members of the current epoch.
#pragma once

#include "rpc/replica_set.h"

namespace mendfs {

// Returns the chosen membership of the epoch after `current`, which may differ from `successor`, and has sent
// it to the members. Fails with EAGAIN if that epoch is over or has no quorum: `successor` may then still be
// chosen. Fails with EACCES without the admin key. REQUIRES: `successor` supersedes `current`.
Task<Result<Membership>> ProposeMembership(ReplicaSet& set, Membership current, Membership successor);

}  // namespace mendfs
