// The layout reaches every server and survives restarts, added sets plan their slots, and the administrative
// scans follow moves.
#include "client/layout/layout_register.h"
#include "register/set_registers.h"
#include "simulation/slot_moves.h"
#include "tools/admin/fsck.h"
#include "tools/admin/rebalance_status.h"
#include "tools/admin/remove_set.h"
#include "tools/admin/repair_keys.h"
#include "tools/admin/set_changes.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_layout_test {
namespace {

class SimulatedLayoutTest : public testing::Test, public SparesRun {
 protected:
  // Servers 0 to 5 form two sets, server 6 is a spare, and servers 7 to 12 wait to be added.
  SimulatedLayoutTest() : SparesRun({.set_count = 2, .spare_count = 1, .added_set_count = 2}) {}

  Task<uint64_t> FetchLayoutVersion(size_t server_index) {
    ServerConnection server(session_.cluster, server_index,
                            GetServer(server_index).GetOptions().GetAdvertisedAddress());
    const Result<SlotMapReply> reply = co_await server.Call(GetSlotMapRequest{}, 1s);
    co_return DecodeLayout(reply.value().encoded_layout, session_.cluster.map).value().version;
  }

  Task<> AddJoiningSets() {
    ServerAddition addition;
    for (size_t index = 7; index < 13; ++index)
      addition.servers.push_back({GetServer(index).GetOptions().GetAdvertisedAddress()});
    EXPECT_TRUE(co_await PauseRebalance(session_));
    EXPECT_EQ(co_await AddServers(session_, addition), 7);
  }

  Task<std::vector<size_t>> FetchTargetCounts() {
    std::vector<size_t> counts;
    const RebalanceStatus status = (co_await FetchRebalanceStatus(session_)).value();
    counts.reserve(status.sets.size());
    for (const SetProgress& set : status.sets) counts.push_back(set.target_slot_count);
    co_return counts;
  }

