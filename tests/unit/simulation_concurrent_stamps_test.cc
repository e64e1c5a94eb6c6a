// Which changes of a session stand for the second stamp of an overtaken one.
#include <gtest/gtest.h>

#include <optional>

#include "client/directory/concurrent_stamps.h"
#include "unit/simulation_overload_fixture.h"

namespace mendfs::simulation_concurrent_stamps_test {
namespace {

class SimulatedConcurrentStampsTest : public SimulatedOverloadTest {
 protected:
  Task<> MakeSetSlow() {
    co_await StartFarm({.client_count = 1, .server_costs = {.message = 20ms}});
    for (int index = 0; index < 5; ++index) co_await PublishFrame(client_);
    EXPECT_GT(client_.GetSession().cluster.GetSet(0).GetQueuedHedgeDelay(), 30ms);
  }

  StampedChange StartChange(FileId directory_id = kRootId) {
    return {client_.GetSession().concurrent_stamps, MakeEntryKey(directory_id, "name")};
  }

  Task<> WaitAsOvertakenChange() {
    StampedChange change = StartChange();
    is_covered_ = co_await change.WaitForLaterStamp();
  }

  std::optional<bool> is_covered_;
};

TEST_F(SimulatedConcurrentStampsTest, OnlyAChosenLaterStampInTheDirectoryCoversAChange) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeSetSlow();
    StampedChange earlier = StartChange();
    StampedChange later = StartChange();
    StampedChange unrelated = StartChange(kRootId + 1);
    earlier.RecordStamp();
    TaskScope tasks;
    tasks.Spawn(WaitAsOvertakenChange());
    co_await Sleep(1ms);
    earlier.RecordChosen();
    unrelated.RecordStamp();
    unrelated.RecordChosen();
    later.RecordStamp();
    co_await Sleep(1ms);
    EXPECT_EQ(is_covered_, std::nullopt);
    later.RecordChosen();
    co_await Sleep(1ms);
    EXPECT_EQ(is_covered_, true);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedConcurrentStampsTest, WaitEndsWhenTheLastOtherChangeFailsOrHangs) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeSetSlow();
    TaskScope tasks;
    {
      StampedChange failing = StartChange();
      tasks.Spawn(WaitAsOvertakenChange());
      co_await Sleep(1ms);
      failing.RecordStamp();
    }
    co_await Sleep(1ms);
    EXPECT_EQ(std::exchange(is_covered_, std::nullopt), false);
    const StampedChange hanging = StartChange();
    tasks.Spawn(WaitAsOvertakenChange());
    co_await Sleep(client_.GetSession().cluster.GetSet(0).GetQueuedHedgeDelay() + 1ms);
    EXPECT_EQ(is_covered_, false);
  };
  RunScenario(scenario());
}

TEST_F(SimulatedConcurrentStampsTest, ClientsWithManyTasksRarelyStampTwice) {
  const auto scenario = [&]() -> Task<> {
    co_await StartFarm(
        {.client_count = 10, .task_count = 50, .server_costs = {.message = 80us, .request = 400us}});
    std::ignore = co_await OfferLoad(450, 3s);
    EXPECT_GT(branch_counts_["overtaken change covered by a later one"],
              5 * branch_counts_["overtaken change restamped"]);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_concurrent_stamps_test
