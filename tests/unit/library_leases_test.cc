// ClientOptions::uses_leases.
#include <gtest/gtest.h>

#include "mendfs/blocking_client.h"
#include "unit/thread_cluster.h"

namespace mendfs::library_leases_test {
namespace {

TEST(LibraryLeasesTest, ClientWithoutLeasesAnswersNothingWithoutAQuorum) {
  std::optional<ThreadCluster> cluster(std::in_place);
  const ClientOptions options{.shutdown_timeout = 0ms, .uses_leases = false};
  const BlockingClient client = BlockingClient::Connect(cluster->GetConfigPath(), options).value();
  for (int index = 0; index < 3; ++index) ASSERT_TRUE(client.Stat("/"));
  cluster.reset();
  EXPECT_TRUE(HasErrorCode(client.Stat("/"), EROFS));
}

}  // namespace
}  // namespace mendfs::library_leases_test
