// Sums the usage of projects over all sets, from one current replica of each.
#pragma once

#include <map>
#include <vector>

#include "client/session.h"
#include "protocol/usage_messages.h"

namespace mendfs {

struct ClusterUsage {
  // After a failure, the counts are those of the sets that have answered.
  Result<> result;
  std::map<std::pair<FileId, uint32_t>, UsageCounts> counts;  // By project and user. See UsageRow.
  std::map<size_t, uint64_t> trash_bytes_by_set;

  UsageCounts SumProject(FileId project_id) const;
};

enum class UsageAccuracy : uint8_t {
  // The counts include every change that is older than Timing::max_backlog_age.
  kRecent,
  // They include every change that was acknowledged before the call, which can take a few digest intervals.
  kCurrent,
  // They are at least those of kCurrent, and usually twice as high. Two counted replicas need no repair.
  kUpperBound,
};

// The result is EROFS if a set has no quorum, and EAGAIN if it has no current counts within `timeout`. Except
// with kRecent, sets without a quorum are awaited only for Timing::lease_duration.
Task<ClusterUsage> FetchUsage(Session& session, ReadUsageRequest request, Duration timeout,
                              UsageAccuracy accuracy = UsageAccuracy::kRecent);

}  // namespace mendfs
