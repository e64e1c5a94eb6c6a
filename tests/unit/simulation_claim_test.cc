// A server claims a member only if that helps the set.
#include "base/task_group.h"
#include "tools/admin/replace_server.h"
#include "unit/known_issues.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_claim_test {
namespace {

using testing::ElementsAre;

class ClaimTest : public testing::Test, public SparesRun {
 protected:
  ClaimTest() : SparesRun(1, 1) {}

  Task<> PublishFiles(int file_count) {
    for (int index = 0; index < file_count; ++index) co_await Publish(client_, std::to_string(index));
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
  }

  Task<Epoch> FetchEpoch() { co_return (co_await FetchStatus(1)).value().membership.epoch; }
};

TEST_F(ClaimTest, ASpareWhoseDiskAnotherProgramHasFilledReplacesNobody) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(100);
    GetServer(3).disk.SetFilledByOtherProgram(true);
    GetServer(2).Crash(CrashType::kProcess);
    co_await Sleep(3 * kReplaceAfter);
    EXPECT_EQ(branch_counts_["member claimed"], 0);
    co_await Publish(client_, "new");
    GetServer(3).disk.SetFilledByOtherProgram(false);
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(ClaimTest, AServerThatAcceptsNoConnectionsDoesNotEvictItsSuccessor) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(200);
    cluster_.fabric.GetLink(GetServer(3).host).receive_bytes_per_second = 200'000;
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(2).GetOptions().listen_address = "wrong:1";
    GetServer(2).Start();
    co_await Sleep(5 * kReplaceAfter);
    EXPECT_EQ(co_await FetchEpoch(), 1);
    EXPECT_THAT(co_await ListMembers(), ElementsAre(0, 1, 3));
    GetServer(2).Crash(CrashType::kProcess);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(ClaimTest, AnEmptyStoreWhoseDiskAnotherProgramHasFilledDoesNotJoin) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(100);
    GetServer(3).Crash(CrashType::kProcess);
    LoseDisk(2);
    Block(GetServer(2).host, {0, 1});
    GetServer(2).Start();
    co_await Sleep(1s);
    GetServer(2).disk.SetFilledByOtherProgram(true);
    co_await Sleep(3s);
    Unblock(GetServer(2).host, {0, 1});
    co_await Sleep(10s);
    EXPECT_EQ(branch_counts_["member claimed"], 0);
    co_await Publish(client_, "new");
    GetServer(2).disk.SetFilledByOtherProgram(false);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(ClaimTest, ASpareThatAPeerCannotReachRefusesAnOperator) {
  const auto scenario = [&]() -> Task<> {
    // Only the spare's own file has this address.
    GetServer(3).Crash(CrashType::kProcess);
    GetServer(3).GetOptions().listen_address = GetServer(3).GetOptions().GetAdvertisedAddress();
    GetServer(3).GetOptions().cluster_map.SetServerAddress(3, "closed:1");
    GetServer(3).Start();
    co_await Sleep(2s);
    const Result<size_t> result = co_await ReplaceBySpare(client_.GetSession(), 2, 3);
    EXPECT_THAT(result ? "" : result.error().message, testing::HasSubstr("can connect to closed:1"));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(ClaimTest, AMemberThatReachesNoPeerIsReplaced) {
  const auto scenario = [&]() -> Task<> {
    GetServer(2).Crash(CrashType::kProcess);
    for (const size_t index : {0, 1})
      GetServer(2).GetOptions().cluster_map.SetServerAddress(index, fmt::format("wrong:{}", index));
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting, 2 * kReplaceAfter));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(ClaimTest, ASecondMachineDoesNotSupersedeARunningMember) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(5);
    SimulatedServer& duplicate = cluster_.AddReplacement(0, "second:1");
    co_await Sleep(30s);
    EXPECT_EQ(co_await FetchEpoch(), 0);
    EXPECT_FALSE(GetServer(0).disk.HasSetAsideVolume());
    duplicate.Crash(CrashType::kProcess);
  };
  ExpectCorrectRun(scenario());
}

class DuplicateSpareTest : public testing::Test, public SparesRun {
 protected:
  DuplicateSpareTest() : SparesRun(2, 1) {}

  Task<> RequestClaim(std::string address, uint32_t member_index) {
    ServerConnection spare(client_.GetSession().cluster, 6, std::move(address));
    EXPECT_EQ(co_await spare.Call(ClaimMemberRequest{member_index, 0}, 1s), std::string());
  }

  Task<> ClaimTwoSetsAsOneSpare() {
    cluster_.AddReplacement(6, "second:1");
    co_await Sleep(3s);
    for (const size_t index : {1, 4}) GetServer(index).Crash(CrashType::kProcess);
    TaskGroup claims(client_.host);
    claims.Spawn(RequestClaim(client_.GetSession().cluster.map.GetServerAddress(6), 1));
    claims.Spawn(RequestClaim("second:1", 4));
    co_await claims.WaitForAll();
    co_await Sleep(5s);
  }
};

TEST_F(DuplicateSpareTest, AnEmptyDiskJoinsASetWhoseSpareIsInAnotherSetToo) {
  const auto scenario = [&]() -> Task<> {
    co_await ClaimTwoSetsAsOneSpare();
    LoseDisk(0);
    GetServer(0).Start();
    EXPECT_TRUE(co_await WaitForState(0, ReplicaState::kVoting));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(DuplicateSpareTest, KnownIssueTwoMachinesWithOneIndexJoinAtMostOneSet) {
  const auto scenario = [&]() -> Task<> {
    co_await ClaimTwoSetsAsOneSpare();
    const std::vector<size_t> server_indexes = co_await ListMembers();
    ExpectBrokenPromise(std::ranges::count(server_indexes, 6U) < 2, "server 6 is a member of two sets");
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_claim_test
