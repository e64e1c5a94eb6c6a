// A removal in a project can be undone, whatever crashes or races with it, until it expires or the disks
// fill.
#include <set>

#include "base/task_group.h"
#include "client/operations/acls.h"
#include "client/projects/registry.h"
#include "protocol/stored_acl.h"
#include "unit/projects_fixture.h"

namespace mendfs::simulation_trash_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

const Credentials kAlice{1001, 1001};
const Credentials kBob{1002, 1002};
constexpr ProjectChanges kWithTrash{.trash_seconds = 86400};
constexpr ProjectChanges kWithReplacedFiles{.trash_seconds = 86400, .keeps_replaced_files = true};

class TrashRun : public ProjectRun {
 public:
  using ProjectRun::ProjectRun;

 protected:
  // The attributes that a restore must bring back, by path.
  Task<> DescribeTree(std::string path, std::map<std::string, std::string>& descriptions) {
    const Attributes file = ExpectValue(co_await StatPath(path));
    descriptions[path] =
        fmt::format("{:o} {}:{} {} links, {} bytes, {} {}", file.mode, file.user_id, file.group_id,
                    file.link_count, file.size, file.access_time, file.modification_time);
    if (S_ISREG(file.mode)) descriptions[path] += co_await ReadPath(path);
    if (!S_ISDIR(file.mode)) co_return;
    for (const DirectoryEntry& entry : co_await ListEntries(file.file_id))
      co_await DescribeTree(path + "/" + entry.name, descriptions);
  }

  Task<std::map<std::string, std::string>> DescribeTree(std::string path) {
    co_await Sleep(3s);
    std::map<std::string, std::string> descriptions;
    co_await DescribeTree(std::move(path), descriptions);
    co_return descriptions;
  }

  Task<> AddShot(std::string path) {
    co_await AddDirectory(path, 02775, kAlice);
    const FileId directory_id = co_await AddDirectory(path + "/frames", 0750, kAlice);
    co_await AddDirectory(path + "/empty", 0700, kAlice);
    const FileId file_id = co_await AddFile(path + "/frames/1.exr", "first", kAlice);
    co_await AddFile(path + "/frames/2.exr", "second", kAlice);
    ExpectValue(co_await CreateHardLink(session_, {}, file_id, co_await Locate(path + "/poster.exr")));
    const NewFile symlink{.mode = S_IFLNK | 0777, .symlink_target = "frames"};
    ExpectValue(co_await Create(session_, {}, co_await Locate(path + "/latest"), symlink));
    ExpectSuccess(co_await SetExtendedAttribute(session_, {}, directory_id, "user.camera", "A", {}));
  }

  // Kills the worker `delay` after the start of `task`. Returns whether that had finished.
  Task<bool> CrashWorkerDuring(Task<Result<>> task, Duration delay) {
    bool is_finished = false;
    const auto run = [&](Task<Result<>> owned_task) -> Task<> {
      ExpectSuccess(co_await owned_task);
      is_finished = true;
    };
    worker_.tasks.Spawn(run(std::move(task)));
    co_await Sleep(delay);
    worker_.Restart(CrashType::kProcess);
    co_return is_finished;
  }
};

class TrashTest : public testing::Test, public TrashRun {};

