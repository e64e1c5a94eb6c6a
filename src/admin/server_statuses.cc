#include "admin/server_statuses.h"

#include "base/task_group.h"
#include "client/server_probe.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

Task<> AskServer(Session& session, size_t server_index, ServerReport& report) {
  ReplicaSet& set = session.cluster.GetSet(server_index / kReplicaCount);
  const Channel& channel = set.GetChannel(server_index % kReplicaCount);
  const auto request_status = [&] {
    const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.round_timeout / 2;
    return CallReplica(set, server_index % kReplicaCount, StatusRequest{}, deadline);
  };
  Outcome<ServerStatus> status = co_await request_status();
  // A pending DNS lookup says nothing about the server, and neither does a timeout while others report an
  // overload.
  const auto may_answer_later = [&] {
    const int code = channel.GetLastError().code;
    return code == EINPROGRESS || (code == 0 && session.cluster.peak_delay.Get() > Duration());
  };
  for (Retry retry(session.cluster, session.cluster.timing.quorum_timeout); !status && may_answer_later();) {
    if (!co_await retry.BackOff()) break;
    status = co_await request_status();
  }
  report.address = channel.GetAddress();
  if (status) {
    if (status->state == ReplicaState::kVoting) set.MergeMembership(status->membership);
    report.status = std::move(*status);
  } else {
    report.status = tl::unexpected(GetUnreachableCause(channel));
  }
}

}  // namespace

Task<std::vector<ServerReport>> GetServerStatuses(Session& session) {
  std::vector<ServerReport> reports(session.cluster.GetSetCount() * kReplicaCount);
  TaskGroup calls(session.scheduler);
  for (size_t index = 0; index < reports.size(); ++index)
    calls.Spawn(AskServer(session, index, reports[index]));
  co_await calls.WaitForAll();
  // The replies may have revealed the address of a replaced server.
  for (size_t index = 0; index < reports.size(); ++index) {
    const Channel& channel = session.cluster.GetSet(index / kReplicaCount).GetChannel(index % kReplicaCount);
    if (channel.GetAddress() != reports[index].address)
      calls.Spawn(AskServer(session, index, reports[index]));
  }
  co_await calls.WaitForAll();
  co_return reports;
}

}  // namespace mendfs
