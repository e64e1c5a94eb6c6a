// For each safety rule of a replacement: a schedule that ends well with the rule, and badly without it.
#include "base/task_group.h"
#include "register/membership_proposer.h"
#include "rpc/call.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_replacement_rules_test {
namespace {

using enum OperationType;
using enum SafetyRule;

// Each scenario returns true if its outcome is correct.
class RuleRun : public SparesRun {
 public:
  using Scenario = Task<bool> (RuleRun::*)();
  using SparesRun::SparesRun;

  bool Run(Scenario scenario) {
    bool is_correct = false;
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      is_correct = co_await (this->*scenario)();
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
    return is_correct && CheckHistory(recorder_.GetHistory(), kRootId);
  }

  Task<bool> ProposeThroughDifferentMembers() {
    std::vector<Membership> chosen;
    const auto propose = [&](size_t reached_index) -> Task<> {
      SimulatedClient& proposer = cluster_.AddClient("proposer", Role::kAdmin);
      Block(proposer.host, {1 - reached_index, 2});
      const Result<Membership> result =
          co_await ProposeMembership(proposer.GetSession().cluster.GetSet(0), initial_,
                                     MakeSuccessor(static_cast<MemberId>(reached_index + 1)));
      if (result) chosen.push_back(*result);
    };
    TaskGroup proposals(client_.host);
    for (const size_t index : {0, 1}) proposals.Spawn(propose(index));
    co_await proposals.WaitForAll();
    co_return chosen.size() < 2 || chosen[0] == chosen[1];
  }

  Task<bool> ProposeAfterASilentChoice() {
    ReplicaSet& set = client_.GetSession().cluster.GetSet(0);
    for (const size_t index : {0, 1})
      EXPECT_TRUE(co_await CallReplica(set, index, ProposeMembershipRequest{0, {1, 0}, MakeSuccessor(1)}));
    co_return co_await ProposeMembership(set, initial_, MakeSuccessor(2)) == MakeSuccessor(1);
  }

  // Both sets end in epoch 1, and server 0 in set 1.
  Task<bool> AskAReusedServerForItsFormerSet() {
    co_await Replace(0, 6);
    EXPECT_TRUE(co_await WaitForState(0, ReplicaState::kRetired) &&
                co_await WaitForState(0, ReplicaState::kSpare));
    co_await Replace(3, 0);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    ReplicaSet& set = cluster_.AddClient("old configuration").GetSession().cluster.GetSet(0);
    for (const size_t index : {0, 1}) {
      set.GetChannel(index).SendPing();
      co_await Sleep(100ms);
    }
    co_return set.GetMembership().members[0].server_index == 6;
  }

  // Server 1 accepts a write and loses its disk. The accept reaches server 0 after the rebuild.
  Task<bool> DeliverAnAcceptAfterARebuild() {
    const FileId file_id = co_await Execute(writer_, {.type = kPublish, .location = {kRootId, "file"}});
    co_await Sleep(2s);  // No background change of the file may be in flight.
    co_await Execute(writer_, {.type = kAppend, .file_id = file_id, .bytes = "a"});
    co_await Sleep(20ms);
    cluster_.fabric.conditions.keepalive_timeout = 5s;
    Block(writer_.host, {0, 2});
    bool is_acknowledged = false;
    const auto append = [&]() -> Task<> {
      is_acknowledged =
          (co_await Record(writer_, {.type = kAppend, .file_id = file_id, .bytes = "b"}))->error_code == 0;
    };
    writer_.tasks.Spawn(append());
    co_await Sleep(20ms);
    Block(writer_.host, {1});
    writer_.host.MakeVirtual();
    writer_.host.SetFrozen(true);
    LoseDisk(1);
    GetServer(1).Start();
    if (!co_await WaitForState(1, ReplicaState::kVoting)) {
      writer_.tasks.CancelAll();
      co_return false;
    }
    Block(GetServer(0).host, {1, 2});
    Unblock(writer_.host, {0});
    co_await Sleep(600ms);  // Until the retransmission.
    writer_.host.SetFrozen(false);
    while (!writer_.tasks.IsEmpty()) co_await Sleep(100us);
    GetServer(0).Crash(CrashType::kProcess);
    const RecordedOperation* read =
        co_await Record(client_, {.type = kRead, .file_id = file_id, .length = 2});
    co_return !is_acknowledged || read->bytes == "ab";
  }

