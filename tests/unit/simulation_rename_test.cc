// Interrupts renames at every step of their protocol.
#include <gtest/gtest.h>

#include "unit/simulation_fixture.h"

namespace mendfs::simulation_rename_test {
namespace {

using enum OperationType;

// Below the least network delay, so that no message is skipped.
constexpr Duration kTimeStep = 40us;

enum class RenameKind : uint8_t { kFile, kPredicted, kDirectoryMove, kOverDirectory };
enum class NextChange : uint8_t { kSameRename, kRemoveSource, kRemoveDestination };

bool IsFileRename(RenameKind kind) { return kind == RenameKind::kFile || kind == RenameKind::kPredicted; }

class InterruptedRename : public DirectedRun {
 public:
  explicit InterruptedRename(size_t set_count = 2)
      : DirectedRun({.set_count = set_count, .disk = {.max_latency = 50us}}) {}

  // Kills the renamer after `delay`, and then reads and changes both names at once.
  Task<> KillRenamer(RenameKind kind, Duration delay) {
    const RecordedOperation rename = co_await InterruptRename(kind, delay);
    for (const Location& location : {rename.destination, rename.location, rename.destination})
      co_await Record(client_, {.type = kLookUp, .location = location});
    if (delay / kTimeStep % 2 == 0) co_return co_await ExpectServersToSettle(rename);
    const RecordedOperation* retry = co_await Record(client_, rename);
    EXPECT_TRUE(retry->error_code == 0 || retry->error_code == ENOENT) << FormatOutcome(*retry);
  }

  // Kills the renamer after `delay`, and then makes a change that must return within `max_duration`.
  Task<> ChangeNameAfterKill(RenameKind kind, Duration delay, NextChange change, Duration max_duration) {
    RecordedOperation request = co_await InterruptRename(kind, delay);
    if (change != NextChange::kSameRename) {
      request = {.type = IsFileRename(kind) ? kUnlink : kRemoveDirectory,
                 .location = change == NextChange::kRemoveSource ? request.location : request.destination};
    }
    const Duration start_time = simulation_.GetTrueTime();
    const RecordedOperation* result = co_await Record(client_, request);
    const Duration duration = simulation_.GetTrueTime() - start_time;
    EXPECT_LE(duration / 1us, max_duration / 1us) << FormatCall(*result);
    EXPECT_TRUE(result->error_code == 0 || result->error_code == ENOENT) << FormatOutcome(*result);
  }

  // Kills the mover of a directory after `delay`. No client changes or resolves either name until the check.
  Task<> CheckTimesAfterKill(Duration delay) {
    const RecordedOperation rename = co_await InterruptRename(RenameKind::kDirectoryMove, delay);
    const auto has_new_time = [&](const Location& location) -> Task<bool> {
      const Result<Attributes> parent = co_await GetAttributes(client_.GetSession(), location.directory_id);
      co_return parent.value().modification_time >= rename_start_time_;
    };
    co_await Sleep(10s);  // The bound of docs/guarantees.md.
    const bool has_source_changed = co_await has_new_time(rename.location);
    const bool has_destination_changed = co_await has_new_time(rename.destination);
    const RecordedOperation* lookup =
        co_await Record(client_, {.type = kLookUpEntry, .location = rename.destination});
    const bool has_moved = lookup->error_code == 0;
    EXPECT_EQ(has_source_changed, has_moved);
    EXPECT_EQ(has_destination_changed, has_moved);
  }

  // Stops one set after `delay`, until the rename returns.
  Task<> StopSet(size_t set_index, Duration delay) {
    RecordedOperation rename = co_await PrepareRename(RenameKind::kDirectoryMove);
    const FileId moved_id = co_await Execute({.type = kLookUp, .location = rename.location});
    // The move can then commit while the set of the inode is down.
    const auto get_set = [&](const Key& key) { return &client_.GetSession().cluster.GetSetOfKey(key); };
    while (get_set(MakeEntryKey(rename.destination.directory_id, rename.destination.name)) ==
           get_set(MakeInodeKey(moved_id)))
      rename.destination.name += 'x';
    const RecordedOperation* result = nullptr;
    const auto run_rename = [&]() -> Task<> { result = co_await Record(renamer_, rename); };
    renamer_.tasks.Spawn(run_rename());
    co_await Sleep(delay);
    was_interrupted = result == nullptr;
    for (size_t index = 0; index < kReplicaCount; ++index)
      GetServer(set_index * kReplicaCount + index).Crash(CrashType::kProcess);
    while (result == nullptr) co_await Sleep(100ms);
    // The other sets are frozen, so that their servers do not settle the move before the lookup.
    for (SimulatedServer& server : cluster_.servers) server.host.SetFrozen(server.IsRunning());
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(2s);
    co_await Record(client_, {.type = kLookUpEntry, .location = {moved_id, ".."}});
    for (SimulatedServer& server : cluster_.servers) server.host.SetFrozen(false);
  }

  bool was_interrupted = false;

