#include "admin/server_statuses.h"

#include "base/task_group.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

Task<> AskServer(Session& session, size_t server_index, ServerReport& report) {
  ReplicaSet& set = session.cluster.GetSet(server_index / kReplicaCount);
  const Channel& channel = set.GetChannel(server_index % kReplicaCount);
  const TimePoint deadline = session.scheduler.GetTime() + session.cluster.timing.round_timeout / 2;
  Outcome<ServerStatus> status =
      co_await CallReplica(set, server_index % kReplicaCount, StatusRequest{}, deadline);
  report.address = channel.GetAddress();
  if (status) {
    if (status->state == ReplicaState::kVoting) set.MergeMembership(status->membership);
    report.status = std::move(*status);
  } else {
    const Error& error = channel.GetLastError();
    report.status = tl::unexpected(error.code != 0 ? error : Error{ETIMEDOUT, "the server does not answer"});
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
