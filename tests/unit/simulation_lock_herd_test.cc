// All tasks of a job lock or execute the same file. The cost for each must not depend on their number.
#include "client/inodes.h"
#include "client/locks/executables.h"
#include "unit/simulation_herd_fixture.h"

namespace mendfs::simulation_lock_herd_test {
namespace {

constexpr size_t kClientCount = 500;

Result<> RefuseWait() { return MakeError(EAGAIN); }
Result<> AllowWait() { return {}; }

class LockHerdTest : public HerdTest {
 protected:
  Task<> StartClients(size_t client_count = kClientCount) {
    caller_.file_id = co_await MakeFile({kRootId, "file"}, "content");
    AddClients(client_count);
  }

  Task<Result<>> SetLock(Session& session, LockMode mode, Result<> (*check_may_wait)() = AllowWait) {
    return session.file_locks.SetLock(caller_, {LockFamily::kFlock, {mode}}, check_may_wait);
  }

  Task<> ExpectReadable(Session& session) {
    EXPECT_TRUE(co_await Read(session, caller_.file_id, 0, 7, session.file_locks.MakeFence(caller_)));
  }

  Task<HerdCost> LockOnAllClients(std::string name, LockMode mode) {
    return RunHerd(std::move(name), [this, mode](Session& session, size_t /*client_index*/) -> Task<> {
      const Result<> result = co_await SetLock(session, mode);
      EXPECT_TRUE(result) << FormatError(result.error());
    });
  }

  Task<size_t> CountOwners() {
    const InodePointer inode = (co_await ReadInode(client_.GetSession(), caller_.file_id)).value();
    size_t owner_count = 0;
    for (const LockHolder& holder : inode->lock_holders) owner_count += holder.joined_count + 1;
    co_return owner_count;
  }

  // Returns the requests a second of all clients together.
  Task<double> MeasureIdleRequestRate() {
    constexpr auto kDuration = 10s;
    const HerdCost cost =
        co_await RunHerd("waiting", [&](Session&, size_t) -> Task<> { co_await Sleep(kDuration); });
    co_return cost.request_count* static_cast<double>(clients_.size()) / kDuration.count();
  }

  SimulatedServer& GetFirstVoter() {
    const Slot slot = GetSlot(MakeInodeKey(caller_.file_id));
    return GetServer(kReplicaCount * client_.GetSession().cluster.map.GetInitialSetIndex(slot));
  }

