#include "client/health/server_probe.h"

#include "rpc/call.h"

namespace mendfs {
namespace {

Task<bool> SendProbe(ReplicaSet& set, size_t replica_index, size_t padding_bytes) {
  const TimePoint deadline = set.GetCluster().scheduler.GetTime() + set.GetTiming().round_timeout;
  const Outcome<std::string> reply =
      co_await CallReplica(set, replica_index, ProbeRequest{std::string(padding_bytes, '\0')}, deadline);
  co_return reply || reply.error() != Status::kUnreachable;
}

// A connection for one large probe, where the channel would send it in small packets.
class ProbeConnection final : public ConnectionHandler {
 public:
  ProbeConnection(ReplicaSet& set, size_t replica_index)
      : cluster_(set.GetCluster()),
        connection_(cluster_.network.Connect(set.GetChannel(replica_index).GetAddress(),
                                             set.MakeIdentity(replica_index), *this)) {}

  Task<bool> SendLargeProbe() {
    connection_->Send(EncodeRequest(kPingId, ProbeRequest{std::string(kProbeBytes, '\0')}));
    // On a saturated link the probe is slow, but its bytes keep moving.
    uint64_t byte_count = 0;
    while (!has_reply_) {
      co_await finished_.Wait(cluster_.scheduler.GetTime() + cluster_.timing.round_timeout / 2);
      if (has_reply_) break;
      const uint64_t previous_count = std::exchange(byte_count, connection_->GetProgress().transferred_bytes);
      if (byte_count == previous_count) co_return false;
    }
    co_return has_reply_.value_or(false);
  }

 private:
  void HandleMessage(Buffer /*message*/) override { Finish(true); }
  void HandleClose(const Error& /*error*/) override { Finish(false); }
  void Finish(bool has_reply) {
    has_reply_ = has_reply_.value_or(has_reply);
    finished_.NotifyAll();
  }

  ClusterClient& cluster_;
  std::optional<bool> has_reply_;
  Signal finished_{cluster_.scheduler};
  std::unique_ptr<Connection> connection_;
};

Task<bool> SendLargeProbe(ReplicaSet& set, size_t replica_index) {
  if (!set.GetChannel(replica_index).GetBulkConnection().UsesSmallPackets())
    co_return co_await SendProbe(set, replica_index, kProbeBytes);
  ProbeConnection connection(set, replica_index);
  co_return co_await connection.SendLargeProbe();
}

}  // namespace

Task<Result<>> ProbeWithSmallMessage(ReplicaSet& set, size_t replica_index) {
  if (co_await SendProbe(set, replica_index, 0)) co_return {};
  co_return tl::unexpected(GetUnreachableCause(set.GetChannel(replica_index)));
}

Task<Result<>> ProbeServer(ReplicaSet& set, size_t replica_index) {
  CO_RETURN_IF_ERROR(co_await ProbeWithSmallMessage(set, replica_index));
  const bool has_reply = co_await SendLargeProbe(set, replica_index);
  set.GetChannel(replica_index).GetBulkConnection().SetNeedsSmallPackets(!has_reply);
  if (has_reply) co_return {};
  if (!co_await SendProbe(set, replica_index, kProbeBytes))
    co_return MakeError(ECOMM, "small messages get a reply, but one of {} bytes does not", kProbeBytes);
  co_return MakeError(kNeedsSmallPacketsCode,
                      "small messages get a reply, but one of {} bytes needs packets of a reduced size",
                      kProbeBytes);
}

Error GetUnreachableCause(const Channel& channel) {
  const Error& error = channel.GetLastError();
  return error.code != 0 ? error : Error{ETIMEDOUT, "the server does not answer"};
}

}  // namespace mendfs
