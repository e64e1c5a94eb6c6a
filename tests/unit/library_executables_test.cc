// ETXTBSY between the library and a client that executes the file.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <tuple>

#include "client/executables.h"
#include "mendfs/blocking_client.h"
#include "thread_cluster.h"
#include "unit/known_issues.h"

namespace mendfs {
namespace {

TEST(LibraryExecutablesTest, KnownIssueRunningExecutableCannotBeChanged) {
  const ThreadCluster cluster;
  const BlockingClient client = BlockingClient::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
  ASSERT_TRUE(client.PublishFile("/program", "binary"));
  const FileId file_id = client.SetAttributes("/program", {.mode = 0755}).value().file_id;

  const Config config = LoadConfig(cluster.GetConfigPath()).value();
  EventLoop loop;
  TcpNetwork network(loop, config.MakeNetworkOptions(Role::kClient).value());
  Session executor(loop, network, config.cluster_map, Timing());
  const ExecutableUse use = loop.RunUntilComplete(StartExecuting(executor, file_id)).value();

  ExpectBrokenPromise(HasErrorCode(client.Open("/program", O_WRONLY), ETXTBSY), "Open gives no ETXTBSY");
  ExpectBrokenPromise(HasErrorCode(client.Truncate("/program", 0), ETXTBSY), "Truncate gives no ETXTBSY");
}

}  // namespace
}  // namespace mendfs
