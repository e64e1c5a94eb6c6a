// The library with a configuration that does not match the cluster.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "mendfs/blocking_client.h"
#include "thread_cluster.h"

namespace mendfs::library_identity_test {
namespace {

TEST(LibraryIdentityTest, NamesTheDifferenceOfAConfigurationWithoutOneSet) {
  const ThreadCluster cluster;
  Config config = LoadConfig(cluster.GetConfigPath()).value();
  config.cluster_map.set_addresses.pop_back();
  config.servers.resize(config.servers.size() - kReplicaCount);
  const std::filesystem::path path = cluster.GetConfigPath().replace_filename("edited.toml");
  ASSERT_TRUE(SaveConfig(config, path));

  const BlockingClient client = BlockingClient::Connect(path, {UserIdentity{}}).value();
  const auto result = client.PublishFile("/frame", "content");
  ASSERT_TRUE(HasErrorCode(result, EROFS));
  EXPECT_THAT(result.error().message, testing::HasSubstr("expected set count 1, found set count 2"));
}

}  // namespace
}  // namespace mendfs::library_identity_test
