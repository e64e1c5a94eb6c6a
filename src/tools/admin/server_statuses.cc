#include "tools/admin/server_statuses.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/task_group.h"
#include "client/health/server_probe.h"
#include "rpc/call.h"
#include "rpc/map_refresher.h"
#include "rpc/retry.h"
#include "rpc/server_connection.h"

namespace mendfs {
namespace {

bool IsSlow(const Channel& channel, const Timing& timing) {
  return channel.GetMinRoundTrip() >= timing.reconnect_interval;
}

// Behind a saturated link a handshake and a request take seconds, and a new client has no estimate of that.
// One prompt answer can be chance.
bool IsSetPrompt(ReplicaSet& set) {
  bool has_answer = false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (IsSlow(set.GetChannel(index), set.GetTiming())) return false;
    has_answer |= set.GetChannel(index).GetMinRoundTrip() > Duration();
  }
  return has_answer;
}

Task<Result<ServerStatus>> AskMember(Session& session, size_t member_index) {
  ReplicaSet& set = session.cluster.GetSet(member_index / kReplicaCount);
  const Channel& channel = set.GetChannel(member_index % kReplicaCount);
  const auto request_status = [&] {
    const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.round_timeout / 2;
    return CallReplica(set, member_index % kReplicaCount, StatusRequest{}, deadline);
  };
  Outcome<ServerStatus> status = co_await request_status();
  // A pending DNS lookup says nothing about the server, and neither does a timeout while others report an
  // overload or the whole set is slow.
  const auto may_answer_later = [&] {
    const int code = channel.GetLastError().code;
    return code == EINPROGRESS ||
           (code == 0 && (session.cluster.peak_delay.Get() > Duration() || !IsSetPrompt(set)));
  };
  const Timing& timing = session.cluster.timing;
  Retry retry(session.cluster, timing.quorum_timeout);
  Retry slow_retry(session.cluster);  // For a server that has answered, but slowly.
  while (!status && may_answer_later()) {
    if (!co_await (IsSlow(channel, timing) ? slow_retry : retry).BackOff()) break;
    status = co_await request_status();
  }
  if (status) co_return std::move(*status);
  co_return tl::unexpected(GetUnreachableCause(channel));
}

class ReportCollector {
 public:
  ReportCollector(Session& session, ServerAddresses addresses)
      : session_(session), addresses_(std::move(addresses)) {
    session.cluster.history_switch = HistorySwitch::kAfterTimeout;
  }

  Task<ClusterReports> Collect() {
    // Each pass may reveal further members and sets.
    while (StartPass()) {
      co_await calls_.WaitForAll();
      co_await session_.cluster.GetMapRefresher().FetchLayout();
    }
    for (auto& [server_index, report] : spares_) {
      const auto is_member = [index = server_index](const ServerReport& member) {
        return member.server_index == index && member.set_state != SetState::kRemoved;
      };
      if (std::ranges::none_of(reports_.members, is_member) &&
          !session_.cluster.map.IsServerRemoved(server_index))
        reports_.spares.push_back(std::move(report));
    }
    co_return std::move(reports_);
  }

 private:
  // Returns false if every server has been asked in its present role. Servers outside the sets are asked
  // without a member index.
  bool StartPass() {
    ClusterClient& cluster = session_.cluster;
    bool has_asked = false;
    std::set<size_t> member_servers;
    reports_.members.resize(cluster.map.GetMemberCount());
    for (size_t index = 0; index < reports_.members.size(); ++index) {
      ReplicaSet& set = cluster.GetSet(index / kReplicaCount);
      const size_t server_index = set.GetMembership().members[index % kReplicaCount].server_index;
      const std::string& address = set.GetChannel(index % kReplicaCount).GetAddress();
      ServerReport& report = reports_.members[index];
      if (cluster.map.IsSetRemoved(index / kReplicaCount)) {
        report = {address, MakeError(EIDRM, "its set has been removed"), server_index, SetState::kRemoved};
        continue;
      }
      report.set_state = cluster.map.GetLayout().GetSetState(index / kReplicaCount);
      const bool was_asked = report.address == address && report.server_index == server_index;
      // A server at another member index refuses the set's connection, but may know the set's members.
      if (!was_asked || !HasErrorCode(report.status, ESTALE)) member_servers.insert(server_index);
      if (was_asked) continue;
      report = {.address = address, .server_index = server_index, .set_state = report.set_state};
      calls_.Spawn(StoreStatus(AskMember(session_, index), report));
      has_asked = true;
    }
    for (size_t index = 0; index < cluster.map.GetServerCount(); ++index) {
      if (member_servers.contains(index) || spares_.contains(index) || cluster.map.IsServerRemoved(index))
        continue;
      const std::string& address =
          addresses_.try_emplace(index, cluster.map.GetServerAddress(index)).first->second;
      calls_.Spawn(AskSpare(spares_[index] = {.address = address, .server_index = index}));
      has_asked = true;
    }
    return has_asked;
  }

  Task<> AskSpare(ServerReport& report) {
    ServerConnection connection(session_.cluster, report.server_index, report.address);
    co_await StoreStatus(connection.Call(StatusRequest{}, session_.cluster.timing.round_timeout / 2), report);
  }

  Task<> StoreStatus(Task<Result<ServerStatus>> call, ServerReport& report) {
    report.status = co_await std::move(call);
    const std::optional<size_t> set_index = report.status ? report.status->GetSetIndex() : std::nullopt;
    if (set_index && *set_index < session_.cluster.GetSetCount())
      session_.cluster.GetSet(*set_index).MergeStatus(*report.status);
  }

  Session& session_;
  ServerAddresses addresses_;
  ClusterReports reports_;
  std::map<size_t, ServerReport> spares_;  // By server index.
  TaskGroup calls_{session_.scheduler};
};

}  // namespace

Task<ClusterReports> GetClusterReports(Session& session, ServerAddresses addresses) {
  ReportCollector collector(session, std::move(addresses));
  co_return co_await collector.Collect();
}

Task<std::vector<ServerReport>> GetServerStatuses(Session& session) {
  co_return (co_await GetClusterReports(session)).members;
}

}  // namespace mendfs
