// A stop that `mendfs server check-stop` approves leaves every file readable and writable.
#include "unit/health_fixture.h"

namespace mendfs::simulation_check_stop_test {
namespace {

using testing::HasSubstr;

class StopScenarios : public HealthRun {
 public:
  using HealthRun::HealthRun;

  // The fault is younger than any periodic probe.
  Task<> CutOffIdleClient() {
    co_await Sleep(1s);
    cluster_.fabric.Block(mount_.host, GetServer(2).host);
    EXPECT_THAT(co_await FindStopRefusal(1), HasSubstr("client node7 cannot reach server 2"));
    EXPECT_EQ(co_await FindStopRefusal(2), "");
    cluster_.fabric.Unblock(mount_.host, GetServer(2).host);
    co_await Sleep(3s);
    EXPECT_EQ(co_await FindStopRefusal(1), "");
  }

  Task<> DropLargeMessagesOfIdleClient() {
    co_await Sleep(1s);
    cluster_.fabric.GetLink(mount_.host).max_message_bytes = 1500;
    EXPECT_THAT(co_await FindStopRefusal(1), HasSubstr("small messages get a reply"));
  }

  Task<> HangIdleDisk() {
    co_await Sleep(3s);
    GetServer(2).disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
    EXPECT_THAT(co_await FindStopRefusal(1), HasSubstr("server 2 is stalled"));
    EXPECT_EQ(co_await FindStopRefusal(2), "");
    GetServer(2).disk.SetHangMode(SimulatedDisk::HangMode::kNone);
  }

  Task<> FreezeClient() {
    co_await Sleep(1s);
    mount_.host.SetFrozen(true);
    EXPECT_EQ(co_await FindStopRefusal(0), "");
    mount_.host.SetFrozen(false);
  }

  Task<> StopDuringBlobCopy() {
    co_await WriteFiles(1200);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    WipeServer(2);
    GetServer(2).disk.SetMaxLatency(200ms);
    while (!(co_await FetchSummary()).servers[2].IsVoting()) co_await Sleep(1ms);
    for (const size_t index : {2, 0}) EXPECT_EQ(co_await FindStopRefusal(index), "") << index;
    EXPECT_TRUE((co_await FetchSummary()).servers[2].is_behind);
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(2).disk.SetMaxLatency(SimulatedDiskOptions().max_latency);
    co_await ExpectFilesReadable();
    GetServer(0).Start();
    co_await RemoveFiles();
  }

  // Both peers have the records. Server 1 had no space for the blobs, and server 2 has lost them.
  Task<> StopHolderOfTheOnlyCopy() {
    GetServer(1).Crash(CrashType::kProcess);
    co_await WriteFiles(3);
    GetServer(1).disk.SetCapacity(GetServer(1).disk.GetUsedBytes() + 4 * kWriteBytes);
    GetServer(1).Start();
    co_await Sleep(5s);
    GetServer(2).Crash(CrashType::kProcess);
    // Beside a full peer, server 2 would copy the blobs before it votes.
    cluster_.fabric.Block(GetServer(0).host, GetServer(1).host);
    GetServer(1).disk.SetCapacity(SimulatedDiskOptions().capacity_bytes);
    co_await Sleep(2s);
    WipeServer(2);
    while (!(co_await FetchSummary()).AreAllVoting()) co_await Sleep(1ms);
    GetServer(0).Crash(CrashType::kProcess);
    cluster_.fabric.Unblock(GetServer(0).host, GetServer(1).host);
    co_await Sleep(5s);
    EXPECT_THAT(co_await FindStopRefusal(0), HasSubstr("still being repaired after 10 s"));
    GetServer(0).Start();
    co_await Sleep(2s);
    EXPECT_EQ(co_await FindStopRefusal(0), "");
    GetServer(0).Crash(CrashType::kProcess);
    co_await ExpectFilesReadable();
    GetServer(0).Start();
    co_await RemoveFiles();
  }

