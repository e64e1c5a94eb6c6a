// Mutation tests for the rules of the mover whose removal random seeds rarely detect.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "register/set_registers.h"
#include "unit/slot_move_fixture.h"

namespace mendfs::simulation_slot_move_rules_test {
namespace {

// The parameter enables the rule.
class MoverRuleTest : public testing::TestWithParam<bool>, public SlotMoveRun {
 protected:
  // `scenario` returns whether the property of the rule holds.
  void ExpectPropertyOnlyWithRule(SafetyRule rule, Task<bool> scenario) {
    if (!GetParam()) hooks_.disabled_rule = rule;
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(admin_));
      co_await AddDestination();
      EXPECT_EQ(co_await scenario, GetParam());
    };
    EXPECT_TRUE(simulation_.Run(run(), 10min));
  }

  Task<Slot> MakeFileSlot() { co_return GetFileSlot(co_await MakeFile(location_, "content")); }

  // Takes the move id as another mover would.
  Task<> ClaimByHand(Slot slot, MoveId move_id) {
    const SlotGate source{.move_id = move_id, .other_set_index = kDestinationSet};
    const SlotGate destination{.state = GateState::kImporting, .move_id = move_id};
    for (const size_t set_index : {kSourceSet, kDestinationSet}) {
      const auto write_gate = [&](Proposal& proposal) -> Result<> {
        proposal.Modify().content = set_index == kSourceSet ? source : destination;
        return {};
      };
      SetRegisters registers(admin_.cluster, set_index);
      EXPECT_TRUE(co_await registers.Update(MakeSlotGateKey(slot), write_gate));
    }
  }

  Task<Outcome<ReadReply>> ReadReplica(size_t set_index, size_t replica_index, Key key,
                                       RequestFlags flags = {}) {
    return CallReplica(admin_.cluster.GetSet(set_index), replica_index, ReadRequest{std::move(key)},
                       kNoDeadline,
                       /*needs_responsive=*/false, flags);
  }

  // As the proposer of `value` would if it died after one of its messages.
  Task<> StoreOnOneReplica(size_t set_index, size_t replica_index, Key key, std::string value,
                           RequestFlags flags = {}) {
    ReplicaSet& set = admin_.cluster.GetSet(set_index);
    const Version version{{set.GetEpoch(), admin_.cluster.clock.Tick(), 1}, 1};
    EXPECT_TRUE(co_await CallReplica(set, replica_index,
                                     AcceptRequest{std::move(key), {version, std::move(value)}}, kNoDeadline,
                                     /*needs_responsive=*/false, flags));
  }

  Task<std::string> ReadSettledEntry() {
    co_await MakeFile(location_, "");
    co_await Sleep(1s);
    const Key key = MakeEntryKey(location_.directory_id, location_.name);
    co_return (co_await ReadReplica(kSourceSet, 0, key)).value().record.value;
  }

  void SeparateFromPeers(size_t set_index, size_t replica_index) {
    const SimulatedHost& host = GetMember(set_index, replica_index).host;
    for (const size_t peer_index : GetPeerServerIndexes(replica_index)) {
      cluster_.fabric.Block(host, GetMember(set_index, peer_index).host);
      cluster_.fabric.Block(GetMember(set_index, peer_index).host, host);
    }
  }

  // Returns after the turn of the mover in which `action` has run.
  Task<> MoveUntilBranch(Slot slot, std::string branch, std::function<void()> action) {
    hooks_.actions[branch] = std::move(action);
    client_.tasks.Spawn(SetSlotTargets(admin_, {slot}, kDestinationSet));
    co_await hooks_.WaitForBranch(branch);
  }

  Task<> WaitUntilDestinationIsOpen(Slot slot) {
    while (co_await GetGateState(kDestinationSet, slot) != GateState::kOwned) co_await Sleep(1ms);
  }

  const Location location_{kRootId, "frame"};
};

