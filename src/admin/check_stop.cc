#include "admin/check_stop.h"

#include <algorithm>
#include <deque>

#include "admin/heal_summary.h"
#include "base/task_group.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

tl::unexpected<Error> MakeRefusal(const HealSummary& summary, size_t member_index, std::string_view reason) {
  return MakeError(EBUSY, "set {} needs server {}, because {}", member_index / kReplicaCount,
                   summary.servers[member_index].server_index, reason);
}

Result<> CheckPeersServe(const HealSummary& summary, size_t member_index) {
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    const ServerBacklog& peer = summary.servers[index];
    if (!peer.IsVoting()) return MakeRefusal(summary, member_index, peer.DescribeState());
    if (peer.probe_error) return MakeRefusal(summary, member_index, peer.DescribeProbeError());
    if (peer.status->lost_key_count > 0) return MakeRefusal(summary, member_index, peer.DescribeLostKeys());
    if (peer.status->is_full) {
      return MakeRefusal(summary, member_index,
                         fmt::format("the disk of server {} is full", peer.server_index));
    }
  }
  return {};
}

// `earlier` precedes the other evidence, and `later` follows it.
Result<> CheckFinalState(const HealSummary& earlier, const HealSummary& later, size_t member_index) {
  RETURN_IF_ERROR(CheckPeersServe(later, member_index));
  for (const size_t index : GetPeerServerIndexes(member_index)) {
    const ServerBacklog& peer = later.servers[index];
    if (peer.client_failure) return MakeRefusal(later, member_index, peer.DescribeClientFailure(index));
    if (!GetStatusPair(earlier, later, index)) {
      return MakeRefusal(later, member_index,
                         fmt::format("server {} has restarted during the check", peer.server_index));
    }
  }
  return {};
}

// Gathers the evidence for the stop of one server.
class StopCheck {
 public:
  StopCheck(Session& session, const HealSummary& summary, size_t member_index, Duration repair_timeout)
      : set_(session.cluster.GetSet(member_index / kReplicaCount)),
        summary_(summary),
        member_index_(member_index),
        repair_timeout_(repair_timeout) {}

  Task<Result<>> Run() {
    TaskGroup steps(scheduler_);
    // The server itself may be the only one that some client still reaches.
    if (summary_.servers[member_index_].IsVoting()) steps.Spawn(SurveyClients(member_index_));
    for (const size_t index : peer_indexes_) steps.Spawn(SurveyClients(index));
    steps.Spawn(WaitForCopies());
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
        summary_, member_index_,
        fmt::format("server {} has not surveyed its clients", summary_.servers[index].server_index));
  }

  Task<Result<>> ProbeDisk(size_t index) {
    const Timing& timing = set_.GetTiming();
    const TimePoint deadline = scheduler_.GetTime() + timing.disk_stall_timeout + timing.round_timeout;
    const Outcome<ServerStatus> status =
        co_await CallReplica(set_, index % kReplicaCount, ProbeDiskRequest{}, deadline);
    if (!status) {
      co_return MakeRefusal(
          summary_, member_index_,
          fmt::format("server {} has not confirmed a disk write", summary_.servers[index].server_index));
    }
    const ServerBacklog peer{{.status = *status, .server_index = summary_.servers[index].server_index}};
    if (!peer.IsVoting()) co_return MakeRefusal(summary_, member_index_, peer.DescribeState());
    co_return {};
  }

  // A backlog is never empty under load, so barriers decide.
  Task<Result<>> WaitForCopies() {
    const TimePoint deadline = scheduler_.GetTime() + repair_timeout_;
    // Every acknowledged record is on one of the peers, so they need only each other.
    TaskGroup barriers(scheduler_);
    for (const size_t index : peer_indexes_)
      barriers.Spawn(PassBarrier(index, {HealStage::kRecords, member_index_ % kReplicaCount}, deadline));
    CO_RETURN_IF_ERROR(co_await barriers.Join());
    // The other peer may be copying blobs for days, after a rebuild.
    const auto get_missing_blobs = [&](size_t index) {
      const ServerStatus& status = *summary_.servers[index].status;
      return std::pair(status.missing_blob_age_nanoseconds.value_or(INT64_MAX), status.audit_bytes);
    };
    co_return co_await PassBarrier(std::ranges::min(peer_indexes_, {}, get_missing_blobs),
                                   {HealStage::kBlobs}, deadline);
  }

  Task<Result<>> PassBarrier(size_t index, HealBarrierRequest request, TimePoint deadline) {
    while (!co_await CallReplica(set_, index % kReplicaCount, request, deadline)) {
      if (scheduler_.GetTime() >= deadline) {
        co_return MakeError(EBUSY, "set {} is still being repaired after {} s; see `mendfs heal status`",
                            member_index_ / kReplicaCount, repair_timeout_ / 1s);
      }
      co_await scheduler_.Sleep(set_.GetTiming().digest_interval / 2);
    }
    co_return {};
  }

  ReplicaSet& set_;
  Scheduler& scheduler_ = set_.GetCluster().scheduler;
  const HealSummary& summary_;
  size_t member_index_;
  std::array<size_t, 2> peer_indexes_ = GetPeerServerIndexes(member_index_);
  Duration repair_timeout_;
};

}  // namespace

Task<Result<>> CheckStop(Session& admin_session, Session& client_session, std::set<size_t> server_indexes,
                         Duration repair_timeout) {
  CO_ASSIGN_OR_RETURN(const HealSummary admin_summary, co_await FetchHealSummary(admin_session));
  CO_ASSIGN_OR_RETURN(const HealSummary earlier, co_await FetchHealSummary(client_session));
  // No set needs a spare or a retired server.
  std::set<size_t> member_indexes;
  for (size_t index = 0; index < earlier.servers.size(); ++index) {
    if (server_indexes.contains(earlier.servers[index].server_index)) member_indexes.insert(index);
  }
  for (const size_t index : member_indexes) {
    for (const size_t peer_index : GetPeerServerIndexes(index)) {
      if (member_indexes.contains(peer_index)) {
        co_return MakeError(EBUSY, "servers {} and {} are both in set {}",
                            earlier.servers[index].server_index, earlier.servers[peer_index].server_index,
                            index / kReplicaCount);
      }
    }
    CO_RETURN_IF_ERROR(CheckPeersServe(earlier, index));
    CO_RETURN_IF_ERROR(CheckPeersServe(admin_summary, index));
  }
  std::deque<StopCheck> checks;
  TaskGroup tasks(admin_session.scheduler);
  for (const size_t index : member_indexes)
    tasks.Spawn(checks.emplace_back(admin_session, earlier, index, repair_timeout).Run());
  Result<> result = co_await tasks.Join();
  CO_ASSIGN_OR_RETURN(const HealSummary later, co_await FetchHealSummary(client_session));
  for (const size_t index : member_indexes) CO_RETURN_IF_ERROR(CheckFinalState(earlier, later, index));
  co_return result;
}

}  // namespace mendfs
