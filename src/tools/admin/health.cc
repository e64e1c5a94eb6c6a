#include "tools/admin/health.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <span>

#include "client/health/pending_repair.h"
#include "client/health/server_probe.h"
#include "protocol/unverified_gates.h"

namespace mendfs {
namespace {

constexpr uint64_t kMinAvailablePercent = 10;

std::string DescribeBacklog(const ServerBacklog& server) {
  const std::string age =
      server.backlog_age ? fmt::format("; it last held everything {} s ago", *server.backlog_age / 1s) : "";
  return fmt::format("server {} is catching up on {} records and {} files{}", server.server_index,
                     server.record_count, server.file_count, age);
}

// Returns nothing unless a peer waits for the member.
std::optional<std::string> DescribeWait(const HealSummary& summary, size_t member_index) {
  const std::vector<size_t> waiting_indexes = summary.ListWaitingPeers(member_index);
  if (waiting_indexes.empty()) return std::nullopt;
  if (const auto& status = summary.servers[member_index].status;
      status && status->state == ReplicaState::kRebuilding) {
    return fmt::format(
        "start the server that server {0} has replaced, without which server {1} cannot prove that no "
        "confirmed "
        "write is lost from disk. If it cannot start, `mendfs server replace --index {0} --accept-data-loss` "
        "ends the wait and "
        "erases no store; any write that such a disk has lost and only the replaced server shares is then "
        "missing",
        summary.servers[member_index].server_index, fmt::join(waiting_indexes, " and server "));
  }
  return fmt::format(
      "start server {0}, without which server {1} cannot prove that no confirmed write is lost from disk. "
      "If server {0} cannot start, `mendfs server replace --index {0} --accept-data-loss` ends the wait and "
      "erases no store; "
      "any write that such a disk has lost and only server {0} shares is then missing",
      summary.servers[member_index].server_index, fmt::join(waiting_indexes, " and server "));
}

bool ServesSlots(const ServerBacklog& server) {
  return server.IsVoting() &&
         std::ranges::count(server.status->incidents, kUnverifiedGatesSubject, &Incident::subject) == 0;
}

std::vector<std::string> FindServerProblems(const HealSummary& summary, size_t member_index) {
  const ServerBacklog& server = summary.servers[member_index];
  const size_t server_index = server.server_index;
  std::vector<std::string> problems;
  if (!server.IsVoting()) {
    problems.push_back(server.DescribeState());
    if (std::optional<std::string> wait = DescribeWait(summary, member_index))
      problems.push_back(std::move(*wait));
    return problems;
  }
  if (server.outlier_peer_delay) {
    problems.push_back(fmt::format(
        "server {} is slow: its requests wait {} ms for its processor and disk, and those of its peers {} ms",
        server_index, Duration(server.status->response_delay_nanoseconds) / 1ms,
        *server.outlier_peer_delay / 1ms));
  }
  if (!ServesSlots(server)) {
    problems.push_back(
        fmt::format("server {} serves nothing until all other sets have confirmed its slots", server_index));
  }
  if (server.probe_error) problems.push_back(server.DescribeProbeError());
  if (server.client_failure) problems.push_back(server.DescribeClientFailure(member_index));
  if (server.is_behind) problems.push_back(DescribeBacklog(server));
  const ServerStatus& status = *server.status;
  if (status.lost_key_count > 0) problems.push_back(server.DescribeLostKeys());
  if (status.is_full) {
    problems.push_back(fmt::format("the disk of server {} is full, so it refuses new data", server_index));
  } else if (status.space.available_bytes < status.capacity_bytes / 100 * kMinAvailablePercent) {
    problems.push_back(
        fmt::format("server {} has less than {}% of its disk free", server_index, kMinAvailablePercent));
  }
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    if (summary.servers[index].IsVoting() && !status.backlogs[index % kReplicaCount].is_reachable) {
      problems.push_back(
          fmt::format("server {} cannot reach server {}", server_index, summary.servers[index].server_index));
    }
  }
  return problems;
}

// Returns a report of clients that reach no quorum of the voting members, or null.
const ClientFailure* FindClientsWithoutQuorum(std::span<const ServerBacklog> members) {
  for (const ServerBacklog& reporter : members) {
    if (!reporter.status) continue;
    for (const ClientFailure& failure : reporter.status->client_failures) {
      size_t usable_count = 0;
      for (size_t index = 0; index < kReplicaCount; ++index)
        usable_count += members[index].IsVoting() && failure.CanUse(index) ? 1 : 0;
      if (usable_count < kQuorumSize) return &failure;
    }
  }
  return nullptr;
}

// Returns why the set has no quorum, for all clients or for some, or nothing if it has one.
std::optional<std::string> FindOutage(std::span<const ServerBacklog> members, size_t set_index) {
  const size_t voting_count = std::ranges::count_if(members, &ServerBacklog::IsVoting);
  if (voting_count < kQuorumSize) {
    return fmt::format("set {} refuses reads and writes: {} of its {} servers vote", set_index, voting_count,
                       kReplicaCount);
  }
  if (std::cmp_less(std::ranges::count_if(members, ServesSlots), kQuorumSize)) {
    return fmt::format("set {} refuses reads and writes until all other sets have confirmed its slots",
                       set_index);
  }
  const auto is_usable = [](const ServerBacklog& member) {
    return member.IsVoting() && (!member.probe_error || member.probe_error->code == kNeedsSmallPacketsCode);
  };
  if (std::cmp_less(std::ranges::count_if(members, is_usable), kQuorumSize))
    return fmt::format("set {} has no quorum for this host", set_index);
  const auto holds_all_keys = [](const ServerBacklog& member) {
    return member.IsVoting() && member.status->lost_key_count == 0;
  };
  if (std::cmp_less(std::ranges::count_if(members, holds_all_keys), kQuorumSize))
    return fmt::format("set {} may have no quorum for some names and files", set_index);
  if (const ClientFailure* failure = FindClientsWithoutQuorum(members))
    return fmt::format("set {} has no quorum for {}", set_index, DescribeClients(*failure));
  return std::nullopt;
}

void AddIncidentNotes(const ServerStatus& status, size_t server_index, std::vector<std::string>& notes) {
  for (const Incident& incident : status.incidents) {
    notes.push_back(fmt::format("server {} has seen for {} s that {} {}", server_index,
                                Duration(incident.age_nanoseconds) / 1s, incident.subject, incident.cause));
  }
}

struct SetAssessment {
  Health health = Health::kHealthy;
  std::optional<SetCapacity> capacity;
  std::vector<std::string> problems;
};

SetAssessment AssessSet(const HealSummary& summary, size_t set_index) {
  const size_t first_index = set_index * kReplicaCount;
  const auto members = std::span(summary.servers).subspan(first_index, kReplicaCount);
  std::array<std::optional<ServerStatus>, kReplicaCount> statuses;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (members[index].status) statuses[index] = *members[index].status;
  }
  SetAssessment set{.capacity = ComputeSetCapacity(statuses)};
  if (const SetBacklog& backlog = summary.sets[set_index]; !backlog.is_in_use) {
    // As in `df`, it has no space for files.
    set.capacity.emplace();
    if (backlog.state == SetState::kJoining && backlog.voting_count < kReplicaCount) {
      set.health = Health::kDegraded;
      set.problems.push_back(fmt::format(
          "set {} has been added, and gets data once its servers are formatted and started", set_index));
    }
  } else if (std::optional<std::string> outage = FindOutage(members, set_index)) {
    set.health = Health::kUnavailable;
    set.problems.push_back(std::move(*outage));
  } else if (set.capacity && set.capacity->free_bytes == 0) {
    set.health = Health::kFull;
    set.problems.push_back(fmt::format("set {} is full, and refuses new data", set_index));
  }
  for (size_t index = first_index; index < first_index + kReplicaCount; ++index) {
    for (const std::string& problem : FindServerProblems(summary, index)) {
      set.health = std::max(set.health, Health::kDegraded);
      set.problems.push_back(
          fmt::format("{} (set {}, {})", problem, set_index, summary.servers[index].address));
    }
  }
  return set;
}

