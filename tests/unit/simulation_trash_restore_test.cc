// A restore undoes an accident and nothing else, gives nobody access, and respects quotas and projects.
#include "base/task_group.h"
#include "unit/projects_fixture.h"

namespace mendfs::simulation_trash_restore_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const Credentials kAlice{1001, 1001};
const Credentials kBob{1002, 1002};
// Threads of one mount.
const Credentials kJob{.thread_id = 10};
const Credentials kShell{.thread_id = 11};
const Credentials kFirstRm{.thread_id = 12};
const Credentials kSecondRm{.thread_id = 13};
constexpr ProjectChanges kWithTrash{.trash_seconds = 86400};

class RestoreTest : public testing::Test, public ProjectRun {
 protected:
  Task<> CreateFile(std::string path, Credentials credentials) {
    ExpectValue(co_await Create(session_, credentials, co_await Locate(path), {.mode = S_IFREG | 0666}));
  }

  Task<> AppendByte(std::string path) {
    const FileId file_id = ExpectValue(co_await StatPath(path)).file_id;
    ExpectValue(co_await Write(session_, {}, file_id, {}, Buffer::Copy("x")));
  }

  Task<> AddLink(std::string path, std::string new_path) {
    const FileId file_id = ExpectValue(co_await StatPath(path)).file_id;
    ExpectValue(co_await CreateHardLink(session_, {}, file_id, co_await Locate(new_path)));
  }

  Task<> CreateShot() {
    co_await AddProject("/show", kWithTrash);
    co_await AddDirectory("/show/shot");
    for (const char* name : {"frame", "notes.db"})
      co_await CreateFile(fmt::format("/show/shot/{}", name), kJob);
  }

  // As SQLite does.
  Task<> CommitTransaction(Credentials remover = kJob) {
    co_await CreateFile("/show/shot/notes.db-journal", kJob);
    co_await AppendByte("/show/shot/notes.db");
    co_await RemoveTree("/show/shot/notes.db-journal", remover);
  }

  Task<std::vector<std::string>> ListNames(std::string path) {
    std::vector<std::string> names;
    for (DirectoryEntry& entry : co_await ListEntries(ExpectValue(co_await StatPath(path)).file_id))
      names.push_back(std::move(entry.name));
    std::ranges::sort(names);
    co_return names;
  }
};

