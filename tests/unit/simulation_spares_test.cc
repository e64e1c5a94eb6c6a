// When spares take over, what that costs, and what operators and clients see.
#include "client/health/reachability_reporter.h"
#include "rpc/call.h"
#include "tools/admin/check_stop.h"
#include "tools/admin/replace_server.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_spares_test {
namespace {

using enum OperationType;
using testing::AnyOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class SparesTest : public testing::Test, public SparesRun {
 protected:
  using SparesRun::SparesRun;

  Task<> PublishFiles(int first_index, int end_index) {
    for (int index = first_index; index < end_index; ++index)
      co_await Publish(writer_, std::to_string(index));
  }

  Task<> WaitForHealing() { EXPECT_TRUE(co_await WaitForHeal(client_.GetSession())); }

  void RestartInDomain(size_t server_index, std::string failure_domain) {
    GetServer(server_index).Crash(CrashType::kProcess);
    GetServer(server_index).GetOptions().failure_domain = std::move(failure_domain);
    GetServer(server_index).Start();
  }

  // Records the longest call until the task is cancelled.
  Task<> AppendRepeatedly(FileId file_id, Duration& max_latency) {
    while (true) {
      const TimePoint start_time = writer_.host.GetTime();
      co_await Execute(writer_, {.type = kAppend, .file_id = file_id, .bytes = "a"});
      max_latency = std::max(max_latency, writer_.host.GetTime() - start_time);
      co_await writer_.host.Sleep(20ms);
    }
  }

  SimulatedClient& writer_ = cluster_.AddClient("writer");
};

TEST_F(SparesTest, ARebootCopiesNothing) {
  const auto scenario = [&]() -> Task<> {
    for (const size_t index : {0, 1, 2, 0}) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      co_await Sleep(kReplaceAfter - 2s);
      GetServer(index).Start();
      co_await WaitForHealing();
      co_await Sleep(3s);
    }
    EXPECT_EQ(branch_counts_["member claimed"], 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, OneSpareReplacesASilentMemberAndTheOtherStaysFree) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(0, 5);
    const TimePoint start_time = client_.host.GetTime();
    GetServer(1).Crash(CrashType::kPowerLoss);
    co_await WaitForHealing();
    EXPECT_GE(client_.host.GetTime() - start_time, kReplaceAfter);
    EXPECT_LT(client_.host.GetTime() - start_time, kReplaceAfter + 15s);
    co_await Sleep(10s);
    EXPECT_THAT(co_await ListMembers(), ElementsAre(0, AnyOf(3, 4), 2));
    const HealSummary summary = co_await FetchSummary();
    EXPECT_EQ(summary.CountFreeSpares(), 1);
    EXPECT_EQ(AssessHealth(summary).health, Health::kHealthy);
    EXPECT_THAT(AssessHealth(summary).notes, ElementsAre(HasSubstr("server 1 is unreachable")));
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_EQ(co_await ReadFile("3"), 0);
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, AnIdleClientReportsNoFailureOfAReplacedServer) {
  const auto scenario = [&]() -> Task<> {
    ClusterClient& cluster = writer_.GetSession().cluster;
    writer_.tasks.Spawn(ReportReachability(cluster, "idle"));
    co_await Sleep(1s);
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(2s);
    EXPECT_TRUE(co_await ReplaceBySpare(client_.GetSession(), 1, 3));
    co_await Sleep(500ms);
    EXPECT_EQ(cluster.GetSet(0).GetMembership().members[1].server_index, 3);
    co_await WaitForHealing();
    co_await Sleep(600ms);
    EXPECT_EQ((co_await FetchSummary()).servers[1].CountFailingClients(), 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, ReplacesADeadDiskAtOnceAndReusesTheServerWithANewDisk) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(0, 5);
    const TimePoint start_time = client_.host.GetTime();
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).disk.FailNextReads(SIZE_MAX);
    GetServer(0).Start();
    co_await WaitForHealing();
    EXPECT_LT(client_.host.GetTime() - start_time, 10s);
    EXPECT_THAT(AssessHealth(co_await FetchSummary()).notes, Contains(HasSubstr("its disk is dead")));
    GetServer(0).disk.Wipe();
    GetServer(0).disk.FailNextReads(0);
    EXPECT_TRUE(co_await WaitForState(0, ReplicaState::kSpare));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, ReplacesAHungDiskWhichThenBecomesASpare) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(0, 5);
    GetServer(2).disk.SetHangMode(SimulatedDisk::HangMode::kReadsAndWrites);
    co_await Sleep(3s);
    co_await WaitForHealing();
    EXPECT_THAT(co_await ListMembers(), ElementsAre(0, 1, AnyOf(3, 4)));
    GetServer(2).disk.SetHangMode(SimulatedDisk::HangMode::kNone);
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kSpare));
    EXPECT_EQ((co_await FetchStatus(2)).value().blob_bytes, 0);
    EXPECT_FALSE(GetServer(2).disk.HasSetAsideVolume());
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, SkipsASpareThatIsTooSmallOrInTheFailureDomainOfAPeer) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(0, 100);
    for (const size_t index : {0, 3}) RestartInDomain(index, "rack0");
    GetServer(4).disk.SetCapacity(4U << 20U);
    co_await WaitForHealing();
    GetServer(1).Crash(CrashType::kProcess);
    co_await Sleep(3 * kReplaceAfter);
    EXPECT_THAT(co_await ListMembers(), ElementsAre(0, 1, 2));
    const Result<size_t> result = co_await ReplaceBySpare(client_.GetSession(), 1, std::nullopt);
    EXPECT_THAT(result ? "" : result.error().message,
                testing::AllOf(HasSubstr("same failure domain"), HasSubstr("the data of set 0 needs")));
    GetServer(1).Start();
    co_await WaitForHealing();
    GetServer(0).Crash(CrashType::kProcess);
    co_await WaitForHealing();
    EXPECT_THAT(co_await ListMembers(), ElementsAre(3, 1, 2));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, ASpareThatWasCutOffDoesNotTakeARebootForSilence) {
  const auto scenario = [&]() -> Task<> {
    for (const size_t index : {3, 4}) Block(GetServer(index).host, {0, 1, 2});
    co_await Sleep(3 * kReplaceAfter);
    GetServer(0).Crash(CrashType::kProcess);
    for (const size_t index : {3, 4}) Unblock(GetServer(index).host, {0, 1, 2});
    co_await Sleep(kReplaceAfter / 2);
    GetServer(0).Start();
    EXPECT_EQ(branch_counts_["member claimed"], 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, MembersDecideAProposalThatOneOfThemHasAccepted) {
  const auto scenario = [&]() -> Task<> {
    const Membership successor = MakeInitialMembership(0).MakeSuccessor();
    EXPECT_TRUE(co_await CallReplica(client_.GetSession().cluster.GetSet(0), 1,
                                     ProposeMembershipRequest{0, {1, 1}, successor}));
    co_await WaitForHealing();
    EXPECT_EQ((co_await FetchStatus(0)).value().membership, successor);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, LiveReplacementKeepsThreeCopiesAndDelaysNoCall) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(0, 50);
    co_await WaitForHealing();
    Duration max_latency{};
    const FileId file_id = co_await Publish(writer_, "log");
    writer_.tasks.Spawn(AppendRepeatedly(file_id, max_latency));
    cluster_.fabric.GetLink(GetServer(4).host).receive_bytes_per_second = 500'000;
    EXPECT_EQ(co_await ReplaceBySpare(client_.GetSession(), 0, 4), 4);
    for (bool is_released = false; !is_released; co_await Sleep(10ms)) {
      const Result<ServerStatus> replaced = co_await FetchStatus(0);
      if (!replaced) continue;
      is_released = replaced->state == ReplicaState::kSpare;
      EXPECT_GE((is_released ? co_await FetchStatus(4) : replaced).value().blob_bytes, 51 * kFileBytes);
    }
    writer_.tasks.CancelAll();
    EXPECT_LT(max_latency, 50ms);
    EXPECT_THAT(co_await ListMembers(), ElementsAre(4, 1, 2));
    EXPECT_EQ(branch_counts_["retired member rejoins"], 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, AServerThatReturnsDuringTheCopyCostsWhatItMissed) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(0, 400);
    co_await WaitForHealing();
    GetServer(2).Crash(CrashType::kPowerLoss);
    for (const size_t index : {3, 4})
      cluster_.fabric.GetLink(GetServer(index).host).receive_bytes_per_second = 100'000;
    co_await PublishFiles(395, 410);
    co_await Execute({.type = kUnlink, .location = {kRootId, "7"}});
    co_await Sleep(kReplaceAfter + 80s);
    const size_t spare_index = (co_await ListMembers())[2];
    EXPECT_NE(spare_index, 2);
    const SimulatedTraffic& traffic = cluster_.fabric.GetTraffic(GetServer(2).host);
    const uint64_t received_bytes = traffic.received_bytes;
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kVoting, 10s));
    co_await WaitForHealing();
    RecordProperty("received_bytes", std::to_string(traffic.received_bytes - received_bytes));
    // It has missed 15 files, and reads the records of both peers.
    EXPECT_LT(traffic.received_bytes - received_bytes, 30 * kFileBytes);
    EXPECT_TRUE(co_await WaitForState(spare_index, ReplicaState::kSpare));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, AnUnchosenRecordIsHandedOverWithItsBlob) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await Publish(writer_, "file");
    co_await WaitForHealing();
    co_await Execute(writer_, {.type = kAppend, .file_id = file_id, .bytes = "a"});
    co_await Sleep(50ms);
    Block(writer_.host, {0, 1});
    writer_.tasks.Spawn(Record(writer_, {.type = kAppend, .file_id = file_id, .bytes = "unchosen"}));
    co_await Sleep(20ms);
    writer_.Restart(CrashType::kPowerLoss);
    co_await Replace(2, 3, [this] { Block(GetServer(3).host, {0}); });
    while (branch_counts_["registers handed over"] == 0) co_await Sleep(1ms);
    EXPECT_EQ(branch_counts_["unchosen record handed over with its blobs"], 1);
    LoseDisk(2);
    Unblock(GetServer(3).host, {0});
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, ALiveReplacementKeepsAKeyThatOnlyTheReplacedServerHas) {
  const auto scenario = [&]() -> Task<> {
    Block(writer_.host, {1});
    Block(GetServer(1).host, {0, 2});
    const FileId file_id = co_await Publish(writer_, "file");
    const std::string index_key = static_cast<char>(Table::kRecords) + MakeInodeKey(file_id);
    while (!GetServer(0).disk.GetImage().index->contains(index_key)) co_await Sleep(1s);
    co_await Replace(2, 3, [this] { GetServer(3).host.SetFrozen(true); });
    GetServer(2).Crash(CrashType::kProcess);
    co_await GetServer(0).ShutDown();
    GetServer(0).disk.GetImage().index_damage.push_back({index_key, index_key});
    Unblock(GetServer(1).host, {0, 2});
    GetServer(0).Start();
    co_await Sleep(5s);
    GetServer(3).host.SetFrozen(false);
    co_await Sleep(kReplaceAfter / 2);
    EXPECT_GT(branch_counts_["learner inherits a lost key"], 0);
    GetServer(2).Start();
    co_await Sleep(10s);
    EXPECT_EQ(co_await ReadFile("file"), 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, CheckStopKnowsTheCurrentMembers) {
  const auto scenario = [&]() -> Task<> {
    const auto check_stop = [&](std::set<size_t> server_indexes) -> Task<std::string> {
      const Result<> result =
          co_await CheckStop(client_.GetSession(), writer_.GetSession(), server_indexes, 10s);
      co_return result ? "" : result.error().message;
    };
    co_await PublishFiles(0, 100);
    GetServer(3).Crash(CrashType::kProcess);
    GetServer(0).Crash(CrashType::kProcess);
    cluster_.fabric.GetLink(GetServer(4).host).receive_bytes_per_second = 200'000;
    EXPECT_TRUE(co_await WaitForState(4, ReplicaState::kVoting));
    EXPECT_EQ(co_await check_stop({0, 3, 1}), "");
    EXPECT_LT((co_await FetchStatus(4)).value().blob_bytes, 100 * kFileBytes);
    EXPECT_THAT(co_await check_stop({4, 1}), HasSubstr("servers 4 and 1 are both in set 0"));
  };
  ExpectCorrectRun(scenario());
}

class ThreeSparesTest : public SparesTest {
 protected:
  ThreeSparesTest() : SparesTest(1, 3) {}
};

TEST_F(ThreeSparesTest, OldConfigurationsWorkAfterAllMembersAreReplaced) {
  const auto scenario = [&]() -> Task<> {
    co_await Publish(writer_, "file");
    co_await writer_.GetSession().Drain();
    for (const size_t index : {0, 1, 2}) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      co_await WaitForHealing();
    }
    EXPECT_EQ(co_await ReadFile("file"), 0);
    co_await Publish(writer_, "from the idle client");
    EXPECT_TRUE(co_await WaitForHeal(cluster_.AddClient("heal wait", Role::kAdmin).GetSession()));
    EXPECT_TRUE(
        (co_await FetchHealSummary(cluster_.AddClient("status").GetSession())).value().AreAllVoting());
    // Neither of the peers that it knows answers.
    GetServer(0).Start();
    EXPECT_TRUE(co_await WaitForState(0, ReplicaState::kSpare));
    for (const size_t index : {1, 2}) GetServer(index).Start();
    co_await Sleep(20s);
    // A caller that asks single replicas never waits for a quorum.
    ReplicaSet& set = cluster_.AddClient("single calls").GetSession().cluster.GetSet(0);
    for (const size_t index : {0, 1, 2}) std::ignore = co_await CallReplica(set, index, PingRequest{});
    co_await Sleep(100ms);
    EXPECT_TRUE(co_await CallReplica(set, 0, PingRequest{}));
    EXPECT_TRUE(co_await GetCapacity(cluster_.AddClient("df").GetSession()));
    EXPECT_TRUE(co_await CheckConsistency(cluster_.AddClient("fsck", Role::kAdmin).GetSession()));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SparesTest, ANewMachineWaitsUntilItsSetNamesItsAddress) {
  const auto scenario = [&]() -> Task<> {
    GetServer(0).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 0, "first:1"));
    SimulatedServer& machine = cluster_.AddReplacement(0, "second:1");
    co_await Sleep(3s);
    EXPECT_TRUE(machine.IsRunning());
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 0, "second:1"));
    co_await WaitForHealing();
    EXPECT_THAT(co_await ListMembers(), ElementsAre(0, 1, 2));
  };
  ExpectCorrectRun(scenario());
}

