#include "rpc/rpc_server.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// The memory that a request can hold while it waits. Requests that never wait are never refused.
size_t EstimateRequestBytes(const Request& request, size_t message_bytes) {
  constexpr size_t kCoroutineBytes = 4096;
  constexpr size_t kTypicalRowBytes = 256;
  if (std::holds_alternative<PingRequest>(request) || std::holds_alternative<RenewLockRequest>(request) ||
      std::holds_alternative<AnnounceChannelRequest>(request) ||
      std::holds_alternative<CancelRequest>(request) || std::holds_alternative<StatusRequest>(request)) {
    return 0;
  }
  size_t reply_bytes = 0;
  if (const auto* scan = std::get_if<ScanRequest>(&request)) {
    reply_bytes = kTypicalRowBytes * std::min<size_t>(scan->row_limit, kMaxBatchCount);
  } else if (const auto* read = std::get_if<ReadBlobsRequest>(&request)) {
    reply_bytes = read->CountReplyBytes();
  }
  return kCoroutineBytes + message_bytes + std::min(reply_bytes, kMaxBatchBytes);
}

}  // namespace

class RpcServer::Endpoint final : public ConnectionHandler {
 public:
  Endpoint(RpcServer& server, ConnectionId id, std::unique_ptr<Connection> connection)
      : server_(server), id_(id), connection_(std::move(connection)) {
    connection_->SetHandler(*this);
  }

  void Send(const Fragments& message) { connection_->Send(message); }

  size_t reserved_bytes = 0;
  absl::flat_hash_map<RequestId, bool> is_cancelled_by_id;  // The running reads of blobs.

 private:
  void HandleMessage(Buffer message) override {
    if (Result<RequestEnvelope> envelope = DecodeRequest(message)) {
      const Caller caller{id_, envelope->id, connection_->GetRemoteRole(),
                          EstimateRequestBytes(envelope->request, message.GetSize()),
                          std::holds_alternative<ReadBlobsRequest>(envelope->request)};
      if (caller.is_cancellable) is_cancelled_by_id.emplace(caller.request_id, false);
      reserved_bytes += caller.reserved_bytes;
      server_.reserved_bytes_ += caller.reserved_bytes;
      server_.handle_request_(caller, std::move(envelope->request));
    } else if (Decoder decoder = OpenMessage(message); decoder.FindInputError() != nullptr) {
      HandleClose(*decoder.FindInputError());
    } else {
      const RequestId request_id = decoder.DecodeNext<RequestId>().value_or(kUnsolicitedId);
      Send(EncodeMessage(ReplyHeader{.id = request_id, .status = Status::kMalformed}));
    }
  }

  void HandleClose(const Error& error) override {
    server_.corruptions_.RecordClose(connection_->GetRemoteAddress(), error);
    const ConnectionId id = id_;  // The erasure destroys this object.
    server_.endpoints_.erase(id);
  }

  RpcServer& server_;
  ConnectionId id_;
  std::unique_ptr<Connection> connection_;
};

RpcServer::RpcServer(RequestHandler handle_request) : handle_request_(std::move(handle_request)) {}

RpcServer::~RpcServer() = default;

Result<> RpcServer::Listen(Network& network, const std::string& address, const ServerIdentity& identity) {
  ASSIGN_OR_RETURN(listener_,
                   network.Listen(address, identity, [this](std::unique_ptr<Connection> connection) {
                     const ConnectionId id = ++last_connection_id_;
                     endpoints_.emplace(id, std::make_unique<Endpoint>(*this, id, std::move(connection)));
                   }));
  return {};
}

bool RpcServer::HasCapacity(const Caller& caller) const {
  if (caller.reserved_bytes == 0 || reserved_bytes_ <= kMaxReservedBytesPerConnection) return true;
  // The last quarter is divided equally, so that a few connections cannot get all others refused.
  constexpr size_t kDividedBytes = kMaxReservedBytes / 4;
  const size_t max_bytes = reserved_bytes_ <= kMaxReservedBytes - kDividedBytes
                               ? kMaxReservedBytesPerConnection
                               : kDividedBytes / endpoints_.size() + caller.reserved_bytes;
  return reserved_bytes_ <= kMaxReservedBytes &&
         endpoints_.at(caller.connection_id)->reserved_bytes <= max_bytes;
}

void RpcServer::FinishRequest(const Caller& caller) {
  reserved_bytes_ -= caller.reserved_bytes;
  const auto endpoint = endpoints_.find(caller.connection_id);
  if (endpoint == endpoints_.end()) return;
  endpoint->second->reserved_bytes -= caller.reserved_bytes;
  if (caller.is_cancellable) endpoint->second->is_cancelled_by_id.erase(caller.request_id);
}

void RpcServer::CancelRead(ConnectionId connection_id, RequestId request_id) {
  const auto endpoint = endpoints_.find(connection_id);
  if (endpoint == endpoints_.end() || !endpoint->second->is_cancelled_by_id.contains(request_id)) return;
  CountBranch("running read cancelled");
  endpoint->second->is_cancelled_by_id[request_id] = true;
}

bool RpcServer::IsAbandoned(const Caller& caller) const {
  const auto endpoint = endpoints_.find(caller.connection_id);
  if (endpoint == endpoints_.end()) return true;
  const auto request = endpoint->second->is_cancelled_by_id.find(caller.request_id);
  return request != endpoint->second->is_cancelled_by_id.end() && request->second;
}

void RpcServer::Close(ConnectionId connection_id) { endpoints_.erase(connection_id); }

void RpcServer::Send(ConnectionId connection_id, const Fragments& message) {
  if (const auto endpoint = endpoints_.find(connection_id); endpoint != endpoints_.end())
    endpoint->second->Send(message);
}

}  // namespace mendfs
