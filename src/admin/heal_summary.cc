#include "admin/heal_summary.h"

#include <algorithm>
#include <array>
#include <span>

namespace mendfs {
namespace {

// Peers confirm a change within a second, so more than the accepts of this long are a backlog of repairs.
constexpr double kConfirmationSeconds = 3;
// Replicas under load differ by the writes in flight and by garbage that awaits deletion.
constexpr uint64_t kMaxInFlightBytes = uint64_t{1} << 30U;

// Fills in the backlogs of one set's members.
SetBacklog ComputeBacklogs(std::span<ServerBacklog> members) {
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
    member.estimated_bytes =
        std::min(member.bytes, stored_bytes - (member.status ? member.status->blob_bytes : 0));
    unavailable_bytes[index] = member.IsVoting() ? member.bytes : stored_bytes;
  }
  // A byte has one copy only if two members lack it.
  std::ranges::sort(unavailable_bytes);
  return {static_cast<size_t>(std::ranges::count_if(members, &ServerBacklog::IsVoting)),
          unavailable_bytes[1]};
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
    default:
      return "damaged";
  }
}

std::string ServerBacklog::DescribeState(size_t server_index) const {
  return fmt::format("server {} is {}{}", server_index, GetStateName(),
                     status ? "" : ": " + FormatError(status.error()));
}

std::string HealSummary::DescribeFirstProblem() const {
  const auto server = std::ranges::find_if_not(servers, &ServerBacklog::IsVoting);
  return server == servers.end() ? std::string() : server->DescribeState(server - servers.begin());
}

HealSummary SummarizeReports(std::vector<ServerReport> reports, TimePoint time) {
  HealSummary summary{.time = time};
  for (ServerReport& report : reports) summary.servers.push_back({std::move(report)});
  for (size_t first = 0; first < summary.servers.size(); first += kReplicaCount) {
    summary.sets.push_back(ComputeBacklogs(std::span(summary.servers).subspan(first, kReplicaCount)));
    summary.voting_count += summary.sets.back().voting_count;
    summary.single_copy_bytes += summary.sets.back().single_copy_bytes;
  }
  for (const ServerBacklog& server : summary.servers) {
    summary.pending_count += server.record_count + server.file_count;
    summary.pending_bytes += server.bytes;
    summary.estimated_bytes += server.estimated_bytes;
  }
  return summary;
}

std::optional<std::pair<const ServerStatus&, const ServerStatus&>> GetStatusPair(const HealSummary& earlier,
                                                                                 const HealSummary& later,
                                                                                 size_t server_index) {
  const Result<ServerStatus>& before = earlier.servers[server_index].status;
  const Result<ServerStatus>& after = later.servers[server_index].status;
  if (!before || !after || after->uptime_nanoseconds <= before->uptime_nanoseconds ||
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
    server.rate.remaining_seconds = EstimateRemainingSeconds(earlier.servers[index], server, seconds);
    const auto is_behind = [&](const ServerBacklog& sample) {
      return sample.estimated_bytes > kMaxInFlightBytes ||
             sample.record_count + sample.file_count >
                 kConfirmationSeconds * compute_rate(&ReplicaCounters::accept_count);
    };
    server.is_behind = is_behind(earlier.servers[index]) && is_behind(server);
  }
}

Task<Result<HealSummary>> FetchHealSummary(Session& session) {
  const TimePoint time = session.scheduler.GetTime();
  std::vector<ServerReport> reports = co_await GetServerStatuses(session);
  if (std::ranges::none_of(reports, &Result<ServerStatus>::has_value, &ServerReport::status)) {
    const auto refusal = std::ranges::find_if(reports, [](const ServerReport& report) {
      return HasErrorCode(report.status, EACCES) || HasErrorCode(report.status, EPROTO);
    });
    if (refusal != reports.end()) co_return tl::unexpected(refusal->status.error());
  }
  co_return SummarizeReports(std::move(reports), time);
}

Task<Result<HealSummary>> SampleHealSummary(Session& session, Duration interval) {
  CO_ASSIGN_OR_RETURN(HealSummary earlier, co_await FetchHealSummary(session));
  if (earlier.pending_count == 0) co_return earlier;
  co_await session.scheduler.SleepUntil(earlier.time + interval);
  CO_ASSIGN_OR_RETURN(HealSummary later, co_await FetchHealSummary(session));
  ComputeRates(earlier, later);
  co_return later;
}

}  // namespace mendfs
