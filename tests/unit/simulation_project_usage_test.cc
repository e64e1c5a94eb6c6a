// The usage of a project is right through crashes, rebuilds and slot moves, and its quota stops writers.
#include "base/task_group.h"
#include "client/projects/labeling.h"
#include "client/projects/quota.h"
#include "simulation/slot_moves.h"
#include "tools/admin/server_statuses.h"
#include "unit/projects_fixture.h"

namespace mendfs::simulation_project_usage_test {
namespace {

class UsageRun : public ProjectRun {
 public:
  using ProjectRun::ProjectRun;

 protected:
  static Task<Result<>> WriteAndRename(Session& session, std::string path, size_t byte_count) {
    CO_ASSIGN_OR_RETURN(const Location source, co_await ResolvePath(session, {}, path + ".tmp"));
    CO_ASSIGN_OR_RETURN(const Attributes file,
                        co_await Create(session, {}, source, {.mode = S_IFREG | 0644}));
    CO_RETURN_IF_ERROR(
        co_await Write(session, {}, file.file_id, 0, Buffer::Copy(std::string(byte_count, 'x'))));
    CO_ASSIGN_OR_RETURN(const Location destination, co_await ResolvePath(session, {}, path));
    co_return co_await Rename(session, {}, source, destination, RenameMode::kReplace);
  }

  // Publishes, replaces, truncates and removes files until `is_stopped_`. Faults may fail any of that.
  Task<> ChangeFiles(Session& session, FileId directory_id, Duration interval) const {
    while (!is_stopped_) {
      const uint64_t number = session.scheduler.DrawRandom();
      const Location location{directory_id, std::to_string(number % 40)};
      const Credentials user{static_cast<uint32_t>(number / 40 % 3)};
      const Result<Attributes> file =
          co_await Publish(session, location, std::string(number % 999, 'x'), user);
      if (file && number % 7 == 0)
        std::ignore = co_await SetAttributes(session, {}, file->file_id, {.user_id = 7, .size = 5});
      if (file && number % 11 == 0) std::ignore = co_await Unlink(session, {}, location);
      co_await session.scheduler.Sleep(interval);
    }
  }