class FiveSetsTest : public SparesTest {
 protected:
  FiveSetsTest() : SparesTest(5, 3) {}
};

TEST_F(FiveSetsTest, AClientFindsASetOfFormerMembersOfOtherSets) {
  const auto scenario = [&]() -> Task<> {
    co_await Publish(writer_, "file");
    for (const size_t index : {0, 1, 2}) {
      const size_t reused_index = 3 * (index + 1);
      co_await Replace(reused_index, 15 + index);
      EXPECT_TRUE(co_await WaitForState(reused_index, ReplicaState::kSpare));
      co_await Replace(index, reused_index);
      co_await WaitForHealing();
      GetServer(index).Crash(CrashType::kProcess);
    }
    EXPECT_TRUE(co_await cluster_.AddClient("new").GetSession().reader.Read(MakeInodeKey(kRootId)));
    EXPECT_EQ(co_await ReadFile("file"), 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FiveSetsTest, ASlowSetCausesNoSearchAndAShortOutageAsksOnlyTheSpares) {
  const auto scenario = [&]() -> Task<> {
    const auto read_root = [&]() -> Task<> {
      EXPECT_TRUE(co_await writer_.GetSession().reader.Read(MakeInodeKey(kRootId)));
    };
    const SimulatedTraffic& traffic = cluster_.fabric.GetTraffic(writer_.host);
    for (const Duration duration : {400ms, 2000ms}) {
      for (const size_t index : {0, 1, 2}) GetServer(index).host.SetFrozen(true);
      const uint64_t connection_count = traffic.opened_connection_count;
      writer_.tasks.Spawn(read_root());
      co_await Sleep(duration);
      // Each member gets a connection and one reconnection attempt, and each spare up to two.
      EXPECT_LE(traffic.opened_connection_count - connection_count, duration < 1s ? 3 : 6 + 2 * 3);
      for (const size_t index : {0, 1, 2}) GetServer(index).host.SetFrozen(false);
      co_await Sleep(5s);
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_F(FiveSetsTest, ASilentRackUsesNoSpareButADeadDiskDoes) {
  const auto scenario = [&]() -> Task<> {
    for (const size_t index : {0, 3, 6, 9}) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(3 * kReplaceAfter);
    EXPECT_TRUE((co_await FetchSummary()).IsReplacementLimited());
    EXPECT_EQ((co_await FetchSummary()).CountFreeSpares(), 3);
    GetServer(12).Crash(CrashType::kProcess);
    GetServer(12).disk.FailNextReads(SIZE_MAX);
    GetServer(12).Start();
    co_await Sleep(15s);
    EXPECT_GE((co_await ListMembers())[12], 15);
    // The last server to return is not replaced at once.
    for (const size_t index : {0, 3, 6}) GetServer(index).Start();
    co_await Sleep(kReplaceAfter / 2);
    EXPECT_EQ((co_await ListMembers())[9], 9);
    co_await WaitForHealing();
    EXPECT_GE((co_await ListMembers())[9], 15);
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_spares_test
