// Evaluates the replies to a prepare or an accept.
#pragma once

#include "base/task.h"
#include "register/read_rule.h"
#include "rpc/call.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// The promise whose value a round continues from.
struct BasePromise {
  const ReadReply* reply = nullptr;
  bool is_chosen = false;
  Clock horizon = 0;
};

// Returns the highest version among the promises, if they form a quorum.
BasePromise FindBase(const ReadReplies& replies);

// Returns true if a quorum has accepted. `key` and `ballot` are those of the request.
Task<bool> GatherAcceptances(Call<AcceptRequest>& call, GatherPlan plan, ClusterClient& cluster,
                             const Key& key, Ballot ballot);

}  // namespace mendfs