  bool is_stopped_ = false;
};

class ProjectUsageTest : public testing::Test, public UsageRun {};

TEST_F(ProjectUsageTest, CountsEachFileOnceForItsOwner) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show");
    co_await AddFile("/outside", "abc");
    co_await AddDirectory("/show/shot", 0777, {1001});
    const FileId linked_id = co_await AddFile("/show/shot/frame", "12345", {1001});
    ExpectValue(co_await CreateHardLink(session_, {}, linked_id, {project_id, "link"}));
    const FileId sparse_id = co_await AddFile("/show/sparse", "", {1001});
    ExpectValue(co_await Write(session_, {}, sparse_id, 1U << 30U, Buffer::Copy("12")));
    ExpectValue(co_await SetAttributes(session_, {}, sparse_id, {.user_id = 1002}));
    co_await AddFile("/show/removed", "abc");
    co_await RemoveTree("/show/removed");
    co_await Sleep(1s);
    const ProjectReport project = ExpectValue(co_await DescribeProject(worker_.GetSession(), project_id));
    EXPECT_EQ(project.usage, (UsageCounts{7, 2, 1}));
    EXPECT_EQ(project.usage_by_user, (std::map<uint32_t, UsageCounts>{{1001, {5, 1, 1}}, {1002, {2, 1, 0}}}));
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, CountsNoHoleOfASparseFile) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show");
    const FileId file_id = co_await AddFile("/show/sparse", "");
    for (uint64_t index = 0; index < 100; ++index)
      ExpectValue(co_await Write(session_, {}, file_id, index * 1000, Buffer::Copy("0123456789")));
    EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, 1000);
    ExpectSuccess(
        co_await Allocate(session_, {}, file_id, 0, 30000, {.keeps_size = true, .makes_hole = true}));
    EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, 700);
    for (const uint64_t size : {40000, 100000})
      ExpectValue(co_await SetAttributes(session_, {}, file_id, {.size = size}));
    EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, 100);
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, CountsAnUnnamedFileOnlyWhileItIsBeingPublished) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show");
    for (const bool fails : {true, false}) {
      int chunk_count = 0;
      const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
        if (++chunk_count <= 6) co_return Buffer::Copy("0123456789");
        EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, 60);
        co_return fails ? Result<Buffer>(MakeError(EINVAL)) : Buffer();
      };
      const Location location{project_id, "frame"};
      const Result<Attributes> file =
          co_await PublishFile(session_, {}, location, 0640, RenameMode::kReplace, read_content);
      EXPECT_EQ(file.has_value(), !fails);
      EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, fails ? 0 : 60);
    }
    co_await RemoveTree("/show/frame");
    EXPECT_EQ(co_await GetSettledUsage(project_id), UsageCounts{});
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, FileLeavesAProjectWithItsLastNameThere) {
  const auto scenario = [&]() -> Task<> {
    const FileId first_id = co_await AddDirectory("/first");
    const FileId second_id = co_await AddDirectory("/second");
    const FileId file_id = co_await AddFile("/outside", "12345");
    for (const char* path : {"/first/a", "/second/a", "/second/b"})
      ExpectValue(co_await CreateHardLink(session_, {}, file_id, co_await Locate(path)));
    for (const FileId id : {first_id, second_id}) ExpectSuccess(co_await SetProject(session_, id, {}));
    for (const auto& [path, first_bytes, second_bytes] :
         {std::tuple("/second/a", 0, 5), std::tuple("/second/b", 5, 0), std::tuple("/first/a", 0, 0)}) {
      co_await RemoveTree(path);
      EXPECT_EQ((co_await GetSettledUsage(first_id)).used_bytes, first_bytes) << path;
      EXPECT_EQ((co_await GetUsage(second_id)).used_bytes, second_bytes) << path;
    }
    ExpectValue(co_await CreateHardLink(session_, {}, file_id, {kRootId, "further"}));
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, StaysRightThroughCrashesAndLostDisks) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show");
    TaskGroup writers(client_.host);
    for (int index = 0; index < 3; ++index) {
      writers.Spawn(
          ChangeFiles(cluster_.AddClient(fmt::format("writer{}", index)).GetSession(), project_id, 100ms));
    }
    for (size_t step = 0; step < 12; ++step) {
      SimulatedServer& server = GetServer(step % cluster_.servers.size());
      server.Crash(step % 2 == 0 ? CrashType::kProcess : CrashType::kPowerLoss);
      if (step % 5 == 0) server.disk.Wipe();
      co_await Sleep(2s);
      server.Start();
      EXPECT_TRUE(co_await WaitForHeal(session_));
    }
    is_stopped_ = true;
    co_await writers.WaitForAll();
    const UsageCounts usage = co_await GetSettledUsage(project_id);
    EXPECT_GT(usage.file_count, 20);
    EXPECT_EQ(usage, co_await CountTree(project_id));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    EXPECT_EQ(co_await GetUsage(project_id), usage);
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, IsAnErrorWhileASetHasNoQuorum) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show");
    for (const size_t index : {3, 4}) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(HasErrorCode((co_await FetchUsage(session_, {project_id}, 20s)).result, EROFS));
    for (const size_t index : {3, 4}) GetServer(index).Start();
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, OneWriterStopsAtTheQuotaAndOtherWorkGoesOn) {
  const auto scenario = [&]() -> Task<> {
    Session& session = worker_.GetSession();
    const FileId project_id = co_await AddProject("/show", {.max_bytes = 100000, .trash_seconds = 1000});
    co_await AddProject("/other", {.max_bytes = 100000});
    int index = 0;
    Result<> result;
    while (result && index < 1000)
      result = co_await WriteAndRename(session, fmt::format("/show/{}", index++), 3000);
    EXPECT_TRUE(HasErrorCode(result, EDQUOT));
    co_await Sleep(3s);
    EXPECT_EQ((co_await GetSettledUsage(project_id)).used_bytes, 102000);
    EXPECT_EQ(ExpectValue(co_await GetCapacityAt(session, project_id)).free_bytes, 0);
    const FileId file_id = ExpectValue(co_await StatPath("/show/0")).file_id;
    ExpectValue(co_await Write(session, {}, file_id, 0, Buffer::Copy("overwrite")));
    EXPECT_TRUE(HasErrorCode(co_await Write(session, {}, file_id, {}, Buffer::Copy("append")), EDQUOT));
    EXPECT_TRUE(HasErrorCode(co_await Allocate(session, {}, file_id, 0, 9000, {}), EDQUOT));
    EXPECT_TRUE(HasErrorCode(co_await Publish(session_, {project_id, "frame"}, "x"), EDQUOT));
    ExpectSuccess(co_await WriteAndRename(session, "/other/frame", 3000));
    for (const char* name : {"0", "1"}) ExpectSuccess(co_await Unlink(session, {}, {project_id, name}));
    co_await Sleep(4s);
    ExpectSuccess(co_await WriteAndRename(session, "/show/frame", 3000));
    const Capacity capacity = ExpectValue(co_await GetCapacityAt(session, project_id));
    EXPECT_EQ(std::tuple(capacity.total_bytes, capacity.free_bytes), std::tuple(100000, 1000));
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, LimitsFilesAndDirectoriesUntilTheLimitIsRaised) {
  const auto create = [&](FileId project_id, int index) {
    const uint32_t type = index % 5 == 0 ? S_IFDIR : S_IFREG;
    return [](Session& session, Location location, NewFile file) -> Task<Result<Attributes>> {
      co_return co_await Create(session, {}, location, file);
    }(worker_.GetSession(), {project_id, std::to_string(index)}, {.mode = type | 0755});
  };
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.max_files = 50});
    for (int index = 0; index < 50; ++index) ExpectValue(co_await create(project_id, index));
    EXPECT_TRUE(HasErrorCode(co_await create(project_id, 51), EDQUOT));
    EXPECT_TRUE(HasErrorCode(co_await create(project_id, 0), EEXIST));
    ExpectSuccess(co_await SetProject(session_, project_id, {.max_files = 51}));
    ExpectValue(co_await create(project_id, 51));
    EXPECT_TRUE(HasErrorCode(co_await create(project_id, 52), EDQUOT));
    ExpectSuccess(co_await SetProject(session_, project_id, {.max_files = 0}));
    ExpectValue(co_await create(project_id, 52));
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, WriterThatRemovesItsFilesIsNeverRefused) {
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", {.max_bytes = 100000, .max_files = 100});
    for (int index = 0; index < 300; ++index)
      ExpectSuccess(co_await WriteAndRename(worker_.GetSession(), "/show/frame", 3000));
    EXPECT_LT(hooks_.branch_counts["client measures its quota"], 20);
  };
  RunScenario(scenario());
}

