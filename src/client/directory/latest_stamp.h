// Finds the stamp of a shard's latest chosen change, from the lists of its replicas.
#pragma once

#include <optional>
#include <vector>

#include "client/session.h"

namespace mendfs {

// The replies of at least two replicas for one shard.
using ShardReplies = std::vector<ShardSummary>;
// By replica index: the reply to a ReadShardsRequest.
using ShardLists = std::array<std::optional<std::vector<ShardSummary>>, kReplicaCount>;

// Returns element `index` of each list that has it.
ShardReplies SelectShard(const ShardLists& lists, size_t index);

// The result is at or above the stamp of every change that was chosen before the replies were requested,
// unless that is at or below `known_clock`. Reads an entry only if fewer than two replicas have stored its
// change. Fails with EAGAIN if other replicas must be asked, or if `options` prevent a decision.
Task<Result<ShardStamp>> FindLatestStamp(Session& session, Key guard_key, ShardReplies replies,
                                         Clock known_clock, ReadOptions options);

}  // namespace mendfs
