// An item stays for its project's latest retention, and the purge for space deletes no more than it must.
#include "client/inodes.h"
#include "client/projects/registry.h"
#include "unit/projects_fixture.h"

namespace mendfs::simulation_trash_retention_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kWeekSeconds = 604800;

// The parameter disables the rule that the test is about.
class RetentionRun : public testing::TestWithParam<bool>, public ProjectRun {
 public:
  explicit RetentionRun(const SimulatedClusterOptions& options = {}) : ProjectRun(options) {}

 protected:
  void DisableRuleOnRequest(SafetyRule rule) {
    if (GetParam()) hooks_.rule = rule;
  }

  Task<> AddItem(std::string path, size_t byte_count = 5) {
    co_await AddFile(path, std::string(byte_count, 'x'));
    co_await RemoveTree(path);
  }

  Task<> StopAllServers(Duration duration) {
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    co_await Sleep(duration);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    // A change passes the client's clock on.
    co_await AddFile("/other", "content");
  }
};

class RetentionTest : public RetentionRun {};
class RetentionRuleTest : public RetentionRun {};

TEST_P(RetentionRuleTest, DowntimeBesideARunningClientDoesNotCount) {
  DisableRuleOnRequest(SafetyRule::kTrashAgeOmitsOutages);
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", {.trash_seconds = 100});
    co_await AddItem("/show/frame");
    for (int count = 0; count < 2; ++count) {
      co_await Sleep(30s);
      co_await StopAllServers(200s);
    }
    co_await Sleep(25s);
    EXPECT_THAT(co_await ListTrash("/show"), SizeIs(GetParam() ? 0 : 1));
    co_await Sleep(25s);
    EXPECT_THAT(co_await ListTrash("/show"), IsEmpty());
  };
  RunScenario(scenario());
}

TEST_P(RetentionRuleTest, RunningPurgeFollowsARaisedRetention) {
  DisableRuleOnRequest(SafetyRule::kPurgeRereadsRetention);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.trash_seconds = kWeekSeconds});
    for (int index = 0; index < 600; ++index) co_await AddItem(fmt::format("/show/{}", index));
    co_await Sleep(5s);
    ExpectSuccess(co_await UpdateProjectSettings(
        session_, project_id, [](ProjectSettings& settings) { settings.trash_seconds = 1; }));
    while (hooks_.branch_counts["trash item expired"] == 0) co_await Sleep(100us);
    GetServer(0).host.SetFrozen(true);
    ExpectSuccess(co_await SetProject(session_, project_id, {.trash_seconds = kWeekSeconds}));
    GetServer(0).host.SetFrozen(false);
    co_await Sleep(30s);
    EXPECT_EQ((co_await ListTrash("/show")).size() < 400, GetParam());
  };
  RunScenario(scenario());
}

TEST_P(RetentionRuleTest, EachOfManyRemovedNamesOfAFileStaysForItsTime) {
  DisableRuleOnRequest(SafetyRule::kTrashRecordNeedsPin);
  constexpr size_t kNameCount = 300;
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.trash_seconds = 200});
    const FileId file_id = co_await AddFile("/show/texture", "content");
    for (size_t index = 0; index < kNameCount; ++index) {
      if (index == kNameCount / 2) co_await Sleep(100s);
      const Location location{project_id, std::to_string(index)};
      ExpectValue(co_await CreateHardLink(session_, {}, file_id, location));
      ExpectSuccess(co_await Unlink(session_, {}, location));
    }
    EXPECT_LT(ExpectValue(co_await ReadInode(session_, file_id))->link_ids.size(), kNameCount / 2);
    // The trash does not keep the last name.
    co_await AddFile("/show/texture", "other");
    EXPECT_THAT(co_await ListTrash("/show"), SizeIs(kNameCount));
    co_await Sleep(150s);
    EXPECT_THAT(co_await ListTrash("/show"), SizeIs(GetParam() ? 0 : kNameCount / 2));
    if (GetParam()) co_return;
    co_await Restore("/show/200");
    EXPECT_EQ(co_await ReadPath("/show/200"), "content");
    const Attributes restored = ExpectValue(co_await StatPath("/show/200"));
    co_await Sleep(70s);
    const InodePointer inode = ExpectValue(co_await ReadInode(session_, file_id));
    EXPECT_EQ(std::pair(inode->link_ids.size(), inode->change_time),
              std::pair(size_t{1}, restored.change_time));
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRule, RetentionRuleTest, testing::Bool());

