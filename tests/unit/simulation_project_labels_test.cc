// A project that is created on a tree in use contains exactly the files of that tree.
#include "base/task_group.h"
#include "rpc/envelope.h"
#include "unit/projects_fixture.h"

namespace mendfs::simulation_project_labels_test {
namespace {

class ProjectLabelsTest : public testing::Test, public ProjectRun {};

TEST_F(ProjectLabelsTest, NamesStayWithinTheirProjectAndRootsMoveFreely) {
  const auto move = [&](std::string source, std::string destination) -> Task<Result<>> {
    const Location source_location = co_await Locate(std::move(source));
    const Location destination_location = co_await Locate(std::move(destination));
    co_return co_await Rename(session_, {}, source_location, destination_location, RenameMode::kReplace);
  };
  const auto scenario = [&]() -> Task<> {
    const FileId outer_id = co_await AddProject("/outer");
    const FileId inner_id = co_await AddDirectory("/outer/inner");
    const FileId file_id = co_await AddFile("/outer/inner/frame", "abc");
    co_await AddFile("/outer/notes", "a");
    co_await AddDirectory("/outer/shot");
    ExpectSuccess(co_await SetProject(session_, inner_id, {}));
    EXPECT_EQ(co_await GetSettledUsage(inner_id), (UsageCounts{3, 1, 0}));
    EXPECT_EQ(co_await GetUsage(outer_id), (UsageCounts{1, 1, 1}));
    EXPECT_TRUE(HasErrorCode(co_await move("/outer/notes", "/notes"), EXDEV));
    EXPECT_TRUE(HasErrorCode(co_await move("/outer/shot", "/outer/inner/shot"), EXDEV));
    EXPECT_TRUE(HasErrorCode(co_await CreateHardLink(session_, {}, file_id, {outer_id, "link"}), EXDEV));
    ExpectSuccess(co_await move("/outer/notes", "/outer/shot/notes"));
    ExpectSuccess(co_await move("/outer/inner", "/inner"));
    EXPECT_EQ(ExpectValue(co_await DescribeProject(session_, inner_id)).path, "/inner");
    ExpectSuccess(co_await move("/inner", "/outer/shot/inner"));
    ExpectSuccess(co_await RemoveProject(session_, inner_id));
    EXPECT_EQ(co_await GetSettledUsage(outer_id), (UsageCounts{4, 2, 2}));
    ExpectSuccess(co_await RemoveProject(session_, outer_id));
    ExpectSuccess(co_await move("/outer/shot/inner/frame", "/frame"));
    EXPECT_THAT(ExpectValue(co_await ListProjects(session_)), testing::IsEmpty());
  };
  RunScenario(scenario());
}

TEST_F(ProjectLabelsTest, RootOfTheFileSystemCanBeAProject) {
  const auto scenario = [&]() -> Task<> {
    co_await AddFile("/frame", "abc");
    co_await AddProject("/show");
    ExpectSuccess(co_await SetProject(session_, kRootId, {.trash_seconds = 1000}));
    co_await AddProject("/other");
    co_await AddFile("/notes", "a");
    co_await RemoveTree("/notes");
    EXPECT_EQ(co_await GetSettledUsage(kRootId), (UsageCounts{3, 1, 0, 1, 1}));
    EXPECT_EQ((co_await Restore("/")).file_count, 1);
  };
  RunScenario(scenario());
}

TEST_F(ProjectLabelsTest, SecondCommandFinishesOneThatCrashedAtAnyStep) {
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < 60; ++index) {
      const std::string path = fmt::format("/show{}", index);
      const FileId project_id = co_await AddDirectory(path);
      co_await AddDirectory(path + "/shot");
      for (const char* name : {"/notes", "/shot/frame"}) co_await AddFile(path + name, "abc");
      worker_.tasks.Spawn(SetProject(worker_.GetSession(), project_id, {}));
      // The first steps precede the wait of 2 s, and the others follow it.
      co_await Sleep(index < 30 ? index * 400us : 2s + (index - 15) * 400us);
      worker_.Restart(CrashType::kProcess);
      ExpectSuccess(co_await Rename(session_, {}, co_await Locate(path + "/notes"),
                                    co_await Locate(path + "/shot/notes"), {}));
      ExpectSuccess(co_await SetProject(session_, project_id, {}));
      EXPECT_EQ(co_await GetSettledUsage(project_id), (UsageCounts{6, 2, 1})) << index;
    }
  };
  RunScenario(scenario());
}

