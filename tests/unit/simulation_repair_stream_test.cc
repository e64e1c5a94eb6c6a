// The missed log and the range copy at production timing.
#include <gtest/gtest.h>

#include <map>
#include <string>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_repair_stream_test {
namespace {

constexpr int kFrameCount = 3000;
constexpr size_t kVictim = 2;

// The calls are too many to record, so each test reads its frames from the repaired server and one other.
class RepairStreamTest : public testing::Test, public DirectedRun, public TestHooks {
 protected:
  RepairStreamTest() { test_hooks = this; }
  ~RepairStreamTest() override { test_hooks = nullptr; }
  bool IsDisabled(SafetyRule /*rule*/) const override { return false; }
  void CountBranch(std::string_view name) override { ++branch_counts_[std::string(name)]; }

  void ExpectConsistentRun(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      directory_id_ = co_await MakeDirectory({kRootId, "shot"}, /*shard_count=*/1);
      co_await scenario;
      EXPECT_TRUE(co_await WaitForHeal(session_));
      co_await Sleep(2min);
      const Result<FsckReport> report = co_await CheckConsistency(session_);
      EXPECT_TRUE(report) << report.error().message;
      EXPECT_EQ(report.value_or(FsckReport{}).tombstone_count, 0);
    };
    ASSERT_TRUE(simulation_.Run(run(), 10h));
  }

  Task<> PublishFrames(int frame_count, std::string prefix = "frame", bool unlinks = false) {
    const auto publish = [&](Location location) -> Task<Result<>> {
      Buffer content = Buffer::Copy(location.name);
      const ContentSource read_content = [&]() -> Task<Result<Buffer>> {
        co_return std::exchange(content, {});
      };
      CO_RETURN_IF_ERROR(
          co_await PublishFile(session_, {}, location, 0644, RenameMode::kReplace, read_content));
      co_return unlinks ? co_await Unlink(session_, {}, location) : Result<>();
    };
    TaskGroup publishes(client_.host);
    for (int index = 0; index < frame_count; ++index) {
      co_await publishes.WaitUntilBelow(32);
      publishes.Spawn(publish({directory_id_, prefix + std::to_string(index)}));
    }
    EXPECT_TRUE(co_await publishes.Join());
    co_await Sleep(1min);
  }

  // Each file gets its own rows of the missed log.
  Task<> CreateFilesSlowly(int file_count, std::string prefix) {
    for (int index = 0; index < file_count; ++index) {
      EXPECT_TRUE(
          co_await Create(session_, {}, {directory_id_, prefix + std::to_string(index)}, {S_IFREG | 0644}));
      co_await Sleep(300ms);
    }
  }

  Task<bool> HasRecord(size_t server_index, const Location& location) {
    const ReadRequest request{.key = MakeEntryKey(location.directory_id, location.name)};
    const Outcome<ReadReply> reply = co_await CallReplica(session_.cluster.GetSet(0), server_index, request);
    co_return reply && reply->record.version.HasRecord();
  }

  Task<> ExpectFramesWithoutServer0() {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    GetServer(0).Crash(CrashType::kProcess);
    for (int index = 0; index < kFrameCount; index += 7) {
      const std::string name = fmt::format("frame{}", index);
      const Result<Attributes> frame = co_await LookUp(session_, {}, {directory_id_, name});
      const Result<Buffer> bytes = co_await Read(session_, frame.value_or(Attributes{}).file_id, 0, 100);
      EXPECT_EQ(bytes.value_or(Buffer()).GetView(), name);
    }
    GetServer(0).Start();
  }

  Task<uint64_t> CountListingRequests(size_t expected_count) {
    const CallTrace call(session_.cluster.tracer, "listing", directory_id_, {});
    const OperationCounters& counters = session_.cluster.tracer.GetCountersByOperation().at("listing");
    const uint64_t initial_count = counters.request_count;
    size_t entry_count = 0;
    for (DirectoryCursor cursor;;) {
      const auto entries = co_await ReadDirectory(session_, directory_id_, cursor);
      if (!entries || entries->empty()) break;
      entry_count += entries->size();
    }
    EXPECT_EQ(entry_count, expected_count);
    co_return counters.request_count - initial_count;
  }

