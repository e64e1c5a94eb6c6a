// File locks beside frozen clients, outages and exits, at production timing.
#include <gtest/gtest.h>

#include <ranges>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_lock_faults_test {
namespace {

Result<> RefuseWait() { return MakeError(EAGAIN); }
Result<> AllowWait() { return {}; }

class LockFaultRun : public DirectedRun {
 protected:
  void RunWithFile(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      file_id_ = co_await MakeFile({kRootId, "file"}, "content");
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  LockCaller MakeCaller(uint64_t owner_id) const { return {file_id_, owner_id, owner_id}; }

  Task<Result<>> SetLock(SimulatedClient& client, uint64_t owner_id, RangeLock lock,
                         Result<> (*check_may_wait)() = RefuseWait) {
    co_await client.host.Yield();
    co_return co_await client.GetSession().file_locks.SetLock(MakeCaller(owner_id), {.lock = lock},
                                                              check_may_wait);
  }

  SimulatedClient& holder_ = cluster_.AddClient("holder");
  FileId file_id_ = 0;
};

class LockFaultTest : public testing::Test, public LockFaultRun {};

TEST_F(LockFaultTest, DowngradeThatAddsBytesKeepsTheOtherLocksInAnOutage) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kExclusive, {0, 100}}));
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kExclusive, {1000, 1100}}));
    for (const size_t index : {1, 2}) GetServer(index).host.SetFrozen(true);
    EXPECT_TRUE(HasErrorCode(co_await SetLock(holder_, 1, {LockMode::kShared, {0, 200}}), EIO));
    for (const size_t index : {1, 2}) GetServer(index).host.SetFrozen(false);
    co_await Sleep(3 * Timing().file_lock_timeout);
    EXPECT_TRUE(holder_.GetSession().file_locks.MakeFence(MakeCaller(1)).CheckKnownState());
    for (const uint64_t offset : {0, 1000}) {
      EXPECT_TRUE(
          HasErrorCode(co_await SetLock(client_, 1, {LockMode::kShared, {offset, offset + 1}}), EAGAIN));
    }
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kShared, {0, 200}}));
    EXPECT_TRUE(co_await SetLock(client_, 1, {LockMode::kShared, {0, 200}}));
    EXPECT_TRUE(HasErrorCode(co_await SetLock(client_, 1, {LockMode::kExclusive, {150, 151}}), EAGAIN));
  };
  RunWithFile(scenario());
}

TEST_F(LockFaultTest, ManyWaitersOfAFrozenClientDelayAnotherOneByOneTurn) {
  const auto scenario = [&]() -> Task<> {
    SimulatedClient& frozen = cluster_.AddClient("frozen");
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kExclusive}));
    const auto lock_once = [&](SimulatedClient& client, uint64_t owner_id) -> Task<> {
      EXPECT_TRUE(co_await SetLock(client, owner_id, {LockMode::kExclusive}, AllowWait));
      EXPECT_TRUE(co_await SetLock(client, owner_id, {LockMode::kUnlocked}));
    };
    TaskGroup frozen_waiters(client_.host);
    for (uint64_t owner_id = 1; owner_id <= 64; ++owner_id) frozen_waiters.Spawn(lock_once(frozen, owner_id));
    co_await Sleep(2s);
    TaskGroup waiter(client_.host);
    waiter.Spawn(lock_once(client_, 1));
    co_await Sleep(2s);
    frozen.host.SetFrozen(true);
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kUnlocked}));
    co_await Sleep(1ms);
    const TimePoint release_time = client_.host.GetTime();
    co_await waiter.WaitForAll();
    EXPECT_LT((client_.host.GetTime() - release_time) / 1ms, 1000);
    frozen.host.SetFrozen(false);
    co_await frozen_waiters.WaitForAll();
  };
  RunWithFile(scenario());
}

TEST_F(LockFaultTest, MappingLockEvictsAnExpiredHolder) {
  const auto lock_mapping = [&]() -> Task<Result<>> {
    const auto refuse_wait = [] { return Result<>(MakeError(EDEADLK)); };
    co_return co_await client_.GetSession().file_locks.SetLock(
        MakeCaller(1), {LockFamily::kMapping, {LockMode::kExclusive}}, refuse_wait);
  };
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kShared}));
    EXPECT_TRUE(HasErrorCode(co_await lock_mapping(), EDEADLK));
    holder_.Restart(CrashType::kProcess);
    co_await Sleep(2 * Timing().file_lock_timeout);
    EXPECT_TRUE(co_await lock_mapping());
  };
  RunWithFile(scenario());
}