TEST_F(TrashTest, RestoresATreeWithItsOwnersAndTimes) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    co_await AddShot("/show/shot");
    const auto expected_tree = co_await DescribeTree("/show/shot");
    co_await RemoveTree("/show/shot", kAlice);
    EXPECT_THAT(co_await ListEntries(project_id), IsEmpty());
    EXPECT_EQ(co_await GetSettledUsage(project_id), (UsageCounts{.trash_bytes = 11, .trash_file_count = 3}));
    const TrashSearch search = ExpectValue(co_await SearchTrash(session_, {}, {"/show"}));
    EXPECT_EQ(search.matches.size(), expected_tree.size());
    for (const TrashItem& item : search.items) {
      EXPECT_EQ(std::pair(item.removal.user_id, item.removal.host_name),
                std::pair(kAlice.user_id, std::string("client")));
    }
    // Servers delete an orphan after 10 s.
    co_await Sleep(60s);

    const RestoreCounts counts = co_await Restore("/show/shot");
    EXPECT_EQ(std::tuple(counts.file_count, counts.directory_count, counts.failure_count),
              std::tuple(4, 3, 0));
    EXPECT_EQ(co_await DescribeTree("/show/shot"), expected_tree);
    const FileId directory_id = ExpectValue(co_await StatPath("/show/shot/frames")).file_id;
    EXPECT_EQ(co_await GetExtendedAttribute(session_, {}, directory_id, "user.camera"), "A");
    EXPECT_THAT(co_await ListTrash("/"), IsEmpty());
    EXPECT_EQ(co_await GetUsage(project_id), (UsageCounts{11, 3, 3}));
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, RemovedFileHasNoLinksAndTheRegistryIsHidden) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    const FileId file_id = co_await AddFile("/show/frame", "content");
    co_await RemoveTree("/show/frame");
    EXPECT_EQ(ExpectValue(co_await GetAttributes(worker_.GetSession(), file_id)).link_count, 0);
    EXPECT_TRUE(HasErrorCode(co_await CreateHardLink(session_, {}, file_id, {project_id, "again"}), ENOENT));
    EXPECT_THAT(co_await ListEntries(kRootId), ElementsAre(testing::Field(&DirectoryEntry::name, "show")));
    EXPECT_TRUE(HasErrorCode(co_await StatPath(std::string(kRegistryName)), EPERM));
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, RestoresOneFileOfARemovedTreeAndThenTheRest) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    co_await AddDirectory("/show/sequence");
    co_await AddShot("/show/sequence/shot");
    co_await RemoveTree("/show/sequence/shot");
    ExpectSuccess(
        co_await Rename(session_, {}, co_await Locate("/show/sequence"), co_await Locate("/show/act"), {}));
    EXPECT_EQ((co_await Restore("/show/act/shot/frames/2.exr")).file_count, 1);
    EXPECT_EQ(co_await ReadPath("/show/act/shot/frames/2.exr"), "second");
    EXPECT_EQ(co_await ReadPath("/show/act/shot/frames/1.exr"), "ENOENT");
    EXPECT_THAT(co_await ListTrash("show//act/./shot/frames/"),
                UnorderedElementsAre("/show/act/shot/frames/1.exr", "/show/act/shot/frames"));
    EXPECT_EQ((co_await Restore("/show/act")).file_count, 3);
    EXPECT_EQ(co_await ReadPath("/show/act/shot/frames/1.exr"), "first");
    EXPECT_THAT(co_await ListTrash("/"), IsEmpty());
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, RestoresARemovedProjectWithItsSettings) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", {.max_bytes = 1000, .trash_seconds = 200});
    co_await AddShot("/show/shot");
    const auto expected_tree = co_await DescribeTree("/show");
    co_await RemoveTree("/show");
    co_await Sleep(60s);
    EXPECT_THAT(ExpectValue(co_await ListProjects(session_)), IsEmpty());
    EXPECT_EQ((co_await Restore("/show")).failure_count, 0);
    EXPECT_EQ(co_await DescribeTree("/show"), expected_tree);
    const ProjectReport project = ExpectValue(co_await ListProjects(session_)).at(0);
    EXPECT_EQ(std::tuple(project.path, project.settings.max_bytes, project.usage),
              std::tuple("/show", 1000, UsageCounts{11, 3, 3}));
    co_await Sleep(200s);
    EXPECT_EQ(ExpectValue(co_await ListRegisteredProjects(session_)).size(), 1);
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, KeepsReplacedFilesOnlyOnRequestAndReplacesNoFile) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    co_await AddFile("/show/frame", "first");
    co_await AddFile("/show/frame", "second");
    EXPECT_THAT(co_await ListTrash("/show"), IsEmpty());
    ExpectSuccess(co_await SetProject(session_, project_id, {.keeps_replaced_files = true}));
    co_await AddFile("/show/frame", "third");
    const WallTime time = client_.host.GetWallTime();
    co_await AddFile("/show/frame", "fourth");
    EXPECT_EQ((co_await Restore("/show/frame")).superseded_count, 2);
    const RestoreOptions options{.destination = Location{project_id, "old"}};
    ExpectValue(co_await TryRestore(session_, {.path = "/show/frame", .max_time = time}, {}, options));
    EXPECT_EQ(co_await ReadPath("/show/old"), "second");
    EXPECT_EQ(co_await ReadPath("/show/frame"), "fourth");
    co_await RemoveTree("/show/frame");
    EXPECT_EQ((co_await Restore("/show")).file_count, 1);
    EXPECT_EQ(co_await ReadPath("/show/frame"), "fourth");
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, ShowsAndRestoresOnlyWhatTheCallerCouldReach) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    co_await AddShot("/show/shot");
    co_await RemoveTree("/show/shot");
    EXPECT_THAT(co_await ListTrash("/show", kBob),
                UnorderedElementsAre("/show/shot", "/show/shot/frames", "/show/shot/empty",
                                     "/show/shot/latest", "/show/shot/poster.exr"));
    EXPECT_THAT(co_await ListTrash("/show/shot/frames/2.exr", kBob), IsEmpty());
    const RestoreCounts counts =
        co_await Restore("/show/shot/poster.exr", kBob, {.destination = Location{project_id, "copy"}});
    EXPECT_EQ(std::pair(counts.file_count, counts.failure_count), (std::pair<uint64_t, uint64_t>(0, 1)));
    EXPECT_EQ((co_await Restore("/show/shot", kAlice)).file_count, 4);
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, AclOfARemovedDirectoryStillProtectsItsFiles) {
  const auto scenario = [&]() -> Task<> {
    using enum AclTag;
    const Acl excludes_bob = {
        {kOwner, 7}, {kUser, 0, kBob.user_id}, {kOwningGroup, 5}, {kMask, 5}, {kOther, 5}};
    co_await AddProject("/show", kWithTrash);
    const FileId directory_id = co_await AddDirectory("/show/private", 0755, kAlice);
    ExpectSuccess(co_await SetAcl(session_, kAlice, directory_id, AclType::kAccess, excludes_bob));
    co_await AddFile("/show/private/contract", "secret", kAlice);
    co_await RemoveTree("/show/private");
    EXPECT_THAT(co_await ListTrash("/show", kBob), ElementsAre("/show/private"));
    // A directory with the same mode and without the ACL.
    co_await AddDirectory("/show/private", 0755, kAlice);
    EXPECT_EQ((co_await Restore("/show/private")).file_count, 0);
    ExpectSuccess(
        co_await Rename(session_, {}, co_await Locate("/show/private"), co_await Locate("/show/public"), {}));
    EXPECT_EQ((co_await Restore("/show/private")).file_count, 1);
    const FileId restored_id = ExpectValue(co_await StatPath("/show/private")).file_id;
    EXPECT_EQ(co_await GetExtendedAttribute(session_, {}, restored_id, GetAclName(AclType::kAccess)),
              EncodeAcl(excludes_bob));
  };
  RunScenario(scenario());
}

