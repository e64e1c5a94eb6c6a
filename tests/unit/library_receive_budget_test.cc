// A client whose writes wait for the ReceiveBudget of real servers gets no error.
#include <gtest/gtest.h>

#include "mendfs/blocking_client.h"
#include "runtime/connection_setup.h"
#include "unit/thread_cluster.h"

namespace mendfs::library_receive_budget_test {
namespace {

TEST(LibraryReceiveBudgetTest, WriteOutlastsStalledSenders) {
  const ThreadCluster cluster;
  const BlockingClient client = BlockingClient::Connect(cluster.GetConfigPath()).value();
  const std::string bytes(1U << 20U, 'x');
  ASSERT_TRUE(client.PublishFile("/first", bytes));

  // The servers share one budget. Each group of headers holds it for 2 s, and all of them for longer than
  // Timing::quorum_timeout.
  constexpr size_t kGroupCount = 4;
  constexpr size_t kMessageBytes = 16U << 20U;
  const Config config = LoadConfig(cluster.GetConfigPath()).value();
  EventLoop loop;
  TransportContext context(loop, config.MakeNetworkOptions(Role::kClient).value());
  const ServerIdentity identity = config.cluster_map.MakeServerIdentity(0, Timing().lease_duration);
  std::vector<AuthenticatedSocket> sockets;
  while (sockets.size() * kMessageBytes < kGroupCount * kMaxIncompleteMessageBytes) {
    sockets.push_back(loop.RunUntilComplete(ConnectAndAuthenticate(
                                                context, config.cluster_map.set_addresses[0][0], identity))
                          .value());
  }
  SendQueue message;
  message.AppendMessage(std::array{Buffer::Adopt(std::string(kMessageBytes, 'x'))});
  const TimePoint start_time = loop.GetTime();
  for (const AuthenticatedSocket& socket : sockets) {
    SendQueue header;
    header.AppendSegment(message.GetSegments().front());
    ASSERT_EQ(socket.stream->Write(header), true);
  }
  // The last connection waits once it has a notice.
  std::array<char, kMinReadBufferBytes> notice{};
  while (sockets.back().stream->Read(notice).value().byte_count == 0) std::this_thread::sleep_for(10ms);

  const Result<Attributes> result = client.PublishFile("/second", bytes);
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_GT(loop.GetTime() - start_time, Timing().quorum_timeout);
  EXPECT_TRUE(client.ReadFile("/second") == bytes);
}

}  // namespace
}  // namespace mendfs::library_receive_budget_test
