// TcpNetwork on loopback: framing, authentication, invalid input and back-pressure.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <list>
#include <random>
#include <thread>
#include <vector>

#include "protocol/limits.h"
#include "runtime/connection_setup.h"
#include "runtime/host_name.h"
#include "runtime/tcp_network.h"

namespace mendfs::runtime_network_test {
namespace {

using testing::HasSubstr;

struct Peer final : ConnectionHandler {
  void HandleMessage(Buffer message) override {
    messages.push_back(std::move(message));
    if (message_callback) message_callback(*this);
  }
  void HandleClose(const Error& error) override { close_error = error; }
  void Send(const Buffer& message) const { connection->Send({&message, 1}); }

  std::unique_ptr<Connection> connection;
  std::function<void(Peer&)> message_callback;
  std::vector<Buffer> messages;
  std::optional<Error> close_error;
};

Buffer MakeRandomBytes(size_t size) {
  std::minstd_rand generator(size + 1);
  return Buffer::Create(size, [&](char* output) { std::generate_n(output, size, generator); });
}

// The parameter is whether the server requires encryption.
class TcpNetworkTest : public testing::TestWithParam<bool> {
 public:
  TcpNetworkTest() {
    // The bound socket keeps other processes from being assigned the port.
    port_reservation.open(Tcp::v4());
    port_reservation.set_option(Tcp::socket::reuse_address(true));
    port_reservation.bind({asio::ip::address_v4::loopback(), 0});
    address = fmt::format("127.0.0.1:{}", port_reservation.local_endpoint().port());
    server_options.requires_encryption = GetParam();
  }

  void StartServer() {
    listener = networks.emplace_back(loop, server_options)
                   .Listen(address, server_identity,
                           [this](std::unique_ptr<Connection> connection) {
                             Peer& peer = accepted.emplace_back();
                             peer.message_callback = server_callback;
                             connection->SetHandler(peer);
                             peer.connection = std::move(connection);
                           })
                   .value();
  }

  Peer& Connect(const NetworkOptions& options) {
    Peer& peer = clients.emplace_back();
    peer.connection = networks.emplace_back(loop, options).Connect(address, expected_identity, peer);
    return peer;
  }

  Tcp::socket ConnectUnauthenticated() {
    Tcp::socket socket(loop.GetReactor().GetContext());
    socket.connect(port_reservation.local_endpoint());
    return socket;
  }

  AuthenticatedSocket ConnectWithoutFraming() {
    return loop.RunUntilComplete(ConnectAndAuthenticate(raw_context, address, expected_identity)).value();
  }

  // Returns connections that have sent only the header of a message.
  std::vector<AuthenticatedSocket> ReserveReceiveBudget() {
    constexpr size_t kMessageBytes = 16U << 20U;
    std::vector<AuthenticatedSocket> sockets;
    SendQueue message;
    message.AppendMessage(std::array{Buffer::Adopt(std::string(kMessageBytes, 'x'))});
    while (sockets.size() * kMessageBytes < kMaxIncompleteMessageBytes) {
      SendQueue header;
      header.AppendSegment(message.GetSegments().front());
      EXPECT_EQ(sockets.emplace_back(ConnectWithoutFraming()).stream->Write(header), true);
      EXPECT_TRUE(WaitUntil([&] {
        return accepted.size() == sockets.size() &&
               accepted.back().connection->GetIncompleteMessageBytes() == kFrameHeaderBytes;
      }));
    }
    return sockets;
  }

  bool WaitUntil(const std::function<bool()>& condition, Duration timeout = 60s) {
    const TimePoint deadline = loop.GetTime() + timeout;
    const auto poll = [&]() -> Task<> {
      while (!condition() && loop.GetTime() < deadline) co_await loop.Sleep(200us);
    };
    loop.RunUntilComplete(poll());
    return condition();
  }

