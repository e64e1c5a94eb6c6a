#include "rpc/rpc_server.h"

namespace mendfs {

class RpcServer::Endpoint final : public ConnectionHandler {
 public:
  Endpoint(RpcServer& server, ConnectionId id, std::unique_ptr<Connection> connection)
      : server_(server), id_(id), connection_(std::move(connection)) {
    connection_->SetHandler(*this);
  }

  void Send(const Fragments& message) { connection_->Send(message); }

 private:
  void HandleMessage(Buffer message) override {
    if (Result<RequestEnvelope> envelope = DecodeRequest(message)) {
      server_.handle_request_({id_, envelope->id, connection_->GetRemoteRole()},
                              std::move(envelope->request));
    } else {
      const RequestId request_id = OpenMessage(message).DecodeNext<RequestId>().value_or(kUnsolicitedId);
      Send(EncodeMessage(ReplyHeader{.id = request_id, .status = Status::kMalformed}));
    }
  }

  void HandleClose(const Error& /*error*/) override {
    const ConnectionId id = id_;  // The erasure destroys this object.
    server_.endpoints_.erase(id);
  }

  RpcServer& server_;
  ConnectionId id_;
  std::unique_ptr<Connection> connection_;
};

RpcServer::RpcServer(RequestHandler handle_request) : handle_request_(std::move(handle_request)) {}

RpcServer::~RpcServer() = default;

Result<> RpcServer::Listen(Network& network, const std::string& address) {
  ASSIGN_OR_RETURN(listener_, network.Listen(address, [this](std::unique_ptr<Connection> connection) {
    const ConnectionId id = ++last_connection_id_;
    endpoints_.emplace(id, std::make_unique<Endpoint>(*this, id, std::move(connection)));
  }));
  return {};
}

void RpcServer::Send(ConnectionId connection_id, const Fragments& message) {
  if (const auto endpoint = endpoints_.find(connection_id); endpoint != endpoints_.end())
    endpoint->second->Send(message);
}

}  // namespace mendfs
