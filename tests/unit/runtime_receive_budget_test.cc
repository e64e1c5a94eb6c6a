// The order in which ReceiveBudget admits messages, and which senders it evicts.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "runtime/receive_budget.h"
#include "support/simulation.h"

namespace mendfs::runtime_receive_budget_test {
namespace {

constexpr size_t kMessageBytes = kMaxIncompleteMessageBytes / 16;

struct TestReceiver final : ReceiveBudget::Receiver {
  TestReceiver(ReceiveBudget& budget, size_t message_bytes, size_t bytes_per_check)
      : missing_bytes(message_bytes),
        bytes_per_check(bytes_per_check),
        reservation(budget, *this),
        is_granted(reservation.Acquire(message_bytes)) {}

  size_t GetMissingBytes() override { return missing_bytes -= bytes_per_check; }
  void HandleGrant() override { is_granted = true; }
  void SendWaitNotice() override { ++notice_count; }
  void HandleEviction(const Error& error) override {
    eviction_message = error.message;
    reservation.Release();
  }

  size_t missing_bytes;
  size_t bytes_per_check;
  int notice_count = 0;
  std::string eviction_message;
  ReceiveBudget::Reservation reservation;
  bool is_granted;
};

class ReceiveBudgetTest : public testing::Test {
 protected:
  TestReceiver& AddReceiver(size_t message_bytes, size_t bytes_per_check = 0) {
    return receivers_.emplace_back(budget_, message_bytes, bytes_per_check);
  }
  void FillBudget(size_t bytes_per_check) {
    for (size_t total_bytes = 0; total_bytes < kMaxIncompleteMessageBytes; total_bytes += kMessageBytes)
      EXPECT_TRUE(AddReceiver(kMessageBytes, bytes_per_check).is_granted);
  }
  void AdvanceTime(Duration duration) {
    const auto sleep = [&]() -> Task<> { co_await timer_host_.Sleep(duration); };
    ASSERT_TRUE(simulation_.Run(sleep(), 1h));
  }
  size_t CountEvictions() const {
    return std::ranges::count_if(receivers_, [](const auto& each) { return !each.eviction_message.empty(); });
  }

  Simulation simulation_{1};
  SimulatedHost& timer_host_ = simulation_.AddHost("timer");
  SimulatedHost& host_ = simulation_.AddHost("server");
  ReceiveBudget budget_{host_};
  std::deque<TestReceiver> receivers_;
};

TEST_F(ReceiveBudgetTest, SmallerMessageDoesNotOvertakeAWaitingOne) {
  FillBudget(1);
  TestReceiver& large = AddReceiver(kMessageBytes + 1);
  receivers_[0].reservation.Release();
  const TestReceiver& small = AddReceiver(kMessageBytes / 2);
  EXPECT_FALSE(large.is_granted || small.is_granted);
  large.reservation.Release();
  EXPECT_TRUE(small.is_granted);
}

TEST_F(ReceiveBudgetTest, EvictsAStalledSenderOnlyWhileOthersWait) {
  FillBudget(1);
  receivers_[5].bytes_per_check = 0;
  AdvanceTime(1min);
  const TestReceiver& waiter = AddReceiver(kMessageBytes, 1);
  AdvanceTime(1900ms);
  EXPECT_EQ(CountEvictions(), 0);
  EXPECT_EQ(waiter.notice_count, 7);
  AdvanceTime(200ms);
  EXPECT_TRUE(waiter.is_granted);
  EXPECT_EQ(CountEvictions(), 1);
  EXPECT_THAT(receivers_[5].eviction_message, testing::HasSubstr("has stalled for 2 s"));
}

TEST_F(ReceiveBudgetTest, SlowSendersBlockTheQueueForTenSecondsAtMost) {
  FillBudget(100);
  receivers_[5].bytes_per_check = 1;
  const TestReceiver& waiter = AddReceiver(kMessageBytes, 1);
  AddReceiver(kMessageBytes, 1);
  AdvanceTime(9900ms);
  EXPECT_EQ(CountEvictions(), 0);
  AdvanceTime(200ms);
  EXPECT_TRUE(waiter.is_granted);
  EXPECT_EQ(CountEvictions(), 1);
  EXPECT_THAT(receivers_[5].eviction_message, testing::HasSubstr("have waited 10 s"));
}

TEST_F(ReceiveBudgetTest, PauseOfTheServerEvictsNoSender) {
  FillBudget(0);
  AddReceiver(kMessageBytes);
  host_.SetFrozen(true);
  AdvanceTime(1min);
  host_.SetFrozen(false);
  AdvanceTime(1s);
  EXPECT_EQ(CountEvictions(), 0);
}

}  // namespace
}  // namespace mendfs::runtime_receive_budget_test
