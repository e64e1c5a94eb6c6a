#include "runtime/connection_setup.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <vector>

#include "base/program_info_encoding.h"
#include "runtime/address.h"
#include "runtime/fork_safety.h"

namespace mendfs {
namespace {

// A peer that has sent no acknowledgment for kUserTimeoutMilliseconds is disconnected.
constexpr int kKeepaliveIdleSeconds = 15;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kUserTimeoutMilliseconds = 30'000;
// With its headers, a segment fits the minimum MTU of IPv6.
constexpr int kSmallSegmentBytes = 1200;
// A quarter of Timing::failure_silence.
constexpr Duration kQueueNoticeInterval = 250ms;
// The peer sends each record of the setup in one call, so one that stays incomplete has a damaged length.
constexpr Duration kIncompleteRecordTimeout = 2s;

// Debian's /etc/hosts maps the machine's own name to this loopback address. Other machines resolve that name
// to an address that is unknown here, so a listener with such a name binds all addresses.
constexpr std::string_view kDebianHostnameAddress = "127.0.1.1";

// The first TLS record in each direction. It starts alike in every wire version, so that any two programs can
// report their versions. The second record is a ServerIdentity.
struct Greeting {
  uint32_t remaining_bytes = 2 * sizeof(uint32_t);  // Of the fields that every version has.
  uint32_t min_wire_version = 0;
  uint32_t requires_encryption = 0;
  uint32_t max_wire_version = 0;  // Absent before version 6.
  ProgramInfo program;            // The same.

  // NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
  using IsTagged = std::true_type;
  void save(Encoder& encoder) const {
    encoder(remaining_bytes, min_wire_version, requires_encryption, max_wire_version);
    SaveTagged(encoder, program);
  }
  void load(Decoder& decoder) {
    decoder(remaining_bytes, min_wire_version, requires_encryption);
    max_wire_version = min_wire_version;
    if (decoder.IsAtEnd()) return;
    decoder(max_wire_version);
    LoadTagged(decoder, program);
  }
  // NOLINTEND(readability-identifier-naming)
};

std::string FormatVersionRange(uint32_t min_version, uint32_t max_version) {
  return min_version == max_version ? fmt::format("version {}", min_version)
                                    : fmt::format("versions {} to {}", min_version, max_version);
}

Result<> ToResult(error_code error) { return MakeResult(error.value()); }

// Calls start_operation(handler) and waits for handler(error). The operation may outlive the wait.
template <typename StartOperation>
Task<Result<>> WaitForOperation(TransportContext& context, TimePoint deadline,
                                StartOperation start_operation) {
  const auto completion = std::make_shared<std::pair<Signal, error_code>>(context.loop, error_code());
  start_operation(context.reactor.WrapHandler([completion](error_code error) {
    completion->second = error;
    completion->first.NotifyOne();
  }));
  if (!co_await completion->first.Wait(deadline))
    co_return MakeError(ETIMEDOUT, "connection setup timed out");
  co_return ToResult(completion->second);
}

template <typename Socket>
Task<Result<>> WaitUntilReadable(TransportContext& context, Socket& socket, TimePoint deadline) {
  return WaitForOperation(context, deadline, [&socket](auto handler) {
    socket.async_wait(Socket::wait_read, std::move(handler));
  });
}

// SO_REUSEADDR on connecting sockets too lets a restarted server bind a port that one of them has taken.
Result<> ConfigureSocket(int socket) {
  const std::array<std::array<int, 3>, 6> options = {{
      {SOL_SOCKET, SO_REUSEADDR, 1},
      {SOL_SOCKET, SO_KEEPALIVE, 1},
      {IPPROTO_TCP, TCP_NODELAY, 1},
      {IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds},
      {IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds},
      {IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMilliseconds},
  }};
  for (const auto& [level, name, value] : options) {
    if (setsockopt(socket, level, name, &value, sizeof(value)) != 0) return MakeError(errno);
  }
  if (fcntl(socket, F_SETFD, FD_CLOEXEC) != 0 || fcntl(socket, F_SETFL, O_NONBLOCK) != 0)
    return MakeError(errno);
  return {};
}

template <typename Socket>
Result<Socket> OpenSocket(TransportContext& context, const Tcp::endpoint& endpoint) {
  Socket socket(context.reactor.GetContext());
  error_code error;
  const auto fork_lock = DeferFork();
  RETURN_IF_ERROR(ToResult(socket.open(endpoint.protocol(), error)));
  CloseSocketInChildren(socket.native_handle());
  RETURN_IF_ERROR(ConfigureSocket(socket.native_handle()));
  return socket;
}

Task<Result<Tcp::socket>> ConnectSocket(TransportContext& context, Tcp::endpoint endpoint, TimePoint deadline,
                                        ConnectOptions options) {
  CO_ASSIGN_OR_RETURN(Tcp::socket socket, OpenSocket<Tcp::socket>(context, endpoint));
  if (options.descriptor != nullptr) *options.descriptor = socket.native_handle();
  if (options.uses_small_packets && setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_MAXSEG,
                                               &kSmallSegmentBytes, sizeof(kSmallSegmentBytes)) != 0) {
    co_return MakeError(errno, "cannot limit the segment size to {} bytes", kSmallSegmentBytes);
  }
  CO_RETURN_IF_ERROR(co_await WaitForOperation(
      context, deadline, [&](auto handler) { socket.async_connect(endpoint, std::move(handler)); }));
  // If nothing listens on a local ephemeral port, the kernel can connect the socket to itself.
  error_code error;
  if (socket.local_endpoint(error) == socket.remote_endpoint(error)) co_return MakeError(ECONNREFUSED);
  co_return socket;
}

Task<Result<>> WaitForSetupInput(TransportContext& context, Tcp::socket& socket, TimePoint deadline,
                                 bool has_incomplete_record) {
  if (has_incomplete_record) deadline = std::min(deadline, context.loop.GetTime() + kIncompleteRecordTimeout);
  return WaitUntilReadable(context, socket, deadline);
}

template <typename T>
Task<Result<T>> ReceiveRecord(TransportContext& context, Tcp::socket& socket, TlsStream& stream,
                              TimePoint deadline) {
  const std::span<char> record = context.receive_buffer;
  while (true) {
    CO_ASSIGN_OR_RETURN(const ReadOutput output, stream.Read(record));
    if (output.byte_count > 0) {
      Result<T> value = Decode<T>({record.data(), output.byte_count});
      if (!value) co_return MakeError(EPROTO, "the greeting is malformed");
      co_return value;
    }
    CO_RETURN_IF_ERROR(co_await WaitForSetupInput(context, socket, deadline, stream.HasIncompleteRecord()));
  }
}

// Returns the greeting of the peer.
Task<Result<Greeting>> ExchangeGreetings(TransportContext& context, Tcp::socket& socket, TlsStream& stream,
                                         TlsSide side, const ServerIdentity& identity, TimePoint deadline) {
  const NetworkOptions& options = context.options;
  SendQueue queue;
  queue.AppendSegment(
      Buffer::Adopt(Encode(Greeting{.min_wire_version = options.min_wire_version,
                                    .requires_encryption = options.requires_encryption ? 1U : 0U,
                                    .max_wire_version = options.max_wire_version,
                                    .program = context.program})));
  queue.AppendSegment(Buffer::Adopt(Encode(identity)));
  CO_ASSIGN_OR_RETURN(const bool is_sent, stream.Write(queue));
  if (!is_sent) co_return MakeError(ENOBUFS, "the socket did not accept the greeting");

  CO_ASSIGN_OR_RETURN(auto greeting, co_await ReceiveRecord<Greeting>(context, socket, stream, deadline));
  if (greeting.min_wire_version > options.max_wire_version ||
      greeting.max_wire_version < options.min_wire_version) {
    co_return MakeError(EPROTO, "the peer has wire {}, and this program has {}",
                        FormatVersionRange(greeting.min_wire_version, greeting.max_wire_version),
                        FormatVersionRange(options.min_wire_version, options.max_wire_version));
  }
  CO_ASSIGN_OR_RETURN(const auto stated_identity,
                      co_await ReceiveRecord<ServerIdentity>(context, socket, stream, deadline));
  CO_RETURN_IF_ERROR(side == TlsSide::kConnector ? CheckIdentity(identity, stated_identity)
                                                 : CheckIdentity(stated_identity, identity));
  co_return greeting;
}

bool HasPeerClosed(int socket) {
  pollfd descriptor{.fd = socket, .events = POLLRDHUP};
  return poll(&descriptor, 1, 0) > 0;
}

// The connector could otherwise not tell a long queue from a frozen process.
Task<> SendQueueNotices(TransportContext& context, int socket) {
  for (size_t count = 0; count < kMaxQueueNoticeCount; ++count) {
    co_await context.loop.Sleep(kQueueNoticeInterval);
    send(socket, &kQueueNotice, 1, MSG_NOSIGNAL);
  }
}

// Returns the duration of the wait, which does not count towards the timeout of the setup.
Task<Duration> WaitForAdmission(TransportContext& context, TlsSide side) {
  const TimePoint queue_time = context.loop.GetTime();
  co_await context.throttle.WaitForAdmission(side);
  co_return context.loop.GetTime() - queue_time;
}

Task<Result<AuthenticatedSocket>> Authenticate(TransportContext& context, Tcp::socket socket, TlsSide side,
                                               const ServerIdentity& identity, TimePoint deadline,
                                               size_t* queue_notice_count = nullptr) {
  TlsHandshake handshake(context.tls, context.options, socket.native_handle(), side);
  while (true) {
    const size_t previous_count = handshake.GetQueueNoticeCount();
    CO_ASSIGN_OR_RETURN(const bool is_complete, handshake.ContinueHandshake());
    if (handshake.GetQueueNoticeCount() > previous_count)
      deadline = context.loop.GetTime() + context.options.setup_timeout;
    if (queue_notice_count != nullptr) *queue_notice_count = handshake.GetQueueNoticeCount();
    if (is_complete) break;
    CO_RETURN_IF_ERROR(
        co_await WaitForSetupInput(context, socket, deadline, handshake.HasIncompleteRecord()));
  }
  auto tls = std::make_unique<TlsStream>(socket.native_handle(), handshake.GetSecrets());
  CO_ASSIGN_OR_RETURN(Greeting greeting,
                      co_await ExchangeGreetings(context, socket, *tls, side, identity, deadline));
  const Role role = handshake.GetRole();
  RemoteEnd remote_end{std::move(greeting.program), handshake.UsesSecondKey()};
  std::unique_ptr<ByteStream> stream;
  if (context.options.requires_encryption || greeting.requires_encryption != 0) {
    tls->EnableBatching();
    stream = std::move(tls);
  } else {
    stream = std::make_unique<PlainStream>(socket.native_handle());
  }
  co_return AuthenticatedSocket{std::move(socket), std::move(stream), role, std::move(remote_end)};
}

}  // namespace

