// ClientOptions::outage_timeout.
#include <gmock/gmock.h>

#include "mendfs/blocking_client.h"
#include "unit/thread_cluster.h"

namespace mendfs::library_outage_test {
namespace {

TEST(LibraryOutageTest, OperationWaitsForTheOutageTimeout) {
  std::optional<ThreadCluster> cluster(std::in_place);
  const ClientOptions options{.shutdown_timeout = 0ms, .uses_leases = false, .outage_timeout = 9s};
  const BlockingClient client = BlockingClient::Connect(cluster->GetConfigPath(), options).value();
  ASSERT_TRUE(client.Stat("/"));
  cluster.reset();
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_TRUE(HasErrorCode(client.Stat("/"), EROFS));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, options.outage_timeout);
}

TEST(LibraryOutageTest, ConnectRefusesATimeoutOutOfRange) {
  for (const std::chrono::milliseconds timeout : {-1ms, std::chrono::milliseconds::max()}) {
    const Result<BlockingClient> client =
        BlockingClient::Connect("cluster.toml", {.outage_timeout = timeout});
    ASSERT_TRUE(HasErrorCode(client, EINVAL));
    EXPECT_THAT(client.error().message,
                testing::HasSubstr(fmt::format("outage_timeout is {} ms", timeout.count())));
  }
}

}  // namespace
}  // namespace mendfs::library_outage_test
