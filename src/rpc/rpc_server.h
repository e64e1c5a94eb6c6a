// Accepts connections, decodes their requests and sends replies. It refuses a request if either end does not
// support the feature level of the other.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/network.h"
#include "base/scheduler.h"
#include "rpc/corruption_log.h"
#include "rpc/envelope.h"
#include "rpc/host_traffic_table.h"

namespace mendfs {

using ConnectionId = uint64_t;

struct Caller {
  ConnectionId connection_id = 0;
  RequestId request_id = 0;
  Role role = Role::kClient;
  size_t reserved_bytes = 0;  // Counted against the limits of RpcServer until the reply.
  bool is_cancellable = false;
  bool is_counted = false;  // In the traffic of its host.
  Duration queue_delay{};   // For how long the request has waited to start.
  RequestFlags flags;
};

class RpcServer {
 public:
  using RequestHandler = std::function<void(const Caller& caller, Request request)>;

  // `make_header` is for the refusals of requests that do not reach `handle_request`.
  explicit RpcServer(
      RequestHandler handle_request, std::function<ReplyHeader()> make_header = [] { return ReplyHeader(); });
  ~RpcServer();

  Result<> Listen(Network& network, const std::string& address, const ServerIdentity& identity);

  // False if the requests in flight, on the caller's connection or on all, reserve too much memory.
  bool HasCapacity(const Caller& caller) const;
  uint64_t GetCorruptMessageCount() const { return corruptions_.GetCount(); }
  // False also if the caller no longer supports the required feature level.
  bool IsConnected(const Caller& caller) const;
  ProgramList ListOlderPrograms(const ListOlderProgramsRequest& request) const;
  const HostTrafficTable& GetHostTraffic() const { return host_traffic_; }
  // Affects only a read of blobs that is still running.
  void CancelRead(ConnectionId connection_id, RequestId request_id);
  // The caller has cancelled its read of blobs, or has disconnected.
  bool IsAbandoned(const Caller& caller) const;

  // Must be called once per request. Sends nothing if the caller expects no reply or has disconnected, and
  // kBusy if it has cancelled the request.
  template <typename Reply>
  void SendReply(const Caller& caller, ReplyHeader header, const Outcome<Reply>& outcome) {
    const bool is_abandoned = caller.is_cancellable && IsAbandoned(caller);
    FinishRequest(caller);
    if (caller.request_id == kUnsolicitedId) return;
    header.id = caller.request_id;
    header.status = outcome ? Status::kOk : outcome.error();
    if (is_abandoned) header.status = Status::kBusy;
    header.extension.required_level = network_->feature_levels.Get().required;
    header.extension.usable_level = network_->feature_levels.Get().usable;
    if (header.status != Status::kOk) {
      SendToCaller(caller, EncodeMessage(header));
    } else if constexpr (std::is_same_v<Reply, ServerStatus>) {
      SendToCaller(caller, EncodeMessage(header, CompleteStatus(*outcome)));
    } else {
      SendToCaller(caller, EncodeMessage(header, *outcome));
    }
  }

  void Send(ConnectionId connection_id, const Fragments& message);
  // No further request of the connection is handled. Does nothing if it has closed.
  void Close(ConnectionId connection_id);

 private:
  class Endpoint;

  void FinishRequest(const Caller& caller);
  void SendToCaller(const Caller& caller, const Fragments& message);
  ServerStatus CompleteStatus(ServerStatus status) const;

  RequestHandler handle_request_;
  std::function<ReplyHeader()> make_header_;
  Network* network_ = nullptr;
  CorruptionLog corruptions_;
  size_t reserved_bytes_ = 0;
  uint32_t second_key_connection_count_ = 0;
  ConnectionId last_connection_id_ = 0;
  HostTrafficTable host_traffic_;
  absl::btree_map<ConnectionId, std::unique_ptr<Endpoint>> endpoints_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace mendfs
