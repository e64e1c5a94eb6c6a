#include "cli/heal_summary.h"

#include <algorithm>
#include <array>
#include <span>

namespace mendfs {
namespace {

// Fills in the backlogs of one set. Returns its bytes with one reachable copy.
uint64_t ComputeBacklogs(std::span<ServerBacklog> members) {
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
  std::array<uint64_t, kReplicaCount> unavailable_bytes{};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    ServerBacklog& member = members[index];
    if (member.status) {
      member.file_count = member.status->audit_count;
      member.bytes += member.status->audit_bytes;
    }
    if (member.status && member.status->state == ReplicaState::kRebuilding) {
      member.record_count = stored_records - member.status->record_count;
      member.bytes = stored_bytes - member.status->blob_bytes;
    }
    member.bytes = std::min(member.bytes, stored_bytes);
    unavailable_bytes[index] = member.IsVoting() ? member.bytes : stored_bytes;
  }
  // A byte has one copy only if two members lack it.
  std::ranges::sort(unavailable_bytes);
  return unavailable_bytes[1];
}

}  // namespace

std::string_view ServerBacklog::GetStateName() const {
  if (!status) return "unreachable";
  switch (status->state) {
    case ReplicaState::kStarting:
      return "starting";
    case ReplicaState::kVoting:
      return "voting";
    case ReplicaState::kRebuilding:
      return "rebuilding";
    default:
      return "damaged";
  }
}

std::string HealSummary::DescribeFirstProblem() const {
  const auto server = std::ranges::find_if_not(servers, &ServerBacklog::IsVoting);
  if (server == servers.end()) return {};
  return fmt::format("server {} is {}{}", server - servers.begin(), server->GetStateName(),
                     server->status ? "" : ": " + FormatError(server->status.error()));
}

Task<Result<HealSummary>> FetchHealSummary(AdminClient& client) {
  HealSummary summary{.time = client.loop.GetTime()};
  std::vector<ServerReport> reports = co_await GetServerStatuses(client.session);
  if (std::ranges::none_of(reports, &Result<ServerStatus>::has_value, &ServerReport::status)) {
    const auto refusal = std::ranges::find_if(reports, [](const ServerReport& report) {
      return HasErrorCode(report.status, EACCES) || HasErrorCode(report.status, EPROTO);
    });
    if (refusal != reports.end()) co_return tl::unexpected(refusal->status.error());
  }
  for (ServerReport& report : reports) summary.servers.push_back({std::move(report)});
  for (size_t first = 0; first < summary.servers.size(); first += kReplicaCount) {
    summary.single_copy_bytes += ComputeBacklogs(std::span(summary.servers).subspan(first, kReplicaCount));
  }
  for (const ServerBacklog& server : summary.servers) {
    if (server.IsVoting()) ++summary.voting_count;
    summary.pending_count += server.record_count + server.file_count;
    summary.pending_bytes += server.bytes;
  }
  co_return summary;
}

}  // namespace mendfs
