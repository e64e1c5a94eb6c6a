#include "runtime/tcp_network.h"

#include <fcntl.h>
#include <fmt/ostream.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "runtime/connection_setup.h"
#include "runtime/host_name.h"
#include "runtime/tcp_connection.h"

namespace mendfs {
namespace {

// Further connections wait in the kernel's backlog.
constexpr size_t kMaxUnauthenticatedCount = 4096;
// Of the limit of open files.
constexpr size_t kUnauthenticatedShareDivisor = 8;
// Connections leave this many descriptors to the store, or half of a lower limit.
constexpr size_t kReservedDescriptorCount = 8192;
// While connections wait in the backlog, a handshake whose peer has taken this long gives way to them.
constexpr Duration kMinHandshakeTimeout = 1s;
constexpr int kExpectedDescriptorCount = 16384;
// A connection in the backlog gets no kQueueNotice.
constexpr size_t kMaxAcceptsPerTurn = 128;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kMinWarningInterval = 1s;

// In a process with threads, each doubling of the descriptor table blocks accept for an RCU grace period of
// 10 to 30 ms. Growing the table once, at startup, keeps that out of a reconnect storm.
void GrowDescriptorTable(int descriptor) {
  const int highest_descriptor = std::min<int64_t>(kExpectedDescriptorCount, sysconf(_SC_OPEN_MAX)) - 1;
  const int duplicate = fcntl(descriptor, F_DUPFD_CLOEXEC, highest_descriptor);
  if (duplicate >= 0) close(duplicate);
}

class TcpListener final : public Listener {
 public:
  TcpListener(TransportContext& context, Tcp::acceptor acceptor, ServerIdentity identity,
              Network::AcceptCallback callback)
      : context_(context),
        acceptor_(std::move(acceptor)),
        identity_(std::move(identity)),
        callback_(std::move(callback)),
        handshake_ended_(context.loop) {
    const auto open_file_limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
    descriptor_limit_ = open_file_limit - std::min(kReservedDescriptorCount, open_file_limit / 2);
    max_handshake_count_ =
        std::clamp<size_t>(open_file_limit / kUnauthenticatedShareDivisor, 1, kMaxUnauthenticatedCount);
    scope_.Spawn(AcceptConnections());
  }

 private:
  struct Handshake : AutoUnlinkHook {
    int socket = -1;
    TimePoint start_time;
  };

  Task<> AcceptConnections() {
    while (true) {
      Result<> status = co_await WaitForPendingConnection(context_, acceptor_);
      if (handshake_count_ >= max_handshake_count_) {
        co_await EvictOldestHandshake();
        continue;
      }
      if (status) status = AcceptPendingConnections();
      if (status) continue;
      LogWarning("cannot accept a connection", status.error());  // Usually the limit of open files.
      co_await context_.loop.Sleep(kAcceptRetryDelay);
    }
  }

  // Returns once the handshake is due for eviction, or some handshake has ended.
  Task<> EvictOldestHandshake() {
    if (handshakes_.empty()) {
      co_await handshake_ended_.Wait(context_.loop.GetTime() + kMinHandshakeTimeout);
      co_return;
    }
    const Handshake& oldest = handshakes_.front();
    const TimePoint deadline = oldest.start_time + kMinHandshakeTimeout;
    const bool is_overdue = context_.loop.GetTime() >= deadline;
    if (is_overdue) shutdown(oldest.socket, SHUT_RDWR);
    co_await handshake_ended_.Wait(is_overdue ? kNoDeadline : deadline);
  }

  Result<> AcceptPendingConnections() {
    for (size_t index = 0; index < kMaxAcceptsPerTurn && handshake_count_ < max_handshake_count_; ++index) {
      Tcp::endpoint peer;
      error_code error;
      Tcp::socket socket = acceptor_.accept(peer, error);
      if (error == asio::error::would_block || error == asio::error::connection_aborted) break;
      if (error) return MakeError(error.value());
      // The kernel assigns the lowest free descriptor, so all lower ones are in use.
      if (std::cmp_greater_equal(socket.native_handle(), descriptor_limit_))
        return MakeError(EMFILE, "the descriptors from {} are reserved for the store", descriptor_limit_);
      scope_.Spawn(AuthenticatePeer(std::move(socket), fmt::to_string(fmt::streamed(peer))));
    }
    return {};
  }

  Task<> AuthenticatePeer(Tcp::socket socket, std::string peer_address) {
    Handshake handshake{.socket = socket.native_handle()};
    const auto set_queued = [&](bool is_queued) {
      handshake.unlink();
      handshake.start_time = context_.loop.GetTime();
      if (!is_queued) handshakes_.push_back(handshake);
    };
    set_queued(false);
    ++handshake_count_;
    Result<AuthenticatedSocket> result =
        co_await AuthenticateAccepted(context_, std::move(socket), identity_, set_queued);
    --handshake_count_;
    handshake_ended_.NotifyAll();
    if (result) {
      callback_(MakeAcceptedConnection(context_, std::move(*result), std::move(peer_address)));
    } else if (result.error().code != ECONNRESET) {  // A port probe is not worth a warning.
      LogWarning("rejected a connection from " + peer_address, result.error());
    }
  }

  // Rate-limited, because unauthenticated peers cause these warnings.
  void LogWarning(std::string_view event, const Error& error) {
    const TimePoint now = context_.loop.GetTime();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kMinWarningInterval;
    spdlog::warn("{}: {}", event, FormatError(error));
  }

  TransportContext& context_;
  Tcp::acceptor acceptor_;
  ServerIdentity identity_;
  Network::AcceptCallback callback_;
  TimePoint next_warning_time_;
  size_t descriptor_limit_ = 0;
  size_t max_handshake_count_ = 0;
  size_t handshake_count_ = 0;
  IntrusiveList<Handshake> handshakes_;  // Those that wait for their peers, the oldest first.
  Signal handshake_ended_;
  TaskScope scope_;
};

}  // namespace

TcpNetwork::TcpNetwork(EventLoop& loop, NetworkOptions options) {
  program.host_name = GetHostName();
  program.process_id = getpid();
  context_ = std::make_unique<TransportContext>(loop, std::move(options), program);
  MENDFS_CHECK(context_->options.client_key || context_->options.admin_key);
}

TcpNetwork::~TcpNetwork() = default;

std::unique_ptr<Connection> TcpNetwork::Connect(const std::string& address, const ServerIdentity& expected,
                                                ConnectionHandler& handler) {
  return MakeOutgoingConnection(*context_, address, expected, handler, /*uses_small_packets=*/false);
}

std::unique_ptr<Connection> TcpNetwork::ConnectWithSmallPackets(const std::string& address,
                                                                const ServerIdentity& expected,
                                                                ConnectionHandler& handler) {
  return MakeOutgoingConnection(*context_, address, expected, handler, /*uses_small_packets=*/true);
}

Result<std::unique_ptr<Listener>> TcpNetwork::Listen(const std::string& address,
                                                     const ServerIdentity& identity,
                                                     AcceptCallback callback) {
  ASSIGN_OR_RETURN(Tcp::acceptor acceptor, OpenAcceptor(*context_, address));
  GrowDescriptorTable(acceptor.native_handle());
  return std::make_unique<TcpListener>(*context_, std::move(acceptor), identity, std::move(callback));
}

}  // namespace mendfs