TEST_F(RestoreTest, LeavesOutAJournalThatWasRemovedJustBeforeTheAccident) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateShot();
    // The journal's creator, or another thread of its process, commits.
    for (const auto& [committer, remover] :
         {std::pair(&kJob, &kFirstRm), std::pair(&kJob, &kJob), std::pair(&kShell, &kSecondRm)}) {
      co_await CommitTransaction(*committer);
      co_await RemoveTree("/show/shot", *remover);
      std::vector<std::string> omitted_paths;
      const RestoreOptions options{
          .report_omission = [&](const std::string& path) { omitted_paths.push_back(path); }};
      for (int count = 0; count < 2; ++count) {
        omitted_paths.clear();
        co_await Restore("/show/shot", {}, options);
        EXPECT_THAT(co_await ListNames("/show/shot"), ElementsAre("frame", "notes.db"));
        EXPECT_THAT(omitted_paths, ElementsAre("/show/shot/notes.db-journal"));
      }
    }
    EXPECT_EQ((co_await Restore("/show/shot/notes.db-journal")).file_count, 1);
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, ReturnsAJournalThatTheAccidentHasRemoved) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateShot();
    co_await CommitTransaction();
    co_await CreateFile("/show/shot/notes.db-journal", kJob);
    co_await AppendByte("/show/shot/notes.db-journal");
    co_await RemoveTree("/show/shot", kFirstRm);
    EXPECT_EQ((co_await Restore("/show/shot")).omitted_count, 0);
    EXPECT_EQ(co_await ReadPath("/show/shot/notes.db-journal"), "x");
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, LeavesOutWhatWasRemovedBeforeItsSiblingsChanged) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateShot();
    co_await AddDirectory("/show/shot/draft");
    co_await CreateFile("/show/shot/draft/frame", kJob);
    co_await RemoveTree("/show/shot/draft", kShell);
    co_await AppendByte("/show/shot/frame");
    co_await RemoveTree("/show/shot/frame", kFirstRm);
    // A job goes on after the accident.
    for (const char* name : {"/show/shot/scratch", "/show/shot/index.lock"}) {
      co_await CreateFile(name, kJob);
      co_await RemoveTree(name, kJob);
      co_await AppendByte("/show/shot/notes.db");
    }
    EXPECT_EQ((co_await Restore("/show/shot")).omitted_count, 4);
    EXPECT_THAT(co_await ListNames("/show/shot"), ElementsAre("frame", "notes.db"));
    EXPECT_EQ((co_await Restore("/show/shot", {}, {.restores_all = true})).failure_count, 0);
    EXPECT_THAT(co_await ListNames("/show/shot"),
                ElementsAre("draft", "frame", "index.lock", "notes.db", "scratch"));
    EXPECT_THAT(co_await ListTrash("/show"), IsEmpty());
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, ReturnsAllOfAnInterruptedRemoval) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateShot();
    co_await RemoveTree("/show/shot/frame", kFirstRm);
    co_await Sleep(100s);
    co_await RemoveTree("/show/shot", kSecondRm);
    co_await Restore("/show/shot");
    EXPECT_THAT(co_await ListNames("/show/shot"), ElementsAre("frame", "notes.db"));
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, ReturnsAProjectWhoseAncestorsWereRemoved) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/outer", {.trash_seconds = 20});
    for (const std::string path : {"/shows", "/outer/shows"}) {
      co_await AddDirectory(path, 0750, kAlice);
      co_await AddDirectory(path + "/2027");
      co_await AddProject(path + "/2027/fjord", kWithTrash);
      co_await AddFile(path + "/2027/fjord/frame", "content");
      co_await RemoveTree(path);
      co_await Sleep(30s);
      EXPECT_THAT(co_await ListTrash(path + "/2027/fjord"), SizeIs(2));
      EXPECT_THAT(co_await ListTrash(path, kBob), IsEmpty());
      EXPECT_EQ((co_await Restore(path, kAlice)).failure_count, 0);
      EXPECT_EQ(co_await ReadPath(path + "/2027/fjord/frame"), "content");
      const Attributes directory = ExpectValue(co_await StatPath(path));
      EXPECT_EQ(std::pair(directory.mode & ALLPERMS, directory.user_id), std::pair(0750U, kAlice.user_id));
    }
    EXPECT_THAT(ExpectValue(co_await ListProjects(session_, kAlice)), SizeIs(3));
    EXPECT_THAT(ExpectValue(co_await ListProjects(session_, kBob)), SizeIs(1));
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, OnlyTheOwnerRestoresAFileThatHasHadAnotherName) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    co_await AddDirectory("/show/private", 0700, kAlice);
    co_await AddDirectory("/show/shared");
    for (const char* name : {"notes", "frame"})
      co_await AddFile(fmt::format("/show/shared/{}", name), "public", kAlice);
    co_await AddLink("/show/shared/notes", "/show/private/notes");
    co_await AddLink("/show/shared/frame", "/show/shared/poster");
    co_await RemoveTree("/show/shared");
    co_await AppendByte("/show/private/notes");
    EXPECT_EQ((co_await Restore("/show/shared", kBob)).failure_count, 1);
    EXPECT_THAT(co_await ListNames("/show/shared"), ElementsAre("frame", "poster"));
    co_await RemoveTree("/show/private/notes");
    EXPECT_EQ((co_await Restore("/show/shared/notes", kBob)).failure_count, 1);
    EXPECT_EQ((co_await Restore("/show/shared/notes", kAlice)).file_count, 1);
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, RefusesADirectoryThatMoreUsersCanListOrChange) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    int index = 0;
    for (const auto& [removed_mode, mode, owner, file_count] :
         std::vector<std::tuple<uint32_t, uint32_t, Credentials, uint64_t>>{{0755, 0755, kBob, 0},
                                                                            {0755, 0775, kAlice, 0},
                                                                            {0711, 0755, kAlice, 0},
                                                                            {01777, 0777, kAlice, 0},
                                                                            {0755, 0755, {}, 1},
                                                                            {0777, 0755, kBob, 1}}) {
      const std::string path = fmt::format("/show/{}", index++);
      co_await AddDirectory(path, removed_mode, kAlice);
      co_await AddFile(path + "/tool", "content", kAlice);
      co_await RemoveTree(path);
      co_await AddDirectory(path, mode, owner);
      EXPECT_EQ((co_await Restore(path)).file_count, file_count) << path;
    }
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, ConcurrentFilesStayWithinTheQuota) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    co_await AddDirectory("/show/shot");
    for (int index = 0; index < 20; ++index) {
      co_await AddFile(fmt::format("/show/shot/{}", index), std::string(3000, 'x'));
      co_await AddLink(fmt::format("/show/shot/{}", index), fmt::format("/show/shot/{}-link", index));
    }
    co_await RemoveTree("/show/shot");
    co_await Sleep(5s);
    ExpectSuccess(co_await SetProject(session_, project_id, {.max_bytes = 10000}));
    EXPECT_EQ((co_await Restore("/show/shot")).file_count, 6);
    EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, 9000);
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, SearchFollowsDirectoriesThatChangeDuringIt) {
  constexpr int kDirectoryCount = 40;
  const auto change_directory = [&](Location location, Location destination, Duration delay) -> Task<> {
    co_await Sleep(delay);
    Session& session = worker_.GetSession();
    ExpectSuccess(co_await (destination.name.empty() ? RemoveDirectory(session, kShell, location)
                                                     : Rename(session, kShell, location, destination, {})));
  };
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", kWithTrash);
    // The search lists these parents one after the other.
    std::vector<FileId> parent_ids;
    for (int index = 0; index < kDirectoryCount; ++index) {
      const std::string path = fmt::format("/show/{}", index);
      parent_ids.push_back(co_await AddDirectory(path));
      co_await AddDirectory(path + "/shot");
      co_await AddFile(path + "/shot/frame", "content");
      co_await RemoveTree(path + "/shot/frame");
    }
    co_await Sleep(5s);
    const TimePoint start_time = client_.host.GetTime();
    co_await ListTrash("/show");
    const Duration search_duration = client_.host.GetTime() - start_time;
    co_await Sleep(5s);
    TaskGroup changes(client_.host);
    for (int index = 0; index < kDirectoryCount; ++index) {
      const Location destination{project_id, index % 4 == 0 ? fmt::format("moved{}", index) : ""};
      changes.Spawn(change_directory({parent_ids[index], "shot"}, destination,
                                     search_duration * index / kDirectoryCount));
    }
    std::vector<std::string> paths = co_await ListTrash("/show");
    co_await changes.WaitForAll();
    std::erase_if(paths, [](const std::string& path) { return path.ends_with("/shot"); });
    EXPECT_THAT(paths, SizeIs(kDirectoryCount));
    EXPECT_THAT(paths, testing::Each(testing::MatchesRegex("/show/([0-9]+/shot|moved[0-9]+)/frame")));
    EXPECT_GT(hooks_.branch_counts["directory changed during a search of the trash"], 0);
  };
  RunScenario(scenario());
}

TEST_F(RestoreTest, IgnoresTheRecordOfARemovalThatHasNotCommitted) {
  const auto remove = [&](Location location) -> Task<> {
    std::ignore = co_await RemoveDirectory(worker_.GetSession(), {}, location);
  };
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", kWithTrash);
    const FileId source_id = co_await AddDirectory("/show/shots");
    const FileId destination_id = co_await AddDirectory("/show/saved");
    std::vector<std::string> removed_paths;
    for (int index = 0; index < 25; ++index) {
      const Location location{source_id, std::to_string(index)};
      co_await AddDirectory("/show/shots/" + location.name);
      worker_.tasks.Spawn(remove(location));
      co_await Sleep(index * 200us);
      worker_.Restart(CrashType::kProcess);
      co_await Sleep(5s);
      const Location destination{destination_id, location.name};
      if (!co_await Rename(session_, {}, location, destination, {}))
        removed_paths.push_back("/show/shots/" + location.name);
    }
    co_await RemoveTree("/show/saved");
    EXPECT_EQ(co_await ListTrash("/show/shots"), removed_paths);
    EXPECT_EQ((co_await Restore("/show/shots")).directory_count, removed_paths.size());
  };
  RunScenario(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_trash_restore_test
