// ETXTBSY between the library and a client that executes the file.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "client/locks/executables.h"
#include "mendfs/blocking_client.h"
#include "thread_cluster.h"

namespace mendfs::library_executables_test {
namespace {

TEST(LibraryExecutablesTest, FileIsEitherExecutedOrChanged) {
  const ThreadCluster cluster;
  const BlockingClient client = BlockingClient::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
  ASSERT_TRUE(client.PublishFile("/program", "binary"));
  const FileId file_id = client.SetAttributes("/program", {.mode = 0755}).value().file_id;

  const Config config = LoadConfig(cluster.GetConfigPath()).value();
  EventLoop loop;
  TcpNetwork network(loop, config.MakeNetworkOptions(Role::kClient).value());
  Session executor(loop, network, config.cluster_map, Timing());
  const FileHandle new_file = client.Open("/new", O_WRONLY | O_CREAT, 0755).value();
  const FileId new_file_id = client.Stat(new_file).value().file_id;
  ASSERT_TRUE(client.Write(new_file, 0, "binary"));
  EXPECT_TRUE(HasErrorCode(loop.RunUntilComplete(StartExecuting(executor, new_file_id)), ETXTBSY));

  const ExecutableUse use = loop.RunUntilComplete(StartExecuting(executor, file_id)).value();
  EXPECT_TRUE(HasErrorCode(client.Open("/program", O_WRONLY), ETXTBSY));
  EXPECT_TRUE(HasErrorCode(client.Truncate("/program", 0), ETXTBSY));
  EXPECT_TRUE(client.Open("/program", O_RDONLY));
}

}  // namespace
}  // namespace mendfs::library_executables_test