  // Each round restarts one server, injects a fault, and stops a random server if that is approved.
  Task<> StopAfterRandomFaults() {
    for (int round = 0; round < 6; ++round) {
      const size_t absent_index = DrawServerIndex();
      GetServer(absent_index).Crash(CrashType::kProcess);
      co_await WriteFiles(5);
      GetServer(absent_index).Start();
      co_await Sleep(client_.host.DrawDuration(3s));
      const Fault fault{static_cast<FaultType>(client_.host.DrawRandom() % kFaultTypeCount),
                        DrawServerIndex()};
      SetFault(fault, true);
      const size_t index = DrawServerIndex();
      if ((co_await FindStopRefusal(index)).empty()) {
        ++approval_count;
        GetServer(index).Crash(CrashType::kProcess);
        co_await ExpectFilesReadable();
        co_await WriteFiles(1);
        GetServer(index).Start();
      }
      co_await Sleep(12s);
      if (fault.type != FaultType::kNone && fault.server_index != index)
        EXPECT_NE((co_await Assess()).health, Health::kHealthy);
      SetFault(fault, false);
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await Sleep(6s);
      co_await ExpectHealth(Health::kHealthy);
    }
    co_await RemoveFiles();
  }

  size_t approval_count = 0;

 private:
  enum class FaultType : uint8_t { kNone, kCrash, kFreeze, kHungDisk, kLostRequests, kLostReplies };
  static constexpr size_t kFaultTypeCount = 6;

  struct Fault {
    FaultType type = FaultType::kNone;
    size_t server_index = 0;
  };

  size_t DrawServerIndex() { return client_.host.DrawRandom() % kReplicaCount; }

  void SetFault(Fault fault, bool is_active) {
    SimulatedServer& server = GetServer(fault.server_index);
    const auto set_blocked = is_active ? &NetworkFabric::Block : &NetworkFabric::Unblock;
    switch (fault.type) {
      case FaultType::kNone:
        break;
      case FaultType::kCrash:
        is_active ? server.Crash(CrashType::kProcess) : server.Start();
        break;
      case FaultType::kFreeze:
        server.host.SetFrozen(is_active);
        break;
      case FaultType::kHungDisk:
        server.disk.SetHangMode(is_active ? SimulatedDisk::HangMode::kWrites
                                          : SimulatedDisk::HangMode::kNone);
        break;
      case FaultType::kLostRequests:
        (cluster_.fabric.*set_blocked)(mount_.host, server.host);
        break;
      case FaultType::kLostReplies:
        (cluster_.fabric.*set_blocked)(server.host, mount_.host);
        break;
    }
  }
};

class SimulatedCheckStopTest : public testing::Test, public StopScenarios {};

TEST_F(SimulatedCheckStopTest, RefusesIfAnIdleClientNeedsTheServer) { ExpectCorrectRun(CutOffIdleClient()); }

TEST_F(SimulatedCheckStopTest, RefusesIfLargeMessagesHaveJustBeenDropped) {
  ExpectCorrectRun(DropLargeMessagesOfIdleClient());
}

TEST_F(SimulatedCheckStopTest, RefusesIfTheDiskOfAnIdlePeerHasJustDied) { ExpectCorrectRun(HangIdleDisk()); }

TEST_F(SimulatedCheckStopTest, ApprovesDespiteAFrozenClient) { ExpectCorrectRun(FreezeClient()); }

TEST_F(SimulatedCheckStopTest, ApprovesDuringTheBlobCopyOfARebuild) {
  ExpectCorrectRun(StopDuringBlobCopy());
}

TEST_F(SimulatedCheckStopTest, RefusesWhileTheServerHasTheOnlyCopy) {
  ExpectCorrectRun(StopHolderOfTheOnlyCopy());
}

TEST(RandomCheckStopTest, NoApprovedStopCausesAnError) {
  size_t approval_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    StopScenarios run(seed);
    run.ExpectCorrectRun(run.StopAfterRandomFaults());
    approval_count += run.approval_count;
  }
  EXPECT_GT(approval_count, 20);
}

}  // namespace
}  // namespace mendfs::simulation_check_stop_test
