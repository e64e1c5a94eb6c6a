// What each server lacks, derived from its own status and those of its peers. Servers keep these figures as
// counters, so the cost does not depend on the backlog.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/server_statuses.h"

namespace mendfs {

struct HealRate {
  double records_per_second = 0;
  double bytes_per_second = 0;
  std::optional<double> remaining_seconds;  // An estimate. Empty if the server repairs nothing.
};

struct ServerBacklog : ServerReport {
  uint64_t record_count = 0;  // Records that a peer holds and this server is not known to hold.
  uint64_t file_count = 0;    // Files whose blobs this server has yet to copy or delete.
  uint64_t bytes = 0;         // An upper bound of the file bytes that this server lacks.
  // By how much it stores less than its fullest peer, up to `bytes`. Unlike those, it falls within one file.
  uint64_t estimated_bytes = 0;

  // The fields below are set by ComputeRates.
  HealRate rate;
  bool is_behind = false;  // The backlog is more than the changes of the last seconds explain.

  bool IsVoting() const { return status && status->state == ReplicaState::kVoting; }
  std::string_view GetStateName() const;
  // Such as "server 4 is unreachable: CAUSE".
  std::string DescribeState(size_t server_index) const;
};

struct SetBacklog {
  size_t voting_count = 0;
  uint64_t single_copy_bytes = 0;  // An upper bound of the file bytes with one reachable copy.
};

struct HealSummary {
  TimePoint time;
  std::vector<ServerBacklog> servers;
  std::vector<SetBacklog> sets;
  size_t voting_count = 0;
  uint64_t pending_count = 0;  // Records and files, over all servers.
  uint64_t pending_bytes = 0;
  uint64_t estimated_bytes = 0;
  uint64_t single_copy_bytes = 0;

  bool IsHealthy() const { return voting_count == servers.size(); }
  // Names the first server that does not vote and the cause. Empty if all vote.
  std::string DescribeFirstProblem() const;
};

HealSummary SummarizeReports(std::vector<ServerReport> reports, TimePoint time);

// Returns both statuses of the server if it answered both times and has not restarted in between.
std::optional<std::pair<const ServerStatus&, const ServerStatus&>> GetStatusPair(const HealSummary& earlier,
                                                                                 const HealSummary& later,
                                                                                 size_t server_index);
void ComputeRates(const HealSummary& earlier, HealSummary& later);

// Fails if no server accepts the key, which waiting does not fix.
Task<Result<HealSummary>> FetchHealSummary(Session& session);
// Also computes the rates, from a second sample after `interval`, if anything is pending.
Task<Result<HealSummary>> SampleHealSummary(Session& session, Duration interval);

}  // namespace mendfs
