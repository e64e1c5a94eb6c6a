#include "tools/admin/heal_summary.h"

#include <algorithm>
#include <array>
#include <span>

#include "base/task_group.h"
#include "client/health/server_probe.h"
#include "client/layout/layout_register.h"

namespace mendfs {
namespace {

std::optional<Duration> ToDuration(std::optional<int64_t> nanoseconds) {
  return nanoseconds ? std::optional(Duration(*nanoseconds)) : std::nullopt;
}

// Sets backlog_age and is_behind of a voting member. The size of a backlog cannot tell load from repair.
void AssessBacklogAge(std::span<ServerBacklog> members, size_t replica_index, const Timing& timing) {
  ServerBacklog& member = members[replica_index];
  const ServerStatus& status = *member.status;
  const Duration blob_age = ToDuration(status.missing_blob_age_nanoseconds).value_or(Duration::max());
  const Duration uptime(status.uptime_nanoseconds);
  Duration age = blob_age;
  bool was_recently_behind = uptime <= timing.max_backlog_age;
  // Both peers hold each acknowledged record that the member lacks, so the evidence of one suffices while the
  // other has lost its own in a restart.
  const auto has_history = [&](size_t index) {
    return members[index].IsVoting() &&
           Duration(members[index].status->uptime_nanoseconds) > 2 * timing.max_backlog_age;
  };
  const std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(replica_index);
  for (const size_t index : peer_indexes) {
    // A peer that does not vote compares nothing, so its marks only get older.
    if (!members[index].IsVoting()) continue;
    // Nor does one that is slow confirm its marks. The other peer holds each record that the member lacks.
    if (members[index].IsSlow() && !member.IsSlow()) continue;
    if (!has_history(index) && std::ranges::any_of(peer_indexes, has_history)) continue;
    const PeerBacklog& backlog = members[index].status->backlogs[replica_index];
    age = std::max(age, ToDuration(backlog.age_nanoseconds).value_or(Duration::max()));
    was_recently_behind |= backlog.was_recently_behind;
  }
  // The blobs of a record that has only just been repaired are as old as that record.
  const bool lacks_old_blobs = was_recently_behind && blob_age > Duration::zero();
  if (age != Duration::max() && !lacks_old_blobs) member.backlog_age = age;
  member.is_behind = lacks_old_blobs || age > std::min(timing.max_backlog_age, uptime);
}

// Sets outlier_peer_delay and failure_count.
void CompareWithPeers(std::span<ServerBacklog> members, size_t replica_index, const Timing& timing) {
  ServerBacklog& member = members[replica_index];
  std::optional<uint32_t> failure_count;
  Duration peer_delay{};
  size_t voter_count = 0;
  for (const size_t index : GetPeerServerIndexes(replica_index)) {
    if (!members[index].IsVoting()) continue;
    const ServerStatus& peer = *members[index].status;
    ++voter_count;
    peer_delay = std::max(peer_delay, Duration(peer.response_delay_nanoseconds));
    failure_count = std::min(failure_count.value_or(UINT32_MAX), peer.backlogs[replica_index].failure_count);
  }
  member.failure_count = failure_count.value_or(0);
  if (member.status && voter_count == kQuorumSize &&
      IsDelayOutlier(Duration(member.status->response_delay_nanoseconds), peer_delay, timing))
    member.outlier_peer_delay = peer_delay;
}

// A client reports to each member that it reaches, so the members' counts overlap.
std::optional<ClientFailure> FindClientFailure(std::span<const ServerBacklog> members, size_t replica_index) {
  std::optional<ClientFailure> largest;
  for (const ServerBacklog& reporter : members) {
    if (!reporter.status) continue;
    std::optional<ClientFailure> sum;
    for (const ClientFailure& failure : reporter.status->client_failures) {
      if (failure.errors[replica_index].empty()) continue;
      if (sum) {
        sum->client_count += failure.client_count;
      } else {
        sum = failure;
      }
    }
    if (sum && (!largest || sum->client_count > largest->client_count)) largest = std::move(sum);
  }
  return largest;
}

// Fills in the backlogs of one set's members.
SetBacklog ComputeBacklogs(std::span<ServerBacklog> members, const Timing& timing) {
  uint64_t stored_records = 0;
  uint64_t stored_bytes = 0;
  for (const ServerBacklog& peer : members) {
    if (!peer.status) continue;
    stored_records = std::max(stored_records, peer.status->record_count);
    stored_bytes = std::max(stored_bytes, peer.status->blob_bytes);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      members[index].record_count =
          std::max(members[index].record_count, peer.status->backlogs[index].key_count);
      members[index].bytes = std::max(members[index].bytes, peer.status->backlogs[index].file_bytes);
    }
  }
  for (size_t index = 0; index < kReplicaCount; ++index) CompareWithPeers(members, index, timing);
  std::array<uint64_t, kReplicaCount> unavailable_bytes{};
  uint64_t reachable_bytes = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    ServerBacklog& member = members[index];
    member.is_backlog_known =
        std::ranges::count_if(members, &ServerBacklog::HasUsableStore) > (member.HasUsableStore() ? 1 : 0);
    member.client_failure = FindClientFailure(members, index);
    if (member.IsVoting()) AssessBacklogAge(members, index, timing);
    if (member.status) {
      member.file_count = member.status->audit_count;
      member.bytes += member.status->audit_bytes;
    }
    if (member.status && member.status->state == ReplicaState::kRebuilding) {
      member.record_count = stored_records - member.status->record_count;
      member.bytes = stored_bytes - member.status->blob_bytes;
    }
    member.bytes = std::min(member.bytes, stored_bytes);
    member.estimated_bytes =
        std::min(member.bytes, stored_bytes - (member.status ? member.status->blob_bytes : 0));
    unavailable_bytes[index] = member.IsVoting() ? member.bytes : 2 * stored_bytes;
    if (member.IsVoting()) reachable_bytes += member.status->blob_bytes;
  }
  SetBacklog set{static_cast<size_t>(std::ranges::count_if(members, &ServerBacklog::IsVoting))};
  // A byte has one copy only if two members lack it. One of them is among the two that lack the least.
  std::ranges::sort(unavailable_bytes);
  if (set.voting_count > 0) {
    set.single_copy_bytes = std::ranges::any_of(members, &ServerBacklog::NeedsRepair)
                                ? std::min(unavailable_bytes[0] + unavailable_bytes[1], reachable_bytes)
                                : 0;
  }
  return set;
}

