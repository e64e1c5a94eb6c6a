// What a proposer concludes from replicas without space. See journal/full-disks.md.
#pragma once

#include <cstddef>
#include <optional>

#include "rpc/call.h"

namespace mendfs {

// Returns the index of a replica that is unreachable or does not vote.
std::optional<size_t> FindFailingReplica(ReplicaSet& set);

// By the latest replies, the set refuses a change with this need: data if any replica that votes lacks the
// space, and other changes if no two have it. Sending the change could leave a value on one replica.
bool LacksSpace(ReplicaSet& set, SpaceNeed need);
// The same, after new replies.
Task<bool> ConfirmLackOfSpace(ReplicaSet& set, SpaceNeed need);

Task<bool> IsThirdReplicaRebuilding(ReplicaSet& set);

// A replica has refused `call` for lack of space, and a retry will not find two others soon.
bool IsRefusalLasting(ReplicaSet& set, const CallBase& call);

}  // namespace mendfs