TEST_F(RetentionTest, RaisedRetentionOutlivesTheProject) {
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> project_ids;
    for (const std::string path : {"/ended", "/removed", "/off"}) {
      project_ids.push_back(co_await AddProject(path, {.trash_seconds = 15}));
      co_await AddItem(path + "/frame");
      ExpectSuccess(co_await SetProject(session_, project_ids.back(), {.trash_seconds = 200}));
    }
    ExpectSuccess(co_await RemoveProject(session_, project_ids[0]));
    co_await RemoveTree("/removed");
    ExpectSuccess(co_await SetProject(session_, project_ids[2], {.trash_seconds = 0}));
    co_await Sleep(150s);
    EXPECT_THAT(co_await ListTrash("/"),
                ElementsAre("/ended/frame", "/removed/frame", "/off/frame", "/removed"));
    co_await Sleep(60s);
    EXPECT_THAT(co_await ListTrash("/"), IsEmpty());
  };
  RunScenario(scenario());
}

TEST_F(RetentionTest, TimesOfAWrongClockAreCorrectedAlsoAfterDowntime) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.trash_seconds = kWeekSeconds});
    std::vector<WallTime> times;
    for (const Duration skew : {Duration(-2h), Duration(), Duration(24h)}) {
      const Location location{project_id, std::to_string(skew / 1h)};
      co_await AddFile("/show/" + location.name, "frame");
      worker_.host.SetWallClockSkew(skew);
      times.push_back(client_.host.GetWallTime());
      ExpectSuccess(co_await Unlink(worker_.GetSession(), {}, location));
    }
    co_await Sleep(100s);
    co_await StopAllServers(600s);
    co_await Sleep(5s);
    const TrashQuery query{"/show"};
    const TrashSearch search = ExpectValue(co_await SearchTrash(session_, {}, query));
    EXPECT_THAT(search.items, SizeIs(times.size()));
    for (size_t index = 0; index < search.items.size(); ++index)
      EXPECT_LT(std::abs(search.items[index].time - times.at(index)), Duration(5s).count()) << index;
  };
  RunScenario(scenario());
}

class TwoSetRetentionTest : public RetentionRun {
 protected:
  TwoSetRetentionTest() : RetentionRun({.set_count = 2}) {}
};

TEST_F(TwoSetRetentionTest, ItemOnASetThatWasDownHasItsFullTime) {
  const auto scenario = [&]() -> Task<> {
    const auto get_set_index = [&](const Key& key) { return session_.cluster.GetSetIndexOfKey(key); };
    const size_t set_index = 1 - get_set_index(MakeEntryKey(kRootId, kRegistryName));
    // The removal needs no other set.
    std::string path;
    FileId project_id = 0;
    for (int index = 0; project_id == 0 || get_set_index(MakeInodeKey(project_id)) != set_index ||
                        get_set_index(MakeGuardKey(project_id, 0)) != set_index;
         ++index) {
      path = fmt::format("/show{}", index);
      project_id = co_await AddDirectory(path, 0777, {}, /*shard_count=*/1);
    }
    ExpectSuccess(co_await SetProject(session_, project_id, {.trash_seconds = 100}));
    co_await AddFile(path + "/frame", "content");
    co_await Sleep(5s);
    for (size_t index = 0; index < kReplicaCount; ++index)
      GetServer((set_index * kReplicaCount) + index).Crash(CrashType::kProcess);
    co_await Sleep(300s);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(3s);
    worker_.Restart(CrashType::kProcess);
    const Location location{project_id, "frame"};
    ExpectSuccess(co_await Unlink(worker_.GetSession(), {}, location));
    // The change starts a purge.
    ExpectSuccess(co_await SetProject(session_, project_id, {.trash_seconds = 99}));
    co_await Sleep(90s);
    EXPECT_THAT(co_await ListTrash(path), SizeIs(1));
  };
  RunScenario(scenario());
}

