// File locks in the simulator. `simulator --locks` runs more seeds.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/task_group.h"
#include "client/inodes.h"
#include "simulation/lock_workload.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_locks_test {
namespace {

constexpr uint64_t kSeedCount = 100;

class LockSimulationTest : public testing::Test {
 public:
  LockSimulationTest() { spdlog::set_level(spdlog::level::off); }
  ~LockSimulationTest() override { spdlog::set_level(spdlog::level::info); }
};

TEST_F(LockSimulationTest, CriticalSectionsNeverInterleave) {
  EventCounts counts;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RunReport report = RunLockSeed(seed);
    ASSERT_TRUE(report.verdict) << "seed " << seed << ": " << FormatError(report.verdict.error());
    for (const auto& [name, count] : report.event_counts) counts[name] += count;
  }
  EXPECT_GT(counts["lock section completed"], 10 * kSeedCount);
  EXPECT_GT(counts["lock holder evicted"], 0);
  EXPECT_GT(counts["lock holder joined"], kSeedCount);
  EXPECT_GT(counts["evicted lock holder fenced"], 0);
}

TEST_F(LockSimulationTest, DetectsMissingFencing) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    if (HasErrorCode(RunLockSeed(seed, {}, LockFencing::kDisabled).verdict, EILSEQ)) return;
  }
  FAIL() << "no seed up to " << kSeedCount << " detected unfenced I/O";
}

// The previous holder of a FIFO lock may transfer a value that is older than the client's own changes.
class OutdatedTransferTest : public testing::Test, public DirectedRun {
 protected:
  Task<> CreateFile() {
    caller_.file_id = co_await MakeFile({kRootId, "file"}, "");
    co_await Sleep(100ms);
  }

  Task<BallotTransfer> CaptureValue() {
    const SnapshotPointer snapshot = (co_await ReadInodeSnapshot(session_, caller_.file_id)).value();
    co_return BallotTransfer{snapshot->version.ballot, {snapshot->version, Encode(snapshot->value)}};
  }

  Task<> SetLock(LockMode mode, ByteRange range) {
    const auto refuse_wait = [] { return Result<>(MakeError(EAGAIN)); };
    EXPECT_TRUE(co_await session_.file_locks.SetLock(caller_, {.lock = {mode, range}}, refuse_wait));
  }

  // The first mutator of `operation` runs on the value of `transfer`.
  Task<> RunAfterTransfer(BallotTransfer transfer, Task<> operation, Duration delay = 10ms) {
    // Preempts the client and the transferred ballot.
    EXPECT_TRUE(co_await other_.proposer.Repair(MakeInodeKey(caller_.file_id)));
    FifoLock lock(other_.cluster, {MakeInodeKey(caller_.file_id), kRoundLockScope});
    co_await lock.Acquire();
    TaskGroup group(client_.host);
    group.Spawn(std::move(operation));
    co_await Sleep(delay);
    lock.Release(std::move(transfer));
    co_await group.WaitForAll();
  }

  Task<> ExpectLockIsHeld() {
    co_await Sleep(2 * Timing().file_lock_timeout);
    EXPECT_TRUE(session_.file_locks.MakeFence(caller_).CheckKnownState());
    EXPECT_EQ((co_await ReadInode(other_, caller_.file_id)).value()->lock_holders.size(), 1);
    co_await session_.file_locks.ReleaseAll();
  }

  Session& session_ = client_.GetSession();
  Session& other_ = cluster_.AddClient("other").GetSession();
  LockCaller caller_{.description_id = 1, .owner_id = 1};
};

TEST_F(OutdatedTransferTest, FencedChangeKeepsTheLock) {
  const auto truncate = [&]() -> Task<> {
    EXPECT_TRUE(co_await SetAttributes(session_, {}, caller_.file_id, {.size = 0}, true,
                                       session_.file_locks.MakeFence(caller_)));
  };
  const auto scenario = [&]() -> Task<> {
    co_await CreateFile();
    const BallotTransfer transfer = co_await CaptureValue();
    co_await SetLock(LockMode::kExclusive, {0, 1});
    co_await RunAfterTransfer(transfer, truncate());
    co_await ExpectLockIsHeld();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(OutdatedTransferTest, FurtherLockRequestKeepsTheLock) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateFile();
    const BallotTransfer transfer = co_await CaptureValue();
    co_await SetLock(LockMode::kExclusive, {0, 1});
    co_await RunAfterTransfer(transfer, SetLock(LockMode::kExclusive, {5, 6}));
    co_await ExpectLockIsHeld();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(OutdatedTransferTest, RenewalKeepsTheLock) {
  const auto do_nothing = []() -> Task<> { co_return; };
  const auto scenario = [&]() -> Task<> {
    co_await CreateFile();
    const BallotTransfer transfer = co_await CaptureValue();
    co_await SetLock(LockMode::kExclusive, {0, 1});
    co_await RunAfterTransfer(transfer, do_nothing(), Timing().file_lock_timeout / 4);
    co_await ExpectLockIsHeld();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(OutdatedTransferTest, UnlockOfOneRangeKeepsTheOther) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateFile();
    co_await SetLock(LockMode::kExclusive, {0, 1});
    const BallotTransfer transfer = co_await CaptureValue();
    co_await SetLock(LockMode::kExclusive, {5, 6});
    co_await RunAfterTransfer(transfer, SetLock(LockMode::kUnlocked, {0, 1}));
    co_await ExpectLockIsHeld();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_locks_test