  LockCaller caller_{.description_id = 1, .owner_id = 1};
};

TEST_F(LockHerdTest, AllTakeAndReleaseASharedLock) {
  const auto scenario = [&]() -> Task<> {
    co_await StartClients();
    const HerdCost lock_cost = co_await LockOnAllClients("lock", LockMode::kShared);
    EXPECT_EQ(co_await CountOwners(), kClientCount);
    co_await Sleep(3 * Timing().file_lock_timeout);
    EXPECT_TRUE(
        HasErrorCode(co_await SetLock(client_.GetSession(), LockMode::kExclusive, RefuseWait), EAGAIN));
    co_await RunHerd("read", [&](Session& session, size_t /*index*/) { return ExpectReadable(session); });
    co_await Sleep(2 * Timing().lease_duration);
    const HerdCost unlock_cost = co_await LockOnAllClients("unlock", LockMode::kUnlocked);
    EXPECT_EQ(co_await CountOwners(), 0);
    for (const HerdCost& cost : {lock_cost, unlock_cost}) {
      EXPECT_LT(cost.duration / kRoundTrip, 40);
      EXPECT_LT(cost.request_count, 12);
    }
  };
  RunScenario(scenario());
}

// On slow disks, all members find the renewal due before the first one has been stored.
TEST_F(LockHerdTest, MembersRenewInOneBatch) {
  const auto count_renewals = [&]() -> Task<uint32_t> {
    const InodePointer inode = (co_await ReadInode(client_.GetSession(), caller_.file_id)).value();
    uint32_t renewal_count = 0;
    for (const LockHolder& holder : inode->lock_holders) renewal_count += holder.renewal_count;
    co_return renewal_count;
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartClients();
    co_await LockOnAllClients("lock", LockMode::kShared);
    for (SimulatedServer& server : cluster_.servers) server.disk.SetMaxLatency(50ms);
    const uint32_t initial_count = co_await count_renewals();
    co_await Sleep(20s);
    EXPECT_LT(co_await count_renewals() - initial_count, 100);
    EXPECT_LT((co_await LockOnAllClients("unlock", LockMode::kUnlocked)).duration / 1ms, 1000);
    EXPECT_EQ(co_await CountOwners(), 0);
  };
  RunScenario(scenario());
}

TEST_F(LockHerdTest, OneGetsAnExclusiveLockWithoutWaiting) {
  size_t holder_count = 0;
  const auto try_lock = [&](Session& session, size_t /*client_index*/) -> Task<> {
    const Result<> result = co_await SetLock(session, LockMode::kExclusive, RefuseWait);
    EXPECT_TRUE(result || HasErrorCode(result, EAGAIN));
    holder_count += result ? 1 : 0;
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartClients();
    const HerdCost cost = co_await RunHerd("try", try_lock);
    EXPECT_EQ(holder_count, 1);
    EXPECT_LT(cost.duration / kRoundTrip, 30);
    EXPECT_LT(cost.request_count, 15);
  };
  RunScenario(scenario());
}

TEST_F(LockHerdTest, AllTakeAnExclusiveLockInTurn) {
  size_t holder_count = 0;
  const auto take_turn = [&](Session& session, size_t /*client_index*/) -> Task<> {
    EXPECT_TRUE(co_await SetLock(session, LockMode::kExclusive));
    EXPECT_EQ(++holder_count, 1);
    co_await Sleep(1ms);
    --holder_count;
    EXPECT_TRUE(co_await SetLock(session, LockMode::kUnlocked));
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartClients();
    const HerdCost cost = co_await RunHerd("turns", take_turn);
    EXPECT_LT(cost.duration / kRoundTrip, 8 * kClientCount);
    EXPECT_LT(cost.request_count, 50);
  };
  RunScenario(scenario());
}

TEST_F(LockHerdTest, ReadersWaitForAWriterWithoutPollingAndThenStartTogether) {
  size_t reader_count = 0;
  const auto lock = [&](Session& session) -> Task<> {
    reader_count += co_await SetLock(session, LockMode::kShared) ? 1 : 0;
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartClients();
    EXPECT_TRUE(co_await SetLock(client_.GetSession(), LockMode::kExclusive));
    for (SimulatedClient* client : clients_) client->tasks.Spawn(lock(client->GetSession()));
    co_await Sleep(10s);
    // A ping in 5 s from each, and the polls of one.
    EXPECT_LT(co_await MeasureIdleRequestRate(), kClientCount / 5 + 100);
    EXPECT_EQ(reader_count, 0);
    EXPECT_TRUE(co_await SetLock(client_.GetSession(), LockMode::kUnlocked));
    co_await Sleep(200ms);
    EXPECT_EQ(reader_count, kClientCount);
  };
  RunScenario(scenario());
}

TEST_F(LockHerdTest, WaitersPassAFrozenReplicaAndADeadWaiter) {
  size_t finished_count = 0;
  const auto take_turn = [&](Session& session) -> Task<> {
    finished_count +=
        co_await SetLock(session, LockMode::kExclusive) && co_await SetLock(session, LockMode::kUnlocked) ? 1
                                                                                                          : 0;
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartClients(50);
    EXPECT_TRUE(co_await SetLock(client_.GetSession(), LockMode::kExclusive));
    for (SimulatedClient* client : clients_) {
      client->tasks.Spawn(take_turn(client->GetSession()));
      co_await Sleep(20ms);
    }
    co_await Sleep(1min);
    clients_.front()->Restart(CrashType::kPowerLoss);
    GetFirstVoter().host.SetFrozen(true);
    EXPECT_TRUE(co_await SetLock(client_.GetSession(), LockMode::kUnlocked));
    co_await Sleep(Timing().quorum_timeout + 2s);
    EXPECT_EQ(finished_count, clients_.size() - 1);
  };
  RunScenario(scenario());
}

// The replica dies at any time while it orders the releases. No member may then leave twice.
TEST_F(LockHerdTest, AMemberKeepsItsLockWhileTheOthersLoseTheirBatch) {
  const auto scenario = [&]() -> Task<> {
    co_await StartClients(60);
    Session& last_member = cluster_.AddClient("last").GetSession();
    for (Duration delay = 4ms; delay < 30ms; delay += 1ms) {
      co_await LockOnAllClients("lock", LockMode::kShared);
      EXPECT_TRUE(co_await SetLock(last_member, LockMode::kShared));
      TaskGroup unlocks(client_.host);
      unlocks.Spawn(LockOnAllClients("unlock", LockMode::kUnlocked));
      co_await Sleep(delay);
      GetFirstVoter().Crash(CrashType::kProcess);
      co_await unlocks.WaitForAll();
      GetFirstVoter().Start();
      co_await ExpectReadable(last_member);
      EXPECT_TRUE(co_await SetLock(last_member, LockMode::kUnlocked));
      EXPECT_TRUE(co_await SetLock(client_.GetSession(), LockMode::kExclusive));
      EXPECT_TRUE(co_await SetLock(client_.GetSession(), LockMode::kUnlocked));
      co_await Sleep(5s);
    }
  };
  RunScenario(scenario());
}

TEST_F(LockHerdTest, AllExecuteOneProgram) {
  std::vector<ExecutableUse> uses;
  const auto execute = [&](Session& session, size_t /*client_index*/) -> Task<> {
    uses.push_back((co_await StartExecuting(session, caller_.file_id)).value());
  };
  const auto scenario = [&]() -> Task<> {
    co_await StartClients();
    const HerdCost cost = co_await RunHerd("execute", execute);
    EXPECT_TRUE(HasErrorCode(co_await StartWriting(client_.GetSession(), caller_.file_id), ETXTBSY));
    EXPECT_LT(cost.duration / kRoundTrip, 20);
    EXPECT_LT(cost.request_count, 12);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_lock_herd_test
