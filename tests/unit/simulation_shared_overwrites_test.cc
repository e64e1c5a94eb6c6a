// One fragmented file that several clients keep overwriting. The third voter gets their accepts out of order.
#include <gtest/gtest.h>

#include "client/operations.h"
#include "rpc/call.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_shared_overwrites_test {
namespace {

constexpr size_t kWriterCount = 4;
constexpr size_t kBlockBytes = 512;
constexpr size_t kBlockCount = 2048;

class SharedOverwritesTest : public testing::Test, public DirectedRun {
 protected:
  Task<> OverwriteBlocks(Session& session, FileId file_id) {
    while (true) {
      const uint64_t offset = simulation_.GetRandom().DrawBelow(kBlockCount) * kBlockBytes;
      EXPECT_TRUE(co_await Write(session, {}, file_id, offset, Buffer::Adopt(std::string(kBlockBytes, 'x'))));
      ++write_count_;
    }
  }

  // Returns once most blocks have been written.
  Task<> StartWriters(TaskScope& writers) {
    const FileId file_id = co_await MakeFile({kRootId, "image"}, "x");
    for (size_t index = 0; index < kWriterCount; ++index) {
      SimulatedClient& writer = cluster_.AddClient(fmt::format("writer{}", index));
      writers.Spawn(OverwriteBlocks(writer.GetSession(), file_id));
    }
    GetServer(2).disk.SetMaxLatency(10ms);  // An audit then outlasts many writes.
    while (write_count_ < kBlockCount) co_await Sleep(1s);
  }

  Task<uint64_t> FetchBlobBytes(size_t replica_index) {
    const auto status =
        co_await CallReplica(client_.GetSession().cluster.GetSet(0), replica_index, StatusRequest{});
    co_return status.value().blob_bytes;
  }

  size_t write_count_ = 0;
};

TEST_F(SharedOverwritesTest, HealWaitReturnsAndGarbageIsFreed) {
  const auto scenario = [&]() -> Task<> {
    TaskScope writers;
    co_await StartWriters(writers);
    bool is_healed = false;
    const auto wait_for_heal = [&]() -> Task<> {
      is_healed = (co_await WaitForHeal(client_.GetSession())).has_value();
    };
    TaskScope command;
    command.Spawn(wait_for_heal());
    for (int second = 0; second < 12; ++second) {
      co_await Sleep(1s);
      for (size_t index = 0; index < kReplicaCount; ++index)
        EXPECT_LT(co_await FetchBlobBytes(index), 16 * kBlockCount * kBlockBytes) << index;
    }
    EXPECT_TRUE(is_healed);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

}  // namespace
}  // namespace mendfs::simulation_shared_overwrites_test