TEST_F(ProjectLabelsTest, DirectoryOfAPausedAndKilledRenameLeavesANewProject) {
  bool has_read_directories = false;
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddDirectory("/show");
    co_await AddDirectory("/show/shot");
    co_await AddFile("/show/shot/frame", "abc");
    Session& session = worker_.GetSession();
    session.reader.DisableLeases();
    const Credentials root;
    const Location source{project_id, "shot"};
    const Location destination{kRootId, "shot"};
    co_await Sleep(2s);
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const Result<RequestEnvelope> envelope = DecodeRequest(message);
      has_read_directories |= envelope && std::holds_alternative<LockRequest>(envelope->request);
    };
    TaskGroup call(client_.host);
    call.Spawn(Rename(session, root, source, destination, {}));
    // The rename reads both directories before it asks for the lock of moves.
    while (!has_read_directories) co_await Sleep(20us);
    worker_.host.SetFrozen(true);
    ExpectSuccess(co_await SetProject(session_, project_id, {}));
    worker_.host.SetFrozen(false);
    ExpectSuccess(co_await call.Join());
    worker_.Restart(CrashType::kProcess);
    co_await Sleep(20s);
    EXPECT_EQ(co_await GetUsage(project_id), UsageCounts{});
  };
  RunScenario(scenario());
}

TEST_F(ProjectLabelsTest, TrashCountsAFileThatIsRemovedBeforeItHasALabel) {
  const auto scenario = [&]() -> Task<> {
    for (const std::string path : {"/show", "/show/inner"}) {
      const FileId project_id = co_await AddDirectory(path);
      co_await AddFile(path + "/frame", "abc");
      hooks_.branch_counts.clear();
      TaskGroup command(client_.host);
      command.Spawn(SetProject(worker_.GetSession(), project_id, {.trash_seconds = 1000}));
      while (!hooks_.branch_counts.contains("pass over the directories of a tree")) co_await Sleep(1ms);
      co_await RemoveTree(path + "/frame");
      ExpectSuccess(co_await command.Join());
      EXPECT_EQ(co_await GetSettledUsage(project_id), (UsageCounts{0, 0, 0, 3, 1})) << path;
    }
  };
  RunScenario(scenario());
}

// The parameter disables the rule that the test is about.
class LabelRuleTest : public testing::TestWithParam<bool>, public ProjectRun {
 protected:
  using StartCall = std::function<Task<Result<>>(FileId project_id, std::string name)>;

  void DisableRuleOnRequest(SafetyRule rule) {
    if (GetParam()) hooks_.rule = rule;
    // A pause stands for a delay of the accept in the network.
    hooks_.masking_rule = SafetyRule::kSlowCallRereadsDirectory;
  }

  Task<bool> HasRightUsage(FileId project_id) {
    const UsageCounts usage = co_await GetSettledUsage(project_id);
    co_return usage == co_await CountTree(project_id);
  }

