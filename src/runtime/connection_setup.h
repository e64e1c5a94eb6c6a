// From an address or an accepted socket to an authenticated byte stream.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <string>

#include "base/network.h"
#include "base/task.h"
#include "runtime/byte_stream.h"
#include "runtime/transport_context.h"

namespace mendfs {

using Tcp = asio::ip::tcp;

struct AuthenticatedSocket {
  Tcp::socket socket;
  std::unique_ptr<ByteStream> stream;
  Role role = Role::kClient;
  RemoteEnd remote_end;
};

struct ConnectOptions {
  bool uses_small_packets = false;
  int* descriptor = nullptr;  // If set, receives that of each socket as soon as it starts to connect.
  size_t* queue_notice_count = nullptr;  // If set, counts each kQueueNotice.
};

// Both fail with ETIMEDOUT after NetworkOptions::setup_timeout without a kQueueNotice, and as
// CheckIdentity does.
Task<Result<AuthenticatedSocket>> ConnectAndAuthenticate(TransportContext& context, std::string address,
                                                         ServerIdentity expected,
                                                         ConnectOptions options = {});
// Calls `set_queued` before and after the wait in the queue of handshakes.
Task<Result<AuthenticatedSocket>> AuthenticateAccepted(TransportContext& context, Tcp::socket socket,
                                                       ServerIdentity identity,
                                                       std::function<void(bool is_queued)> set_queued);

// Returns a listening, non-blocking socket.
Result<Tcp::acceptor> OpenAcceptor(TransportContext& context, const std::string& address);
Task<Result<>> WaitForPendingConnection(TransportContext& context, Tcp::acceptor& acceptor);

}  // namespace mendfs