  bool WaitUntilClosed(Tcp::socket& socket) {
    return WaitUntil([&] {
      char byte = 0;
      const ssize_t count = recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT);
      return count == 0 || (count < 0 && errno != EAGAIN);
    });
  }

  void ExpectRejection(const NetworkOptions& options, int code, const std::string& text) {
    Peer& client = Connect(options);
    client.Send(Buffer::Copy("request"));
    ASSERT_TRUE(WaitUntil([&] { return client.close_error.has_value(); }));
    EXPECT_EQ(client.close_error->code, code);
    EXPECT_THAT(client.close_error->message, HasSubstr(text));
    EXPECT_TRUE(accepted.empty());
  }

  void ExpectEcho(const NetworkOptions& options) {
    Peer& client = Connect(options);
    client.Send(Buffer::Copy("request"));
    ASSERT_TRUE(WaitUntil([&] { return !client.messages.empty(); }));
    EXPECT_EQ(client.messages[0].GetView(), "request");
  }

  EventLoop loop;
  TransportContext raw_context{loop, {.cluster_id = "studio", .client_key = SecretKey{1}}};
  Tcp::socket port_reservation{loop.GetReactor().GetContext()};
  std::string address;
  ServerIdentity server_identity{"studio", {.set_count = 2}, 4, 1000};
  ServerIdentity expected_identity = server_identity;
  NetworkOptions client_options = raw_context.options;
  NetworkOptions server_options{
      .cluster_id = "studio", .client_key = SecretKey{1}, .admin_key = SecretKey{2}};
  std::function<void(Peer&)> server_callback = [](Peer& peer) { peer.Send(peer.messages.back()); };
  std::list<TcpNetwork> networks;
  std::unique_ptr<Listener> listener;
  std::list<Peer> accepted;
  std::list<Peer> clients;
};

TEST_P(TcpNetworkTest, DeliversMessagesOfAllSizesInOrder) {
  StartServer();
  Peer& client = Connect(client_options);
  std::vector<Buffer> expected;
  for (const size_t size : {0, 1, 2048, 4097, 16380, 16384, 65532, 65536, 1 << 20, 0, 24 << 20, 3}) {
    expected.push_back(MakeRandomBytes(size));
  }
  for (size_t index = 0; index < 3000; ++index) expected.push_back(MakeRandomBytes(index * 37 % 7001));
  for (const Buffer& message : expected) {
    const size_t split = message.GetSize() / 3;
    client.connection->Send(std::array{message.Slice(0, split), Buffer(), message.Slice(split)});
  }
  ASSERT_TRUE(WaitUntil([&] { return client.messages.size() == expected.size(); }));
  for (size_t index = 0; index < expected.size(); ++index) {
    ASSERT_TRUE(client.messages[index].GetView() == expected[index].GetView()) << index;
  }
  EXPECT_EQ(client.connection->GetQueuedBytes(), 0);
}

TEST_P(TcpNetworkTest, IncompleteMessagesStayWithinTheMemoryLimitOfRequests) {
  if (GetParam() || __has_feature(thread_sanitizer)) GTEST_SKIP() << "transfers more than 1 GiB";
  StartServer();
  // Each connection sends all but the last fragment of its message.
  const std::array fragments{MakeRandomBytes(8U << 20U), MakeRandomBytes(4096)};
  SendQueue message;
  message.AppendMessage(fragments);
  std::list<std::pair<AuthenticatedSocket, SendQueue>> senders;
  while (senders.size() * fragments[0].GetSize() <= kMaxReservedBytes) {
    SendQueue& prefix = senders.emplace_back(ConnectWithoutFraming(), SendQueue()).second;
    prefix.AppendSegment(message.GetSegments().front());
    prefix.AppendSegment(fragments[0]);
  }
  size_t peak_bytes = 0;
  EXPECT_TRUE(WaitUntil([&] {
    size_t byte_count = 0;
    for (const Peer& peer : accepted)
      byte_count += peer.close_error ? 0 : peer.connection->GetIncompleteMessageBytes();
    peak_bytes = std::max(peak_bytes, byte_count);
    for (auto& [socket, prefix] : senders) std::ignore = socket.stream->Write(prefix);
    return std::ranges::all_of(accepted, [&](const Peer& peer) {
      return peer.connection->GetIncompleteMessageBytes() >= fragments[0].GetSize();
    });
  }));
  EXPECT_LE(peak_bytes, kMaxIncompleteMessageBytes + senders.size() * kMaxUnbudgetedMessageBytes);
  EXPECT_LE(peak_bytes, kMaxReservedBytes);
}

TEST_P(TcpNetworkTest, DeliversMessagesThatWaitForMemoryInOrder) {
  const std::array expected{MakeRandomBytes(1U << 20U), MakeRandomBytes(100), MakeRandomBytes(100'000)};
  size_t message_count = 0;
  server_callback = [&](Peer& peer) {
    EXPECT_TRUE(peer.messages.back().GetView() == expected.at(peer.messages.size() - 1).GetView());
    peer.messages.back() = {};
    ++message_count;
  };
  StartServer();
  std::vector<AuthenticatedSocket> holders = ReserveReceiveBudget();
  for (size_t index = 0; index < 50; ++index) {
    const Peer& client = Connect(client_options);
    for (const Buffer& message : expected) client.Send(message);
  }
  // The wait notices, which are no messages.
  ASSERT_TRUE(WaitUntil([&] {
    return message_count > 0 || std::ranges::all_of(clients, [](const Peer& client) {
             return client.connection->GetProgress().is_established &&
                    client.connection->GetIncompleteMessageBytes() >= kFrameHeaderBytes;
           });
  }));
  holders.clear();
  EXPECT_TRUE(WaitUntil([&] { return message_count == clients.size() * expected.size(); }));
  for (const Peer& client : clients) EXPECT_TRUE(client.messages.empty() && !client.close_error);
}

TEST_P(TcpNetworkTest, StalledSendersDelayOnlyLargeMessages) {
  StartServer();
  const std::vector<AuthenticatedSocket> holders = ReserveReceiveBudget();
  Peer& large_sender = Connect(client_options);
  large_sender.Send(MakeRandomBytes(1U << 20U));
  Peer& small_sender = Connect(client_options);
  small_sender.Send(MakeRandomBytes(kMaxUnbudgetedMessageBytes));
  const auto count_closed = [&] {
    return std::ranges::count_if(accepted, [](const Peer& peer) { return peer.close_error.has_value(); });
  };
  ASSERT_TRUE(WaitUntil([&] { return !small_sender.messages.empty(); }));
  EXPECT_EQ(count_closed(), 0);
  EXPECT_TRUE(large_sender.messages.empty());
  ASSERT_TRUE(WaitUntil([&] { return !large_sender.messages.empty(); }));
  ASSERT_EQ(count_closed(), 1);
  EXPECT_THAT(accepted.front().close_error.value().message, HasSubstr("has stalled for 2 s"));
}

TEST_P(TcpNetworkTest, DerivesTheRoleFromTheKey) {
  StartServer();
  ExpectEcho(client_options);
  ExpectEcho(server_options);
  EXPECT_EQ(accepted.front().connection->GetRemoteRole(), Role::kClient);
  EXPECT_EQ(accepted.back().connection->GetRemoteRole(), Role::kAdmin);
}

TEST_P(TcpNetworkTest, RejectsWrongKeyClusterAndVersion) {
  StartServer();
  ExpectRejection({.cluster_id = "studio", .client_key = SecretKey{9}}, EACCES, "different client keys");
  ExpectRejection({.cluster_id = "studio", .admin_key = SecretKey{1}}, EACCES, "different admin keys");
  ExpectRejection({.cluster_id = "other", .client_key = SecretKey{1}}, EACCES, "not in cluster \"other\"");
  ExpectRejection(
      {.cluster_id = "studio", .client_key = SecretKey{1}, .min_wire_version = 999, .max_wire_version = 999},
      EPROTO, "this program has version 999");
}

TEST_P(TcpNetworkTest, AcceptsAnOverlappingVersionRangeAndStatesTheProgram) {
  StartServer();
  ExpectRejection(
      {.cluster_id = "studio", .client_key = SecretKey{1}, .min_wire_version = 4, .max_wire_version = 5},
      EPROTO, "this program has versions 4 to 5");
  client_options.max_wire_version = kMaxWireVersion + 1;
  ExpectEcho(client_options);
  const ProgramInfo program = accepted.front().connection->GetRemoteEnd().program;
  EXPECT_EQ(program.release, GetBuildInfo().release);
  EXPECT_EQ(program.host_name, GetHostName());
  EXPECT_EQ(program.process_id, getpid());
}

TEST_P(TcpNetworkTest, AcceptsASecondKeyForEachRole) {
  server_options.second_client_key = SecretKey{3};
  server_options.second_admin_key = SecretKey{4};
  StartServer();
  ExpectRejection({.cluster_id = "studio", .admin_key = SecretKey{3}}, EACCES, "different admin keys");
  ExpectRejection({.cluster_id = "studio", .client_key = SecretKey{9}}, EACCES, "different client keys");
  const auto expect_key = [&](const NetworkOptions& options, Role role, bool uses_second_key) {
    ExpectEcho(options);
    EXPECT_EQ(accepted.back().connection->GetRemoteRole(), role);
    EXPECT_EQ(accepted.back().connection->GetRemoteEnd().uses_second_key, uses_second_key);
  };
  expect_key(client_options, Role::kClient, false);
  expect_key(server_options, Role::kAdmin, false);
  expect_key({.cluster_id = "studio", .client_key = SecretKey{3}}, Role::kClient, true);
  expect_key({.cluster_id = "studio", .admin_key = SecretKey{4}}, Role::kAdmin, true);
}

TEST_P(TcpNetworkTest, RejectsAnotherServerThanTheExpectedOne) {
  StartServer();
  expected_identity = {"studio", {.set_count = 3}, 4, 1000};
  ExpectRejection(client_options, kIdentityMismatchCode, "expected set count 3, found set count 2");
  expected_identity = {"studio", {.set_count = 2}, 5, 1000};
  ExpectRejection(client_options, kIdentityMismatchCode, "expected server 5, found server 4");
  expected_identity = {"studio", {.set_count = 2}, 4, 7};
  ExpectRejection(server_options, kIdentityMismatchCode, "expected lease nanoseconds 7, found");
}

TEST_P(TcpNetworkTest, EncryptsIfEitherEndRequiresIt) {
  StartServer();
  const auto socket = loop.RunUntilComplete(ConnectAndAuthenticate(raw_context, address, expected_identity));
  EXPECT_EQ(dynamic_cast<TlsStream*>(socket.value().stream.get()) != nullptr, GetParam());

  client_options.requires_encryption = true;
  TransportContext encrypting_context(loop, client_options);
  const auto encrypted_socket =
      loop.RunUntilComplete(ConnectAndAuthenticate(encrypting_context, address, expected_identity));
  EXPECT_NE(dynamic_cast<TlsStream*>(encrypted_socket.value().stream.get()), nullptr);
  ExpectEcho(client_options);
}

TEST_P(TcpNetworkTest, ResolvesHostNames) {
  StartServer();
  address = fmt::format("localhost:{}", port_reservation.local_endpoint().port());
  ExpectEcho(client_options);
}

TEST_P(TcpNetworkTest, ReportsSetupFailuresThroughTheHandler) {
  ExpectRejection(client_options, ECONNREFUSED, "");
  Tcp::acceptor silent_server(loop.GetReactor().GetContext(), port_reservation.local_endpoint());
  client_options.setup_timeout = 50ms;
  ExpectRejection(client_options, ETIMEDOUT, "timed out");
  address = "no-port";
  ExpectRejection(client_options, EINVAL, "HOST:PORT");
}

TEST_P(TcpNetworkTest, RefusesAnAddressInUse) {
  StartServer();
  EXPECT_TRUE(HasErrorCode(networks.front().Listen(address, server_identity, nullptr), EADDRINUSE));
}

TEST_P(TcpNetworkTest, ClosesSilentAndMalformedHandshakes) {
  server_options.setup_timeout = 50ms;
  StartServer();
  for (const size_t size : {0, 1, 5, 100, 20000}) {
    Tcp::socket socket = ConnectUnauthenticated();
    socket.send(asio::buffer(MakeRandomBytes(size).GetView()));
    EXPECT_TRUE(WaitUntilClosed(socket)) << size;
  }
  EXPECT_TRUE(accepted.empty());
}

// Without encryption the bytes are a corrupt frame header; with it they are not a TLS record.
TEST_P(TcpNetworkTest, ClosesOnMalformedInputAfterAuthentication) {
  StartServer();
  auto socket = loop.RunUntilComplete(ConnectAndAuthenticate(raw_context, address, expected_identity));
  socket.value().socket.send(asio::buffer(std::string(64, '\xff')));
  ASSERT_TRUE(WaitUntilClosed(socket->socket));
  EXPECT_EQ(accepted.front().close_error->code, GetParam() ? EPROTO : kCorruptionCode);
  EXPECT_THAT(accepted.front().connection->GetRemoteAddress(), HasSubstr("127.0.0.1:"));
  ExpectEcho(client_options);
}

TEST_P(TcpNetworkTest, StopsReadingFromAPeerThatDoesNotRead) {
  StartServer();
  auto socket = loop.RunUntilComplete(ConnectAndAuthenticate(raw_context, address, expected_identity));
  ByteStream& stream = *socket.value().stream;
  constexpr size_t kMessageCount = 128;
  const std::array message = {MakeRandomBytes(1U << 20U)};
  SendQueue queue;
  for (size_t index = 0; index < kMessageCount; ++index) queue.AppendMessage(message);
  const size_t total_bytes = queue.GetSize();
  EXPECT_FALSE(WaitUntil([&] { return stream.Write(queue).value(); }, 500ms));
  EXPECT_LT(accepted.front().connection->GetQueuedBytes(), 8U << 20U);

  size_t received_bytes = 0;
  std::vector<char> input(1U << 20U);
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_TRUE(stream.Write(queue));
    while (const size_t count = stream.Read(input).value().byte_count) received_bytes += count;
    return received_bytes == total_bytes;
  }));
}