void AddSetNotes(const HealSummary& summary, size_t set_index, std::vector<std::string>& notes) {
  const auto members = std::span(summary.servers).subspan(set_index * kReplicaCount, kReplicaCount);
  const auto awaits_repair = [](const ServerBacklog& member) {
    return member.IsVoting() && AwaitsRepair(member.status->membership);
  };
  if (summary.sets[set_index].state == SetState::kDraining) {
    notes.push_back(
        fmt::format("set {} is draining; `mendfs set remove` takes it out once it is empty", set_index));
  }
  if (std::ranges::any_of(members, awaits_repair)) {
    notes.push_back(
        fmt::format("set {} has been recovered or adopted, and deleted files keep their space until `mendfs "
                    "repair` has run",
                    set_index));
  }
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const ServerBacklog& first = members[index];
    const ServerBacklog& second = members[(index + 1) % kReplicaCount];
    if (!first.status || !second.status || first.status->failure_domain.empty() ||
        first.status->failure_domain != second.status->failure_domain)
      continue;
    notes.push_back(fmt::format("servers {} and {} of set {} are both in failure domain {:?}",
                                first.server_index, second.server_index, set_index,
                                first.status->failure_domain));
  }
}

// A set with three members is healthy without a spare.
std::vector<std::string> DescribeSpares(const HealSummary& summary) {
  std::vector<std::string> notes;
  if (summary.IsReplacementLimited()) {
    notes.emplace_back(
        "too many servers have been silent or slow at once, so spares replace only dead disks");
  }
  if (!summary.spares.empty() && summary.CountFreeSpares() == 0) notes.emplace_back("no spare is left");
  for (const ServerBacklog& spare : summary.spares) {
    if (spare.status) AddIncidentNotes(*spare.status, spare.server_index, notes);
    if (spare.status && spare.status->state == ReplicaState::kSpare) continue;
    const std::optional<size_t> set_index = spare.status ? spare.status->GetSetIndex() : std::nullopt;
    notes.push_back(fmt::format(
        "{} ({}, {})", spare.DescribeState(),
        set_index ? fmt::format("it keeps its data until set {} has three copies", *set_index) : "in no set",
        spare.address));
  }
  return notes;
}

}  // namespace

