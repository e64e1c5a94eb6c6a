// The round trips and server requests of the calls that a mount makes for one small file, and the safety of
// the mechanisms that save some. tests/cluster/test_client_counters.py has the kernel's requests.
#include <gtest/gtest.h>

#include <functional>
#include <string>

#include "base/task_group.h"
#include "client/operations.h"
#include "client/operations/open.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_small_file_test {
namespace {

// Marks a call as that of a mount.
class RootCaller final : public KernelCaller {
 public:
  std::optional<bool> HasSupplementaryGroup(uint32_t /*group_id*/) override { return false; }
  std::optional<bool> HasCapability(Capability /*capability*/, std::optional<Permissions> /*file*/) override {
    return true;
  }
  bool WasCheckedAgainst(const Permissions& /*permissions*/) override { return true; }
  bool ReliesOnOwnerCheck(const Permissions& /*permissions*/) override { return false; }
  bool ReliesOnKernelCheck() override { return false; }
  bool ReliesOnEntryCheck(FileId /*file_id*/) override { return false; }
  bool AllowsDisplacement(FileId /*displaced_id*/) override { return true; }
};

class SmallFileRun : public DirectedRun {
 protected:
  explicit SmallFileRun(size_t set_count) : DirectedRun({.set_count = set_count}) {
    mount_.proposer.write_leases.Enable();
  }

  void RunWhenHealed(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<Result<Attributes>> LookUpName(const Location& location) {
    co_return co_await LookUp(mount_, {}, location, LookupPurpose::kCreate);
  }

  Task<FileId> CreateAndWrite(const Location& location) {
    EXPECT_TRUE(HasErrorCode(co_await LookUpName(location), ENOENT));
    std::shared_ptr<void> handle;
    const FileId file_id =
        (co_await Create(mount_, {}, location, {.mode = S_IFREG | 0644}, nullptr, &handle)).value().file_id;
    EXPECT_TRUE(co_await mount_.open_files.RequireReport(file_id));
    EXPECT_TRUE(co_await Write(mount_, {}, file_id, 0, Buffer::Copy(content_)));
    co_return file_id;
  }

  const std::string content_ = std::string(4096, 'x');
  DisabledRule hooks_;
  SimulatedClient& mount_client_ = cluster_.AddClient("mount");
  Session& mount_ = mount_client_.GetSession();
  Session& other_ = client_.GetSession();
};

class SmallFileCostTest : public testing::Test, public SmallFileRun {
 protected:
  static constexpr int kFileCount = 200;

  struct Cost {
    double round_trip_count = 0;
    double request_count = 0;  // Includes the settling and the reports of open files.
  };
  using Step = std::function<Task<>(Location)>;

  SmallFileCostTest() : SmallFileRun(4) {}

  uint64_t CountRequests() const {
    uint64_t count = 0;
    for (const auto& [name, counters] : mount_.cluster.tracer.GetCountersByOperation())
      count += counters.request_count;
    return count;
  }

  // The disks' time cancels out between two network delays. A round waits for the slower of two replicas, and
  // therefore counts as about 1.1 round trips.
  Task<Cost> MeasureCost(const Step& prepare, const Step& step, bool lists_directory) {
    std::vector<Duration> durations;
    uint64_t request_count = 0;
    for (const Duration delay : {200us, 600us}) {
      const FileId directory_id = co_await MakeDirectory({kRootId, std::to_string(delay.count())}, 4);
      std::vector<Location> locations;
      locations.reserve(kFileCount);
      for (int index = 0; index < kFileCount; ++index)
        locations.push_back({directory_id, fmt::format("frame{:03}", index)});
      for (const Location& location : locations) {
        if (prepare) co_await prepare(location);
      }
      co_await Sleep(10s);
      cluster_.fabric.conditions.delay = delay;
      request_count -= CountRequests();
      if (lists_directory)
        co_await Execute(mount_client_, {.type = OperationType::kList, .location = {directory_id}});
      const Duration start_time = simulation_.GetTrueTime();
      for (const Location& location : locations) co_await step(location);
      durations.push_back(simulation_.GetTrueTime() - start_time);
      co_await Sleep(10s);
      request_count += CountRequests();
    }
    co_return Cost{std::chrono::duration<double>(durations[1] - durations[0]) / (1.5 * 400us * kFileCount),
                   static_cast<double>(request_count) / (2 * kFileCount)};
  }

