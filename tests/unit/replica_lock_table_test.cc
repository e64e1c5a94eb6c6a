// The order, expiry and ballot transfer of FIFO locks.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "server/replica/lock_table.h"
#include "support/simulation.h"

namespace mendfs::replica_lock_table_test {
namespace {

constexpr Duration kLockDuration = 50ms;

class LockTableTest : public testing::Test {
 protected:
  void Lock(LockOwner owner, bool only_waits = false, Duration waited = {}) {
    requests_.Spawn(RecordReply({"key", kRoundLockScope, owner, only_waits, waited.count()}));
  }
  void StartLongPoll(LockOwner owner, std::optional<ProposerId> batch_client_id = {}) {
    requests_.Spawn(RecordReply(
        {.key = "key", .owner = owner, .is_long_poll = true, .batch_client_id = batch_client_id}));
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
  for (LockOwner owner = 0; owner <= kMaxLockWaiterCount + 1; ++owner) StartLongPoll(owner);
  EXPECT_FALSE(replies_.contains(kMaxLockWaiterCount));
  EXPECT_TRUE(replies_.contains(kMaxLockWaiterCount + 1));
}

TEST_F(LockTableTest, QueuesOnlyLongPollsAndOlderRequestsBehindManyWaiters) {
  for (LockOwner owner = 0; owner < 100; ++owner) StartLongPoll(owner);
  Lock(100);
  Lock(101, false, 1s);
  EXPECT_TRUE(replies_.at(100).is_queue_long);
  EXPECT_FALSE(replies_.contains(101));
}

TEST_F(LockTableTest, FollowersGetTheResultOfALeaderThatWasGrantedAfterTheirArrival) {
  for (const LockOwner owner : {1, 2, 3, 4}) StartLongPoll(owner, 10 * owner);
  EXPECT_TRUE(replies_.at(1).follower_ids.empty());
  locks_.Unlock({.key = "key", .owner = 1, .batch_result = "first"});
  AdvanceTime(1ms);
  EXPECT_EQ(replies_.at(2).follower_ids, (std::vector<ProposerId>{30, 40}));
  StartLongPoll(5, 50);
  for (int count = 0; count < 4; ++count) {
    AdvanceTime(kLockDuration / 2);
    Renew(2);
  }
  EXPECT_EQ(replies_.size(), 2);
  locks_.Unlock({.key = "key", .owner = 2, .batch_result = "second"});
  AdvanceTime(1ms);
  for (const LockOwner owner : {3, 4}) {
    const BatchOutcome outcome = replies_.at(owner).batch.value_or(BatchOutcome());
    EXPECT_EQ(outcome.result, "second");
    EXPECT_EQ(outcome.follower_index, owner - 3);
  }
  EXPECT_FALSE(replies_.at(5).batch);
}

TEST_F(LockTableTest, FollowersOfAnExpiredLeaderGetNoResult) {
  for (const LockOwner owner : {1, 2, 3, 4}) StartLongPoll(owner, owner);
  Unlock(1);
  AdvanceTime(kLockDuration + 1ms);
  for (const LockOwner owner : {3, 4})
    EXPECT_FALSE(replies_.at(owner).batch.value_or(BatchOutcome{.result = ""}).result);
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
}  // namespace mendfs::replica_lock_table_test