std::string_view GetHealthName(Health health) {
  constexpr std::array kNames = {"healthy", "degraded", "full", "unavailable"};
  return kNames[static_cast<size_t>(health)];
}

Assessment AssessHealth(const HealSummary& summary) {
  Assessment assessment{.notes = DescribeSpares(summary)};
  std::multimap<Health, std::string, std::greater<>> problems;
  assessment.set_healths.resize(summary.sets.size());
  assessment.set_capacities.resize(summary.sets.size());
  for (const size_t set_index : summary.ListSetIndexes()) {
    AddSetNotes(summary, set_index, assessment.notes);
    SetAssessment set = AssessSet(summary, set_index);
    assessment.health = std::max(assessment.health, set.health);
    assessment.set_healths[set_index] = set.health;
    assessment.set_capacities[set_index] = set.capacity;
    if (assessment.capacity && set.capacity) {
      assessment.capacity->total_bytes += set.capacity->total_bytes;
      assessment.capacity->free_bytes += set.capacity->free_bytes;
    } else {
      assessment.capacity.reset();
    }
    for (std::string& problem : set.problems) problems.emplace(set.health, std::move(problem));
  }
  for (size_t set_index = 0; set_index < summary.sets.size(); ++set_index) {
    if (summary.sets[set_index].unserved_slot_count == 0) continue;
    assessment.health = Health::kUnavailable;
    problems.emplace(
        Health::kUnavailable,
        fmt::format("{} slots have no owner, because the other sets are from before the removal of set {}; "
                    "see docs/disaster-recovery.md",
                    summary.sets[set_index].unserved_slot_count, set_index));
  }
  for (auto& [health, problem] : problems) assessment.problems.push_back(std::move(problem));
  for (size_t index = 0; index < summary.servers.size(); ++index) {
    const ServerBacklog& server = summary.servers[index];
    if (server.IsFlapping()) {
      assessment.notes.push_back(
          fmt::format("server {} is flapping: it has stopped voting {} times in a row (set {}, {})",
                      server.server_index, server.failure_count, index / kReplicaCount, server.address));
    }
    if (server.status) AddIncidentNotes(*server.status, server.server_index, assessment.notes);
    if (!server.status || server.status->damaged_blob_count == 0) continue;
    assessment.notes.push_back(fmt::format(
        "server {} has found {} damaged blobs on its disk since it started (set {}, {})", server.server_index,
        server.status->damaged_blob_count, index / kReplicaCount, server.address));
  }
  return assessment;
}

}  // namespace mendfs
