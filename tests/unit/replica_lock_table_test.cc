// A request that its client has given up must not delay the other waiters of a FIFO lock.
#include <gtest/gtest.h>

#include "replica/lock_table.h"
#include "support/simulation.h"

namespace mendfs {
namespace {

constexpr Duration kLockDuration = 50ms;

class LockTableTest : public testing::Test {
 protected:
  // Returns false if the lock is granted only after an earlier holder has expired.
  bool IsGrantedPromptly(ProposerId owner) {
    const auto lock = [&]() -> Task<> { co_await locks_.Lock("key", owner); };
    return simulation_.Run(lock(), kLockDuration / 2);
  }

  Simulation simulation_{1};
  LockTable locks_{simulation_.AddHost("server"), kLockDuration};
  TaskScope requests_;
};

TEST_F(LockTableTest, UnlockWithdrawsAWaitingRequest) {
  for (const ProposerId owner : {1, 2}) requests_.Spawn(locks_.Lock("key", owner));
  locks_.Unlock("key", 2);
  locks_.Unlock("key", 1);
  EXPECT_TRUE(IsGrantedPromptly(3));
}

TEST_F(LockTableTest, RepeatedRequestKeepsThePositionOfTheFirst) {
  for (const ProposerId owner : {1, 2, 3}) requests_.Spawn(locks_.Lock("key", owner));
  locks_.Unlock("key", 1);
  EXPECT_TRUE(IsGrantedPromptly(2));
}

}  // namespace
}  // namespace mendfs
