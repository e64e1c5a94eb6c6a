#include "rpc/rpc_server.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>

#include "base/test_hooks.h"
#include "rpc/traffic_class.h"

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

// `mendfs top` and the monitor would otherwise list themselves.
bool IsMonitoringRequest(const Request& request) {
  return std::holds_alternative<PingRequest>(request) || std::holds_alternative<StatusRequest>(request) ||
         std::holds_alternative<AnnounceChannelRequest>(request) ||
         std::holds_alternative<GetHostTrafficRequest>(request) ||
         std::holds_alternative<DescribeHostsRequest>(request);
}

}  // namespace

class RpcServer::Endpoint final : public ConnectionHandler {
 public:
  Endpoint(RpcServer& server, ConnectionId id, std::unique_ptr<Connection> connection)
      : remote_end(connection->GetRemoteEnd()), server_(server), id_(id), connection_(std::move(connection)) {
    connection_->SetHandler(*this);
    if (remote_end.uses_second_key) ++server_.second_key_connection_count_;
    if (connection_->GetRemoteRole() == Role::kClient)
      traffic = &server_.host_traffic_.AddConnection(remote_end.program, connection_->GetRemoteAddress());
  }

  ~Endpoint() override {
    if (remote_end.uses_second_key) --server_.second_key_connection_count_;
    if (traffic != nullptr) server_.host_traffic_.RemoveConnection(remote_end.program);
  }

  bool IsOutdated() const {
    return remote_end.program.max_feature_level < server_.network_->feature_levels.Get().required &&
           IsEnabled(SafetyRule::kOutdatedCallerIsRefused);
  }

  // The level may have risen since the request arrived.
  void Send(const Fragments& message) {
    if (IsOutdated()) {
      RefuseOutdatedCaller();
    } else {
      connection_->Send(message);
    }
  }

  const RemoteEnd remote_end;
  HostTraffic* traffic = nullptr;  // Null with the admin key.
  size_t reserved_bytes = 0;
  absl::flat_hash_map<RequestId, bool> is_cancelled_by_id;  // The running reads of blobs.

 private:
  void HandleMessage(Buffer message) override {
    if (IsOutdated()) {
      RefuseOutdatedCaller();
    } else if (Result<RequestEnvelope> envelope = DecodeRequest(message)) {
      if (!AdmitFeatureLevels(*envelope)) return;
      const Caller caller{id_,
                          envelope->id,
                          connection_->GetRemoteRole(),
                          EstimateRequestBytes(envelope->request, message.GetSize()),
                          std::holds_alternative<ReadBlobsRequest>(envelope->request),
                          traffic != nullptr && !IsMonitoringRequest(envelope->request),
                          Duration::zero(),
                          envelope->extension.GetFlags()};
      if (caller.is_counted) CountRequest(envelope->request, message.GetSize());
      if (caller.is_cancellable) is_cancelled_by_id.emplace(caller.request_id, false);
      reserved_bytes += caller.reserved_bytes;
      server_.reserved_bytes_ += caller.reserved_bytes;
      server_.handle_request_(caller, std::move(envelope->request));
    } else if (Decoder decoder = OpenMessage(message); decoder.FindInputError() != nullptr) {
      HandleClose(*decoder.FindInputError());
    } else {
      const RequestId request_id = decoder.DecodeNext<RequestId>().value_or(kUnsolicitedId);
      if (envelope.error().code == ENOSYS) {
        Refuse(request_id, Status::kUnknownRequest);
      } else {
        Send(EncodeMessage(ReplyHeader{.id = request_id, .status = Status::kMalformed}));
      }
    }
  }

  void CountRequest(const Request& request, size_t message_bytes) const {
    ++traffic->request_count;
    traffic->write_count += std::holds_alternative<AcceptRequest>(request) ? 1 : 0;
    traffic->request_bytes += message_bytes;
  }