  Task<ServerStatus> GetStatus(size_t server_index) {
    co_return (co_await CallReplica(session_.cluster.GetSet(0), server_index, StatusRequest{}))
        .value_or(ServerStatus{});
  }

  void WipeVictim() {
    GetServer(kVictim).Crash(CrashType::kProcess);
    GetServer(kVictim).disk.Wipe();
  }

  Session& session_ = client_.GetSession();
  FileId directory_id_ = 0;
  std::map<std::string, uint64_t> branch_counts_;
};

TEST_F(RepairStreamTest, TwoHoursOfAbsenceCostWhatWasMissed) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(kFrameCount, "old");
    GetServer(kVictim).Crash(CrashType::kPowerLoss);
    co_await PublishFrames(kFrameCount);
    co_await Sleep(2h);
    branch_counts_.clear();
    GetServer(kVictim).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    // An inode and an entry for each frame, and the directory's few registers. A version that was not yet
    // known to be chosen has a pending row instead.
    EXPECT_NEAR(branch_counts_["logged record installed"], 2 * kFrameCount, kFrameCount / 50.0);
    const ReplicaCounters counters = (co_await GetStatus(kVictim)).counters;
    EXPECT_NEAR(counters.learned_record_count, 2 * kFrameCount, 10);
    EXPECT_EQ(counters.healed_blob_count, kFrameCount);
    EXPECT_EQ(branch_counts_["blob travels with its record"], kFrameCount);
    co_await ExpectFramesWithoutServer0();
  };
  ExpectConsistentRun(scenario());
}

TEST_F(RepairStreamTest, PendingMarksTakeOverFromAFullLog) {
  const auto scenario = [&]() -> Task<> {
    max_missed_log_bytes = 100'000;
    GetServer(kVictim).Crash(CrashType::kPowerLoss);
    co_await PublishFrames(kFrameCount);
    co_await PublishFrames(500, "removed", /*unlinks=*/true);
    GetServer(kVictim).Start();
    co_await ExpectFramesWithoutServer0();
    EXPECT_GT(branch_counts_["logged record installed"], 0);
    EXPECT_LT(branch_counts_["logged record installed"], kFrameCount);
  };
  ExpectConsistentRun(scenario());
}

TEST_F(RepairStreamTest, RecordsOfDamagedLogsStillReachThePeer) {
  const auto scenario = [&]() -> Task<> {
    GetServer(kVictim).Crash(CrashType::kPowerLoss);
    co_await PublishFrames(kFrameCount);
    co_await PublishFrames(500, "removed", /*unlinks=*/true);
    for (const size_t server_index : {0, 1}) {
      SimulatedServer& server = GetServer(server_index);
      co_await server.ShutDown();
      SimulatedDisk::Image& image = server.disk.GetImage();
      const auto row = image.index->lower_bound({static_cast<char>(Table::kMissedRecords)});
      if (row == image.index->end()) co_return;
      image.index_damage.push_back({row->first, image.index->rbegin()->first, /*is_unreadable=*/true});
      server.Start();
      co_await Sleep(10s);
    }
    GetServer(kVictim).Start();
    co_await ExpectFramesWithoutServer0();
  };
  ExpectConsistentRun(scenario());
  EXPECT_EQ(branch_counts_["index salvaged"], 2);
  EXPECT_EQ(branch_counts_["store replaced"], 0);
}