// Each kind of work is extrapolated at its own rate, and the slowest one decides.
std::optional<double> EstimateRemainingSeconds(const ServerBacklog& before, const ServerBacklog& after,
                                               double seconds) {
  std::optional<double> remaining_seconds;
  const auto extrapolate = [&](uint64_t amount, double rate) {
    if (rate > 0) remaining_seconds = std::max(remaining_seconds.value_or(0), amount / rate);
  };
  // A record that the server already holds leaves the backlog without being copied.
  extrapolate(after.record_count,
              std::max(after.rate.records_per_second,
                       (static_cast<double>(before.record_count) - after.record_count) / seconds));
  extrapolate(after.estimated_bytes, after.rate.bytes_per_second);
  extrapolate(after.file_count, (static_cast<double>(before.file_count) - after.file_count) / seconds);
  return remaining_seconds;
}

// `set remove` stores the slot map in every other set, so only a restoration of those leaves slots behind.
Task<> CountUnservedSlots(ClusterClient& cluster, HealSummary& summary) {
  const auto has_slots = [&](size_t set_index) { return cluster.GetSlotMap().GetSlotCount(set_index) > 0; };
  const auto has_quorum = [&](size_t set_index) {
    return summary.sets[set_index].voting_count >= kQuorumSize;
  };
  if (std::ranges::none_of(cluster.map.removed_set_indexes, has_slots) ||
      !std::ranges::all_of(summary.ListSetIndexes(), has_quorum))
    co_return;
  co_await RefreshSlotMap(cluster);
  for (const size_t set_index : cluster.map.removed_set_indexes) {
    if (set_index < summary.sets.size())
      summary.sets[set_index].unserved_slot_count = cluster.GetSlotMap().GetSlotCount(set_index);
  }
}

Task<Result<HealSummary>> FetchStatuses(Session& session, const HealSummary* earlier = nullptr) {
  ServerAddresses addresses;
  if (earlier != nullptr) {
    for (const auto* servers : {&earlier->spares, &earlier->servers}) {
      for (const ServerBacklog& server : *servers) addresses[server.server_index] = server.address;
    }
  }
  const TimePoint time = session.scheduler.GetTime();
  auto [reports, spares] = co_await GetClusterReports(session, std::move(addresses));
  if (earlier == nullptr &&
      std::ranges::none_of(reports, &Result<ServerStatus>::has_value, &ServerReport::status)) {
    const auto refusal = std::ranges::find_if(reports, [](const ServerReport& report) {
      return HasErrorCode(report.status, EACCES) || HasErrorCode(report.status, EPROTO);
    });
    if (refusal != reports.end()) co_return tl::unexpected(refusal->status.error());
  }
  HealSummary summary = SummarizeReports(std::move(reports), time, session.cluster.timing);
  for (size_t index = 0; index < summary.sets.size(); ++index)
    summary.sets[index].is_in_use = session.cluster.IsSetInUse(index);
  co_await CountUnservedSlots(session.cluster, summary);
  for (ServerReport& spare : spares) summary.spares.push_back({std::move(spare)});
  co_return summary;
}