  // Freezes the worker at each step of a call, while the call's directory becomes a project.
  Task<> RaceWithFrozenCall(StartCall start_call, Duration freeze_duration) {
    // A lease would make the first label wait for the frozen client.
    worker_.GetSession().reader.DisableLeases();
    const auto run_call = [&](FileId project_id, std::string name) -> Task<> {
      const Result<> result = co_await start_call(project_id, std::move(name));
      if (!HasErrorCode(result, EXDEV)) ExpectSuccess(result);
    };
    int miscount = 0;
    for (int index = 0; index < 20; ++index) {
      const std::string name = fmt::format("show{}", index);
      const FileId project_id = co_await AddDirectory("/" + name);
      co_await AddDirectory("/" + name + "/shot");
      co_await AddFile("/" + name + "/shot/frame", "abc");
      co_await Sleep(1s);
      TaskGroup tasks(client_.host);
      tasks.Spawn(run_call(project_id, name));
      co_await Sleep(index * 50us);
      worker_.host.SetFrozen(true);
      tasks.Spawn(SetProject(session_, project_id, {}));
      co_await Sleep(freeze_duration);
      worker_.host.SetFrozen(false);
      ExpectSuccess(co_await tasks.Join());
      co_await Sleep(3s);
      miscount += co_await HasRightUsage(project_id) ? 0 : 1;
    }
    EXPECT_EQ(miscount > 0, GetParam());
  }

  Task<Result<>> CreateFile(FileId project_id, std::string name) {
    CO_RETURN_IF_ERROR(co_await Create(worker_.GetSession(), {}, {project_id, name}, {.mode = S_IFREG}));
    co_return {};
  }

  Task<Result<>> MoveShotAway(FileId project_id, std::string name) {
    co_return co_await Rename(worker_.GetSession(), {}, {project_id, "shot"}, {kRootId, name + "-shot"}, {});
  }

  Task<> WaitForPass(size_t pass_count) {
    while (hooks_.branch_counts["pass over the directories of a tree"] < pass_count) co_await Sleep(100us);
  }
};

TEST_P(LabelRuleTest, CountsTheFileOfACreateInProgress) {
  DisableRuleOnRequest(SafetyRule::kLabelingWaitsForCalls);
  RunScenario(RaceWithFrozenCall(
      [this](FileId id, std::string name) { return CreateFile(id, std::move(name)); }, 1s));
}

TEST_P(LabelRuleTest, CountsTheFileOfAPausedCreate) {
  DisableRuleOnRequest(SafetyRule::kSlowCallChecksProject);
  RunScenario(RaceWithFrozenCall(
      [this](FileId id, std::string name) { return CreateFile(id, std::move(name)); }, 5s));
}

TEST_P(LabelRuleTest, OmitsADirectoryThatIsLeavingTheTree) {
  DisableRuleOnRequest(SafetyRule::kLabelingFollowsMovedDirectory);
  RunScenario(RaceWithFrozenCall(
      [this](FileId id, std::string name) { return MoveShotAway(id, std::move(name)); }, 1s));
}

TEST_P(LabelRuleTest, OmitsADirectoryThatAPausedRenameTakesAway) {
  DisableRuleOnRequest(SafetyRule::kSlowCallChecksProject);
  RunScenario(RaceWithFrozenCall(
      [this](FileId id, std::string name) { return MoveShotAway(id, std::move(name)); }, 5s));
}

// The accept is delayed in the network until the project exists, and its client has died by then.
TEST_P(LabelRuleTest, CountsTheFileOfADeadClientsDelayedCreate) {
  DisableRuleOnRequest(SafetyRule::kSlowCallChecksProject);
  const auto scenario = [&]() -> Task<> {
    cluster_.fabric.conditions.keepalive_timeout = 1h;
    cluster_.fabric.conditions.retransmit_timeout = 100ms;
    worker_.GetSession().reader.DisableLeases();
    int miscount = 0;
    for (int index = 0; index < 12; ++index) {
      const FileId project_id = co_await AddDirectory(fmt::format("/show{}", index));
      ExpectSuccess(co_await CreateFile(project_id, "first"));
      co_await Sleep(1s);
      worker_.tasks.Spawn(CreateFile(project_id, "second"));
      co_await Sleep(index * 50us);
      for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(worker_.host, server.host);
      co_await Sleep(1ms);
      worker_.host.SetFrozen(true);
      ExpectSuccess(co_await SetProject(session_, project_id, {}));
      for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(worker_.host, server.host);
      co_await Sleep(10s);
      miscount += co_await HasRightUsage(project_id) ? 0 : 1;
      worker_.Restart(CrashType::kProcess);
      worker_.GetSession().reader.DisableLeases();
      worker_.host.SetFrozen(false);
    }
    EXPECT_EQ(miscount > 0, GetParam());
  };
  RunScenario(scenario());
}

