// `mendfs server recover` from a survivor that holds every acknowledged change: nothing may be lost.
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/task_group.h"
#include "tools/admin/server_statuses.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_set_recovery_test {
namespace {

using enum OperationType;

// The seed chooses the survivor. The next member of its set is rebuilt first.
class SetRecoveryRun : public DirectedRun {
 public:
  explicit SetRecoveryRun(uint64_t seed)
      : DirectedRun({.set_count = 1 + seed % 2}, seed),
        survivor_index_(seed % kReplicaCount),
        first_index_((seed + 1) % kReplicaCount),
        last_index_((seed + 2) % kReplicaCount) {}

  Task<> RecoverDuringCrashes() {
    co_await WriteFiles();
    co_await LeaveUnchosenChanges();
    LoseDisks();
    co_await Recover();
    // The command may be repeated.
    if (random_.DrawChance(0.3)) co_await Recover();
    TaskGroup load(client_.host);
    load.Spawn(RunLoad(other_));
    load.Spawn(RunLoad(cluster_.AddClient("remounted")));
    for (int step = 0; step < 12; ++step) {
      SimulatedServer& server = GetServer(random_.DrawBelow(kReplicaCount));
      if (server.IsRunning()) server.Crash(random_.DrawOneOf({CrashType::kProcess, CrashType::kPowerLoss}));
      server.Start();
      co_await Sleep(random_.DrawDuration(1ms, 3s));
    }
    StartServers();
    co_await load.WaitForAll();
    co_await ReadFilesWithoutSurvivor();
  }

  Task<> LoseFirstReplacement() {
    co_await WriteFiles();
    LoseDisks();
    co_await Recover();
    survivor_.Start();
    first_.Start();
    co_await Sleep(3s);
    co_await Execute({.type = kAppend, .file_id = file_ids_[0], .bytes = "later"});
    co_await LeaveUnchosenChanges();
    WipeServer(first_);
    StartServers();
    co_await ReadFilesWithoutSurvivor();
  }

  Task<> LoseSurvivorBeforeTheLastRebuild() {
    co_await WriteFiles();
    LoseDisks();
    co_await Recover();
    survivor_.Start();
    first_.Start();
    co_await Sleep(5s);
    co_await Execute({.type = kAppend, .file_id = file_ids_[0], .bytes = "later"});
    WipeServer(survivor_);
    StartServers();
    co_await Sleep(10s);
    co_await ExpectRebuilding(survivor_index_, last_index_);
    first_.Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await first_.RecoverSet());
    first_.Start();
  }

  Task<> LoseTwoDisksAgain() {
    co_await WriteFiles();
    LoseDisks();
    co_await Recover();
    StartServers();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    LoseDisks();
    survivor_.Crash(CrashType::kPowerLoss);
    StartServers();
    co_await Sleep(10s);
    co_await ExpectRebuilding(first_index_, last_index_);
    last_.Crash(CrashType::kProcess);
    EXPECT_TRUE(HasErrorCode(co_await last_.RecoverSet(), EINVAL));
    co_await Recover();
    StartServers();
  }

  // The usual way to lose a set: a second disk fails during a rebuild. The learner keeps its directory.
  Task<> LoseSecondDiskDuringARebuild(bool is_learner_first) {
    co_await WriteFiles();
    SimulatedServer& learner = is_learner_first ? first_ : last_;
    WipeServer(learner);
    learner.Start();
    co_await Sleep(random_.DrawDuration(100us, 900ms));
    WipeServer(is_learner_first ? last_ : first_);
    learner.Crash(CrashType::kProcess);
    co_await Recover();
    StartServers();
    co_await ReadFilesWithoutSurvivor();
  }

  // One old replica keeps running at its old address, and the old client knows only the old addresses.
  Task<> RecoverAtNewAddresses() {
    co_await WriteFiles();
    const bool keeps_first = random_.DrawChance(0.5);
    WipeServer(keeps_first ? last_ : first_);
    auto& addresses = survivor_.GetOptions().cluster_map.set_addresses[0];
    addresses.at(first_index_) = "first:1";
    addresses.at(last_index_) = "last:1";
    co_await Recover();
    survivor_.Start();
    SimulatedServer& new_first = cluster_.AddReplacement(first_index_, addresses.at(first_index_));
    SimulatedServer& new_last = cluster_.AddReplacement(last_index_, addresses.at(last_index_));
    co_await Sleep(5s);
    co_await Execute(other_, {.type = kAppend, .file_id = file_ids_[0], .bytes = "later"});
    EXPECT_FALSE((keeps_first ? first_ : last_).IsRunning());
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    first_.TakeOver(new_first);
    last_.TakeOver(new_last);
    co_await ReadFilesWithoutSurvivor();
  }

  // One of the lost directories turns out to be intact, and its server starts on it after the recovery.
  Task<> RestartOldReplica(bool is_first) {
    co_await WriteFiles();
    (is_first ? first_ : last_).Crash(CrashType::kPowerLoss);
    WipeServer(is_first ? last_ : first_);
    co_await Recover();
    StartServers();
    co_await RunLoad(other_);
    co_await ReadFilesWithoutSurvivor();
  }

 private:
  Task<> WriteFiles() {
    for (int index = 0; index < 6; ++index) {
      const RecordedOperation publication{.type = kPublish,
                                          .location = {kRootId, std::to_string(index)},
                                          .bytes = std::string(index * 9000, 'x')};
      file_ids_.push_back(co_await Execute(other_, publication));
    }
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await other_.GetSession().Drain();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }

  // Each change reaches one replica, and its client dies.
  Task<> LeaveUnchosenChanges() {
    SimulatedClient& writer = cluster_.AddClient("dying");
    const std::vector<FileId> file_ids(file_ids_.begin(), file_ids_.begin() + 3);
    for (const FileId file_id : file_ids)
      co_await Execute(writer, {.type = kAppend, .file_id = file_id, .bytes = "a"});
    co_await Sleep(50ms);
    const size_t holder_index = random_.DrawBelow(kReplicaCount);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (index != holder_index) cluster_.fabric.Block(writer.host, GetServer(index).host);
    }
    for (const FileId file_id : file_ids)
      writer.tasks.Spawn(Record(writer, {.type = kWrite, .file_id = file_id, .bytes = "unchosen"}));
    co_await Sleep(20ms);
    writer.Restart(CrashType::kPowerLoss);
  }

  Task<> RunLoad(SimulatedClient& client) {
    for (int index = 0; index < 40; ++index) {
      const std::string bytes(1, static_cast<char>('0' + index));
      co_await Record(client, {.type = kAppend, .file_id = random_.DrawElement(file_ids_), .bytes = bytes});
      co_await Record(client,
                      {.type = kRead, .file_id = random_.DrawElement(file_ids_), .length = kMaxAtomicBytes});
      co_await client.host.Sleep(random_.DrawDuration(1ms, 500ms));
    }
  }

  static void WipeServer(SimulatedServer& server) {
    server.Crash(CrashType::kPowerLoss);
    server.disk.Wipe();
  }

  void LoseDisks() {
    WipeServer(first_);
    WipeServer(last_);
  }

  Task<> Recover() {
    survivor_.Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await survivor_.RecoverSet());
  }

  void StartServers() {
    for (SimulatedServer& server : cluster_.servers) server.Start();
  }

  Task<> ExpectRebuilding(size_t first_index, size_t second_index) {
    const auto statuses = co_await GetServerStatuses(client_.GetSession());
    for (const size_t index : {first_index, second_index})
      EXPECT_EQ(statuses[index].status.value_or(ServerStatus()).state, ReplicaState::kRebuilding) << index;
  }

  Task<> ReadFilesWithoutSurvivor() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    survivor_.Crash(CrashType::kProcess);
    for (const FileId file_id : file_ids_)
      co_await Execute({.type = kRead, .file_id = file_id, .length = kMaxAtomicBytes});
    survivor_.Start();
  }

  Random& random_ = simulation_.GetRandom();
  size_t survivor_index_;
  size_t first_index_;
  size_t last_index_;
  SimulatedServer& survivor_ = GetServer(survivor_index_);
  SimulatedServer& first_ = GetServer(first_index_);
  SimulatedServer& last_ = GetServer(last_index_);
  SimulatedClient& other_ = cluster_.AddClient("other");
  std::vector<FileId> file_ids_;
};

template <typename... Arguments>
void ExpectCorrectRuns(uint64_t seed_count, Task<> (SetRecoveryRun::*scenario)(Arguments...),
                       Arguments... arguments) {
  for (uint64_t seed = 0; seed < seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SetRecoveryRun run(seed);
    run.ExpectCorrectRun((run.*scenario)(arguments...));
  }
}

TEST(SimulatedSetRecoveryTest, LosesNothingWhileServersRestartUnderLoad) {
  ExpectCorrectRuns(120, &SetRecoveryRun::RecoverDuringCrashes);
}

TEST(SimulatedSetRecoveryTest, FirstReplacementMayLoseItsDiskToo) {
  ExpectCorrectRuns(12, &SetRecoveryRun::LoseFirstReplacement);
}

TEST(SimulatedSetRecoveryTest, FirstReplacementBecomesASurvivorOnlyByAnotherCommand) {
  ExpectCorrectRuns(6, &SetRecoveryRun::LoseSurvivorBeforeTheLastRebuild);
}

TEST(SimulatedSetRecoveryTest, PermissionToCopyOneReplicaEndsWithTheLastRebuild) {
  ExpectCorrectRuns(6, &SetRecoveryRun::LoseTwoDisksAgain);
}

TEST(SimulatedSetRecoveryTest, InterruptedLearnerIsRebuiltFirst) {
  ExpectCorrectRuns(24, &SetRecoveryRun::LoseSecondDiskDuringARebuild, true);
}

TEST(SimulatedSetRecoveryTest, InterruptedLearnerIsRebuiltLast) {
  ExpectCorrectRuns(24, &SetRecoveryRun::LoseSecondDiskDuringARebuild, false);
}

TEST(SimulatedSetRecoveryTest, ClientsFindNewAddressesAndTheOldMachineStops) {
  ExpectCorrectRuns(12, &SetRecoveryRun::RecoverAtNewAddresses);
}

TEST(SimulatedSetRecoveryTest, OldReplicaIsRebuiltFirst) {
  ExpectCorrectRuns(6, &SetRecoveryRun::RestartOldReplica, true);
}

TEST(SimulatedSetRecoveryTest, OldReplicaIsRebuiltLast) {
  ExpectCorrectRuns(6, &SetRecoveryRun::RestartOldReplica, false);
}

}  // namespace
}  // namespace mendfs::simulation_set_recovery_test