  // Also fails if the cost has fallen by a fifth, so that the limits follow each gain.
  void ExpectCost(Cost max_cost, const Step& prepare, const Step& step, bool lists_directory = false) {
    const auto scenario = [&]() -> Task<> {
      const Cost cost = co_await MeasureCost(prepare, step, lists_directory);
      RecordProperty("cost", fmt::format("{:.1f} round trips, {:.1f} requests", cost.round_trip_count,
                                         cost.request_count));
      EXPECT_LE(cost.round_trip_count, max_cost.round_trip_count);
      EXPECT_LE(cost.request_count, max_cost.request_count);
      EXPECT_GE(cost.request_count, 0.8 * max_cost.request_count);
    };
    RunWhenHealed(scenario());
  }

  Task<> LookUpAndRename(const Location& source, const Location& destination) {
    EXPECT_TRUE(co_await LookUpName(source));
    EXPECT_TRUE(HasErrorCode(co_await LookUpName(destination), ENOENT));
    EXPECT_TRUE(co_await Rename(mount_, {}, source, destination, RenameMode::kReplace));
  }

  Step MakePublishStep(const char* prefix, const char* suffix) {
    return [=, this](Location location) -> Task<> {
      const Location source{location.directory_id, prefix + location.name + suffix};
      co_await CreateAndWrite(source);
      co_await LookUpAndRename(source, location);
    };
  }

  const Step create_ = [this](Location location) -> Task<> { co_await CreateAndWrite(location); };
  const Step unlink_ = [this](Location location) -> Task<> {
    EXPECT_TRUE(co_await LookUpName(location));
    EXPECT_TRUE(co_await Unlink(mount_, {.caller = &caller_}, location));
  };
  RootCaller caller_;
};

TEST_F(SmallFileCostTest, PublishWithAPredictedName) {
  ExpectCost({5.6, 23}, nullptr, MakePublishStep(".", ".tmp"));
}

TEST_F(SmallFileCostTest, PublishWithAnUnrelatedName) {
  ExpectCost({6.7, 26}, nullptr, MakePublishStep("new-", ""));
}

TEST_F(SmallFileCostTest, UnlinkOfAPublishedFile) {
  ExpectCost({4.6, 26}, MakePublishStep(".", ".tmp"), unlink_);
}

TEST_F(SmallFileCostTest, RecursiveRemoval) {
  ExpectCost({1.4, 27}, create_, unlink_, /*lists_directory=*/true);
}

TEST_F(SmallFileCostTest, OpenAndRead) {
  ExpectCost({3.4, 8.5}, create_, [this](Location location) -> Task<> {
    const FileId file_id = (co_await LookUpName(location)).value().file_id;
    const std::shared_ptr<void> handle = mount_.KeepOpen(file_id);
    EXPECT_TRUE(co_await ConfirmOpen(mount_, file_id, /*expects_read=*/true));
    EXPECT_EQ((co_await Read(mount_, file_id, 0, 65536)).value().GetView(), content_);
  });
}

// rsync -a looks the final name up twice before the transfer, and sets the owner, the times and the mode by
// name.
TEST_F(SmallFileCostTest, CopyByRsync) {
  ExpectCost({11, 36}, nullptr, [this](Location location) -> Task<> {
    for (int count = 0; count < 2; ++count) EXPECT_TRUE(HasErrorCode(co_await LookUpName(location), ENOENT));
    const Location source{location.directory_id, "." + location.name + ".XXXXXX"};
    const FileId file_id = co_await CreateAndWrite(source);
    for (const mode_t permissions : {0600, 0640, 0644}) {
      EXPECT_TRUE(co_await LookUpName(source));
      EXPECT_TRUE(co_await GetAttributes(mount_, file_id));
      EXPECT_TRUE(co_await SetAttributes(mount_, {}, file_id, {.mode = permissions}));
    }
    co_await LookUpAndRename(source, location);
  });
}

// The parameter disables the rule under test.
class SmallFileRuleTest : public testing::TestWithParam<bool>, public SmallFileRun {
 protected:
  SmallFileRuleTest() : SmallFileRun(1) {}

  // `count_violations` returns the number of wrong answers.
  void ExpectViolationsWithoutRule(SafetyRule rule, const std::function<Task<int>()>& count_violations) {
    if (GetParam()) hooks_.rule = rule;
    const auto scenario = [&]() -> Task<> { EXPECT_EQ(co_await count_violations() > 0, GetParam()); };
    RunWhenHealed(scenario());
  }