// The directory is renamed from the end of the listing to its start, in the middle of the first two passes.
TEST_P(LabelRuleTest, CountsADirectoryThatRenamesHideFromListings) {
  DisableRuleOnRequest(SafetyRule::kLabelingRepeatsAfterMove);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddDirectory("/show", 0777, {}, /*shard_count=*/1);
    for (int index = 0; index < 200; ++index) co_await AddFile(fmt::format("/show/m{}", index), "abc");
    co_await AddDirectory("/show/z");
    co_await AddFile("/show/z/frame", "abc");
    co_await Sleep(1s);
    hooks_.max_scan_row_count = 2;
    TaskGroup command(client_.host);
    command.Spawn(SetProject(worker_.GetSession(), project_id, {}));
    for (size_t pass_count = 1; pass_count <= 2; ++pass_count) {
      co_await WaitForPass(pass_count);
      co_await Sleep(2ms);
      ExpectSuccess(co_await Rename(session_, {}, {project_id, "z"}, {project_id, "a"}, {}));
      co_await Sleep(500ms);
      ExpectSuccess(co_await Rename(session_, {}, {project_id, "a"}, {project_id, "z"}, {}));
    }
    ExpectSuccess(co_await command.Join());
    EXPECT_EQ(co_await HasRightUsage(project_id), !GetParam());
  };
  RunScenario(scenario());
}

TEST_P(LabelRuleTest, CountsAFileThatARenameHidesFromTheListing) {
  DisableRuleOnRequest(SafetyRule::kRenameLabelsFile);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddDirectory("/show", 0777, {}, /*shard_count=*/1);
    for (int index = 0; index < 200; ++index) co_await AddFile(fmt::format("/show/m{}", index), "abc");
    co_await AddFile("/show/z", "abc");
    co_await Sleep(1s);
    hooks_.max_scan_row_count = 2;
    TaskGroup command(client_.host);
    command.Spawn(SetProject(worker_.GetSession(), project_id, {}));
    co_await WaitForPass(3);
    co_await Sleep(2ms);
    ExpectSuccess(co_await Rename(session_, {}, {project_id, "z"}, {project_id, "a"}, {}));
    ExpectSuccess(co_await command.Join());
    EXPECT_EQ(co_await HasRightUsage(project_id), !GetParam());
    if (!GetParam()) co_return;
    const Result<FsckReport> report = co_await CheckConsistency(session_);
    EXPECT_THAT(report ? "" : report.error().message, testing::HasSubstr("lacks at least 1 of its files"));
    ExpectSuccess(co_await SetProject(session_, project_id, {.relabels = true}));
    EXPECT_TRUE(co_await HasRightUsage(project_id));
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRule, LabelRuleTest, testing::Bool());

enum class LateCall : uint8_t {
  kCreate,
  kMakeDirectory,
  kLink,
  kPublish,
  kMoveFileIn,
  kMoveFileOut,
  kMoveTreeIn,
  kMoveTreeOut,
};

// A call is paused while its directory becomes a project, and a fault follows its commit. The second
// parameter disables the rule that the test is about.
class LateLabelTest : public testing::TestWithParam<std::tuple<LateCall, bool>>, public ProjectRun {
 protected:
  static bool IsRuleDisabled() { return std::get<1>(GetParam()); }

