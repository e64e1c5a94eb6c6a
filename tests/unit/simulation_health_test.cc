// With each fault the verdict of `mendfs status` is no better than the truth, and without one it is healthy.
#include <deque>

#include "base/task_group.h"
#include "unit/health_fixture.h"

namespace mendfs::simulation_health_test {
namespace {

class HealthScenarios : public HealthRun {
 public:
  using HealthRun::HealthRun;

  Task<> WatchOrdinaryLoad() {
    co_await Sleep(6s);
    const FileId file_id = co_await CreateFile();
    names_.emplace_back("frame");
    std::deque<TaskScope> writers(3);
    writers[0].Spawn(OverwriteFile(mount_, file_id));
    for (size_t index = 1; index < writers.size(); ++index)
      writers[index].Spawn(PublishFrames(cluster_.AddClient("publisher")));
    uint64_t pending_count = 0;
    for (int sample_index = 0; sample_index < 150; ++sample_index) {
      co_await Sleep(100ms);
      const HealSummary summary = co_await FetchSummary();
      EXPECT_THAT(AssessHealth(summary).problems, testing::IsEmpty()) << sample_index;
      EXPECT_EQ(summary.repair_count, 0);
      EXPECT_EQ(summary.single_copy_bytes, 0);
      pending_count += summary.pending_count;
    }
    EXPECT_GT(pending_count, 150);
    is_load_running_ = false;
    co_await Sleep(1s);
    co_await RemoveFiles();
  }

  // Every sample is the first one of its command.
  Task<> WatchReturningServer(bool is_wiped) {
    constexpr size_t kFileCount = 60;
    if (!is_wiped) GetServer(2).Crash(CrashType::kProcess);
    co_await WriteFiles(kFileCount);
    co_await Sleep(6s);
    GetServer(2).disk.SetMaxLatency(30ms);
    if (is_wiped) WipeServer(2);
    GetServer(2).Start();
    size_t behind_count = 0;
    HealSummary summary;
    do {
      co_await Sleep(5ms);
      summary = co_await FetchSummary();
      behind_count += summary.servers[2].is_behind ? 1 : 0;
    } while (AssessHealth(summary).health != Health::kHealthy);
    EXPECT_GE(summary.servers[2].status->blob_bytes, kFileCount * kWriteBytes);
    EXPECT_GT(behind_count, 0);
    co_await RemoveFiles();
  }

  // The writer sends no report, and never pauses long enough for an ordinary repair.
  Task<> WatchServerThatMissesABusyFile() {
    SimulatedClient& writer = cluster_.AddClient("writer");
    const FileId file_id = co_await CreateFile();
    EXPECT_TRUE(co_await WriteBytes(mount_, file_id, 0, 1));
    co_await Sleep(6s);
    cluster_.fabric.Block(writer.host, GetServer(2).host);
    writer.tasks.Spawn(OverwriteFile(writer, file_id));
    co_await Sleep(8s);
    EXPECT_GT((co_await FetchSummary()).servers[2].status->counters.healed_bytes, kWriteBytes);
    is_load_running_ = false;
    co_await Sleep(1s);
    co_await RemoveFiles();
  }

  Task<> StarveServerOfOneBlob() {
    GetServer(2).Crash(CrashType::kProcess);
    co_await WriteFiles(1);
    GetServer(2).disk.SetCapacity(GetServer(2).disk.GetUsedBytes() + 4 * kWriteBytes);
    GetServer(2).Start();
    co_await Sleep(20s);
    const ServerBacklog server = (co_await FetchSummary()).servers[2];
    EXPECT_EQ(server.status->blob_bytes, 0);
    EXPECT_TRUE(server.is_behind);
    EXPECT_GT(server.backlog_age, 15s);
    GetServer(2).disk.SetCapacity(SimulatedDiskOptions().capacity_bytes);
    co_await RemoveFiles();
  }

