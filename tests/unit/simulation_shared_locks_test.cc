// Many clients that hold the same shared lock, as the readers of an HDF5 file do.
#include <gtest/gtest.h>

#include <span>
#include <tuple>

#include "base/task_group.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "register/fifo_lock.h"
#include "rpc/envelope.h"
#include "unit/known_issues.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_shared_locks_test {
namespace {

Result<> RefuseWait() { return MakeError(EAGAIN); }
Result<> AllowWait() { return {}; }

class SharedLockTest : public testing::Test, public DirectedRun {
 protected:
  Task<> StartReaders(size_t reader_count, LockFamily family) {
    family_ = family;
    caller_.file_id = co_await MakeFile({kRootId, "file"}, "content");
    for (size_t index = 0; index < reader_count; ++index)
      readers_.push_back(&cluster_.AddClient(fmt::format("reader{}", index)));
  }

  Task<Result<>> SetLock(SimulatedClient& client, LockMode mode, Result<> (*check_may_wait)() = RefuseWait) {
    co_return co_await client.GetSession().file_locks.SetLock(caller_, {family_, {mode}}, check_may_wait);
  }

  Task<> LockAndRead(SimulatedClient& client) {
    const Result<> result = co_await SetLock(client, LockMode::kShared);
    EXPECT_TRUE(result) << FormatError(result.error());
    co_await ExpectReadable(client);
  }

  Task<> ExpectReadable(SimulatedClient& client) {
    Session& session = client.GetSession();
    EXPECT_TRUE(co_await Read(session, caller_.file_id, 0, 7, session.file_locks.MakeFence(caller_)));
  }

  Task<> Close(SimulatedClient& client) {
    co_await client.GetSession().file_locks.CloseDescriptor({caller_.file_id, caller_.description_id});
    co_await client.GetSession().file_locks.CloseDescription(caller_.file_id, caller_.description_id);
  }

  // Runs `step` on all readers at once, and returns the time that they took.
  Task<Duration> RunOnReaders(Task<> (SharedLockTest::*step)(SimulatedClient&)) {
    const TimePoint start_time = client_.host.GetTime();
    TaskGroup steps(client_.host);
    for (SimulatedClient* reader : readers_) steps.Spawn((this->*step)(*reader));
    co_await steps.WaitForAll();
    co_return client_.host.GetTime() - start_time;
  }

  Task<LockHolders> ReadHolders() {
    co_return (co_await ReadInode(client_.GetSession(), caller_.file_id)).value()->lock_holders;
  }

  // The number of times that the holders are renewed within `duration`.
  Task<uint32_t> CountRenewals(Duration duration) {
    uint32_t renewal_count = 0;
    for (const LockHolder& holder : co_await ReadHolders()) renewal_count -= holder.renewal_count;
    co_await Sleep(duration);
    for (const LockHolder& holder : co_await ReadHolders()) renewal_count += holder.renewal_count;
    co_return renewal_count;
  }

  Task<> RunFarm(size_t reader_count) {
    co_await StartReaders(reader_count, LockFamily::kFlock);
    const Duration lock_time = co_await RunOnReaders(&SharedLockTest::LockAndRead);
    EXPECT_LE((co_await ReadHolders()).size(), kMaxSeparateHolderCount);
    const uint32_t renewal_count = co_await CountRenewals(20s);
    EXPECT_TRUE(HasErrorCode(co_await SetLock(client_, LockMode::kExclusive), EAGAIN));
    co_await RunOnReaders(&SharedLockTest::ExpectReadable);
    const Duration close_time = co_await RunOnReaders(&SharedLockTest::Close);
    EXPECT_TRUE((co_await ReadHolders()).empty());
    RecordProperty("lock_ms", static_cast<int>(lock_time / 1ms));
    RecordProperty("close_ms", static_cast<int>(close_time / 1ms));
    RecordProperty("renewals_in_20_s", static_cast<int>(renewal_count));
    EXPECT_LT(lock_time, 50ms);
    EXPECT_LT(close_time, 50ms);
    EXPECT_LT(renewal_count, 100 + reader_count / 10);
  }

  // Kills the last of 12 readers, and closes all but the one before it.
  Task<> LeaveOneLiveMember() {
    co_await StartReaders(12, LockFamily::kFcntl);
    for (SimulatedClient* reader : readers_) co_await LockAndRead(*reader);
    readers_[11]->Restart(CrashType::kProcess);
    for (SimulatedClient* reader : std::span(readers_).first(10)) co_await Close(*reader);
    co_await Sleep(3 * Timing().file_lock_timeout);
    EXPECT_TRUE(HasErrorCode(co_await SetLock(client_, LockMode::kExclusive), EAGAIN));
    co_await ExpectReadable(*readers_[10]);
  }

  Task<> ExpectGrantAfterTimeout(SimulatedClient& client) {
    const TimePoint start_time = client_.host.GetTime();
    EXPECT_TRUE(co_await SetLock(client, LockMode::kExclusive, AllowWait));
    EXPECT_LT(client_.host.GetTime() - start_time, Timing().file_lock_timeout + 3s);
    co_await Close(client);
  }