  // Learns the levels of the caller, or refuses the request and returns false. Only the admin key can make
  // a level required, because that cannot be undone.
  bool AdmitFeatureLevels(const RequestEnvelope& envelope) {
    Network& network = *server_.network_;
    FeatureLevels levels = envelope.extension.GetLevels();
    if (levels == network.feature_levels.Get()) return true;
    const bool is_client = connection_->GetRemoteRole() != Role::kAdmin;
    if (levels.usable > network.program.max_feature_level) {
      if (!IsEnabled(SafetyRule::kOutdatedServerRefuses)) return true;
      SendOutdatedProgramReply("the server", network.program, levels.usable);
      return false;
    }
    if (is_client && levels.usable > network.feature_levels.Get().required) {
      if (std::holds_alternative<StatusRequest>(envelope.request) ||
          !IsEnabled(SafetyRule::kNewFormatsNeedRequiredLevel))
        return true;
      CountBranch("server has not learned the feature level");
      Refuse(envelope.id, Status::kStarting);
      return false;
    }
    if (is_client) levels.required = 0;
    network.LearnFeatureLevels(levels);
    return true;
  }

  void Refuse(RequestId request_id, Status status) {
    server_.SendReply<EmptyReply>({id_, request_id}, server_.make_header_(), tl::unexpected(status));
  }

  void RefuseOutdatedCaller() {
    SendOutdatedProgramReply("this program", remote_end.program,
                             server_.network_->feature_levels.Get().required);
  }

  // The caller closes the connection.
  void SendOutdatedProgramReply(std::string_view subject, const ProgramInfo& program, FeatureLevel level) {
    CountBranch("outdated program refused");
    connection_->Send(EncodeMessage(
        ReplyHeader{.status = Status::kOutdatedProgram},
        fmt::format(
            "the cluster requires feature level {}, and {} (mendfs {}) supports only level {}; upgrade it",
            level, subject, program.release, program.max_feature_level)));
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

RpcServer::RpcServer(RequestHandler handle_request, std::function<ReplyHeader()> make_header)
    : handle_request_(std::move(handle_request)), make_header_(std::move(make_header)) {}

RpcServer::~RpcServer() = default;

Result<> RpcServer::Listen(Network& network, const std::string& address, const ServerIdentity& identity) {
  network_ = &network;
  ASSIGN_OR_RETURN(listener_,
                   network.Listen(address, identity, [this](std::unique_ptr<Connection> connection) {
                     const ConnectionId id = ++last_connection_id_;
                     endpoints_.emplace(id, std::make_unique<Endpoint>(*this, id, std::move(connection)));
                   }));
  return {};
}

bool RpcServer::IsConnected(const Caller& caller) const {
  const auto endpoint = endpoints_.find(caller.connection_id);
  return endpoint != endpoints_.end() && !endpoint->second->IsOutdated();
}

ServerStatus RpcServer::CompleteStatus(ServerStatus status) const {
  status.program = network_->program;
  status.feature_levels = network_->feature_levels.Get();
  status.second_key_connection_count = second_key_connection_count_;
  return status;
}

ProgramList RpcServer::ListOlderPrograms(const ListOlderProgramsRequest& request) const {
  ProgramList list;
  std::set<std::tuple<std::string_view, uint32_t, std::string_view, FeatureLevel>> listed_processes;
  for (const auto& [id, endpoint] : endpoints_) {
    const ProgramInfo& program = endpoint->remote_end.program;
    if (request.Matches(program) &&
        listed_processes
            .emplace(program.host_name, program.process_id, program.release, program.max_feature_level)
            .second)
      list.programs.push_back(program);
  }
  return list;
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

void RpcServer::SendToCaller(const Caller& caller, const Fragments& message) {
  const auto endpoint = endpoints_.find(caller.connection_id);
  if (endpoint == endpoints_.end()) return;
  if (caller.is_counted) endpoint->second->traffic->reply_bytes += CountBytes(message);
  endpoint->second->Send(message);
}

void RpcServer::Send(ConnectionId connection_id, const Fragments& message) {
  if (const auto endpoint = endpoints_.find(connection_id); endpoint != endpoints_.end())
    endpoint->second->Send(message);
}

}  // namespace mendfs