INSTANTIATE_TEST_SUITE_P(Rule, MoverRuleTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Enabled" : "Disabled"; });

TEST_P(MoverRuleTest, ImportOfADeadMoverOnOneReplicaRevivesNoName) {
  const auto scenario = [&]() -> Task<bool> {
    const std::string value = co_await ReadSettledEntry();
    const Key key = MakeEntryKey(kRootId, location_.name);
    EXPECT_TRUE(co_await Unlink(admin_, {}, location_));
    co_await Sleep(1min);
    co_await ClaimByHand(GetSlot(key), 1);
    co_await Sleep(1s);
    SeparateFromPeers(kDestinationSet, 2);
    co_await StoreOnOneReplica(kDestinationSet, 2, key, value, {.import_move_id = 1});
    co_await MoveSlots(admin_, {GetSlot(key)}, kDestinationSet);
    co_await Sleep(100ms);
    GetMember(kDestinationSet, 0).Crash(CrashType::kProcess);
    co_return HasErrorCode(co_await LookUpEntry(user_.GetSession(), {}, location_), ENOENT);
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kScanCoversThreeReplicas, scenario());
}

TEST_P(MoverRuleTest, SourceKeepsItsCopiesWhileTheDestinationHasTwo) {
  const auto scenario = [&]() -> Task<bool> {
    co_await MoveSlots(admin_, {co_await MakeFileSlot()}, kDestinationSet);
    GetMember(kDestinationSet, 1).Crash(CrashType::kPowerLoss);
    GetMember(kDestinationSet, 1).disk.Wipe();
    co_await Sleep(1min);
    co_return (co_await GetMoveStatus(kSourceSet)).blob_bytes > 0;
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kSlotReleaseNeedsBarriers, scenario());
}

TEST_P(MoverRuleTest, VersionRisesAcrossAMoveFromASetWithAHigherEpoch) {
  const auto scenario = [&]() -> Task<bool> {
    GetMember(kSourceSet, 0).Crash(CrashType::kProcess);
    GetMember(kSourceSet, 0).disk.Wipe();
    GetMember(kSourceSet, 0).Start();
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    const Key key = MakeInodeKey(co_await MakeFile(location_, ""));
    const Version version = (co_await admin_.reader.Read(key)).value()->version;
    co_await MoveSlots(admin_, {GetSlot(key)}, kDestinationSet);
    co_return (co_await user_.GetSession().reader.Read(key)).value()->version > version;
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kEpochFollowsSlot, scenario());
}

TEST_P(MoverRuleTest, FrozenMoverDoesNotTakeTheDestinationFromItsSuccessor) {
  const auto scenario = [&]() -> Task<bool> {
    const Slot slot = co_await MakeFileSlot();
    co_await MoveUntilBranch(slot, "move id taken", [&] { GetMover().host.SetFrozen(true); });
    co_await Sleep(10ms);
    co_await ClaimByHand(slot, 2);
    GetMover().host.SetFrozen(false);
    co_await hooks_.WaitForBranch("move: claimed");
    co_return (co_await ReadSlotGate(admin_, kDestinationSet, slot)).value().move_id > 2;
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kMoveIdIncreases, scenario());
}

TEST_P(MoverRuleTest, FrozenMoverDoesNotSealAfterItsImportWasErased) {
  const auto scenario = [&]() -> Task<bool> {
    const Slot slot = co_await MakeFileSlot();
    co_await MoveUntilBranch(slot, "move: copied", [&] { GetMover().host.SetFrozen(true); });
    co_await SetSlotTargets(admin_, {slot}, kSourceSet);
    co_await WaitForRelease(kDestinationSet);
    const MoveId move_id = (co_await ReadSlotGate(admin_, kSourceSet, slot)).value().move_id;
    GetMover().host.SetFrozen(false);
    co_await Sleep(10s);
    co_return (co_await ReadSlotGate(admin_, kSourceSet, slot)).value().move_id >= move_id;
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kSealChecksMoveId, scenario());
}

// The commit reaches only the mover's replica, and the abort only replica 0. Replica 1 then finds the commit.
TEST_P(MoverRuleTest, ReplicaWithAnUnchosenAbortDoesNotServeBesideTheDestination) {
  const auto scenario = [&]() -> Task<bool> {
    const Key key = MakeInodeKey(co_await MakeFile(location_, "content"));
    const SimulatedHost& second_host = GetMember(kSourceSet, 1).host;
    hooks_.actions["abort of a seal proposed"] = [&] {
      SeparateFromPeers(kSourceSet, 0);
      cluster_.fabric.Unblock(GetMover().host, second_host);
    };
    co_await MoveUntilBranch(GetSlot(key), "move: delta imported", [&] {
      cluster_.fabric.Block(GetMover().host, GetMember(kSourceSet, 0).host);
      cluster_.fabric.Block(GetMover().host, second_host);
    });
    co_await WaitUntilDestinationIsOpen(GetSlot(key));
    EXPECT_GT(hooks_.branch_counts["abort of a seal proposed"], 0);
    co_return !co_await ReadReplica(kSourceSet, 0, key);
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kReopenFollowsChosenAbort, scenario());
}

// The replica with the lower version could still accept a gate between the two, which serves.
TEST_P(MoverRuleTest, ReplicasWithDifferentVersionsOfTheSealAreNoWitnesses) {
  const auto scenario = [&]() -> Task<bool> {
    const Slot slot = co_await MakeFileSlot();
    const Key gate_key = MakeSlotGateKey(slot);
    const SimulatedHost& first_host = GetMember(kSourceSet, 0).host;
    co_await MoveUntilBranch(slot, "move: sealed", [&] {
      cluster_.fabric.Block(GetMover().host, first_host);
      cluster_.fabric.Block(GetMover().host, GetMember(kSourceSet, 1).host);
    });
    const std::string seal = (co_await ReadReplica(kSourceSet, 0, gate_key)).value().record.value;
    co_await StoreOnOneReplica(kSourceSet, 0, gate_key, seal);
    cluster_.fabric.Unblock(GetMover().host, first_host);
    co_await Sleep(40ms);
    co_return hooks_.branch_counts["move: delta imported"] == 0;
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kWitnessFollowsChosenSeal, scenario());
}

// Replica 0 alone holds the name, the other two let the directory be removed, and replica 0 is a witness.
TEST_P(MoverRuleTest, UnchosenNameDoesNotAppearInARemovedDirectory) {
  const auto scenario = [&]() -> Task<bool> {
    const std::string value = co_await ReadSettledEntry();
    const Location directory{kRootId, "shot"};
    const Key key = MakeEntryKey(co_await MakeDirectory(directory, 1), "late");
    co_await Sleep(2s);
    const SimulatedHost& destination_host = GetMember(kDestinationSet, 0).host;
    const SimulatedHost& second_host = GetMember(kSourceSet, 1).host;
    co_await MoveUntilBranch(GetSlot(key), "move: claimed",
                             [&] { cluster_.fabric.Block(GetMover().host, destination_host); });
    cluster_.fabric.Block(user_.host, GetMember(kSourceSet, 0).host);
    co_await StoreOnOneReplica(kSourceSet, 0, key, value);
    EXPECT_TRUE(co_await RemoveDirectory(user_.GetSession(), {}, directory));
    hooks_.actions["move: sealed"] = [&] { cluster_.fabric.Block(second_host, GetMover().host); };
    cluster_.fabric.Unblock(GetMover().host, destination_host);
    co_await hooks_.WaitForBranch("move: sealed");
    co_await Sleep(30ms);
    cluster_.fabric.Unblock(second_host, GetMover().host);
    co_await WaitUntilDestinationIsOpen(GetSlot(key));
    co_return !(co_await admin_.reader.Read(key)).value()->value.GetEntry().link;
  };
  ExpectPropertyOnlyWithRule(SafetyRule::kImageRespectsGuards, scenario());
}

}  // namespace
}  // namespace mendfs::simulation_slot_move_rules_test
