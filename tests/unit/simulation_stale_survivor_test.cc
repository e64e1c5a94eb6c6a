// `mendfs server recover` from a survivor that has missed changes, followed by `mendfs repair`. The history
// is not linearizable, but every remaining name must be usable and removable.
#include <gtest/gtest.h>

#include <set>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "tools/admin/repair_tree.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_stale_survivor_test {
namespace {

using enum OperationType;

class StaleSurvivorRun : public DirectedRun {
 public:
  explicit StaleSurvivorRun(uint64_t seed) : DirectedRun({.set_count = 1 + seed % 3}, seed) {}

  void ExpectUsableTree() { EXPECT_TRUE(simulation_.Run(RunScenario(), 1h)); }

  Task<> RepairDuringChanges() {
    SimulatedClient& writer = cluster_.AddClient("writer");
    const auto repair = [&]() -> Task<> {
      while (true) EXPECT_EQ(co_await CountRepairs(), 0);
    };
    TaskScope repairs;
    repairs.Spawn(repair());
    TaskGroup changes(client_.host);
    for (int index = 0; index < 3; ++index) changes.Spawn(ChangeTree(writer, 150, 1ms));
    co_await changes.WaitForAll();
  }

 private:
  Task<> RunScenario() {
    const size_t survivor_index = random_.DrawBelow(kReplicaCount);
    SimulatedServer& survivor = GetServer(survivor_index);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    // The survivor stops in the middle of some changes, and may return for a moment.
    SimulatedClient& writer = cluster_.AddClient("writer");
    TaskGroup changes(client_.host);
    for (int index = 0; index < 2; ++index) changes.Spawn(ChangeTree(writer, 60, 300ms));
    co_await Sleep(random_.DrawDuration(100ms, 2s));
    survivor.Crash(CrashType::kPowerLoss);
    co_await changes.WaitForAll();
    co_await Sleep(random_.DrawOneOf<Duration>({0s, 2s, 1min}));
    if (random_.DrawChance(0.3)) {
      survivor.Start();
      co_await Sleep(1s + random_.DrawDuration(1ms, 400ms));
    }
    writer.Restart(CrashType::kProcess);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      if (index != survivor_index) GetServer(index).disk.Wipe();
    }
    EXPECT_TRUE(co_await survivor.RecoverSet());
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(random_.DrawOneOf<Duration>({5s, 1min}));

    co_await CountRepairs();
    co_await Sleep(1min);
    EXPECT_EQ(co_await CountRepairs(), 0);
    co_await UseAndEmptyDirectory(kRootId);
    if (!testing::Test::HasFailure()) EXPECT_TRUE(co_await WaitForHeal(session_));
  }

  Location DrawLocation() {
    return {random_.DrawElement(directory_ids_),
            std::string(1, static_cast<char>('a' + random_.DrawBelow(4)))};
  }

  Task<> ChangeTree(SimulatedClient& client, int change_count, Duration max_pause) {
    for (int index = 0; index < change_count; ++index) {
      RecordedOperation request{
          .type = random_.DrawOneOf({kCreate, kMakeDirectory, kPublish, kLink, kUnlink, kRemoveDirectory,
                                     kRename, kRename, kRename, kAppend}),
          .location = DrawLocation(),
          .destination = DrawLocation()};
      if (request.type == kPublish || request.type == kAppend)
        request.bytes.assign(random_.DrawOneOf({1, 40000}), 'x');
      if (request.type == kMakeDirectory) request.length = 4;
      if (request.type == kLink || request.type == kAppend) {
        if (file_ids_.empty()) continue;
        request.file_id = random_.DrawElement(file_ids_);
      }
      const RecordedOperation* operation = co_await Record(client, std::move(request));
      if (IsCreation(operation->type) && operation->attributes) {
        const FileId file_id = operation->attributes->file_id;
        (operation->type == kMakeDirectory ? directory_ids_ : file_ids_).push_back(file_id);
      }
      co_await client.host.Sleep(random_.DrawDuration(100us, max_pause));
    }
  }

  Task<size_t> CountRepairs() {
    size_t problem_count = 0;
    const TreeRepairOptions options{.report_problem = [&](const std::string& path, std::string_view problem) {
      simulation_.Trace("REPAIR {}: {}", path, problem);
      ++problem_count;
    }};
    const Result<> result = co_await RepairTree(session_, options);
    EXPECT_TRUE(result) << FormatError(result.error());
    co_return problem_count;
  }

  Task<> UseAndEmptyDirectory(FileId directory_id) {
    EXPECT_TRUE(visited_ids_.insert(directory_id).second) << "a directory has two names";
    // These names cover all shards with high probability.
    for (int index = 0; index < 12; ++index) {
      const FileId file_id =
          co_await Execute({.type = kCreate, .location = {directory_id, std::to_string(index)}});
      EXPECT_EQ(std::ranges::count(file_ids_, file_id), 0);
    }
    const RecordedOperation* listing = co_await Record(client_, {.type = kList, .location = {directory_id}});
    EXPECT_EQ(listing->error_code, 0);
    for (const DirectoryEntry& entry : listing->entries) {
      if (testing::Test::HasFailure()) co_return;
      const Location location{directory_id, entry.name};
      // Removing another name of the file must not have deleted it.
      co_await Execute({.type = kLookUp, .location = location});
      if (S_ISDIR(entry.type)) {
        EXPECT_EQ(co_await Execute({.type = kLookUp, .location = {entry.file_id, ".."}}), directory_id);
        co_await UseAndEmptyDirectory(entry.file_id);
      }
      co_await Execute({.type = S_ISDIR(entry.type) ? kRemoveDirectory : kUnlink, .location = location});
      if (entry.name[0] >= 'a') co_await Sleep(20s);
    }
  }

  Random& random_ = simulation_.GetRandom();
  Session& session_ = client_.GetSession();
  std::vector<FileId> directory_ids_ = {kRootId};
  std::vector<FileId> file_ids_;
  std::set<FileId> visited_ids_;
};

constexpr uint64_t kSeedsPerTest = 10;

// The parameter is the first seed.
class SimulatedStaleSurvivorSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SimulatedStaleSurvivorSeedTest, RepairLeavesAUsableTree) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StaleSurvivorRun(seed).ExpectUsableTree();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedStaleSurvivorSeedTest,
                         testing::Range<uint64_t>(0, 100, kSeedsPerTest));

TEST(SimulatedStaleSurvivorTest, RepairFindsNothingInAnIntactTreeThatClientsChange) {
  for (uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    StaleSurvivorRun run(seed);
    run.ExpectCorrectRun(run.RepairDuringChanges());
  }
}

}  // namespace
}  // namespace mendfs::simulation_stale_survivor_test