TEST_F(ProjectUsageTest, ManyWritersStopWithinFourSecondsAlsoAfterTheKeeperHasCrashed) {
  constexpr int kWriterCount = 10;
  constexpr uint64_t kBytesPerSecond = uint64_t{kWriterCount} * 1000;
  const auto append = [&](Session& session, FileId file_id) -> Task<> {
    const std::shared_ptr<void> handle = session.KeepOpen(file_id);
    for (int count = 0; count < 600; ++count) {
      const Result<uint64_t> result =
          co_await Write(session, {}, file_id, {}, Buffer::Copy(std::string(100, 'x')));
      if (!HasErrorCode(result, EDQUOT)) ExpectValue(result);
      co_await session.scheduler.Sleep(100ms);
    }
  };
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.max_bytes = 200000});
    TaskGroup writers(client_.host);
    for (int index = 0; index < kWriterCount; ++index) {
      const std::string name = fmt::format("writer{}", index);
      writers.Spawn(append(cluster_.AddClient(name).GetSession(), co_await AddFile("/show/" + name, "")));
    }
    SimulatedServer& keeper =
        GetServer(session_.cluster.GetSetIndexOfKey(MakeEntryKey(kRootId, kRegistryName)) * kReplicaCount);
    keeper.Crash(CrashType::kPowerLoss);
    co_await writers.WaitForAll();
    const uint64_t used_bytes = (co_await GetUsage(project_id)).used_bytes;
    EXPECT_GE(used_bytes, 200000);
    EXPECT_LE(used_bytes, 200000 + 4 * kBytesPerSecond);
    keeper.Start();
  };
  RunScenario(scenario());
}

class OneSetUsageTest : public testing::Test, public UsageRun {
 protected:
  OneSetUsageTest() : UsageRun({.set_count = 1}) {}