  // The spare crashes before it has stored that it joined. Only the replaced server still has the changes.
  Task<bool> LoseAPeerRightAfterAReplacement() {
    co_await Publish(writer_, "deleted");
    co_await WriteWithoutServer1();
    co_await Execute(writer_, {.type = kUnlink, .location = {kRootId, "deleted"}});
    co_await Sleep(5s);
    co_await Replace(2, 3, [this] { GetServer(3).host.SetFrozen(true); });
    GetServer(3).Crash(CrashType::kPowerLoss);
    GetServer(3).host.SetFrozen(false);
    Unblock(GetServer(1).host, {2});
    co_await Sleep(5s);
    LoseDisk(0);
    GetServer(3).Start();
    co_await Sleep(15s);
    co_return co_await ReadFile("file") == 0 && co_await ReadFile("deleted") == ENOENT;
  }

  Task<bool> OfferTheStoreOfALearner() {
    co_await WriteWithoutServer1();
    co_await Replace(2, 3, [this] { Block(GetServer(3).host, {0, 2}); });
    co_await Sleep(100ms);
    co_await Replace(3, 4, [this] { Block(GetServer(4).host, {0}); });
    co_return co_await IsFileKeptWithoutServer0();
  }

  // The old store has the higher log position, so only its id shows that it is not the predecessor.
  Task<bool> OfferTheStoreOfAnEarlierMember() {
    co_await Sleep(200s);
    co_await Publish(writer_, "early");
    co_await Sleep(2s);
    const SimulatedDisk::Image snapshot = GetServer(2).disk.TakeSnapshot();
    LoseDisk(2);
    GetServer(2).Start();
    co_return co_await OfferSnapshot(snapshot);
  }

  Task<bool> OfferABackup() {
    const SimulatedDisk::Image snapshot = GetServer(2).disk.TakeSnapshot();
    co_await Publish(writer_, "early");
    co_return co_await OfferSnapshot(snapshot);
  }

  // Servers 0 and 2 grant the lease. Server 1 and the successor of server 2 make the change.
  Task<bool> ChangeALeasedValueAfterAReplacement() {
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"});
    SimulatedClient& reader = cluster_.AddClient("reader");
    Block(reader.host, {1});
    Block(writer_.host, {0});
    co_await Execute(writer_, {.type = kLookUp, .location = {kRootId, "directory"}});
    co_await Sleep(3s);
    co_await Execute(reader, {.type = kGetAttributes, .file_id = directory_id});
    co_await Replace(2, 3);
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
    co_await Execute(writer_, {.type = kSetPermissions, .file_id = directory_id, .permissions = 0700});
    const RecordedOperation* read =
        co_await Record(reader, {.type = kGetAttributes, .file_id = directory_id});
    co_return !read->attributes || (read->attributes->mode & ACCESSPERMS) == 0700;
  }