  LockFamily family_ = LockFamily::kFlock;
  LockCaller caller_{.description_id = 1, .owner_id = 1};
  std::vector<SimulatedClient*> readers_;
};

TEST_F(SharedLockTest, FourHundredClientsShareALock) { ExpectCorrectRun(RunFarm(400)); }

TEST_F(SharedLockTest, AWaiterForATurnStopsSendingRenewals) {
  size_t renewal_count = 0;
  const auto count_renewal = [&](const Buffer& message) {
    renewal_count += std::holds_alternative<RenewLockRequest>(DecodeRequest(message).value().request) ? 1 : 0;
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartReaders(1, LockFamily::kFlock);
    const Key key = MakeInodeKey(caller_.file_id);
    FifoLock holder(client_.GetSession().cluster, {key, kRoundLockScope});
    FifoLock waiter(readers_[0]->GetSession().cluster, {key, kRoundLockScope});
    co_await holder.Acquire();
    TaskGroup wait(client_.host);
    wait.Spawn(waiter.Acquire());
    co_await Sleep(600ms);
    cluster_.fabric.observe_request = count_renewal;
    co_await Sleep(1s);
    cluster_.fabric.observe_request = nullptr;
    // Those of the holder.
    EXPECT_NEAR(renewal_count, 60, 2);
    holder.Release();
    co_await wait.WaitForAll();
    co_await Sleep(200ms);
    EXPECT_TRUE(waiter.IsHeld());
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SharedLockTest, ADeadMemberExpiresAfterTheLastLiveOne) {
  const auto scenario = [&]() -> Task<> {
    co_await LeaveOneLiveMember();
    co_await Close(*readers_[10]);
    co_await ExpectGrantAfterTimeout(client_);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SharedLockTest, ADeadMemberExpiresBesideLiveOnes) {
  const auto scenario = [&]() -> Task<> {
    co_await LeaveOneLiveMember();
    co_await Close(*readers_[10]);
    EXPECT_TRUE(co_await SetLock(client_, LockMode::kExclusive));
    co_await Close(client_);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SharedLockTest, KnownIssueADeadMemberExpiresBesideManyLiveOnes) {
  const auto scenario = [&]() -> Task<> {
    co_await StartReaders(12, LockFamily::kFcntl);
    for (SimulatedClient* reader : readers_) co_await LockAndRead(*reader);
    readers_[11]->Restart(CrashType::kProcess);
    co_await Sleep(3 * Timing().file_lock_timeout);
    for (SimulatedClient* reader : std::span(readers_).first(11)) co_await Close(*reader);
    ExpectBrokenPromise(bool{co_await SetLock(client_, LockMode::kExclusive)},
                        "a member that died 30 s ago blocks a writer after the live ones have left together");
    co_await ExpectGrantAfterTimeout(client_);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SharedLockTest, AMemberUpgradesPastADeadMember) {
  const auto scenario = [&]() -> Task<> {
    co_await LeaveOneLiveMember();
    co_await ExpectGrantAfterTimeout(*readers_[10]);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SharedLockTest, OnlyMembersOfOtherClientsExcludeAMappingLock) {
  const auto scenario = [&]() -> Task<> {
    co_await StartReaders(1, LockFamily::kFcntl);
    FileLocks& locks = client_.GetSession().file_locks;
    const auto lock_mapping = [&]() -> Task<Result<>> {
      co_return co_await locks.SetLock({caller_.file_id, 99, 99},
                                       {LockFamily::kMapping, {LockMode::kExclusive}}, RefuseWait);
    };
    for (uint64_t id = 1; id <= 2 * kMaxSeparateHolderCount; ++id) {
      EXPECT_TRUE(
          co_await locks.SetLock({caller_.file_id, id, id}, {.lock = {LockMode::kShared}}, RefuseWait));
    }
    co_await LockAndRead(*readers_[0]);
    EXPECT_TRUE(HasErrorCode(co_await lock_mapping(), EAGAIN));
    co_await Close(*readers_[0]);
    EXPECT_TRUE(co_await lock_mapping());
    co_await locks.ReleaseAll();
  };
  ExpectCorrectRun(scenario());
}

// The parameters are the reader count, and whether the servers receive the change.
class UnknownLockOutcomeTest : public SharedLockTest,
                               public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  Task<> StartAndLockReaders() {
    co_await StartReaders(std::get<0>(GetParam()), LockFamily::kFcntl);
    for (SimulatedClient* reader : readers_) co_await LockAndRead(*reader);
    // FailChange must not see the deferred accepts of these locks.
    co_await Sleep(2 * Timing().third_replica_delay);
  }

  // Drops the accepts of the last reader's change, or their replies.
  Task<> FailChange(RangeLock lock, int expected_code = EIO) {
    SimulatedClient& client = *readers_.back();
    const bool is_received = std::get<1>(GetParam());
    const auto set_links = [&](auto set_link) {
      for (size_t index = 0; index < kReplicaCount; ++index) {
        const SimulatedHost& server = GetServer(index).host;
        (cluster_.fabric.*set_link)(is_received ? server : client.host, is_received ? client.host : server);
      }
    };
    size_t prepare_count = 0;
    bool is_blocked = false;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const Request request = DecodeRequest(message).value().request;
      prepare_count += std::holds_alternative<ReadRequest>(request) ? 1 : 0;
      const bool is_due =
          is_received ? std::holds_alternative<AcceptRequest>(request) : prepare_count == kQuorumSize;
      if (is_due && !std::exchange(is_blocked, true)) set_links(&NetworkFabric::Block);
    };
    const Result<> result =
        co_await client.GetSession().file_locks.SetLock(caller_, {family_, lock}, RefuseWait);
    cluster_.fabric.observe_request = nullptr;
    EXPECT_EQ(result ? 0 : result.error().code, expected_code);
    cluster_.fabric.ForgetConnections(client.host);
    set_links(&NetworkFabric::Unblock);
  }
};

TEST_P(UnknownLockOutcomeTest, AFailedUpgradeKeepsTheSharedLock) {
  const auto scenario = [&]() -> Task<> {
    co_await StartAndLockReaders();
    co_await FailChange({LockMode::kExclusive});
    co_await Sleep(Timing().file_lock_timeout);
    for (SimulatedClient* reader : readers_) co_await ExpectReadable(*reader);
    for (SimulatedClient* reader : std::span(readers_).first(readers_.size() - 1)) co_await Close(*reader);
    co_await Sleep(3 * Timing().file_lock_timeout);
    EXPECT_TRUE(HasErrorCode(co_await SetLock(client_, LockMode::kExclusive), EAGAIN));
    co_await ExpectReadable(*readers_.back());
    co_await ExpectGrantAfterTimeout(*readers_.back());
    EXPECT_TRUE((co_await ReadHolders()).empty());
  };
  ExpectCorrectRun(scenario());
}

TEST_P(UnknownLockOutcomeTest, AReleaseAfterAFailedUpgradeKeepsTheOtherLocks) {
  const auto scenario = [&]() -> Task<> {
    co_await StartAndLockReaders();
    co_await FailChange({LockMode::kExclusive});
    co_await Close(*readers_.back());
    readers_.pop_back();
    for (SimulatedClient* reader : readers_) {
      co_await ExpectReadable(*reader);
      co_await Close(*reader);
    }
    co_await ExpectGrantAfterTimeout(client_);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(UnknownLockOutcomeTest, APartialUnlockIsRepeatedAndKeepsTheOtherRanges) {
  const auto lock_range = [&](ByteRange range) {
    return client_.GetSession().file_locks.SetLock(caller_, {family_, {LockMode::kExclusive, range}},
                                                   RefuseWait);
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartAndLockReaders();
    co_await FailChange({LockMode::kUnlocked, {0, 5}}, 0);
    co_await Sleep(Timing().file_lock_timeout);
    for (SimulatedClient* reader : std::span(readers_).first(readers_.size() - 1)) co_await Close(*reader);
    co_await Sleep(3 * Timing().file_lock_timeout);
    EXPECT_TRUE(co_await lock_range({0, 5}));
    EXPECT_TRUE(HasErrorCode(co_await lock_range({5, 6}), EAGAIN));
    co_await ExpectReadable(*readers_.back());
    co_await Close(*readers_.back());
    co_await ExpectGrantAfterTimeout(client_);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SharedLockTest, AGrantIsRevertedAfterAnOutage) {
  const auto scenario = [&]() -> Task<> {
    co_await StartReaders(1, LockFamily::kFcntl);
    FileLocks& locks = readers_[0]->GetSession().file_locks;
    EXPECT_TRUE(co_await locks.SetLock(caller_, {family_, {LockMode::kShared, {10, 20}}}, RefuseWait));
    EXPECT_TRUE(co_await locks.SetLock(caller_, {family_, {LockMode::kExclusive, {30, 40}}}, RefuseWait));
    const std::vector<RangeLock> previous_ranges = locks.ListRanges(caller_, family_);
    const FileLockRequest request{family_, {LockMode::kExclusive, {15, 50}}};
    EXPECT_TRUE(co_await locks.SetLock(caller_, request, RefuseWait));
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    co_await locks.RevertLock(caller_, request, previous_ranges);
    for (const size_t index : {0, 1}) GetServer(index).Start();
    co_await Sleep(Timing().file_lock_timeout);
    EXPECT_EQ(Encode((co_await ReadHolders()).at(0).locks), Encode(previous_ranges));
    co_await locks.RevertLock(caller_, request, {});
    EXPECT_TRUE((co_await ReadHolders()).empty());
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(SeparateAndJoined, UnknownLockOutcomeTest,
                         testing::Combine(testing::Values(1, 12), testing::Bool()));

}  // namespace
}  // namespace mendfs::simulation_shared_locks_test