  // Every second file gets a concurrent write of its creator, so that some recalls overtake a grant.
  Task<int> CountMissedWrites() {
    int count = 0;
    for (int index = 0; index < 100; ++index) {
      const Location location{kRootId, std::to_string(index)};
      const FileId file_id = co_await CreateAndWrite(location);
      TaskGroup writes(client_.host);
      const auto write_later = [&]() -> Task<> {
        co_await Sleep(index * 10us);
        EXPECT_TRUE(co_await Write(mount_, {}, file_id, 0, Buffer::Copy("own")));
      };
      if (index % 2 == 0) writes.Spawn(write_later());
      EXPECT_TRUE(co_await Write(other_, {}, file_id, content_.size(), Buffer::Copy("x")));
      co_await writes.WaitForAll();
      if ((co_await LookUpName(location)).value().size == content_.size()) ++count;
    }
    co_return count;
  }
};

TEST_P(SmallFileRuleTest, RecallEndsTheCreatorsLease) {
  ExpectViolationsWithoutRule(SafetyRule::kRecallEndsWriteLease, [this] { return CountMissedWrites(); });
}

TEST_P(SmallFileRuleTest, OtherClientCannotEndTheCreatorsLease) {
  ExpectViolationsWithoutRule(SafetyRule::kOnlyAuthorEndsWriteLease, [this] { return CountMissedWrites(); });
}

TEST_P(SmallFileRuleTest, LookupIgnoresTheInodeOfALaggingReplica) {
  ExpectViolationsWithoutRule(SafetyRule::kLinkedInodeNeedsAgreement, [this]() -> Task<int> {
    int count = 0;
    for (int index = 0; index < 30; ++index) {
      const Location location{kRootId, std::to_string(index)};
      const FileId file_id = co_await MakeFile(location, "1");
      co_await Sleep(100ms);
      cluster_.fabric.Block(client_.host, GetServer(0).host);
      EXPECT_TRUE(co_await Write(other_, {}, file_id, 1, Buffer::Copy("2")));
      if ((co_await LookUp(mount_, {}, location)).value().size != 2) ++count;
      cluster_.fabric.Unblock(client_.host, GetServer(0).host);
      co_await Sleep(3s);
    }
    co_return count;
  });
}

// The lease shows a link when the open begins, and the report arrives after the deletion.
TEST_P(SmallFileRuleTest, OpenWithALateReportReturnsNoDeletedFile) {
  ExpectViolationsWithoutRule(SafetyRule::kLateReportRereadsInode, [this]() -> Task<int> {
    const Location location{kRootId, "frame"};
    const FileId file_id = co_await MakeFile(location, "old");
    co_await Sleep(3s);
    EXPECT_TRUE(co_await LookUpName(location));
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(mount_client_.host, server.host);
    const std::shared_ptr<void> handle = mount_.KeepOpen(file_id);
    Result<SnapshotPointer> inode;
    const auto open = [&]() -> Task<> {
      inode = co_await ConfirmOpen(mount_, file_id, /*expects_read=*/false);
    };
    TaskGroup opens(client_.host);
    opens.Spawn(open());
    mount_client_.host.SetFrozen(true);
    EXPECT_TRUE(co_await Unlink(other_, {}, location));
    co_await Sleep(60s);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(mount_client_.host, server.host);
    mount_client_.host.SetFrozen(false);
    co_await opens.WaitForAll();
    EXPECT_TRUE(inode || inode.error().code == ESTALE);
    co_return inode ? 1 : 0;
  });
}

INSTANTIATE_TEST_SUITE_P(Rules, SmallFileRuleTest, testing::Bool());

class WriteLeaseTest : public testing::Test, public SmallFileRun {
 protected:
  WriteLeaseTest() : SmallFileRun(1) {}
};

TEST_F(WriteLeaseTest, FrozenCreatorDelaysAnotherClientOnlyBriefly) {
  const auto scenario = [&]() -> Task<> {
    co_await CreateAndWrite({kRootId, "first"});
    const Location location{kRootId, "frame"};
    const FileId file_id = co_await CreateAndWrite(location);
    mount_client_.host.SetFrozen(true);
    const Duration start_time = simulation_.GetTrueTime();
    EXPECT_TRUE(co_await Write(other_, {}, file_id, content_.size(), Buffer::Copy("x")));
    EXPECT_GT(hooks_.branch_counts["accept waited for a lease to expire"], 0);
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 60ms);
    mount_client_.host.SetFrozen(false);
    EXPECT_EQ((co_await LookUpName(location)).value().size, content_.size() + 1);
  };
  RunWhenHealed(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_small_file_test