  Task<> CutOffIdleClient() {
    co_await Sleep(1s);
    cluster_.fabric.Block(mount_.host, GetServer(2).host);
    co_await Sleep(10s);
    for (int sample_index = 0; sample_index < 60; ++sample_index) {
      co_await ExpectHealth(Health::kDegraded, "client node7 cannot reach server 2");
      co_await Sleep(1s);
    }
    GetServer(1).Crash(CrashType::kProcess);
    co_await ExpectHealth(Health::kUnavailable, "set 0 has no quorum for client node7");
    GetServer(1).Start();
    cluster_.fabric.Unblock(mount_.host, GetServer(2).host);
    co_await Sleep(5s);
    co_await ExpectHealth(Health::kHealthy);
  }

  Task<> DropLargeMessagesOfIdleClient(size_t max_packet_bytes, Health expected_health) {
    co_await Sleep(1s);
    cluster_.fabric.GetLink(mount_.host).max_message_bytes = max_packet_bytes;
    co_await Sleep(10s);
    for (int sample_index = 0; sample_index < 60; ++sample_index) {
      co_await ExpectHealth(expected_health, "small messages get a reply");
      EXPECT_EQ((co_await FetchSummary()).servers[0].CountFailingClients(), 1);
      co_await Sleep(1s);
    }
    cluster_.fabric.GetLink(mount_.host).max_message_bytes = SIZE_MAX;
    co_await Sleep(10s);
    co_await ExpectHealth(Health::kHealthy);
  }

  // The reads need 24 s of the client's link.
  Task<> SaturateLinkOfClient() {
    co_await WriteFiles(500);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    mount_.Restart(CrashType::kProcess);
    mount_.tasks.Spawn(ReportReachability(mount_.GetSession().cluster, "node7"));
    cluster_.fabric.GetLink(mount_.host).receive_bytes_per_second = 1'000'000;
    TaskGroup reads(mount_.host);
    for (const FileId file_id : file_ids_) reads.Spawn(Read(mount_.GetSession(), file_id, 0, kWriteBytes));
    for (int sample_index = 0; sample_index < 100; ++sample_index) {
      co_await Sleep(200ms);
      co_await ExpectHealth(Health::kHealthy);
    }
    EXPECT_TRUE(co_await reads.Join());
    co_await RemoveFiles();
  }

  Task<> ExpireClientFailures() {
    cluster_.fabric.Block(mount_.host, GetServer(2).host);
    co_await Sleep(10s);
    co_await ExpectHealth(Health::kDegraded);
    mount_.host.SetFrozen(true);
    co_await Sleep(17s);
    co_await ExpectHealth(Health::kHealthy);
    mount_.host.SetFrozen(false);
    co_await Sleep(10s);
    co_await ExpectHealth(Health::kDegraded);
    mount_.Restart(CrashType::kProcess);
    co_await Sleep(2s);
    co_await ExpectHealth(Health::kHealthy);
    EXPECT_EQ((co_await FetchSummary()).servers[0].status->client_count, 0);
  }

  Task<> HangIdleDisk() {
    GetServer(1).disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
    co_await Sleep(4s);
    co_await ExpectHealth(Health::kDegraded, "server 1 is stalled: its disk hangs");
    GetServer(2).disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
    co_await Sleep(4s);
    co_await ExpectHealth(Health::kUnavailable, "1 of its 3 servers vote");
    for (const size_t index : {1, 2}) GetServer(index).disk.SetHangMode(SimulatedDisk::HangMode::kNone);
    co_await Sleep(3s);
    co_await ExpectHealth(Health::kHealthy);
  }

  Task<> FillSet() {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetCapacity(size_t{8} << 20U);
    co_await Sleep(3s);
    const FileId file_id = co_await CreateFile();
    bool has_warned = false;
    while (co_await WriteBytes(mount_, file_id, std::nullopt)) {
      co_await Sleep(200ms);
      has_warned |= (co_await Assess()).health == Health::kDegraded;
    }
    EXPECT_TRUE(has_warned);
    const Assessment assessment = co_await Assess();
    EXPECT_EQ(assessment.health, Health::kFull);
    EXPECT_EQ(assessment.capacity.value().free_bytes, 0);
    co_await RemoveFiles();
  }

