#include "tools/admin/check_stop.h"

#include <algorithm>
#include <deque>
#include <span>

#include "base/task_group.h"
#include "rpc/call.h"
#include "tools/admin/heal_summary.h"

namespace mendfs {
namespace {

// The stop of `server_index` is safe if its set needs neither it nor the member at `member_index`. The two
// differ for a retired server.
struct Stop {
  size_t server_index = 0;
  size_t member_index = 0;
};

tl::unexpected<Error> MakeRefusal(const Stop& stop, std::string_view reason) {
  return MakeError(EBUSY, "set {} needs server {}, because {}", stop.member_index / kReplicaCount,
                   stop.server_index, reason);
}

Result<> CheckPeersServe(const HealSummary& summary, const Stop& stop) {
  for (const size_t index : GetPeerServerIndexes(stop.member_index)) {
    const ServerBacklog& peer = summary.servers[index];
    if (!peer.IsVoting()) return MakeRefusal(stop, peer.DescribeState());
    if (peer.probe_error) return MakeRefusal(stop, peer.DescribeProbeError());
    if (peer.status->lost_key_count > 0) return MakeRefusal(stop, peer.DescribeLostKeys());
    if (peer.status->is_full)
      return MakeRefusal(stop, fmt::format("the disk of server {} is full", peer.server_index));
  }
  return {};
}

// A set needs its retired servers until two of its members hold everything. A server that reports no role
// may have retired from any set that is incomplete.
std::optional<Stop> FindStopOfRetiredServer(const HealSummary& summary, size_t server_index,
                                            size_t set_index) {
  const auto members = std::span(summary.servers).subspan(set_index * kReplicaCount, kReplicaCount);
  const ServerStatus* status = summary.FindStatus(server_index);
  const bool has_role = status != nullptr && (status->member_id || status->state == ReplicaState::kSpare);
  if (has_role ? status->GetSetIndex() != set_index
               : std::ranges::none_of(members, &ServerBacklog::NeedsRepair))
    return std::nullopt;
  const auto least_complete = std::ranges::max_element(members, {}, [](const ServerBacklog& member) {
    return std::tuple(!member.IsVoting(), member.is_behind, member.bytes);
  });
  return Stop{server_index, set_index * kReplicaCount + (least_complete - members.begin())};
}

// Returns at most one stop for each set.
Result<std::vector<Stop>> ListStops(const HealSummary& summary, const std::set<size_t>& server_indexes) {
  std::vector<Stop> stops;
  for (const size_t set_index : summary.ListSetIndexes()) {
    std::optional<Stop> stop;
    for (size_t index = set_index * kReplicaCount; index < (set_index + 1) * kReplicaCount; ++index) {
      const size_t server_index = summary.servers[index].server_index;
      if (!server_indexes.contains(server_index)) continue;
      if (stop) {
        return MakeError(EBUSY, "servers {} and {} are both in set {}", stop->server_index, server_index,
                         set_index);
      }
      stop = {server_index, index};
    }
    for (const size_t server_index : server_indexes) {
      if (!stop && !summary.FindMemberIndex(server_index))
        stop = FindStopOfRetiredServer(summary, server_index, set_index);
    }
    if (stop) stops.push_back(*stop);
  }
  return stops;
}

// `earlier` precedes the other evidence, and `later` follows it.
Result<> CheckFinalState(const HealSummary& earlier, const HealSummary& later, const Stop& stop) {
  RETURN_IF_ERROR(CheckPeersServe(later, stop));
  for (const size_t index : GetPeerServerIndexes(stop.member_index)) {
    const ServerBacklog& peer = later.servers[index];
    if (peer.client_failure) return MakeRefusal(stop, peer.DescribeClientFailure(index));
    if (!GetStatusPair(earlier, later, index))
      return MakeRefusal(stop, fmt::format("server {} has restarted during the check", peer.server_index));
  }
  return {};
}

// Gathers the evidence for the stop of one server.
class StopCheck {
 public:
  StopCheck(Session& session, const HealSummary& summary, Stop stop, Duration repair_timeout)
      : set_(session.cluster.GetSet(stop.member_index / kReplicaCount)),
        summary_(summary),
        stop_(stop),
        repair_timeout_(repair_timeout) {}

  Task<Result<>> Run() {
    TaskGroup steps(scheduler_);
    // The server itself may be the only one that some client still reaches.
    if (summary_.servers[stop_.member_index].IsVoting()) steps.Spawn(SurveyClients(stop_.member_index));
    for (const size_t index : peer_indexes_) steps.Spawn(SurveyClients(index));
    steps.Spawn(WaitUntilPeersHoldAll(set_, summary_, stop_.member_index, repair_timeout_));
    Result<> result = co_await steps.Join();
    // A stalled disk is the more useful reason, because it also blocks the barriers.
    for (const size_t index : peer_indexes_) steps.Spawn(ProbeDisk(index));
    CO_RETURN_IF_ERROR(co_await steps.Join());
    co_return result;
  }

