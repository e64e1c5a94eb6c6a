// Servers finish the change of a dead client within the time that docs/guarantees.md states.
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "rpc/call.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_abandoned_change_test {
namespace {

class SimulatedAbandonedChangeTest : public testing::Test, public DirectedRun {
 protected:
  Task<> StoreOrphans(uint64_t count) {
    const auto store_orphan = [](Proposal& proposal) -> Result<> {
      proposal.Modify().content = Inode{.mode = S_IFREG};
      return {};
    };
    TaskGroup updates(client_.host);
    for (uint64_t index = 1; index <= count; ++index) {
      co_await updates.WaitUntilBelow(kMaxBatchCount);
      updates.Spawn(session_.proposer.Update(MakeInodeKey(MakeFileId(index, 1, 0)), store_orphan));
    }
    EXPECT_TRUE(co_await updates.Join());
  }

  Task<uint64_t> CountUnsettledKeys() {
    co_return (co_await CallReplica(session_.cluster.GetSet(0), 0, StatusRequest{})).value().unsettled_count;
  }

  void SetDiskLatency(Duration latency) {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetMaxLatency(latency);
  }

  Session& session_ = client_.GetSession();
};

TEST_F(SimulatedAbandonedChangeTest, IsSettledDuringABacklogOfDeletions) {
  constexpr uint64_t kOrphanCount = 40'000;
  const auto scenario = [&]() -> Task<> {
    co_await StoreOrphans(kOrphanCount);
    SetDiskLatency(200ms);
    while (co_await CountUnsettledKeys() >= kOrphanCount) co_await Sleep(1s);
    const Key key = MakeEntryKey(kRootId, "name");
    EXPECT_TRUE(co_await session_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      proposal.Modify().content = Entry{.receipts = {{session_.proposer.MakeOperationId()}}};
      return {};
    }));
    co_await Sleep(10s);
    EXPECT_FALSE((co_await session_.reader.Read(key)).value()->value.IsUnsettled());
    EXPECT_GT(co_await CountUnsettledKeys(), kOrphanCount / 4);
    SetDiskLatency(1ms);
  };
  ExpectCorrectRun(scenario());
}

// The keys cover each order in which the replicas take their turns.
TEST_F(SimulatedAbandonedChangeTest, IsSettledIfOneReplicaMissedItAndAnotherDies) {
  const auto scenario = [&]() -> Task<> {
    GetServer(0).Crash(CrashType::kProcess);
    std::vector<Key> keys;
    for (int index = 0; index < 12; ++index) {
      keys.push_back(MakeEntryKey(kRootId, std::to_string(index)));
      EXPECT_TRUE(co_await session_.proposer.Update(keys.back(), [&](Proposal& proposal) -> Result<> {
        proposal.Modify().content = Entry{.receipts = {{session_.proposer.MakeOperationId()}}};
        return {};
      }));
    }
    GetServer(0).Start();
    co_await Sleep(2s);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(8s);
    for (const Key& key : keys)
      EXPECT_FALSE((co_await session_.reader.Read(key)).value()->value.IsUnsettled());
    GetServer(1).Start();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_abandoned_change_test