  // `cause_fault` gets the project. Each iteration pauses the call after its next requests, until it ends
  // first.
  void RunWithFault(SafetyRule rule, const std::function<Task<>(FileId)>& cause_fault) {
    if (IsRuleDisabled()) hooks_.rule = rule;
    // The pause stands for a delay of the accept in the network.
    hooks_.masking_rule = SafetyRule::kSlowCallRereadsDirectory;
    const auto scenario = [&]() -> Task<> {
      int miscount = 0;
      size_t request_count = 0;
      size_t pause_request_count = 1;
      cluster_.fabric.observe_request = [&](const Buffer& /*message*/) { ++request_count; };
      bool has_finished = false;
      for (int index = 0; !has_finished && miscount == 0; ++index) {
        worker_.Restart(CrashType::kProcess);
        // A lease would make the first label wait for the frozen client.
        worker_.GetSession().reader.DisableLeases();
        const FileId project_id = co_await AddTree(fmt::format("/show{}", index));
        outside_id_ = co_await AddTree(fmt::format("/outside{}", index));
        const FileId file_id = ExpectValue(co_await StatPath(fmt::format("/outside{}/frame", index))).file_id;
        ExpectValue(co_await Create(worker_.GetSession(), {}, {project_id, "first"}, {.mode = S_IFREG}));
        co_await Sleep(2s);
        TaskGroup call(client_.host);
        bool is_paused = false;
        const auto run_call = [&]() -> Task<Result<>> {
          const Result<> result = co_await RunCall(project_id, outside_id_, file_id);
          has_finished = !is_paused;
          co_return result;
        };
        request_count = 0;
        call.Spawn(run_call());
        while (request_count < pause_request_count && !has_finished) co_await Sleep(10us);
        pause_request_count = request_count + 1;
        is_paused = true;
        worker_.host.SetFrozen(true);
        ExpectSuccess(co_await SetProject(session_, project_id, {}));
        worker_.host.SetFrozen(false);
        hooks_.branch_counts.clear();
        const Result<> result = co_await call.Join();
        if (!HasErrorCode(result, EXDEV)) ExpectSuccess(result);
        if (result) co_await cause_fault(project_id);
        co_await Sleep(20s);
        miscount += co_await GetUsage(project_id) == co_await CountTree(project_id) ? 0 : 1;
      }
      cluster_.fabric.observe_request = nullptr;
      EXPECT_EQ(miscount > 0, IsRuleDisabled());
    };
    RunScenario(scenario());
  }

  Task<FileId> AddTree(std::string path) {
    const FileId directory_id = co_await AddDirectory(path);
    co_await AddDirectory(path + "/shot");
    for (const char* name : {"/frame", "/shot/frame"}) co_await AddFile(path + name, "abc");
    co_return directory_id;
  }

  Task<Result<>> RunCall(FileId project_id, FileId outside_id, FileId file_id) {
    Session& session = worker_.GetSession();
    const Location inside{project_id, "late"};
    const Location outside{outside_id, "late"};
    const auto discard_value = [](const Attributes&) {};
    switch (std::get<0>(GetParam())) {
      case LateCall::kCreate:
        co_return (co_await Create(session, {}, inside, {.mode = S_IFREG})).map(discard_value);
      case LateCall::kMakeDirectory:
        co_return (co_await Create(session, {}, inside, {.mode = S_IFDIR})).map(discard_value);
      case LateCall::kLink:
        co_return (co_await CreateHardLink(session, {}, file_id, inside)).map(discard_value);
      case LateCall::kPublish:
        co_return (co_await Publish(session, inside, "abc")).map(discard_value);
      case LateCall::kMoveFileIn:
        co_return co_await Rename(session, {}, {outside_id, "frame"}, inside, {});
      case LateCall::kMoveFileOut:
        co_return co_await Rename(session, {}, {project_id, "frame"}, outside, {});
      case LateCall::kMoveTreeIn:
        co_return co_await Rename(session, {}, {outside_id, "shot"}, inside, {});
      case LateCall::kMoveTreeOut:
        co_return co_await Rename(session, {}, {project_id, "shot"}, outside, {});
    }
    co_return MakeError(EINVAL);
  }