// A lost probe can block its connection, so the probes come last.
Task<Result<HealSummary>> AddProbeResults(Session& session, HealSummary summary) {
  const auto probe_server = [&](size_t index) -> Task<> {
    const Result<> result =
        co_await ProbeServer(session.cluster.GetSet(index / kReplicaCount), index % kReplicaCount);
    if (!result) summary.servers[index].probe_error = result.error();
  };
  TaskGroup probes(session.scheduler);
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    if (summary.servers[index].IsVoting()) probes.Spawn(probe_server(index));
  }
  co_await probes.WaitForAll();
  co_return summary;
}

}  // namespace

std::string_view ServerBacklog::GetStateName() const {
  if (!status) return "unreachable";
  switch (status->state) {
    case ReplicaState::kStarting:
      return "starting";
    case ReplicaState::kStalled:
      return "stalled";
    case ReplicaState::kVoting:
      return "voting";
    case ReplicaState::kRebuilding:
      return "rebuilding";
    case ReplicaState::kSpare:
      return "spare";
    case ReplicaState::kRetired:
      return "retired";
    default:
      return "damaged";
  }
}

std::string ServerBacklog::DescribeState() const {
  std::string cause;
  if (!status) {
    cause = ": " + FormatError(status.error());
  } else if (status->state == ReplicaState::kStalled) {
    cause = ": its disk hangs, and completes no write";
  } else if (status->is_newly_formatted) {
    cause =
        ": it is newly formatted, and needs both peers once; if its set has run before, empty its directory";
  } else if (status->is_disk_dead) {
    cause = ": its disk is dead";
  } else if (status->space.required_capacity_bytes > 0) {
    return fmt::format("server {} cannot join its set: its disk is too small, with {} of the needed {} bytes",
                       server_index, status->capacity_bytes, status->space.required_capacity_bytes);
  }
  return fmt::format("server {} is {}{}", server_index, GetStateName(), cause);
}

std::string ServerBacklog::DescribeLostKeys() const {
  MENDFS_CHECK(status);
  return fmt::format(
      "server {} has lost {} records to damage; start both of its peers, or see `mendfs server "
      "recover-keys`",
      server_index, status->lost_key_count);
}

std::string ServerBacklog::DescribeProbeError() const {
  MENDFS_CHECK(probe_error);
  return fmt::format("this host cannot use server {}: {}", server_index, FormatError(*probe_error));
}

std::string ServerBacklog::DescribeClientFailure(size_t member_index) const {
  MENDFS_CHECK(client_failure);
  return fmt::format("{} cannot reach server {}: {}", DescribeClients(*client_failure), server_index,
                     client_failure->errors[member_index % kReplicaCount]);
}

std::string DescribeClients(const ClientFailure& failure) {
  return fmt::format("client {}{}", failure.client_name,
                     failure.client_count > 1 ? fmt::format(" and {} more", failure.client_count - 1) : "");
}

std::vector<size_t> HealSummary::ListSetIndexes() const {
  std::vector<size_t> set_indexes;
  for (size_t index = 0; index < sets.size(); ++index) {
    if (sets[index].state != SetState::kRemoved) set_indexes.push_back(index);
  }
  return set_indexes;
}

std::vector<size_t> HealSummary::ListMemberIndexes() const {
  std::vector<size_t> member_indexes;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (servers[index].set_state != SetState::kRemoved) member_indexes.push_back(index);
  }
  return member_indexes;
}

std::optional<size_t> HealSummary::FindMemberIndex(size_t server_index) const {
  std::optional<size_t> member_index;
  for (const size_t index : ListMemberIndexes()) {
    // The initial membership is only assumed for a set of which no server has answered.
    if (servers[index].server_index == server_index &&
        (!member_index || sets[index / kReplicaCount].voting_count > 0))
      member_index = index;
  }
  return member_index;
}

std::vector<size_t> HealSummary::ListWaitingPeers(size_t member_index) const {
  std::vector<size_t> server_indexes;
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    const ServerBacklog& peer = servers[index];
    if (peer.status && peer.status->awaited_peers[member_index % kReplicaCount])
      server_indexes.push_back(peer.server_index);
  }
  std::ranges::sort(server_indexes);
  return server_indexes;
}

const ServerStatus* HealSummary::FindStatus(size_t server_index) const {
  for (const auto* reports : {&servers, &spares}) {
    for (const ServerBacklog& server : *reports) {
      if (server.server_index == server_index && server.status) return &*server.status;
    }
  }
  return nullptr;
}