// The parameter disables the rule that the test is about.
class TrashRuleTest : public testing::TestWithParam<bool>, public TrashRun {
 protected:
  void DisableRuleOnRequest(SafetyRule rule) {
    if (GetParam()) hooks_.rule = rule;
  }
};

TEST_P(TrashRuleTest, NoFileReturnsIntoAMoreOpenDirectory) {
  DisableRuleOnRequest(SafetyRule::kRestoreChecksDirectory);
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    co_await AddDirectory("/show/private", 0700, kAlice);
    co_await AddFile("/show/private/contract", "secret", kAlice);
    co_await RemoveTree("/show/private");
    co_await AddDirectory("/show/private", 0700, kBob);
    co_await Restore("/show/private");
    EXPECT_EQ(co_await ReadPath("/show/private/contract"), GetParam() ? "secret" : "ENOENT");
  };
  RunScenario(scenario());
}

TEST_P(TrashRuleTest, CrashAtAnyStepLeavesEachNameInPlaceOrInTheTrash) {
  DisableRuleOnRequest(SafetyRule::kTrashHidesFailedRemovals);
  const auto change_names = [&](FileId project_id, std::string name) -> Task<Result<>> {
    Session& session = worker_.GetSession();
    CO_RETURN_IF_ERROR(co_await Unlink(session, {}, {project_id, name + "-file"}));
    CO_RETURN_IF_ERROR(co_await RemoveDirectory(session, {}, {project_id, name + "-directory"}));
    CO_RETURN_IF_ERROR(co_await Publish(session, {project_id, name + "-frame"}, "new"));
    co_return {};
  };
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithReplacedFiles);
    int duplicate_count = 0;
    bool is_finished = false;
    for (int index = 0; !is_finished; ++index) {
      const std::string path = fmt::format("/show/{}", index);
      co_await AddFile(path + "-file", "old");
      co_await AddFile(path + "-frame", "old");
      co_await AddDirectory(path + "-directory");
      is_finished =
          co_await CrashWorkerDuring(change_names(project_id, std::to_string(index)), index * 150us);
      // A vote that only one replica has may still be chosen.
      co_await Sleep(5s);
      for (const char* suffix : {"-file", "-directory", "-frame"}) {
        const bool is_in_place = std::string_view(suffix) == "-directory"
                                     ? (co_await StatPath(path + suffix)).has_value()
                                     : co_await ReadPath(path + suffix) == "old";
        const size_t item_count = (co_await ListTrash(path + suffix)).size();
        EXPECT_TRUE(is_in_place || item_count == 1) << path << suffix;
        duplicate_count += is_in_place && item_count > 0 ? 1 : 0;
      }
    }
    EXPECT_EQ(duplicate_count > 0, GetParam());
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, RacingPublishesAndUnlinksLoseNoVersion) {
  std::multiset<FileId> published_ids;
  const auto race = [&](Session& session, Location location, bool unlinks) -> Task<> {
    for (int index = 0; index < 20; ++index) {
      published_ids.insert(ExpectValue(co_await Publish(session, location, "frame")).file_id);
      if (!unlinks) continue;
      const Result<> result = co_await Unlink(session, {}, location);
      if (!HasErrorCode(result, ENOENT)) ExpectSuccess(result);
    }
  };
  const auto scenario = [&]() -> Task<> {
    const Location location{co_await AddProject("/show", kWithReplacedFiles), "frame"};
    TaskGroup racers(client_.host);
    for (int index = 0; index < 8; ++index) {
      racers.Spawn(
          race(cluster_.AddClient(fmt::format("racer{}", index)).GetSession(), location, index % 2 == 0));
    }
    co_await racers.WaitForAll();
    std::multiset<FileId> kept_ids;
    if (const Result<Attributes> current = co_await StatPath("/show/frame"))
      kept_ids.insert(current->file_id);
    const TrashSearch search = ExpectValue(co_await SearchTrash(session_, {}, {"/show"}));
    for (const TrashMatch& match : search.matches) kept_ids.insert(search.items[match.item_index].file_id);
    EXPECT_EQ(kept_ids, published_ids);
  };
  RunScenario(scenario());
}

