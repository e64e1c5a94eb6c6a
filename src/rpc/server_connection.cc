#include "rpc/server_connection.h"

#include <absl/cleanup/cleanup.h>

#include "rpc/cluster_client.h"
#include "rpc/map_refresher.h"

namespace mendfs {

ServerConnection::ServerConnection(ClusterClient& cluster, size_t server_index, std::string address)
    : cluster_(cluster),
      server_index_(server_index),
      address_(std::move(address)),
      reply_arrived_(cluster.scheduler) {}

Task<Result<Buffer>> ServerConnection::Exchange(Request request, Duration timeout) {
  const TimePoint deadline = cluster_.scheduler.GetTime() + timeout;
  if (connection_ == nullptr) {
    connection_ = cluster_.network.Connect(
        address_, cluster_.map.MakeServerIdentity(server_index_, cluster_.timing.lease_duration), *this);
  }
  const RequestId id = ++last_request_id_;
  std::optional<Result<Buffer>>& reply = replies_[id];
  const absl::Cleanup erase_reply = [this, id] { replies_.erase(id); };
  connection_->Send(cluster_.EncodeRequest(id, request));
  while (!reply) {
    if (!co_await reply_arrived_.Wait(deadline) && !reply)
      HandleClose({ETIMEDOUT, "the server does not answer"});
  }
  co_return std::move(*reply);
}

void ServerConnection::HandleMessage(Buffer message) {
  Decoder decoder = OpenMessage(message);
  const Result<ReplyHeader> header = DecodeReplyHeader(decoder, cluster_.network);
  if (!header) {
    HandleClose(header.error());
    return;
  }
  cluster_.GetMapRefresher().HandleReply(header->extension, {server_index_, address_});
  const auto reply = replies_.find(header->id);
  if (reply == replies_.end()) return;
  if (header->status == Status::kOk) {
    reply->second = std::move(message);
  } else if (header->status == Status::kForbidden) {
    reply->second = MakeError(EACCES, "the request needs the admin key");
  } else if (header->status == Status::kUnknownRequest) {
    reply->second =
        MakeError(ENOSYS, "server {} runs an older release, which lacks the request", server_index_);
  } else {
    reply->second = MakeError(EAGAIN, "server {} refuses the request in its present role", server_index_);
  }
  reply_arrived_.NotifyAll();
}

void ServerConnection::HandleClose(const Error& error) {
  for (auto& [id, reply] : replies_) {
    if (!reply) reply = tl::unexpected(error);
  }
  reply_arrived_.NotifyAll();
  connection_.reset();
}

}  // namespace mendfs