TEST_P(TcpNetworkTest, AppliesBackPressureBetweenTheMessagesOfOneRead) {
  constexpr size_t kRequestCount = 500;
  const Buffer reply = MakeRandomBytes(700'000);
  server_callback = [&](Peer& peer) { peer.Send(reply); };
  StartServer();
  auto socket = loop.RunUntilComplete(ConnectAndAuthenticate(raw_context, address, expected_identity));
  ByteStream& stream = *socket.value().stream;
  SendQueue queue;
  for (size_t index = 0; index < kRequestCount; ++index) queue.AppendMessage(std::array{MakeRandomBytes(40)});
  ASSERT_TRUE(stream.Write(queue).value());
  ASSERT_TRUE(WaitUntil([&] { return !accepted.empty() && !accepted.front().messages.empty(); }));
  const Peer& server = accepted.front();
  EXPECT_LT(server.connection->GetQueuedBytes(), 5U << 20U);

  std::vector<char> input(1U << 20U);
  EXPECT_TRUE(WaitUntil([&] {
    while (stream.Read(input).value().byte_count > 0) continue;
    return server.messages.size() == kRequestCount;
  }));
}

Task<> RunInBackgroundForever(Scheduler& scheduler) {
  while (true) co_await scheduler.SwitchPriority(TaskPriority::kCleanup);
}

// Another thread writes the output of the earlier turns while the background task sends and closes.
TEST_P(TcpNetworkTest, KeepsTheOrderOfMessagesThatABackgroundTaskSendsDuringAFlush) {
  constexpr size_t kConnectionCount = 8;
  constexpr size_t kMessageCount = 400;
  StartServer();
  for (size_t index = 0; index < kConnectionCount; ++index) ExpectEcho(client_options);
  const auto make_message = [](size_t index) { return MakeRandomBytes(index % 50 == 0 ? 4U << 20U : index); };
  const auto send_messages = [&]() -> Task<> {
    for (size_t index = 0; index < kMessageCount; ++index) {
      co_await loop.SwitchPriority(index % 2 == 0 ? TaskPriority::kForeground : TaskPriority::kRepair);
      if (index == kMessageCount / 2 + 1) accepted.pop_back();
      const Buffer message = make_message(index);
      for (const Peer& peer : accepted) peer.Send(message);
      co_await loop.Yield();
    }
  };
  TaskScope tasks;
  tasks.Spawn(RunInBackgroundForever(loop));
  loop.RunUntilComplete(send_messages());
  ASSERT_TRUE(WaitUntil([&] { return clients.back().close_error.has_value(); }));
  clients.pop_back();
  for (const Peer& client : clients) {
    ASSERT_TRUE(WaitUntil([&] { return client.messages.size() == 1 + kMessageCount; }));
    for (size_t index = 0; index < kMessageCount; ++index)
      ASSERT_TRUE(client.messages[1 + index].GetView() == make_message(index).GetView()) << index;
  }
}

TEST_P(TcpNetworkTest, ReadsWhileAnotherThreadWrites) {
  constexpr size_t kConnectionCount = 8;
  constexpr size_t kMessageCount = 1000;
  StartServer();
  for (size_t index = 0; index < kConnectionCount; ++index) ExpectEcho(client_options);
  const auto send_messages = [&]() -> Task<> {
    for (size_t index = 0; index < kMessageCount; ++index) {
      for (const Peer& client : clients) client.Send(MakeRandomBytes(index));
      co_await loop.Yield();
    }
  };
  TaskScope tasks;
  tasks.Spawn(RunInBackgroundForever(loop));
  loop.RunUntilComplete(send_messages());
  for (const Peer& client : clients) {
    ASSERT_TRUE(WaitUntil([&] { return client.messages.size() == 1 + kMessageCount; }));
    for (size_t index = 0; index < kMessageCount; ++index)
      ASSERT_TRUE(client.messages[1 + index].GetView() == MakeRandomBytes(index).GetView()) << index;
  }
}

TEST_P(TcpNetworkTest, AllowsDestructionInsideACallback) {
  server_callback = [](Peer& peer) { peer.connection.reset(); };
  StartServer();
  Peer& client = Connect(client_options);
  for (int index = 0; index < 3; ++index) client.Send(Buffer::Copy("request"));
  ASSERT_TRUE(WaitUntil([&] { return client.close_error.has_value(); }));
  EXPECT_EQ(client.close_error->code, ECONNRESET);
  EXPECT_EQ(accepted.front().messages.size(), 1);
  EXPECT_FALSE(accepted.front().close_error);
}

TEST_P(TcpNetworkTest, CompletesConcurrentHandshakesWhileOthersAreCancelled) {
  StartServer();
  TcpNetwork& network = networks.emplace_back(loop, client_options);
  for (int index = 0; index < 300; ++index) {
    Peer& peer = clients.emplace_back();
    peer.connection = network.Connect(address, expected_identity, peer);
    peer.Send(Buffer::Copy("request"));
  }
  EXPECT_TRUE(WaitUntil([&] {
    if (clients.size() > 200) clients.pop_back();
    return std::ranges::all_of(clients, [](const Peer& peer) { return peer.messages.size() == 1; });
  }));
}

TEST_P(TcpNetworkTest, ReportsProgressWhileAHandshakeIsQueued) {
  StartServer();
  for (size_t index = 0; index < 64; ++index) Connect(client_options).Send(Buffer::Copy("request"));
  bool has_notice = false;
  const auto run_slow_turns = [&]() -> Task<> {
    while (!has_notice && accepted.size() < clients.size()) {
      std::this_thread::sleep_for(100ms);
      co_await loop.Sleep(1us);
      for (const Peer& client : clients) {
        has_notice |= !client.connection->GetProgress().is_established &&
                      client.connection->GetIncompleteMessageBytes() > 0;
        if (client.close_error) co_return;
      }
    }
  };
  loop.RunUntilComplete(run_slow_turns());
  EXPECT_TRUE(has_notice);
  for (const Peer& client : clients) ASSERT_TRUE(WaitUntil([&] { return !client.messages.empty(); }));
}

TEST_P(TcpNetworkTest, BacklogDisplacesNoQueuedHandshake) {
  // The listener then admits 64 unauthenticated connections.
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit low_limit{512, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  StartServer();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  constexpr std::array<char, 9> kEmptyClientHello{0x16, 3, 1, 0, 4, 1, 0, 0, 0};
  constexpr char kAlertRecordType = 0x15;
  const auto run_turns = [&]() -> Task<> {
    for (int count = 0; count < 6; ++count) co_await loop.Yield();
  };
  Tcp::socket oldest = ConnectUnauthenticated();
  std::list<Tcp::socket> others;
  while (others.size() < 70) others.push_back(ConnectUnauthenticated());
  loop.RunUntilComplete(run_turns());
  for (Tcp::socket& socket : others) socket.send(asio::buffer(kEmptyClientHello, 1));
  oldest.send(asio::buffer(kEmptyClientHello));
  loop.RunUntilComplete(run_turns());
  std::this_thread::sleep_for(1100ms);
  char byte = kQueueNotice;
  ASSERT_TRUE(WaitUntil([&] {
    if (byte != kQueueNotice) return true;
    const ssize_t count = recv(oldest.native_handle(), &byte, 1, MSG_DONTWAIT);
    return count == 0 || (count < 0 && errno != EAGAIN);
  }));
  EXPECT_EQ(byte, kAlertRecordType);
}

TEST_P(TcpNetworkTest, ReportsInputThatThisProcessHasNotRead) {
  StartServer();
  ExpectEcho(client_options);
  const Connection& connection = *clients.front().connection;
  EXPECT_FALSE(connection.GetProgress().awaits_this_process);
  accepted.front().Send(Buffer::Copy("reply"));
  loop.Stop();
  loop.Run();
  for (int count = 0; count < 60'000 && !connection.GetProgress().awaits_this_process; ++count)
    std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(connection.GetProgress().awaits_this_process);
}

INSTANTIATE_TEST_SUITE_P(Encryption, TcpNetworkTest, testing::Bool());

TEST(HandshakeThrottleTest, AdmitsAWaiterAfterAllAdmittedOnesAreCancelled) {
  EventLoop loop;
  HandshakeThrottle throttle(loop);
  TaskScope cancelled;
  TaskScope remaining;
  for (int count = 0; count < 4; ++count) cancelled.Spawn(throttle.WaitForAdmission(TlsSide::kConnector));
  remaining.Spawn(throttle.WaitForAdmission(TlsSide::kConnector));
  const auto cancel_admitted = [&]() -> Task<> {
    co_await loop.SwitchPriority(TaskPriority::kForeground);
    cancelled.CancelAll();
    for (int count = 0; count < 3; ++count) co_await loop.Yield();
  };
  loop.RunUntilComplete(cancel_admitted());
  EXPECT_TRUE(remaining.IsEmpty());
}

}  // namespace
}  // namespace mendfs::runtime_network_test