  // The servers count only the requests with the client key.
  Task<uint64_t> CountClientRequests() {
    uint64_t count = 0;
    for (const ServerReport& server : co_await GetServerStatuses(session_))
      count += server.status->counters.read_count + server.status->counters.accept_count;
    co_return count;
  }
};

TEST_F(OneSetUsageTest, PublishSendsNoFurtherRequestInAProject) {
  constexpr int kPublishCount = 20;
  const auto count_requests = [&](std::string directory, bool uses_leases) -> Task<uint64_t> {
    Session& session = cluster_.AddClient(fmt::format("publisher{}{}", directory, uses_leases)).GetSession();
    if (!uses_leases) session.reader.DisableLeases();
    uint64_t start_count = 0;
    for (int index = -1; index < kPublishCount; ++index) {
      if (index == 0) start_count = co_await CountClientRequests();
      ExpectSuccess(co_await WriteAndRename(session, directory + "/shot/frame", 1000));
      // Longer than the settings of a project stay valid.
      co_await Sleep(5s);
    }
    co_return co_await CountClientRequests() - start_count;
  };
  const auto scenario = [&]() -> Task<> {
    co_await AddProject("/show", {.max_bytes = 1U << 30U, .max_files = 1000, .trash_seconds = 1000});
    for (const char* path : {"/show/shot", "/plain", "/plain/shot"}) co_await AddDirectory(path);
    for (const bool uses_leases : {true, false}) {
      const uint64_t plain_count = co_await count_requests("/plain", uses_leases);
      EXPECT_GT(plain_count, 10 * kPublishCount);
      // A further read would add two requests to each publish.
      EXPECT_LT(co_await count_requests("/show", uses_leases), plain_count + kPublishCount / 2);
    }
  };
  RunScenario(scenario());
}

// The worker's measurements meet replicas that lack its acknowledged writes, or that have no counts.
class QuotaFaultTest : public OneSetUsageTest {
 protected:
  static constexpr size_t kFileBytes = 1000;

  // Returns how many files were admitted before EDQUOT.
  Task<int> PublishFiles(FileId project_id, int max_file_count) {
    for (int count = 0; count < max_file_count; ++count) {
      const Location location{project_id, std::to_string(next_file_index_++)};
      const Result<Attributes> file =
          co_await Publish(worker_.GetSession(), location, std::string(kFileBytes, 'x'));
      if (HasErrorCode(file, EDQUOT)) co_return count;
      ExpectValue(file);
    }
    co_return max_file_count;
  }

  Task<FileId> AddCountedProject(ProjectChanges changes) {
    const FileId project_id = co_await AddProject("/show", changes);
    co_await Sleep(3s);
    co_return project_id;
  }

  // Without links between the servers there is no repair.
  void SetRepairBlocked(bool is_blocked) {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      for (size_t peer_index = 0; peer_index < kReplicaCount; ++peer_index) {
        if (index != peer_index) SetBlocked(GetServer(index).host, peer_index, is_blocked);
      }
    }
  }

  void SetBlocked(const SimulatedHost& host, size_t server_index, bool is_blocked) {
    if (is_blocked) cluster_.fabric.Block(host, GetServer(server_index).host);
    if (!is_blocked) cluster_.fabric.Unblock(host, GetServer(server_index).host);
  }

  Task<> UnblockRepairAfter(Duration delay) {
    co_await Sleep(delay);
    SetRepairBlocked(false);
  }

  Task<> PublishWithoutReplica(FileId project_id, int file_count, size_t replica_index) {
    SetBlocked(worker_.host, replica_index, true);
    EXPECT_EQ(co_await PublishFiles(project_id, file_count), file_count);
    co_await Sleep(100ms);
    // Drops the blocked requests.
    cluster_.fabric.ForgetConnections(worker_.host);
    cluster_.fabric.ResetConnections(worker_.host);
    SetBlocked(worker_.host, replica_index, false);
    co_await Sleep(300ms);
  }

  // Each replica misses `file_count` files, which the two others acknowledge.
  Task<> PublishWithoutEachReplica(FileId project_id, int file_count) {
    SetRepairBlocked(true);
    for (size_t index = 0; index < kReplicaCount; ++index)
      co_await PublishWithoutReplica(project_id, file_count, index);
  }

  int next_file_index_ = 0;
};