size_t HealSummary::CountFreeSpares() const {
  return std::ranges::count_if(spares, &ServerBacklog::IsFreeSpare);
}

bool HealSummary::IsReplacementLimited() const {
  return std::ranges::any_of(spares, [](const ServerBacklog& spare) {
    return spare.status && spare.status->is_replacement_limited;
  });
}

std::string HealSummary::DescribeFirstProblem() const {
  for (const size_t index : ListMemberIndexes()) {
    if (!servers[index].IsVoting()) return servers[index].DescribeState();
  }
  return {};
}

HealSummary SummarizeReports(std::vector<ServerReport> reports, TimePoint time, const Timing& timing) {
  HealSummary summary{.time = time};
  for (ServerReport& report : reports) summary.servers.push_back({std::move(report)});
  for (size_t first = 0; first < summary.servers.size(); first += kReplicaCount) {
    summary.sets.push_back(ComputeBacklogs(std::span(summary.servers).subspan(first, kReplicaCount), timing));
    summary.sets.back().state = summary.servers[first].set_state;
    if (summary.sets.back().state == SetState::kRemoved) continue;
    summary.voting_count += summary.sets.back().voting_count;
    const std::optional<uint64_t> set_bytes = summary.sets.back().single_copy_bytes;
    summary.single_copy_bytes = summary.single_copy_bytes && set_bytes
                                    ? std::optional(*summary.single_copy_bytes + *set_bytes)
                                    : std::nullopt;
  }
  for (const size_t index : summary.ListMemberIndexes()) {
    const ServerBacklog& server = summary.servers[index];
    summary.pending_count += server.record_count + server.file_count;
    if (server.NeedsRepair()) summary.repair_count += server.record_count + server.file_count;
    summary.is_backlog_known &= server.is_backlog_known;
    summary.pending_bytes += server.bytes;
    summary.estimated_bytes += server.estimated_bytes;
  }
  return summary;
}

std::optional<std::pair<const ServerStatus&, const ServerStatus&>> GetStatusPair(const HealSummary& earlier,
                                                                                 const HealSummary& later,
                                                                                 size_t member_index) {
  if (member_index >= std::min(earlier.servers.size(), later.servers.size())) return std::nullopt;
  const Result<ServerStatus>& before = earlier.servers[member_index].status;
  const Result<ServerStatus>& after = later.servers[member_index].status;
  if (!before || !after || before->member_id != after->member_id ||
      after->uptime_nanoseconds <= before->uptime_nanoseconds ||
      after->counters.accept_count < before->counters.accept_count ||
      after->counters.learned_record_count < before->counters.learned_record_count ||
      after->counters.healed_bytes < before->counters.healed_bytes) {
    return std::nullopt;
  }
  return {{*before, *after}};
}

void ComputeRates(const HealSummary& earlier, HealSummary& later) {
  for (size_t index = 0; index < later.servers.size(); ++index) {
    ServerBacklog& server = later.servers[index];
    const auto statuses = GetStatusPair(earlier, later, index);
    if (!statuses) continue;
    const ServerStatus& before = statuses->first;
    const ServerStatus& after = statuses->second;
    const double seconds = static_cast<double>(after.uptime_nanoseconds - before.uptime_nanoseconds) / 1e9;
    const auto compute_rate = [&](uint64_t ReplicaCounters::* counter) {
      return static_cast<double>(after.counters.*counter - before.counters.*counter) / seconds;
    };
    server.rate = {compute_rate(&ReplicaCounters::learned_record_count),
                   compute_rate(&ReplicaCounters::healed_bytes)};
    if (server.NeedsRepair())
      server.rate.remaining_seconds = EstimateRemainingSeconds(earlier.servers[index], server, seconds);
  }
}

Task<Result<HealSummary>> FetchHealSummary(Session& session, const HealSummary* earlier) {
  CO_ASSIGN_OR_RETURN(HealSummary summary, co_await FetchStatuses(session, earlier));
  co_return co_await AddProbeResults(session, std::move(summary));
}

Task<Result<HealSummary>> SampleHealSummary(Session& session, Duration interval) {
  CO_ASSIGN_OR_RETURN(HealSummary summary, co_await FetchStatuses(session));
  if (summary.repair_count > 0) {
    const HealSummary earlier = std::move(summary);
    co_await session.scheduler.SleepUntil(earlier.time + interval);
    CO_ASSIGN_OR_RETURN(summary, co_await FetchStatuses(session));
    ComputeRates(earlier, summary);
  }
  co_return co_await AddProbeResults(session, std::move(summary));
}

}  // namespace mendfs
