// What each server lacks, derived from its own status and those of its peers. Servers keep these figures as
// counters, so the cost does not depend on the backlog.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/health/member_condition.h"
#include "tools/admin/server_statuses.h"

namespace mendfs {

struct HealRate {
  double records_per_second = 0;
  double bytes_per_second = 0;
  std::optional<double> remaining_seconds;  // An estimate. Empty if the server repairs nothing.
};

struct ServerBacklog : ServerReport {
  // False if no peer with a usable store answers. The four figures below then mean nothing.
  bool is_backlog_known = false;
  uint64_t record_count = 0;  // Records that a peer holds and this server is not known to hold.
  uint64_t file_count = 0;    // Files whose blobs this server has yet to copy or delete.
  uint64_t bytes = 0;         // An upper bound of the file bytes that this server lacks.
  // By how much it stores less than its fullest peer, up to `bytes`. Unlike those, it falls within one file.
  uint64_t estimated_bytes = 0;

  // How long ago the server was last known to hold everything. Empty if that is unknown.
  std::optional<Duration> backlog_age;
  // The server votes, and is not known to hold what is older than the changes in flight.
  bool is_behind = false;
  // The server answers far later than both of its voting peers, whose larger response delay this is.
  std::optional<Duration> outlier_peer_delay;
  // How often the server has recently stopped voting, by the lower count of its voting peers.
  uint32_t failure_count = 0;
  // The largest group of clients that cannot reach the server.
  std::optional<ClientFailure> client_failure;
  std::optional<Error> probe_error;  // The server has reported its status, but ProbeServer has failed.
  HealRate rate;                     // Set by ComputeRates.

  bool IsVoting() const { return status && status->state == ReplicaState::kVoting; }
  bool HasUsableStore() const {
    return status && status->state <= ReplicaState::kVoting && !status->is_newly_formatted;
  }
  // The incident of a spare says why it can replace no member.
  bool IsFreeSpare() const {
    return status && status->state == ReplicaState::kSpare && status->incidents.empty();
  }
  bool IsSlow() const { return outlier_peer_delay.has_value(); }
  bool IsFlapping() const { return failure_count >= kMinFlappingFailureCount; }
  bool NeedsRepair() const { return !IsVoting() || is_behind; }
  uint32_t CountFailingClients() const { return client_failure ? client_failure->client_count : 0; }
  std::string_view GetStateName() const;
  // Such as "server 4 is unreachable: CAUSE".
  std::string DescribeState() const;
  // Each REQUIRES that its field is set.
  std::string DescribeLostKeys() const;
  std::string DescribeProbeError() const;
  std::string DescribeClientFailure(size_t member_index) const;
};

// Such as "client node7" or "client node7 and 12 more".
std::string DescribeClients(const ClientFailure& failure);

struct SetBacklog {
  size_t voting_count = 0;
  // An upper bound of the file bytes with one reachable copy. Empty if no member votes.
  std::optional<uint64_t> single_copy_bytes;
  SetState state = SetState::kActive;
  size_t unserved_slot_count = 0;  // Of a removed set: the slots that all other sets still assign to it.
  bool is_in_use = true;           // See ClusterClient::IsSetInUse.
};

struct HealSummary {
  TimePoint time;
  std::vector<ServerBacklog> servers;  // The members, by member index.
  std::vector<ServerBacklog> spares;   // See ClusterReports. They have no backlog.
  std::vector<SetBacklog> sets;
  size_t voting_count = 0;
  bool is_backlog_known = true;  // For every server. Otherwise the four sums below are too low.
  uint64_t pending_count = 0;    // Records and files, over all servers.
  uint64_t repair_count = 0;     // The same over the servers that need repair.
  uint64_t pending_bytes = 0;
  uint64_t estimated_bytes = 0;
  std::optional<uint64_t> single_copy_bytes = 0;

  // These three omit the removed sets.
  std::vector<size_t> ListSetIndexes() const;
  std::vector<size_t> ListMemberIndexes() const;
  size_t CountMembers() const { return ListSetIndexes().size() * kReplicaCount; }
  bool AreAllVoting() const { return voting_count == CountMembers(); }
  std::optional<size_t> FindMemberIndex(size_t server_index) const;
  // The server indexes of the peers that do not vote because this member is silent.
  std::vector<size_t> ListWaitingPeers(size_t member_index) const;
  // Returns null if the server has not answered, in whatever role.
  const ServerStatus* FindStatus(size_t server_index) const;
  // Those that can replace a member of any set now.
  size_t CountFreeSpares() const;
  // So many members have been silent or slow at once that some spare replaces only dead disks.
  bool IsReplacementLimited() const;
  // Names the first server that does not vote and the cause. Empty if all vote.
  std::string DescribeFirstProblem() const;
};

HealSummary SummarizeReports(std::vector<ServerReport> reports, TimePoint time, const Timing& timing = {});

// Returns both statuses of the server if it answered both times and has not restarted in between.
std::optional<std::pair<const ServerStatus&, const ServerStatus&>> GetStatusPair(const HealSummary& earlier,
                                                                                 const HealSummary& later,
                                                                                 size_t member_index);
void ComputeRates(const HealSummary& earlier, HealSummary& later);

// Without `earlier`, fails if no server accepts the key, which waiting does not fix. A server that has left
// its set is asked at its address in `earlier`, which may be newer than the configuration.
Task<Result<HealSummary>> FetchHealSummary(Session& session, const HealSummary* earlier = nullptr);
// Also computes the rates, from a second sample after `interval`, if a server needs repair.
Task<Result<HealSummary>> SampleHealSummary(Session& session, Duration interval);

}  // namespace mendfs