TEST_F(QuotaFaultTest, LaggingReplicaDoesNotRaiseTheAllowance) {
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const FileId project_id =
          co_await AddProject(fmt::format("/show{}", index), {.max_bytes = 16 * kFileBytes});
      co_await Sleep(3s);
      SetRepairBlocked(true);
      co_await PublishWithoutReplica(project_id, 8, index);
      TaskGroup repairs(client_.host);
      repairs.Spawn(UnblockRepairAfter(3s));
      EXPECT_EQ(co_await PublishFiles(project_id, 100), 8);
      co_await repairs.WaitForAll();
      EXPECT_TRUE(co_await WaitForHeal(session_));
    }
  };
  RunScenario(scenario());
}

TEST_F(QuotaFaultTest, SetWithoutCurrentCountsDoesNotCountAsEmpty) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddCountedProject({.max_bytes = 16 * kFileBytes});
    co_await PublishWithoutEachReplica(project_id, 4);
    // Every replica then lags by more than Timing::max_backlog_age.
    co_await Sleep(6s);
    TaskGroup repairs(client_.host);
    repairs.Spawn(UnblockRepairAfter(5s));
    EXPECT_EQ(co_await PublishFiles(project_id, 100), 4);
    co_await repairs.WaitForAll();
  };
  RunScenario(scenario());
}

TEST_F(QuotaFaultTest, MeasurementWithoutCurrentCountsEndsWithEbusy) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddCountedProject({.max_bytes = 12 * kFileBytes});
    co_await PublishWithoutEachReplica(project_id, 4);
    EXPECT_TRUE(HasErrorCode(co_await Publish(worker_.GetSession(), {project_id, "frame"}, "x"), EBUSY));
    SetRepairBlocked(false);
    EXPECT_EQ(co_await PublishFiles(project_id, 100), 0);
  };
  RunScenario(scenario());
}

TEST_F(QuotaFaultTest, WriterFarBelowTheLimitDoesNotWaitForRepair) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddCountedProject({.max_bytes = 32 * kFileBytes});
    co_await PublishWithoutEachReplica(project_id, 1);
    for (int index = 0; index < 100; ++index) {
      const TimePoint start_time = session_.scheduler.GetTime();
      ExpectSuccess(co_await WriteAndRename(worker_.GetSession(), "/show/frame", kFileBytes));
      EXPECT_LT(session_.scheduler.GetTime() - start_time, 500ms);
    }
    EXPECT_GE(hooks_.branch_counts["client measures its quota"], 3);
    SetRepairBlocked(false);
  };
  RunScenario(scenario());
}

TEST_F(QuotaFaultTest, SetWithoutQuorumDelaysAMeasurementOnlyBriefly) {
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddCountedProject({.max_bytes = kFileBytes});
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    const TimePoint start_time = session_.scheduler.GetTime();
    const ClusterUsage usage = co_await FetchUsage(session_, {project_id}, 20s, UsageAccuracy::kCurrent);
    EXPECT_TRUE(HasErrorCode(usage.result, EROFS));
    EXPECT_LT(session_.scheduler.GetTime() - start_time, 2s);
    for (const size_t index : {0, 1}) GetServer(index).Start();
  };
  RunScenario(scenario());
}

// The parameter disables the rule that the test is about.
class UsageRuleTest : public testing::TestWithParam<bool>, public UsageRun {
 protected:
  void DisableRuleOnRequest(SafetyRule rule) {
    if (GetParam()) hooks_.rule = rule;
  }
};

