// Network on TCP, mutually authenticated by TLS 1.3 with pre-shared keys.
#pragma once

#include <memory>
#include <string>

#include "base/network.h"
#include "runtime/event_loop.h"
#include "runtime/network_options.h"

namespace mendfs {

struct TransportContext;

// REQUIRES at destruction: its connections and listeners are destroyed.
class TcpNetwork final : public Network {
 public:
  // REQUIRES: `options` has a key.
  TcpNetwork(EventLoop& loop, NetworkOptions options);
  ~TcpNetwork() override;

  std::unique_ptr<Connection> Connect(const std::string& address, const ServerIdentity& expected,
                                      ConnectionHandler& handler) override;
  std::unique_ptr<Connection> ConnectWithSmallPackets(const std::string& address,
                                                      const ServerIdentity& expected,
                                                      ConnectionHandler& handler) override;
  // Resolves a host name synchronously. `callback` must not destroy the listener.
  Result<std::unique_ptr<Listener>> Listen(const std::string& address, const ServerIdentity& identity,
                                           AcceptCallback callback) override;

 private:
  std::unique_ptr<TransportContext> context_;
};

}  // namespace mendfs