// The kernel sends the closes of an exit one by one, and its releases after the exit.
TEST_F(LockFaultTest, RequestWaitsForTheReleasesOfAProcessThatHeldManyLocks) {
  const auto scenario = [&]() -> Task<> {
    FileLocks& locks = holder_.GetSession().file_locks;
    const FileLockRequest request{LockFamily::kFlock, {LockMode::kExclusive}};
    std::vector<FileId> file_ids;
    for (int index = 0; index < 20; ++index) {
      file_ids.push_back(co_await MakeFile({kRootId, std::to_string(index)}, ""));
      EXPECT_TRUE(co_await locks.SetLock({file_ids.back(), 1, 1}, request, RefuseWait));
    }
    for (const FileId file_id : file_ids) {
      co_await locks.CloseDescriptor({file_id, 1, 2});
      co_await Sleep(20ms);
    }
    const auto release_all = [&]() -> Task<> {
      for (const FileId file_id : std::views::reverse(file_ids)) {
        co_await Sleep(20ms);
        co_await locks.CloseDescription(file_id, 1);
      }
    };
    TaskGroup releases(client_.host);
    releases.Spawn(release_all());
    EXPECT_TRUE(
        co_await client_.GetSession().file_locks.SetLock({file_ids.front(), 1, 1}, request, RefuseWait));
    co_await releases.WaitForAll();
  };
  RunWithFile(scenario());
}

TEST_F(LockFaultTest, HolderSeesTheLinkCountAfterTheUnlinkOfAnUnlockedFile) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await Unlink(client_.GetSession(), {}, {kRootId, "file"}));
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kExclusive}));
    EXPECT_EQ((co_await GetAttributes(holder_.GetSession(), file_id_)).value().link_count, 0);
  };
  RunWithFile(scenario());
}

TEST_F(LockFaultTest, HolderSeesTheLinkCountAfterARenameOverAnUnlockedFile) {
  const auto scenario = [&]() -> Task<> {
    const Location source{kRootId, "source"};
    co_await MakeFile(source, "new");
    EXPECT_TRUE(co_await Rename(client_.GetSession(), {}, source, {kRootId, "file"}, RenameMode::kReplace));
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kExclusive}));
    const Attributes attributes = (co_await GetAttributes(holder_.GetSession(), file_id_)).value();
    EXPECT_EQ(attributes.link_count, 0);
  };
  RunWithFile(scenario());
}

// The parameter shifts the last renewal by another member against the client's own checks, in milliseconds.
class JoinedLockTest : public testing::TestWithParam<int>, public LockFaultRun {};

TEST_P(JoinedLockTest, LastMemberKeepsItsLockThroughASilenceOfEightSeconds) {
  const auto scenario = [&]() -> Task<> {
    for (uint64_t owner_id = 1; owner_id <= kMaxSeparateHolderCount; ++owner_id)
      EXPECT_TRUE(co_await SetLock(client_, owner_id, {LockMode::kShared}));
    EXPECT_TRUE(co_await SetLock(holder_, 1, {LockMode::kShared}));
    co_await Sleep(GetParam() * 1ms);
    // A join counts as a renewal.
    EXPECT_TRUE(co_await SetLock(client_, 0, {LockMode::kShared}));
    co_await client_.GetSession().file_locks.ReleaseAll();
    TaskGroup writer(client_.host);
    writer.Spawn(SetLock(client_, 1, {LockMode::kExclusive}, AllowWait));
    co_await Sleep(3600ms);
    holder_.host.SetFrozen(true);
    co_await Sleep(7900ms);
    EXPECT_EQ(
        (co_await ReadInode(client_.GetSession(), file_id_)).value()->lock_holders.at(0).locks.at(0).mode,
        LockMode::kShared);
    co_await writer.WaitForAll();
  };
  RunWithFile(scenario());
}

INSTANTIATE_TEST_SUITE_P(Phases, JoinedLockTest, testing::Range(2000, 4000, 250));

}  // namespace
}  // namespace mendfs::simulation_lock_faults_test