Task<Result<AuthenticatedSocket>> ConnectAndAuthenticate(TransportContext& context, std::string address,
                                                         ServerIdentity expected, ConnectOptions options) {
  const TimePoint deadline = context.loop.GetTime() + context.options.setup_timeout;
  CO_ASSIGN_OR_RETURN(const Address parsed_address, ParseAddress(address));
  CO_ASSIGN_OR_RETURN(
      const HostAddresses host_addresses,
      co_await context.resolver.Resolve(parsed_address.host, context.options.resolution_timeout));
  Error last_error;
  size_t& next_index = context.next_address_indexes[address];
  const size_t first_index = next_index;
  for (size_t count = 0; count < host_addresses.size() && (count == 0 || context.loop.GetTime() < deadline);
       ++count) {
    const size_t index = (first_index + count) % host_addresses.size();
    next_index = index + 1;  // An address that drops packets takes the whole attempt.
    Result<Tcp::socket> socket =
        co_await ConnectSocket(context, {host_addresses[index], parsed_address.port}, deadline, options);
    if (socket) {
      next_index = index;
      const Duration queue_duration = co_await WaitForAdmission(context, TlsSide::kConnector);
      co_return co_await Authenticate(context, std::move(*socket), TlsSide::kConnector, expected,
                                      deadline + queue_duration, options.queue_notice_count);
    }
    last_error = std::move(socket.error());
  }
  co_return tl::unexpected(last_error);
}

Task<Result<AuthenticatedSocket>> AuthenticateAccepted(TransportContext& context, Tcp::socket socket,
                                                       ServerIdentity identity,
                                                       std::function<void(bool is_queued)> set_queued) {
  CO_RETURN_IF_ERROR(ConfigureSocket(socket.native_handle()));
  const TimePoint deadline = context.loop.GetTime() + context.options.setup_timeout;
  // A peer that sends nothing costs no TLS state.
  CO_RETURN_IF_ERROR(co_await WaitUntilReadable(context, socket, deadline));
  TaskScope notices;
  notices.Spawn(SendQueueNotices(context, socket.native_handle()));
  set_queued(true);
  const Duration queue_duration = co_await WaitForAdmission(context, TlsSide::kAcceptor);
  set_queued(false);
  notices.CancelAll();
  // The handshakes of peers that have timed out would make the waiting ones time out too.
  if (HasPeerClosed(socket.native_handle())) co_return MakeError(ECONNRESET);
  co_return co_await Authenticate(context, std::move(socket), TlsSide::kAcceptor, identity,
                                  deadline + queue_duration);
}

Result<Tcp::acceptor> OpenAcceptor(TransportContext& context, const std::string& address) {
  ASSIGN_OR_RETURN(const Address parsed, ParseAddress(address));
  ASSIGN_OR_RETURN(const HostAddresses host_addresses, LookUpHost(parsed.host));
  Tcp::endpoint endpoint(host_addresses.front(), parsed.port);
  if (parsed.host != kDebianHostnameAddress && endpoint.address().to_string() == kDebianHostnameAddress) {
    spdlog::info("{} resolves to {}; binding all IPv4 addresses", parsed.host, kDebianHostnameAddress);
    endpoint = Tcp::endpoint(Tcp::v4(), parsed.port);
  }
  ASSIGN_OR_RETURN(Tcp::acceptor acceptor, OpenSocket<Tcp::acceptor>(context, endpoint));
  error_code error;
  if (acceptor.non_blocking(true, error) || acceptor.bind(endpoint, error) ||
      acceptor.listen(Tcp::acceptor::max_listen_connections, error)) {
    return MakeError(error.value(), "cannot listen on {}", address);
  }
  return acceptor;
}

Task<Result<>> WaitForPendingConnection(TransportContext& context, Tcp::acceptor& acceptor) {
  return WaitUntilReadable(context, acceptor, kNoDeadline);
}

}  // namespace mendfs