  Session& session_ = client_.GetSession();
};

TEST_F(SimulatedLayoutTest, ServersThatMissTheAnnouncementLearnTheLayoutAndKeepIt) {
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 3; index < 7; ++index) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await PauseRebalance(session_));
    for (size_t index = 3; index < 7; ++index) GetServer(index).Start();
    co_await Sleep(40s);
    for (size_t index = 0; index < 7; ++index) GetServer(index).Crash(CrashType::kPowerLoss);
    for (size_t index = 0; index < 7; ++index) {
      GetServer(index).Start();
      co_await Sleep(500ms);
      EXPECT_EQ(co_await FetchLayoutVersion(index), 2) << index;
      GetServer(index).Crash(CrashType::kProcess);
    }
    for (size_t index = 0; index < 7; ++index) GetServer(index).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, AChangeWithoutAnAnnouncementSpreads) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await PauseRebalance(session_));
    EXPECT_TRUE(co_await session_.proposer.Update(MakeLayoutKey(), [](Proposal& proposal) -> Result<> {
      proposal.Modify().GetOrCreate<EncodedLayout>().bytes = EncodeLayout({.version = 3});
      return {};
    }));
    co_await Sleep(11s);
    for (size_t index = 0; index < 7; ++index) EXPECT_EQ(co_await FetchLayoutVersion(index), 3) << index;
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, SetsThatStartInTurnGetTheirSharesByCapacity) {
  const auto scenario = [&]() -> Task<> {
    co_await AddJoiningSets();
    co_await Sleep(10s);
    EXPECT_THAT(co_await FetchTargetCounts(), testing::ElementsAre(8192, 8192, 0, 0));
    for (size_t index = 7; index < 10; ++index) GetServer(index).Start();
    co_await Sleep(10s);
    EXPECT_THAT(co_await FetchTargetCounts(), testing::ElementsAre(4096, 4096, 4096, 4096));
    GetServer(11).GetOptions().store.capacity_bytes = SimulatedDiskOptions().capacity_bytes / 5;
    for (size_t index = 10; index < 13; ++index) GetServer(index).Start();
    co_await Sleep(10s);
    EXPECT_THAT(co_await FetchTargetCounts(), testing::ElementsAre(5120, 5120, 5120, 1024));
    EXPECT_TRUE(co_await DrainSet(session_, 2));
    EXPECT_TRUE(co_await DrainSet(session_, 3));
    EXPECT_THAT(co_await FetchTargetCounts(), testing::ElementsAre(8192, 8192, 0, 0));
    EXPECT_TRUE(co_await RemoveSet(session_, 3));
    for (size_t index = 10; index < 13; ++index) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(3 * kReplaceAfter);
    EXPECT_EQ((co_await FetchStatus(6)).value().state, ReplicaState::kSpare);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, AJoiningSetWithASilentMemberStoresNoPlan) {
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 7; index < 10; ++index) GetServer(index).Start();
    // A plan without the new set would move slots from set 0 to set 1.
    GetServer(0).GetOptions().store.capacity_bytes = SimulatedDiskOptions().capacity_bytes / 2;
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).Start();
    co_await Sleep(10s);
    GetServer(9).Crash(CrashType::kProcess);
    co_await AddJoiningSets();
    co_await Sleep(10s);
    EXPECT_THAT(co_await FetchTargetCounts(), testing::ElementsAre(8192, 8192, 0, 0));
    GetServer(9).Start();
    co_await Sleep(10s);
    EXPECT_EQ((co_await FetchRebalanceStatus(session_)).value().sets[2].state, SetState::kActive);
    EXPECT_TRUE(co_await ChangeLayout(session_, [](Layout& layout) -> Result<> {
      layout.target_sets.clear();
      layout.SetSetState(3, SetState::kRemoved);
      return {};
    }));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, ASpareWithTheOriginalConfigurationServesAnAddedSet) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await Publish(client_, "frame");
    co_await MoveSlots(session_, {GetSlot(MakeInodeKey(file_id))},
                       co_await AddSimulatedSet(session_, cluster_));
    GetServer(8).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await WaitForState(6, ReplicaState::kVoting));
    EXPECT_TRUE(co_await WaitForHeal(session_));
    GetServer(6).Crash(CrashType::kProcess);
    GetServer(6).Start();
    EXPECT_TRUE(co_await WaitForState(6, ReplicaState::kVoting));
    GetServer(7).Crash(CrashType::kProcess);
    EXPECT_EQ(co_await ReadFile("frame"), 0);
    GetServer(7).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, AServerThatMissedItsReplacementBecomesASpareAfterItsSetIsRemoved) {
  const auto scenario = [&]() -> Task<> {
    const size_t set_index = co_await AddSimulatedSet(session_, cluster_);
    EXPECT_TRUE(co_await WaitForHeal(session_));
    GetServer(8).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await WaitForState(6, ReplicaState::kVoting));
    // Each command starts without the set's epoch and members.
    EXPECT_TRUE(co_await DrainSet(cluster_.AddClient("drain", Role::kAdmin).GetSession(), set_index));
    EXPECT_TRUE(co_await RemoveSet(cluster_.AddClient("remove", Role::kAdmin).GetSession(), set_index));
    for (const size_t index : {6, 7, 9}) GetServer(index).Crash(CrashType::kProcess);
    GetServer(8).Start();
    EXPECT_TRUE(co_await WaitForState(8, ReplicaState::kSpare));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, AScanVisitsEachKeyOnceWhileItsSlotMovesToASetThatIsAlreadyScanned) {
  const auto scenario = [&]() -> Task<> {
    for (int index = 0; index < 20; ++index) co_await MakeFile({kRootId, std::to_string(index)}, "content");
    co_await Sleep(1min);
    std::vector<Slot> slots;
    bool moves_slots = false;
    std::vector<Key> keys;
    const auto visit = [&](const ScanRowPair& pair) -> Task<Result<>> {
      if (GetKind(pair.GetKey()) > KeyKind::kEntry) co_return {};
      keys.push_back(pair.GetKey());
      // Set 0 has returned its only page, and set 1 erases the slots before its turn.
      if (std::exchange(moves_slots, false)) {
        Session& mover = cluster_.AddClient("mover", Role::kAdmin).GetSession();
        co_await SetSlotTargets(mover, slots, 0);
        EXPECT_TRUE(co_await WaitForRebalance(mover));
      }
      co_return {};
    };
    EXPECT_TRUE(co_await ScanAllSets(session_, visit));
    const std::vector<Key> expected_keys = std::exchange(keys, {});
    for (const Key& key : expected_keys) slots.push_back(GetSlot(key));
    moves_slots = true;
    EXPECT_TRUE(co_await ScanAllSets(session_, visit));
    EXPECT_THAT(keys, testing::UnorderedElementsAreArray(expected_keys));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(SimulatedLayoutTest, FsckReportsASlotWithTwoOwners) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await PauseRebalance(session_));
    SetRegisters registers(session_.cluster, 1);
    const auto store_gate = [&](SlotGate gate) -> Task<> {
      EXPECT_TRUE(co_await registers.Update(MakeSlotGateKey(1000), [&](Proposal& proposal) -> Result<> {
        proposal.Modify().content = gate;
        return {};
      }));
    };
    co_await store_gate({.state = GateState::kOwned});
    const FsckReport report = (co_await RunFsck(session_)).value();
    EXPECT_THAT(report.problems,
                testing::ElementsAre(testing::Field(&FsckProblem::description, "2 sets own slot 1000")));
    co_await store_gate({.state = GateState::kMoved});
  };
  ExpectCorrectRun(scenario());
}

TEST(SimulatedAddedSetTest, ANewerReleaseOnAnAddedSetDoesNotFinalizeAnUpgrade) {
  spdlog::set_level(spdlog::level::off);
  Simulation simulation(1);
  SimulatedCluster cluster(simulation,
                           {.added_set_count = 1, .initial_feature_level = 0, .max_feature_level = 1});
  Session& session = cluster.AddClient("operator", Role::kAdmin).GetSession();
  const auto scenario = [&]() -> Task<> {
    for (size_t index = 3; index < 6; ++index) {
      cluster.servers[index].disk.Wipe();
      EXPECT_TRUE(co_await cluster.servers[index].Format(1));
    }
    co_await AddSimulatedSet(session, cluster);
    EXPECT_TRUE(co_await WaitForHeal(session));
    co_await session.scheduler.Sleep(20s);
  };
  ASSERT_TRUE(simulation.Run(scenario(), 1h));
  spdlog::set_level(spdlog::level::info);
  for (const SimulatedServer& server : cluster.servers) EXPECT_EQ(server.GetFeatureLevels(), FeatureLevels());
}

}  // namespace
}  // namespace mendfs::simulation_layout_test