 private:
  Task<RecordedOperation> PrepareRename(RenameKind kind) {
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"});
    RecordedOperation rename{
        .type = kRename, .location = {kRootId, "source"}, .destination = {directory_id, "frame"}};
    if (kind == RenameKind::kPredicted) rename.location = {directory_id, "frame.tmp"};
    const bool is_file = IsFileRename(kind);
    if (is_file) co_await MakeFile(rename.destination, "old");
    if (kind == RenameKind::kOverDirectory) co_await MakeDirectory(rename.destination);
    if (!is_file) co_await MakeDirectory(rename.location);
    co_await client_.GetSession().Drain();
    if (!is_file) co_return rename;
    const FileId file_id = co_await Execute(renamer_, {.type = kCreate, .location = rename.location});
    co_await Execute(renamer_, {.type = kWrite, .file_id = file_id, .bytes = "new"});
    co_return rename;
  }

  Task<RecordedOperation> InterruptRename(RenameKind kind, Duration delay) {
    const RecordedOperation rename = co_await PrepareRename(kind);
    rename_start_time_ = client_.host.GetWallTime();
    renamer_.tasks.Spawn(RenameAndSettle(rename));
    co_await Sleep(delay);
    was_interrupted = !renamer_.tasks.IsEmpty();
    renamer_.Restart(CrashType::kPowerLoss);
    co_return rename;
  }

  // The bound is that of docs/guarantees.md.
  Task<> ExpectServersToSettle(const RecordedOperation& rename) {
    co_await Sleep(10s);
    for (const Key& key :
         {MakeEntryKey(rename.location.directory_id, rename.location.name),
          MakeEntryKey(rename.destination.directory_id, rename.destination.name), MakeMoveLockKey()}) {
      EXPECT_FALSE((co_await client_.GetSession().reader.Read(key)).value()->value.IsUnsettled())
          << FormatKey(key);
    }
  }

  Task<> RenameAndSettle(RecordedOperation rename) {
    co_await Execute(renamer_, std::move(rename));
    co_await renamer_.GetSession().Drain();
  }

  SimulatedClient& renamer_ = cluster_.AddClient("renamer");
  WallTime rename_start_time_ = 0;
};

class SimulatedRenameTest : public testing::TestWithParam<RenameKind> {};

TEST_P(SimulatedRenameTest, IsAtomicIfTheClientDiesAtAnyStep) {
  int step_count = 0;
  for (bool was_interrupted = true; was_interrupted && !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    InterruptedRename run;
    run.ExpectCorrectRun(run.KillRenamer(GetParam(), step_count * kTimeStep));
    was_interrupted = run.was_interrupted;
  }
  EXPECT_GT(step_count, 10);
}

// docs/guarantees.md allows about 50 ms, and 50 ms more for each queue that the dead client was in.
TEST_P(SimulatedRenameTest, DelaysOtherChangesBrieflyIfTheClientDiesAtAnyStep) {
  // The mover of a directory is in the queues of the move lock and of its intent.
  const int queue_count = IsFileRename(GetParam()) ? 0 : 2;
  // For the waiting client's own rounds.
  constexpr Duration kTolerance = 10ms;
  const Duration max_duration = (1 + queue_count) * 50ms + kTolerance;
  for (const NextChange change :
       {NextChange::kSameRename, NextChange::kRemoveSource, NextChange::kRemoveDestination}) {
    int step_count = 0;
    for (bool was_interrupted = true; was_interrupted && !HasFailure(); ++step_count) {
      SCOPED_TRACE(fmt::format("change {}, step {}", fmt::underlying(change), step_count));
      InterruptedRename run;
      run.ExpectCorrectRun(run.ChangeNameAfterKill(GetParam(), step_count * kTimeStep, change, max_duration));
      was_interrupted = run.was_interrupted;
    }
    EXPECT_GT(step_count, 10);
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, SimulatedRenameTest,
                         testing::Values(RenameKind::kFile, RenameKind::kPredicted,
                                         RenameKind::kDirectoryMove, RenameKind::kOverDirectory));

TEST(SimulatedMoveTest, DirectoryTimesAreCurrentTenSecondsAfterTheClientDiesAtAnyStep) {
  int step_count = 0;
  for (bool was_interrupted = true; was_interrupted && !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    InterruptedRename run;
    run.ExpectCorrectRun(run.CheckTimesAfterKill(step_count * kTimeStep));
    was_interrupted = run.was_interrupted;
  }
  EXPECT_GT(step_count, 10);
}

TEST(SimulatedMoveTest, ParentIsCurrentOnceTheMoveHasSucceeded) {
  constexpr size_t kSetCount = 3;
  for (size_t set_index = 0; set_index < kSetCount; ++set_index) {
    bool was_interrupted = true;
    for (Duration delay{}; was_interrupted && !HasFailure(); delay += 2 * kTimeStep) {
      SCOPED_TRACE(fmt::format("set {}, {} us", set_index, delay / 1us));
      InterruptedRename run(kSetCount);
      run.ExpectCorrectRun(run.StopSet(set_index, delay));
      was_interrupted = run.was_interrupted;
    }
  }
}

}  // namespace
}  // namespace mendfs::simulation_rename_test
