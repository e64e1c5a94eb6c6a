#include "server/node/reachability_table.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace mendfs {
namespace {

// Relative to Timing::reachability_interval, at which a client renews a failure.
constexpr int kFailureLifetimeFactor = 3;
constexpr int kEvictionDivisor = 5;
// A client with a fault on every path, as with large messages, keeps replacing all its connections. No server
// would have its report meanwhile, so that outlives its connection.
constexpr size_t kAllReplicasMask = (size_t{1} << kReplicaCount) - 1;

// The text reaches the administrator's terminal.
void SanitizeText(std::string& text) {
  text = text.substr(0, kMaxReportTextBytes);
  text.shrink_to_fit();
  std::ranges::replace_if(text, [](unsigned char byte) { return !absl::ascii_isprint(byte); }, '?');
}

}  // namespace

void ReachabilityTable::AddReport(const Caller& caller, ReachabilityReport report) {
  size_t mask = 0;
  SanitizeText(report.client_name);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    SanitizeText(report.errors[index]);
    if (!report.errors[index].empty()) mask |= size_t{1} << index;
  }
  report.small_packet_mask &= mask;
  mask |= size_t{report.small_packet_mask} << kReplicaCount;
  const uint64_t client_id = report.client_id;
  for (Group& group : groups_) group.erase(client_id);
  if (CountClients() >= kMaxReachabilityReportCount && !groups_[mask].empty()) return;
  const TimePoint now = scheduler_.GetTime();
  const auto probe_age = std::clamp<Duration>(Duration(report.probe_age_nanoseconds), 0s, 24h);
  groups_[mask].emplace(client_id, Entry{channels_.GetChannelId(caller.connection_id), std::move(report),
                                         now - probe_age, now});
}

Task<> ReachabilityTable::EvictPeriodically() {
  while (true) {
    co_await scheduler_.Sleep(timing_.reachability_interval / kEvictionDivisor);
    for (size_t mask = 0; mask < groups_.size(); ++mask) {
      absl::erase_if(groups_[mask], [&](const auto& item) {
        const Duration age = scheduler_.GetTime() - item.second.report_time;
        if (!channels_.IsConnected(item.second.channel_id))
          return (mask & kAllReplicasMask) != kAllReplicasMask || age > timing_.reachability_interval;
        return mask != 0 && age > kFailureLifetimeFactor * timing_.reachability_interval;
      });
    }
  }
}

Task<> ReachabilityTable::SurveyClients(Fragments message) {
  const TimePoint start_time = scheduler_.GetTime();
  for (const Group& group : groups_) {
    for (const auto& [client_id, entry] : group)
      rpc_server_.Send(channels_.GetConnection(entry.channel_id), message);
  }
  const auto has_outdated_report = [&](const Group& group) {
    return std::ranges::any_of(group, [&](const auto& item) { return item.second.probe_time < start_time; });
  };
  while (std::ranges::any_of(groups_, has_outdated_report) &&
         scheduler_.GetTime() < start_time + timing_.quorum_timeout) {
    co_await scheduler_.Sleep(timing_.hedge_delay);
  }
}

uint32_t ReachabilityTable::CountClients() const {
  size_t client_count = 0;
  for (const Group& group : groups_) client_count += group.size();
  return client_count;
}

std::vector<ClientFailure> ReachabilityTable::ListFailures() const {
  std::vector<ClientFailure> failures;
  for (size_t mask = 1; mask < groups_.size(); ++mask) {
    if (groups_[mask].empty()) continue;
    const ReachabilityReport& example = groups_[mask].begin()->second.report;
    failures.push_back({static_cast<uint32_t>(groups_[mask].size()), example.client_name, example.errors,
                        example.small_packet_mask});
  }
  return failures;
}

}  // namespace mendfs
