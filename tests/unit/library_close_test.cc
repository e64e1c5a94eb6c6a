// What has reached the servers when the close of a library's file returns.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <future>

#include "client/locks/executables.h"
#include "mendfs/blocking_client.h"
#include "thread_cluster.h"

namespace mendfs::library_close_test {
namespace {

TEST(LibraryCloseTest, LockEndsWithTheLastCopyOfItsHandle) {
  const ThreadCluster cluster;
  const BlockingClient holder = BlockingClient::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
  const BlockingClient successor = holder.CreateSession({UserIdentity{}});
  const FileHandle file = successor.Create("/lock").value();
  for (int count = 0; count < 20; ++count) {
    {
      const FileHandle held_file = holder.Open("/lock", O_RDWR).value();
      ASSERT_TRUE(holder.SetLock(held_file, LockMode::kExclusive));
    }
    ASSERT_TRUE(successor.SetLock(file, LockMode::kExclusive, {.is_blocking = false}));
    ASSERT_TRUE(successor.SetLock(file, LockMode::kUnlocked));
  }
}

// The blocked callback stands for the exit of the process.
TEST(LibraryCloseTest, ClosedExecutableRunsWithoutFurtherWorkOfItsWriter) {
  const ThreadCluster cluster;
  std::promise<void> closed;
  std::promise<void> executed;
  const Client writer = Client::Connect(cluster.GetConfigPath(), {UserIdentity{}}).value();
  const FileHandle file = writer.Create("/program", 0755).Wait().value();
  ASSERT_TRUE(writer.Write(file, 0, "binary").Wait());
  const FileId file_id = writer.Stat(file).Wait().value().file_id;
  writer.Close(file).Start([&](const Result<>&) {
    closed.set_value();
    executed.get_future().wait();
  });
  closed.get_future().wait();

  const Config config = LoadConfig(cluster.GetConfigPath()).value();
  EventLoop loop;
  TcpNetwork network(loop, config.MakeNetworkOptions(Role::kClient).value());
  Session executor(loop, network, config.cluster_map, Timing());
  EXPECT_TRUE(loop.RunUntilComplete(StartExecuting(executor, file_id)));
  executed.set_value();
}

}  // namespace
}  // namespace mendfs::library_close_test