  // The set has dropped the tombstone when the server returns.
  Task<bool> RejoinWithADeletedName() {
    co_await Publish(writer_, "deleted");
    for (int index = 0; index < 100; ++index) co_await Publish(writer_, std::to_string(index));
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(2s);
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(4).Crash(CrashType::kProcess);
    cluster_.fabric.GetLink(GetServer(3).host).receive_bytes_per_second = 30'000;
    co_await Execute(writer_, {.type = kUnlink, .location = {kRootId, "deleted"}});
    co_await Sleep(kReplaceAfter + 80s);
    GetServer(2).Start();
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kVoting));
    EXPECT_EQ(branch_counts_["retired member rejoins"], 1);
    GetServer(1).Crash(CrashType::kProcess);
    co_return co_await ReadFile("deleted") == ENOENT;
  }

 private:
  // Names a store of server 2 that does not exist.
  Membership MakeSuccessor(MemberId member_id) const { return initial_.MakeSuccessor(2, {member_id, 2}); }

  // Server 1 keeps voting, and misses the file and all later changes of `writer_`.
  Task<> WriteWithoutServer1() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(2s);
    Block(writer_.host, {1});
    Block(GetServer(1).host, {0, 2});
    co_await Publish(writer_, "file");
    co_await Sleep(1s);
  }

  Task<bool> OfferSnapshot(const SimulatedDisk::Image& snapshot) {
    co_await WriteWithoutServer1();
    co_await Replace(2, 3, [this] { Block(GetServer(3).host, {0}); });
    GetServer(2).Crash(CrashType::kPowerLoss);
    GetServer(2).disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    GetServer(2).Start();
    co_return co_await IsFileKeptWithoutServer0();
  }

  // The set may refuse the read.
  Task<bool> IsFileKeptWithoutServer0() {
    GetServer(0).Crash(CrashType::kProcess);
    Unblock(GetServer(1).host, {2});
    co_await Sleep(15s);
    co_return co_await ReadFile("file") != ENOENT;
  }

  const Membership initial_ = MakeInitialMembership(0);
  SimulatedClient& writer_ = cluster_.AddClient("writer");
};

struct RuleCase {
  const char* name;
  SafetyRule rule;
  RuleRun::Scenario scenario;
  size_t set_count = 1;
};

class ReplacementRuleTest : public testing::TestWithParam<RuleCase> {};

TEST_P(ReplacementRuleTest, IsCorrectWithTheRule) {
  EXPECT_TRUE(RuleRun(GetParam().set_count).Run(GetParam().scenario));
}

TEST_P(ReplacementRuleTest, DetectsItsRemoval) {
  EXPECT_FALSE(RuleRun(GetParam().set_count, 2, GetParam().rule).Run(GetParam().scenario));
}

INSTANTIATE_TEST_SUITE_P(
    Rules, ReplacementRuleTest,
    testing::Values(
        RuleCase{"ConnectionNamesMember", kConnectionNamesMember, &RuleRun::AskAReusedServerForItsFormerSet,
                 2},
        RuleCase{"MembershipNeedsQuorum", kMembershipNeedsQuorum, &RuleRun::ProposeThroughDifferentMembers},
        RuleCase{"MembershipAdoptsAccepted", kMembershipAdoptsAccepted, &RuleRun::ProposeAfterASilentChoice},
        RuleCase{"ClaimIsDurable", kClaimIsDurable, &RuleRun::LoseAPeerRightAfterAReplacement},
        RuleCase{"NewStoreGetsNewId", kNewStoreGetsNewId, &RuleRun::DeliverAnAcceptAfterARebuild},
        RuleCase{"VotesShareEpoch", kVotesShareEpoch, &RuleRun::DeliverAnAcceptAfterARebuild},
        RuleCase{"PredecessorWasVoter", kPredecessorWasVoter, &RuleRun::OfferTheStoreOfALearner},
        RuleCase{"PredecessorIsDirect", kPredecessorIsDirect, &RuleRun::OfferTheStoreOfAnEarlierMember},
        RuleCase{"PredecessorLogIsChecked", kPredecessorLogIsChecked, &RuleRun::OfferABackup},
        RuleCase{"SuccessorWaitsForLeases", kSuccessorWaitsForLeases,
                 &RuleRun::ChangeALeasedValueAfterAReplacement},
        RuleCase{"ReleaseNeedsBarriers", kReleaseNeedsBarriers, &RuleRun::LoseAPeerRightAfterAReplacement},
        RuleCase{"RejoinDiscardsRecords", kRejoinDiscardsRecords, &RuleRun::RejoinWithADeletedName}),
    [](const testing::TestParamInfo<RuleCase>& info) { return info.param.name; });

}  // namespace
}  // namespace mendfs::simulation_replacement_rules_test