  // Returns before the file has its label, but after the top of a tree has. No label follows if the walk has
  // met the name.
  Task<> WaitForLabeling(Duration timeout, Duration poll_interval) {
    for (Duration elapsed{}; elapsed < timeout && !hooks_.branch_counts.contains("late name is labeled");
         elapsed += poll_interval)
      co_await Sleep(poll_interval);
    if (std::get<0>(GetParam()) >= LateCall::kMoveTreeIn) co_await Sleep(500ms);
  }

  FileId outside_id_ = 0;  // Of the current iteration.
};

TEST_P(LateLabelTest, ServersTakeOverFromAClientThatDiesDuringItsCheck) {
  RunWithFault(SafetyRule::kLabelCheckPrecedesSettling, [&](FileId /*project_id*/) -> Task<> {
    co_await WaitForLabeling(100ms, 10us);
    worker_.Restart(CrashType::kProcess);
  });
}

TEST_P(LateLabelTest, ServersRepeatACheckThatTheirCrashInterrupts) {
  RunWithFault(SafetyRule::kLabelCheckPrecedesSettling, [&](FileId /*project_id*/) -> Task<> {
    worker_.Restart(CrashType::kProcess);
    co_await WaitForLabeling(5s, 50us);
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    for (SimulatedServer& server : cluster_.servers) server.Start();
  });
}

std::string FormatLateCall(const testing::TestParamInfo<LateLabelTest::ParamType>& info) {
  static constexpr std::array kNames = {"Create",     "MakeDirectory", "Link",       "Publish",
                                        "MoveFileIn", "MoveFileOut",   "MoveTreeIn", "MoveTreeOut"};
  const auto [call, is_rule_disabled] = info.param;
  return fmt::format("{}{}", kNames.at(static_cast<size_t>(call)), is_rule_disabled ? "WithoutRule" : "");
}

INSTANTIATE_TEST_SUITE_P(EachCall, LateLabelTest,
                         testing::Combine(testing::Values(LateCall::kCreate, LateCall::kMakeDirectory,
                                                          LateCall::kLink, LateCall::kPublish,
                                                          LateCall::kMoveFileIn, LateCall::kMoveFileOut,
                                                          LateCall::kMoveTreeIn, LateCall::kMoveTreeOut),
                                          testing::Bool()),
                         FormatLateCall);

// Another client renames the late name before a server has checked it.
class RenamedLateNameTest : public LateLabelTest {
 protected:
  Task<> KillWorkerAndRename(FileId directory_id) {
    worker_.Restart(CrashType::kProcess);
    ExpectSuccess(co_await Rename(session_, {}, {directory_id, "late"}, {directory_id, "renamed"}, {}));
  }
};

TEST_P(RenamedLateNameTest, GetsTheLabelOfItsDirectory) {
  if (std::get<0>(GetParam()) == LateCall::kMoveFileOut) {
    RunWithFault(SafetyRule::kRenameLabelsFile,
                 [&](FileId /*project_id*/) { return KillWorkerAndRename(outside_id_); });
  } else {
    RunWithFault(SafetyRule::kLabelCheckPrecedesSettling,
                 [&](FileId project_id) { return KillWorkerAndRename(project_id); });
  }
}

INSTANTIATE_TEST_SUITE_P(EachCall, RenamedLateNameTest,
                         testing::Values(std::tuple{LateCall::kMakeDirectory, false},
                                         std::tuple{LateCall::kMakeDirectory, true},
                                         std::tuple{LateCall::kMoveFileOut, false},
                                         std::tuple{LateCall::kMoveFileOut, true},
                                         std::tuple{LateCall::kMoveTreeIn, false}),
                         FormatLateCall);

}  // namespace
}  // namespace mendfs::simulation_project_labels_test
