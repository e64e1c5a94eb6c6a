#include "client/server_probe.h"

#include "rpc/call.h"

namespace mendfs {
namespace {

Task<bool> SendProbe(ReplicaSet& set, size_t replica_index, size_t padding_bytes) {
  const TimePoint deadline = set.GetCluster().scheduler.GetTime() + set.GetTiming().round_timeout;
  const Outcome<std::string> reply =
      co_await CallReplica(set, replica_index, ProbeRequest{std::string(padding_bytes, '\0')}, deadline);
  co_return reply || reply.error() != Status::kUnreachable;
}

}  // namespace

Task<Result<>> ProbeServer(ReplicaSet& set, size_t replica_index) {
  if (!co_await SendProbe(set, replica_index, 0))
    co_return tl::unexpected(GetUnreachableCause(set.GetChannel(replica_index)));
  if (!co_await SendProbe(set, replica_index, kProbeBytes))
    co_return MakeError(EMSGSIZE, "small messages get a reply, but one of {} bytes does not", kProbeBytes);
  co_return {};
}

Error GetUnreachableCause(const Channel& channel) {
  const Error& error = channel.GetLastError();
  return error.code != 0 ? error : Error{ETIMEDOUT, "the server does not answer"};
}

}  // namespace mendfs