TEST_P(UsageRuleTest, ScanCountsTheInodesThatChangeDuringIt) {
  DisableRuleOnRequest(SafetyRule::kUsageScanSeesChanges);
  const auto scenario = [&]() -> Task<> {
    // No server counts before the first request, which a registered project would cause.
    const FileId project_id = co_await AddDirectory("/show");
    ExpectSuccess(co_await LabelTree(session_, project_id, project_id));
    std::vector<FileId> file_ids(4);
    for (size_t index = 0; index < file_ids.size(); ++index)
      file_ids[index] = co_await AddFile(fmt::format("/show/{}", index), "");
    // A scan returns an outdated row if a checkpoint begins during its read.
    const auto append = [&](FileId file_id) -> Task<> {
      const Buffer bytes = Buffer::Copy(std::string(65536, 'x'));
      while (!is_stopped_) {
        ExpectValue(co_await Write(worker_.GetSession(), {}, file_id, {}, bytes));
        co_await Sleep(50ms);
      }
    };
    TaskGroup writers(client_.host);
    for (const FileId file_id : file_ids) writers.Spawn(append(file_id));
    co_await Sleep(1s);
    for (SimulatedServer& server : cluster_.servers)
      server.disk.SetHangMode(SimulatedDisk::HangMode::kRepairJobs);
    hooks_.branch_counts.clear();
    EXPECT_TRUE(HasErrorCode((co_await FetchUsage(session_, {project_id}, 1s)).result, EAGAIN));
    EXPECT_GT(hooks_.branch_counts["store writes a checkpoint"], cluster_.servers.size());
    for (SimulatedServer& server : cluster_.servers) server.disk.SetHangMode(SimulatedDisk::HangMode::kNone);
    ExpectSuccess(co_await SetProject(session_, project_id, {}));
    is_stopped_ = true;
    co_await writers.WaitForAll();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_EQ(hooks_.branch_counts["inode changed during the scan of usage"] > 0, !GetParam());
    const Result<FsckReport> report = co_await CheckConsistency(session_);
    const std::string problem = report ? "" : report.error().message;
    EXPECT_EQ(problem.find("in this project, instead of") != std::string::npos, GetParam()) << problem;
    const UsageCounts usage = co_await GetUsage(project_id);
    EXPECT_EQ(usage == co_await CountTree(project_id), !GetParam());
  };
  RunScenario(scenario());
}

TEST_P(UsageRuleTest, ComesFromNoReplicaThatHasMissedChanges) {
  DisableRuleOnRequest(SafetyRule::kUsageNeedsCurrentReplica);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show");
    co_await Sleep(3s);
    const auto set_isolation = [&](bool is_isolated) {
      for (const size_t index : {0, 3}) {
        for (const SimulatedHost* host :
             {&client_.host, &GetServer(index + 1).host, &GetServer(index + 2).host}) {
          if (is_isolated) cluster_.fabric.Block(*host, GetServer(index).host);
          if (!is_isolated) cluster_.fabric.Unblock(*host, GetServer(index).host);
        }
      }
    };
    set_isolation(true);
    for (int index = 0; index < 10; ++index) co_await AddFile(fmt::format("/show/{}", index), "abc");
    co_await Sleep(6s);
    const ProjectReport project = ExpectValue(co_await DescribeProject(worker_.GetSession(), project_id));
    EXPECT_EQ(project.usage.file_count == 10, !GetParam());
    set_isolation(false);
  };
  RunScenario(scenario());
}

TEST_P(UsageRuleTest, CountsEachSlotOnceWhileSlotsMove) {
  DisableRuleOnRequest(SafetyRule::kUsageCoversAllSlots);
  const auto scenario = [&]() -> Task<> {
    const FileId project_id = co_await AddProject("/show", {.trash_seconds = 10000});
    for (int index = 0; index < 10; ++index) co_await AddFile(fmt::format("/show/{}", index), "abc");
    co_await RemoveTree("/show/0");
    const UsageCounts expected_usage = co_await GetSettledUsage(project_id);
    int miscount = 0;
    const auto read_usage = [&]() -> Task<> {
      while (!is_stopped_) {
        const ClusterUsage usage = co_await FetchUsage(worker_.GetSession(), {project_id}, 20s);
        ExpectSuccess(usage.result);
        miscount += usage.SumProject(project_id) == expected_usage ? 0 : 1;
      }
    };
    TaskGroup readers(client_.host);
    readers.Spawn(read_usage());
    const std::vector<Slot> slots{GetSlot(MakeGuardKey(project_id, 0)), GetSlot(MakeGuardKey(project_id, 1)),
                                  GetSlot(MakeEntryKey(kRootId, kRegistryName))};
    for (const size_t set_index : {0, 1}) co_await MoveSlots(session_, slots, set_index);
    is_stopped_ = true;
    co_await readers.WaitForAll();
    EXPECT_EQ(miscount > 0, GetParam());
    EXPECT_EQ((co_await Restore("/show")).file_count, 1);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRule, UsageRuleTest, testing::Bool());

}  // namespace
}  // namespace mendfs::simulation_project_usage_test