TEST(KeeperStateTest, MergedGapsNeverMakeAnItemOlder) {
  KeeperState state;
  for (Clock index = 1; index <= 1000; ++index)
    state.AddUptime({100 * index, 0, (100 * index) + 10 + (index % 7), 0});
  EXPECT_LE(EncodeKeeperState(state).size(), kMaxKeeperStateBytes);
  Duration uptime{};
  for (Clock index = 1000; index > 0; --index) {
    uptime += Duration(10 + (index % 7));
    EXPECT_LE(state.GetUptimeSince(100 * index), uptime);
  }
  EXPECT_EQ(state.GetUptimeSince(100), uptime);
}

class SpacePurgeRun : public RetentionRun {
 protected:
  static constexpr size_t kFileBytes = 48000;
  static constexpr size_t kItemCount = 100;

  SpacePurgeRun() : RetentionRun({.disk = {.capacity_bytes = uint64_t{16} << 20U}}) {}

  Task<> AddItems() {
    co_await AddProject("/show", {.trash_seconds = kWeekSeconds});
    for (size_t index = 0; index < kItemCount; ++index)
      co_await AddItem(fmt::format("/show/{}", index), kFileBytes);
  }

  Task<> FillUntilPurge() {
    for (int index = 0; hooks_.branch_counts["purge for space"] == 0; ++index) {
      co_await AddFile(fmt::format("/live{}", index), std::string(kFileBytes, 'x'));
      co_await Sleep(500ms);
    }
    co_await Sleep(1s);
  }
};

class SpacePurgeTest : public SpacePurgeRun {};
class SpacePurgeRuleTest : public SpacePurgeRun {};

TEST_P(SpacePurgeRuleTest, SuccessorDoesNotRepeatThePurge) {
  DisableRuleOnRequest(SafetyRule::kSpacePurgeCountsOrphans);
  const auto scenario = [&]() -> Task<> {
    co_await AddItems();
    co_await FillUntilPurge();
    const size_t item_count = (co_await ListTrash("/show")).size();
    EXPECT_THAT(kItemCount - item_count, testing::AllOf(testing::Gt(5), testing::Lt(20)));
    GetServer(0).Crash(CrashType::kProcess);
    co_await Sleep(30s);
    GetServer(0).Start();
    co_await Sleep(30s);
    EXPECT_EQ((co_await ListTrash("/show")).size() < item_count, GetParam());
  };
  RunScenario(scenario());
}

TEST_P(SpacePurgeRuleTest, OnlyOneOfTwoKeepersPurges) {
  DisableRuleOnRequest(SafetyRule::kSpacePurgeNeedsClaim);
  const auto scenario = [&]() -> Task<> {
    co_await AddItems();
    cluster_.fabric.Block(GetServer(0).host, GetServer(1).host);
    cluster_.fabric.Block(GetServer(1).host, GetServer(0).host);
    co_await FillUntilPurge();
    co_await Sleep(30s);
    EXPECT_EQ(hooks_.branch_counts["purge for space"] > 1, GetParam());
    cluster_.fabric.Unblock(GetServer(0).host, GetServer(1).host);
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(0).host);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRule, SpacePurgeRuleTest, testing::Bool());

TEST_F(SpacePurgeTest, FastWriterWaitsForThePurge) {
  const auto scenario = [&]() -> Task<> {
    co_await AddItems();
    // More than the disks hold.
    for (int index = 0; index < 20; ++index) {
      const FileId file_id = co_await AddFile("/show/cache", std::string(kFileBytes, 'x'));
      for (int count = 0; count < 10; ++count)
        ExpectValue(co_await Write(session_, {}, file_id, {}, Buffer::Copy(std::string(kFileBytes, 'x'))));
      co_await RemoveTree("/show/cache");
    }
    EXPECT_GT(hooks_.branch_counts["change waits for the purge of the trash"], 0);
  };
  RunScenario(scenario());
}

TEST_F(SpacePurgeTest, KeepsAnOldItemWhoseFileHasAYoungOne) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/shared", {.trash_seconds = kWeekSeconds});
    const FileId file_id = co_await AddFile("/shared/old", std::string(kFileBytes, 'x'));
    ExpectValue(co_await CreateHardLink(session_, {}, file_id, {project_id, "young"}));
    co_await RemoveTree("/shared/old");
    co_await AddItems();
    co_await RemoveTree("/shared/young");
    co_await FillUntilPurge();
    EXPECT_THAT(co_await ListTrash("/show/0"), IsEmpty());
    EXPECT_THAT(co_await ListTrash("/shared"), ElementsAre("/shared/old", "/shared/young"));
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_trash_retention_test
