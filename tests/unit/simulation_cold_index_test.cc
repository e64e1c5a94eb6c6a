// A request that waits for the index delays no other request.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "rpc/call.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_cold_index_test {
namespace {

constexpr uint64_t kColdKeyCount = 20;

class SimulatedColdIndexTest : public testing::Test, public DirectedRun {
 protected:
  static Key MakeKey(uint64_t index) { return MakeInodeKey(MakeFileId(index + 1, 1, 0)); }

  Task<> StoreInode(uint64_t index) {
    EXPECT_TRUE(co_await session_.proposer.Update(MakeKey(index), [](Proposal& proposal) -> Result<> {
      proposal.Modify().content = Inode{.mode = S_IFREG};
      return {};
    }));
  }

  // Leaves the first keys only in the index, and not in its cache, on a disk that seeks.
  Task<> StoreColdKeys() {
    for (uint64_t index = 0; index < 1000; ++index) co_await StoreInode(index);
    co_await Sleep(2s);
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).Start();
    co_await Sleep(3s);
    GetServer(0).disk.SetSpeed(kHardDiskSpeed);
  }

  Task<Duration> MeasureRead(uint64_t index) {
    const Duration start_time = simulation_.GetTrueTime();
    const Outcome<ReadReply> reply = co_await CallReplica(set_, 0, ReadRequest{.key = MakeKey(index)});
    EXPECT_TRUE(reply && reply->record.version.HasRecord());
    co_return simulation_.GetTrueTime() - start_time;
  }

  Session& session_ = client_.GetSession();
  ReplicaSet& set_ = session_.cluster.GetSet(0);
};

TEST_F(SimulatedColdIndexTest, ColdReadsDoNotDelayACachedOne) {
  const auto scenario = [&]() -> Task<> {
    co_await StoreColdKeys();
    co_await MeasureRead(kColdKeyCount);
    Duration max_cold_latency{};
    const auto read_cold_key = [&](uint64_t index) -> Task<> {
      const Duration latency = co_await MeasureRead(index);
      max_cold_latency = std::max(max_cold_latency, latency);
    };
    TaskGroup cold_reads(client_.host);
    for (uint64_t index = 0; index < kColdKeyCount; ++index) cold_reads.Spawn(read_cold_key(index));
    for (int read_count = 0; read_count < 20; ++read_count) {
      EXPECT_LT(co_await MeasureRead(kColdKeyCount), 1ms);
      co_await Sleep(5ms);
    }
    co_await cold_reads.WaitForAll();
    EXPECT_GE(max_cold_latency, kColdKeyCount * kHardDiskSpeed.seek_time);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedColdIndexTest, RequestsForOneKeyStayInOrder) {
  const auto scenario = [&]() -> Task<> {
    co_await StoreColdKeys();
    co_await MeasureRead(0);
    // Only the first prepare needs the disk, for its renewal. The second has a higher ballot.
    const Key key = MakeKey(0);
    const ReadRequest first{
        .key = key, .ballot = session_.proposer.MakeBallot(key), .renewals = {{MakeKey(1)}}};
    const ReadRequest second{.key = key, .ballot = session_.proposer.MakeBallot(key)};
    const auto prepare = [&](ReadRequest request) -> Task<> {
      EXPECT_TRUE(co_await CallReplica(set_, 0, std::move(request)));
    };
    TaskGroup prepares(client_.host);
    prepares.Spawn(prepare(first));
    prepares.Spawn(prepare(second));
    co_await prepares.WaitForAll();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_cold_index_test
