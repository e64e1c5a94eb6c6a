// Calls to one server in whatever role it has: a member of any set, a spare or a retired member. Votes never
// travel this way.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/network.h"
#include "protocol/reply_rules.h"
#include "rpc/envelope.h"

namespace mendfs {

class ClusterClient;

class ServerConnection final : private ConnectionHandler {
 public:
  ServerConnection(ClusterClient& cluster, size_t server_index, std::string address);

  // Connects on demand. A timeout closes the connection, which fails the other calls too.
  template <typename RequestType>
  Task<Result<typename RequestType::Reply>> Call(RequestType request, Duration timeout) {
    CO_ASSIGN_OR_RETURN(const Buffer message, co_await Exchange(std::move(request), timeout));
    Decoder decoder = OpenMessage(message);
    std::ignore = decoder.DecodeNext<ReplyHeader>();
    auto reply = decoder.DecodeNext<typename RequestType::Reply>();
    if (reply && !IsWellFormedReply(std::type_identity<RequestType>(), *reply))
      co_return MakeError(EBADMSG, "the server sent a malformed reply");
    co_return reply;
  }

  const std::string& GetAddress() const { return address_; }

 private:
  // Returns a reply whose status is kOk.
  Task<Result<Buffer>> Exchange(Request request, Duration timeout);
  void HandleMessage(Buffer message) override;
  void HandleClose(const Error& error) override;

  ClusterClient& cluster_;
  size_t server_index_;
  std::string address_;
  RequestId last_request_id_ = kPingId;
  std::map<RequestId, std::optional<Result<Buffer>>> replies_;  // Of the calls that wait.
  Signal reply_arrived_;
  std::unique_ptr<Connection> connection_;
};

}  // namespace mendfs
