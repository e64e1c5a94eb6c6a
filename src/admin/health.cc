#include "admin/health.h"

#include <algorithm>
#include <array>
#include <span>

namespace mendfs {
namespace {

constexpr uint64_t kMinFreePercent = 10;

std::vector<std::string> FindServerProblems(const HealSummary& summary, size_t server_index) {
  const ServerBacklog& server = summary.servers[server_index];
  if (!server.IsVoting()) return {server.DescribeState(server_index)};
  std::vector<std::string> problems;
  if (server.is_behind) {
    problems.push_back(fmt::format("server {} is catching up on {} records and {} files", server_index,
                                   server.record_count, server.file_count));
  }
  if (server.status->is_full) {
    problems.push_back(fmt::format("the disk of server {} is full, so it refuses new data", server_index));
  } else if (server.status->free_bytes < server.status->capacity_bytes / 100 * kMinFreePercent) {
    problems.push_back(
        fmt::format("server {} has less than {}% of its disk free", server_index, kMinFreePercent));
  }
  for (const size_t index : GetPeerServerIndexes(server_index)) {
    if (summary.servers[index].IsVoting() && !server.status->backlogs[index % kReplicaCount].is_reachable) {
      problems.push_back(fmt::format("server {} cannot reach server {}", server_index, index));
    }
  }
  return problems;
}

// Returns 0 if no member reports a capacity.
uint64_t FindMinimum(std::span<const ServerBacklog> members, uint64_t ServerStatus::* field) {
  std::optional<uint64_t> minimum;
  for (const ServerBacklog& member : members) {
    if (member.status && member.status->capacity_bytes > 0)
      minimum = std::min(minimum.value_or(UINT64_MAX), *member.status.*field);
  }
  return minimum.value_or(0);
}

}  // namespace

std::string_view GetHealthName(Health health) {
  constexpr std::array kNames = {"healthy", "degraded", "unavailable"};
  return kNames[static_cast<size_t>(health)];
}

Assessment AssessHealth(const HealSummary& summary) {
  Assessment assessment;
  std::vector<std::string> server_problems;
  for (size_t set_index = 0; set_index < summary.sets.size(); ++set_index) {
    const size_t first_index = set_index * kReplicaCount;
    const size_t earlier_problem_count = server_problems.size();
    for (size_t index = first_index; index < first_index + kReplicaCount; ++index) {
      std::ranges::move(FindServerProblems(summary, index), std::back_inserter(server_problems));
    }
    Health health = server_problems.size() > earlier_problem_count ? Health::kDegraded : Health::kHealthy;
    if (const size_t voting_count = summary.sets[set_index].voting_count; voting_count < kQuorumSize) {
      health = Health::kUnavailable;
      assessment.problems.push_back(fmt::format("set {} refuses reads and writes: {} of its {} servers vote",
                                                set_index, voting_count, kReplicaCount));
    }
    assessment.set_healths.push_back(health);
    assessment.health = std::max(assessment.health, health);
    const auto members = std::span(summary.servers).subspan(first_index, kReplicaCount);
    assessment.capacity_bytes += FindMinimum(members, &ServerStatus::capacity_bytes);
    assessment.free_bytes += FindMinimum(members, &ServerStatus::free_bytes);
  }
  std::ranges::move(server_problems, std::back_inserter(assessment.problems));
  return assessment;
}

}  // namespace mendfs
