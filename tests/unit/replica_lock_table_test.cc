// The order, expiry and ballot transfer of FIFO locks.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "replica/lock_table.h"
#include "support/simulation.h"

namespace mendfs {
namespace {

constexpr Duration kLockDuration = 50ms;

class LockTableTest : public testing::Test {
 protected:
  void Lock(LockOwner owner, bool only_waits = false, Duration waited = {}) {
    requests_.Spawn(RecordReply({"key", kRoundLockScope, owner, only_waits, waited.count()}));
  }
  void Renew(LockOwner owner) { locks_.Renew({"key", kRoundLockScope, owner}); }
  void Unlock(LockOwner owner, std::optional<BallotTransfer> transfer = {}) {
    locks_.Unlock({"key", kRoundLockScope, owner, std::move(transfer)});
  }
  void AdvanceTime(Duration duration) {
    const auto sleep = [&]() -> Task<> { co_await host_.Sleep(duration); };
    ASSERT_TRUE(simulation_.Run(sleep(), 2 * duration));
  }

  Simulation simulation_{1};
  SimulatedHost& host_ = simulation_.AddHost("server");
  LockTable locks_{host_, kLockDuration};
  std::map<LockOwner, LockReply> replies_;
  std::set<LockOwner> disconnected_owners_;

 private:
  Task<> RecordReply(LockRequest request) {
    const auto is_connected = [&] { return !disconnected_owners_.contains(request.owner); };
    LockReply reply = co_await locks_.Lock(request, is_connected);
    replies_[request.owner] = std::move(reply);
  }

  TaskScope requests_;
};

TEST_F(LockTableTest, UnlockWithdrawsAWaitingRequest) {
  for (const LockOwner owner : {1, 2, 3}) Lock(owner);
  Unlock(2);
  Unlock(1);
  AdvanceTime(1ms);
  EXPECT_TRUE(replies_.contains(3));
}

TEST_F(LockTableTest, AnswersAWaiterBeyondTheLimitAtOnce) {
  for (LockOwner owner = 0; owner <= kMaxLockWaiterCount + 1; ++owner) Lock(owner);
  EXPECT_FALSE(replies_.contains(kMaxLockWaiterCount));
  EXPECT_TRUE(replies_.contains(kMaxLockWaiterCount + 1));
}

TEST_F(LockTableTest, DisconnectedClientsDelayNobody) {
  for (const LockOwner owner : {1, 2, 3, 4}) Lock(owner);
  disconnected_owners_ = {2, 3};
  Unlock(1);
  AdvanceTime(1ms);
  EXPECT_TRUE(replies_.contains(4));
}

TEST_F(LockTableTest, OrdersRequestsByTheirTotalWait) {
  for (const LockOwner owner : {1, 2}) Lock(owner);
  AdvanceTime(10ms);
  Lock(5);
  Lock(4, false, 5ms);
  Lock(3, false, 8ms);
  for (const LockOwner owner : {1, 2, 3, 4}) {
    Unlock(owner);
    AdvanceTime(1ms);
    EXPECT_TRUE(replies_.contains(owner + 1));
    EXPECT_EQ(replies_.size(), owner + 1);
  }
}

TEST_F(LockTableTest, PassesOnOnlyOnceTheHolderStopsRenewing) {
  for (const LockOwner owner : {1, 2, 3}) Lock(owner);
  for (int index = 0; index < 10; ++index) {
    AdvanceTime(kLockDuration / 2);
    Renew(1);
  }
  AdvanceTime(kLockDuration / 2);
  Renew(2);
  EXPECT_EQ(replies_.size(), 1);
  AdvanceTime(kLockDuration / 2 + 1ms);
  EXPECT_TRUE(replies_.contains(2));
  EXPECT_FALSE(replies_.contains(3));
}

TEST_F(LockTableTest, TransfersABallotAtMostOnce) {
  for (const LockOwner owner : {1, 2, 3}) Lock(owner);
  Unlock(1, BallotTransfer{});
  AdvanceTime(kLockDuration + 1ms);
  EXPECT_TRUE(replies_.at(2).transfer);
  EXPECT_FALSE(replies_.at(3).transfer);
}

TEST_F(LockTableTest, RequestsThatOnlyWaitLeaveTheLockFree) {
  Lock(1);
  for (const LockOwner owner : {2, 3}) Lock(owner, /*only_waits=*/true);
  EXPECT_TRUE(locks_.IsLocked("key"));
  Unlock(1);
  AdvanceTime(1ms);
  EXPECT_EQ(replies_.size(), 3);
  EXPECT_FALSE(locks_.IsLocked("key"));
}

}  // namespace
}  // namespace mendfs