TEST_P(TrashRuleTest, PausedUnlinkKeepsTheFileThatHasTakenTheName) {
  DisableRuleOnRequest(SafetyRule::kTrashChecksLink);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithReplacedFiles);
    int lost_count = 0;
    for (int index = 0; index < 20; ++index) {
      const Location location{project_id, std::to_string(index)};
      const std::string path = "/show/" + location.name;
      co_await AddFile(path, "old");
      co_await Sleep(100ms);
      const Credentials root;
      TaskGroup calls(client_.host);
      calls.Spawn(Unlink(worker_.GetSession(), root, location));
      co_await Sleep(index * 150us);
      worker_.host.SetFrozen(true);
      co_await AddFile(path, "new");
      worker_.host.SetFrozen(false);
      ExpectSuccess(co_await calls.Join());
      const size_t name_count = (co_await StatPath(path)).has_value() ? 1 : 0;
      lost_count += (co_await ListTrash(path)).size() + name_count == 2 ? 0 : 1;
    }
    EXPECT_EQ(lost_count > 0, GetParam());
  };
  RunScenario(scenario());
}

TEST_P(TrashRuleTest, ItemsExpireOnTimeAlsoFromClientsWithWrongClocks) {
  DisableRuleOnRequest(SafetyRule::kTrashExpiryNeedsBothClocks);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.trash_seconds = 100});
    std::vector<FileId> file_ids;
    for (const Duration skew : {Duration(-24h), Duration(), Duration(24h)}) {
      const std::string name = std::to_string(skew / 1h);
      file_ids.push_back(co_await AddFile("/show/" + name, "frame"));
      worker_.host.SetWallClockSkew(skew);
      ExpectSuccess(co_await Unlink(worker_.GetSession(), {}, {project_id, name}));
    }
    ExpectSuccess(co_await SetProject(session_, project_id, {.trash_seconds = 60}));
    co_await Sleep(55s);
    EXPECT_EQ((co_await ListTrash("/show")).size(), GetParam() ? 2 : 3);
    if (GetParam()) co_return;
    co_await Sleep(10s);
    EXPECT_THAT(co_await ListTrash("/show"), IsEmpty());
    file_ids.push_back(co_await AddFile("/show/last", "frame"));
    co_await RemoveTree("/show/last");
    // Another server takes over the purge.
    const size_t set_index = session_.cluster.GetSetIndexOfKey(MakeEntryKey(kRootId, kRegistryName));
    GetServer(set_index * kReplicaCount).Crash(CrashType::kProcess);
    co_await Sleep(120s);
    for (const FileId file_id : file_ids)
      EXPECT_TRUE(HasErrorCode(co_await GetAttributes(session_, file_id), ESTALE));
    GetServer(set_index * kReplicaCount).Start();
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRule, TrashRuleTest, testing::Bool());