  Task<> StopMembersOfUnequalSize() {
    GetServer(0).disk.SetCapacity(size_t{100} << 20U);
    co_await WriteFiles(3);
    co_await Sleep(4s);
    const uint64_t total_bytes = (co_await GetCapacity(mount_.GetSession())).value().total_bytes;
    EXPECT_EQ((co_await Assess()).capacity.value().total_bytes, total_bytes);
    GetServer(0).Crash(CrashType::kProcess);
    co_await Sleep(4s);
    EXPECT_EQ((co_await Assess()).capacity.value().total_bytes, total_bytes);
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kProcess);
    const HealSummary summary = co_await FetchSummary();
    EXPECT_FALSE(AssessHealth(summary).capacity);
    EXPECT_FALSE(summary.single_copy_bytes);
    EXPECT_FALSE(summary.is_backlog_known);
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await RemoveFiles();
  }

 private:
  Task<> OverwriteFile(SimulatedClient& client, FileId file_id) const {
    for (uint64_t index = 0; is_load_running_; ++index) {
      EXPECT_TRUE(co_await WriteBytes(client, file_id, index % 40 * kWriteBytes));
      co_await client.host.Sleep(20ms);
    }
  }

  Task<> PublishFrames(SimulatedClient& client) const {
    while (is_load_running_) {
      const ContentSource read_content = [content = Buffer::Copy("frame")]() mutable -> Task<Result<Buffer>> {
        co_return std::exchange(content, {});
      };
      EXPECT_TRUE(co_await PublishFile(client.GetSession(), {}, {kRootId, "frame"}, 0644,
                                       RenameMode::kReplace, read_content));
      co_await client.host.Sleep(20ms);
    }
  }

  bool is_load_running_ = true;
};

class SimulatedHealthTest : public testing::Test, public HealthScenarios {};

TEST(SimulatedLoadHealthTest, OrdinaryLoadIsNoRepair) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    HealthScenarios run(seed);
    run.ExpectCorrectRun(run.WatchOrdinaryLoad());
  }
}

TEST(SimulatedReturnHealthTest, AWipedOrReturningServerIsNotHealthyWithoutItsData) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    HealthScenarios run(seed);
    run.ExpectCorrectRun(run.WatchReturningServer(/*is_wiped=*/seed % 2 == 0));
  }
}

TEST_F(SimulatedHealthTest, ASmallBacklogIsNotHealthyOnceItIsOld) {
  ExpectCorrectRun(StarveServerOfOneBlob());
}

TEST_F(SimulatedHealthTest, AFileIsRepairedWhileItIsBusy) {
  ExpectCorrectRun(WatchServerThatMissesABusyFile());
}

TEST_F(SimulatedHealthTest, AServerThatAnIdleClientCannotReachIsNotHealthy) {
  ExpectCorrectRun(CutOffIdleClient());
}

TEST_F(SimulatedHealthTest, APathThatDropsLargeMessagesIsNamed) {
  ExpectCorrectRun(DropLargeMessagesOfIdleClient(1000, Health::kUnavailable));
}

TEST_F(SimulatedHealthTest, ClientThatNeedsSmallPacketsDegradesTheCluster) {
  ExpectCorrectRun(DropLargeMessagesOfIdleClient(1500, Health::kDegraded));
}

TEST_F(SimulatedHealthTest, ABusyLinkIsHealthy) { ExpectCorrectRun(SaturateLinkOfClient()); }

TEST_F(SimulatedHealthTest, TheFailureOfAFrozenOrEndedClientExpires) {
  ExpectCorrectRun(ExpireClientFailures());
}

TEST_F(SimulatedHealthTest, AHungDiskIsNamed) { ExpectCorrectRun(HangIdleDisk()); }

TEST_F(SimulatedHealthTest, AWarningPrecedesAFullSet) { ExpectCorrectRun(FillSet()); }

TEST_F(SimulatedHealthTest, CapacityIsConstantOrUnknown) { ExpectCorrectRun(StopMembersOfUnequalSize()); }

}  // namespace
}  // namespace mendfs::simulation_health_test