 private:
  Task<Result<>> SurveyClients(size_t index) {
    const TimePoint deadline = scheduler_.GetTime() + 2 * set_.GetTiming().quorum_timeout;
    const Outcome<EmptyReply> outcome =
        co_await CallReplica(set_, index % kReplicaCount, SurveyClientsRequest{}, deadline);
    if (outcome) co_return {};
    if (outcome.error() == Status::kForbidden) co_return MakeError(EACCES, "check-stop needs the admin key");
    co_return MakeRefusal(
        stop_, fmt::format("server {} has not surveyed its clients", summary_.servers[index].server_index));
  }

  Task<Result<>> ProbeDisk(size_t index) {
    const Timing& timing = set_.GetTiming();
    const TimePoint deadline = scheduler_.GetTime() + timing.disk_stall_timeout + timing.round_timeout;
    const Outcome<ServerStatus> status =
        co_await CallReplica(set_, index % kReplicaCount, ProbeDiskRequest{}, deadline);
    if (!status) {
      co_return MakeRefusal(stop_, fmt::format("server {} has not confirmed a disk write",
                                               summary_.servers[index].server_index));
    }
    const ServerBacklog peer{{.status = *status, .server_index = summary_.servers[index].server_index}};
    if (!peer.IsVoting()) co_return MakeRefusal(stop_, peer.DescribeState());
    co_return {};
  }

  ReplicaSet& set_;
  Scheduler& scheduler_ = set_.GetCluster().scheduler;
  const HealSummary& summary_;
  Stop stop_;
  std::array<size_t, 2> peer_indexes_ = GetPeerServerIndexes(stop_.member_index);
  Duration repair_timeout_;
};

}  // namespace

// A backlog is never empty under load, so barriers decide.
Task<Result<>> WaitUntilPeersHoldAll(ReplicaSet& set, const HealSummary& summary, size_t member_index,
                                     Duration timeout) {
  Scheduler& scheduler = set.GetCluster().scheduler;
  const TimePoint deadline = scheduler.GetTime() + timeout;
  const auto pass_barrier = [&](size_t index, HealBarrierRequest request) -> Task<Result<>> {
    while (!co_await CallReplica(set, index % kReplicaCount, request, deadline)) {
      if (scheduler.GetTime() >= deadline) {
        co_return MakeError(EBUSY, "set {} is still being repaired after {} s; see `mendfs heal status`",
                            member_index / kReplicaCount, timeout / 1s);
      }
      co_await scheduler.Sleep(set.GetTiming().digest_interval / 2);
    }
    co_return {};
  };
  // Every acknowledged record is on one of the peers, so they need only each other.
  const std::array<size_t, 2> peer_indexes = GetPeerServerIndexes(member_index);
  TaskGroup barriers(scheduler);
  for (const size_t index : peer_indexes)
    barriers.Spawn(pass_barrier(index, {HealStage::kRecords, member_index % kReplicaCount}));
  CO_RETURN_IF_ERROR(co_await barriers.Join());
  // The other peer may be copying blobs for days, after a rebuild.
  const auto get_missing_blobs = [&](size_t index) {
    const ServerStatus& status = *summary.servers[index].status;
    return std::pair(status.missing_blob_age_nanoseconds.value_or(INT64_MAX), status.audit_bytes);
  };
  co_return co_await pass_barrier(std::ranges::min(peer_indexes, {}, get_missing_blobs), {HealStage::kBlobs});
}

Task<Result<>> CheckStop(Session& admin_session, Session& client_session, std::set<size_t> server_indexes,
                         Duration repair_timeout) {
  CO_ASSIGN_OR_RETURN(const HealSummary admin_summary, co_await FetchHealSummary(admin_session));
  CO_ASSIGN_OR_RETURN(const HealSummary earlier, co_await FetchHealSummary(client_session));
  CO_ASSIGN_OR_RETURN(const std::vector<Stop> stops, ListStops(earlier, server_indexes));
  if (admin_summary.sets.size() != earlier.sets.size())
    co_return MakeError(EAGAIN, "a set has been added during the check; try again");
  for (const Stop& stop : stops) {
    CO_RETURN_IF_ERROR(CheckPeersServe(earlier, stop));
    CO_RETURN_IF_ERROR(CheckPeersServe(admin_summary, stop));
  }
  std::deque<StopCheck> checks;
  TaskGroup tasks(admin_session.scheduler);
  for (const Stop& stop : stops)
    tasks.Spawn(checks.emplace_back(admin_session, earlier, stop, repair_timeout).Run());
  Result<> result = co_await tasks.Join();
  CO_ASSIGN_OR_RETURN(const HealSummary later, co_await FetchHealSummary(client_session));
  for (const Stop& stop : stops) CO_RETURN_IF_ERROR(CheckFinalState(earlier, later, stop));
  co_return result;
}

}  // namespace mendfs