TEST_F(TrashTest, SecondRestoreFinishesOneThatCrashedAtAnyStep) {
  const auto restore = [&](std::string path) -> Task<Result<>> {
    const TrashQuery query{std::move(path)};
    CO_RETURN_IF_ERROR(co_await TryRestore(worker_.GetSession(), query));
    co_return {};
  };
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    bool is_finished = false;
    for (int index = 0; !is_finished; ++index) {
      const std::string path = fmt::format("/show/{}", index);
      co_await AddShot(path);
      const auto expected_tree = co_await DescribeTree(path);
      co_await RemoveTree(path);
      is_finished = co_await CrashWorkerDuring(restore(path), index * 300us);
      co_await Sleep(5s);
      EXPECT_EQ((co_await Restore(path)).failure_count, 0);
      EXPECT_EQ(co_await DescribeTree(path), expected_tree);
      EXPECT_THAT(co_await ListTrash(path), IsEmpty());
    }
  };
  RunScenario(scenario());
}

TEST_F(TrashTest, SurvivesTheLossOfADiskInEachSet) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    co_await AddShot("/show/shot");
    const auto expected_tree = co_await DescribeTree("/show/shot");
    for (const size_t index : {0, 3}) GetServer(index).Crash(CrashType::kProcess);
    co_await RemoveTree("/show/shot");
    for (const size_t index : {0, 3}) {
      GetServer(index).disk.Wipe();
      GetServer(index).Start();
    }
    EXPECT_TRUE(co_await WaitForHeal(session_));
    for (const size_t index : {1, 4}) GetServer(index).Crash(CrashType::kProcess);
    co_await Restore("/show/shot");
    EXPECT_EQ(co_await DescribeTree("/show/shot"), expected_tree);
    for (const size_t index : {1, 4}) GetServer(index).Start();
  };
  RunScenario(scenario());
}

class SmallDiskTrashTest : public testing::Test, public TrashRun {
 protected:
  SmallDiskTrashTest() : TrashRun({.disk = {.capacity_bytes = uint64_t{16} << 20U}}) {}
};

TEST_F(SmallDiskTrashTest, OldestFilesGiveWayBeforeTheDisksFill) {
  constexpr int kFileCount = 400;
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    // More than the disks hold, at a rate at which a tenth of them lasts 45 s.
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = fmt::format("/show/{}", index);
      co_await AddFile(path, std::string(48000, 'x'));
      co_await RemoveTree(path);
      co_await Sleep(1500ms);
    }
    const std::vector<std::string> paths = co_await ListTrash("/show");
    EXPECT_GT(paths.size(), kFileCount / 2);
    EXPECT_LT(paths.size(), kFileCount);
    for (size_t index = 0; index < paths.size(); ++index)
      EXPECT_EQ(paths[index], fmt::format("/show/{}", kFileCount - paths.size() + index));
    EXPECT_EQ(hooks_.branch_counts["trash gives way to a full set"], 0);
  };
  RunScenario(scenario());
}

TEST_F(SmallDiskTrashTest, UnlinkWorksOnAFullSet) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    co_await AddFile("/show/frame", std::string(48000, 'x'));
    for (SimulatedServer& server : cluster_.servers)
      server.disk.SetCapacity(server.disk.GetUsedBytes() + (128U << 10U));
    co_await Sleep(3s);
    EXPECT_TRUE(HasErrorCode(co_await Publish(session_, {project_id, "other"}, "frame"), ENOSPC));
    co_await RemoveTree("/show/frame");
    EXPECT_EQ(hooks_.branch_counts["trash gives way to a full set"], 1);
    for (SimulatedServer& server : cluster_.servers) server.disk.SetCapacity(uint64_t{16} << 20U);
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_trash_test