TEST_F(RepairStreamTest, ListingIgnoresTheTombstonesOfAnOutage) {
  const auto scenario = [&]() -> Task<> {
    constexpr int kNameCount = 100;
    co_await PublishFrames(kNameCount);
    const uint64_t healthy_count = co_await CountListingRequests(kNameCount);
    EXPECT_EQ(healthy_count, kQuorumSize);
    GetServer(kVictim).Crash(CrashType::kProcess);
    co_await PublishFrames(10'000, "removed", /*unlinks=*/true);
    EXPECT_LE(co_await CountListingRequests(kNameCount), 2 * healthy_count);
    GetServer(kVictim).Start();
  };
  ExpectConsistentRun(scenario());
}

TEST_F(RepairStreamTest, RebuildSkipsTheLogOfTheDeadDisk) {
  const auto scenario = [&]() -> Task<> {
    WipeVictim();
    max_scan_row_count = 256;
    co_await PublishFrames(kFrameCount);
    co_await PublishFrames(500, "removed", /*unlinks=*/true);
    GetServer(kVictim).Start();
    co_await ExpectFramesWithoutServer0();
    EXPECT_GT(branch_counts_["missed log is skipped after a rebuild"], 0);
    EXPECT_EQ(branch_counts_["learner reads a disputed key"], 0);
  };
  ExpectConsistentRun(scenario());
}

// Server 0 has the creation of a name in its log for server 1, and a pending mark for the unlink.
TEST_F(RepairStreamTest, RebuildDuringACatchUpKeepsTheTombstoneOfALoggedRecord) {
  SimulatedHost& source = GetServer(0).host;
  SimulatedHost& lagging = GetServer(1).host;
  const auto scenario = [&]() -> Task<> {
    const Location location{directory_id_, "removed0"};
    GetServer(1).Crash(CrashType::kProcess);
    co_await CreateFilesSlowly(200, "older");
    co_await PublishFrames(1, "removed");
    co_await CreateFilesSlowly(1500, "newer");
    max_missed_log_bytes = 0;
    EXPECT_TRUE(co_await Unlink(session_, {}, location));
    co_await Sleep(5s);

    // During a slow catch-up, all three get a later tombstone. Its drop raises the horizon of server 0.
    max_scan_row_count = 1;
    cluster_.fabric.GetLink(lagging).send_delay = 20ms;
    GetServer(1).Start();
    while ((co_await GetStatus(1)).state != ReplicaState::kVoting) co_await Sleep(100ms);
    co_await Sleep(500ms);
    EXPECT_TRUE(co_await Create(session_, {}, {directory_id_, "later"}, {S_IFREG | 0644}));
    EXPECT_TRUE(co_await Unlink(session_, {}, {directory_id_, "later"}));
    co_await Sleep(1s);
    cluster_.fabric.Block(source, lagging);
    cluster_.fabric.Block(GetServer(kVictim).host, lagging);
    co_await Sleep(1min);

    WipeVictim();
    max_scan_row_count = SIZE_MAX;
    cluster_.fabric.Unblock(GetServer(kVictim).host, lagging);
    EXPECT_FALSE(co_await HasRecord(1, location));
    GetServer(kVictim).Start();
    while ((co_await GetStatus(kVictim)).state != ReplicaState::kVoting) co_await Sleep(100ms);

    max_scan_row_count = 1;
    cluster_.fabric.Unblock(source, lagging);
    while (!co_await HasRecord(1, location)) co_await Sleep(10ms);
    GetServer(0).Crash(CrashType::kProcess);
    const Result<Attributes> file = co_await LookUp(session_, {}, location);
    EXPECT_EQ(file ? 0 : file.error().code, ENOENT);
    cluster_.fabric.GetLink(lagging).send_delay = {};
    max_scan_row_count = SIZE_MAX;
    GetServer(0).Start();
  };
  ExpectConsistentRun(scenario());
}

TEST_F(RepairStreamTest, RestartResumesTheCopy) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFrames(kFrameCount);
    const uint64_t record_count = (co_await GetStatus(0)).record_count;
    max_scan_row_count = 100;
    WipeVictim();
    GetServer(kVictim).Start();
    while ((co_await GetStatus(kVictim)).record_count < record_count * 3 / 4) co_await Sleep(100us);
    GetServer(kVictim).Crash(CrashType::kPowerLoss);
    GetServer(kVictim).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_EQ(branch_counts_["learner resumes its copy"], 1);
    EXPECT_LT((co_await GetStatus(kVictim)).counters.learned_record_count, record_count / 3);
    co_await ExpectFramesWithoutServer0();
  };
  ExpectConsistentRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_repair_stream_test
