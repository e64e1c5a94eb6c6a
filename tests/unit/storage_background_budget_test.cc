#include <gtest/gtest.h>

#include "base/task_group.h"
#include "server/storage/background_budget.h"
#include "support/simulation.h"

namespace mendfs::storage_background_budget_test {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20U;

class BackgroundBudgetTest : public ::testing::Test {
 protected:
  void Run(Task<> task) { ASSERT_TRUE(simulation_.Run(std::move(task), 1h)); }

  Task<> SendRequests(int request_count, Duration interval) {
    for (int index = 0; index < request_count; ++index) {
      budget_.RecordRequest();
      co_await host_.Sleep(interval);
    }
  }

  // Queues 1 MiB on a disk that serves one transfer at a time.
  Task<> Transfer(Duration transfer_time) {
    const DiskPermit permit = co_await budget_.AcquireDisk(kMebibyte);
    disk_idle_time_ = std::max(disk_idle_time_, host_.GetTime()) + transfer_time;
    max_queue_delay_ = std::max(max_queue_delay_, disk_idle_time_ - host_.GetTime());
    co_await host_.SleepUntil(disk_idle_time_);
  }

  Task<> TransferMany(Duration transfer_time) {
    TaskGroup transfers(host_);
    for (int index = 0; index < 500; ++index) transfers.Spawn(Transfer(transfer_time));
    co_await transfers.WaitForAll();
  }

  Simulation simulation_{1};
  SimulatedHost& host_ = simulation_.AddHost("server");
  BackgroundBudget budget_{host_};
  TimePoint disk_idle_time_ = TimePoint::min();
  Duration max_queue_delay_{};
};

TEST_F(BackgroundBudgetTest, OnlyFrequentRequestsMakeTheServerBusy) {
  Run(SendRequests(100, 500ms));
  EXPECT_FALSE(budget_.IsBusy());
  Run(SendRequests(100, 10ms));
  EXPECT_TRUE(budget_.IsBusy());
  Run(SendRequests(1, 2s));
  EXPECT_FALSE(budget_.IsBusy());
}

TEST_F(BackgroundBudgetTest, BusyServerQueuesTwoMebibytes) {
  Run(SendRequests(100, 1ms));
  Run(TransferMany(1ms));
  EXPECT_LE(max_queue_delay_, 2ms);
}

TEST_F(BackgroundBudgetTest, IdleWindowFollowsTheRateOfTheDisk) {
  Run(TransferMany(7ms));
  EXPECT_GE(max_queue_delay_, 35ms);
  EXPECT_LE(max_queue_delay_, 60ms);
  Run(TransferMany(500us));
  EXPECT_EQ(budget_.GetWindowBytes(), BackgroundBudget::kMaxWindowBytes);
}

TEST_F(BackgroundBudgetTest, NeitherAHolderNorACancelledWaiterBlocksTheQueue) {
  const auto acquire_twice = [&]() -> Task<> {
    const DiskPermit held = co_await budget_.AcquireDisk(100 * kMebibyte);
    const TimePoint start_time = host_.GetTime();
    TaskScope cancelled;
    cancelled.Spawn(budget_.AcquireDisk(kMebibyte));
    TaskGroup waiters(host_);
    waiters.Spawn(Transfer(1ms));
    cancelled.CancelAll();
    co_await waiters.WaitForAll();
    EXPECT_NEAR((host_.GetTime() - start_time) / 1ms, 1001, 2);
  };
  Run(acquire_twice());
}

}  // namespace
}  // namespace mendfs::storage_background_budget_test
