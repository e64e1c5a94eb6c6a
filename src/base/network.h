// Authenticated, ordered message connections. TCP and the simulator both implement this interface.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/feature_levels.h"
#include "base/program_info.h"
#include "base/result.h"
#include "base/server_identity.h"

namespace mendfs {

inline constexpr size_t kMaxMessageBytes = size_t{24} << 20U;

// Which key the remote end proved. Servers and administrators hold the admin key; render nodes do not.
enum class Role : uint8_t { kClient, kAdmin };

// What the remote end has proved or stated during the setup of a connection.
struct RemoteEnd {
  ProgramInfo program;
  bool uses_second_key = false;  // See NetworkOptions.
};

// What the transport protocol knows about a connection, below the level of messages.
struct ConnectionProgress {
  uint64_t transferred_bytes = 0;  // Received, or sent and acknowledged. Includes the setup.
  uint64_t undelivered_bytes = 0;  // Queued, or sent and not acknowledged.
  // A packet is in flight, also the one that opens the connection. A host acknowledges packets even if the
  // receiving process is busy or frozen.
  bool awaits_acknowledgment = false;
  bool is_established = false;  // The setup is complete.
  // This process has not yet read input that has arrived, or has not yet begun the handshake.
  bool awaits_this_process = false;
};

// Callbacks run on the scheduler's thread, never inside a call to Network or Connection. A callback may
// destroy the Connection.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  // `message` may share a larger receive buffer, so copy the bytes that are kept for long.
  virtual void HandleMessage(Buffer message) = 0;
  // The last callback. EACCES means that authentication failed; EPROTO, another protocol version;
  // kIdentityMismatchCode, another server than the expected one.
  virtual void HandleClose(const Error& error) = 0;
};

// Destruction closes the connection, discards queued messages and ends the callbacks.
class Connection {
 public:
  virtual ~Connection() = default;
  // Queues one message, the concatenation of `fragments`. The messages of one turn are sent together.
  // Messages queued during connection setup are sent after it. REQUIRES: at most kMaxMessageBytes.
  virtual void Send(std::span<const Buffer> fragments) = 0;
  virtual size_t GetQueuedBytes() const = 0;
  // The bytes that have arrived of the next message.
  virtual size_t GetIncompleteMessageBytes() const = 0;
  // Costs a system call.
  virtual ConnectionProgress GetProgress() const = 0;
  virtual Role GetRemoteRole() const = 0;
  // REQUIRES: the connection was accepted.
  virtual RemoteEnd GetRemoteEnd() const = 0;
  virtual const std::string& GetRemoteAddress() const = 0;
  // Replaces the handler. An accepted connection must get one in the accept callback.
  virtual void SetHandler(ConnectionHandler& handler) = 0;
};

// Destruction stops listening.
class Listener {
 public:
  virtual ~Listener() = default;
};

class Network {
 public:
  using AcceptCallback = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;
  // `address` is HOST:PORT. Returns at once; a failure arrives through HandleClose.
  virtual std::unique_ptr<Connection> Connect(const std::string& address, const ServerIdentity& expected,
                                              ConnectionHandler& handler) = 0;
  // Like Connect, but both ends send packets that fit the smallest usual MTU, where the network has one.
  virtual std::unique_ptr<Connection> ConnectWithSmallPackets(const std::string& address,
                                                              const ServerIdentity& expected,
                                                              ConnectionHandler& handler) {
    return Connect(address, expected, handler);
  }
  // `callback` receives only authenticated connections whose other end expects `identity`.
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address, const ServerIdentity& identity,
                                                   AcceptCallback callback) = 0;

  void LearnFeatureLevels(const FeatureLevels& levels) {
    feature_levels.Merge(levels, program.max_feature_level);
  }

  // Of this process. The greeting of each connection states it.
  ProgramInfo program = GetBuildInfo();
  // Shared by all of its callers and listeners.
  FeatureLevelTracker feature_levels;
};

}  // namespace mendfs
