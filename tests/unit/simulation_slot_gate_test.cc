// What the servers keep right across the move of a slot, and after the rollback of a set that took part.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "base/task_group.h"
#include "client/operations.h"
#include "register/set_registers.h"
#include "rpc/call.h"
#include "simulation/slot_moves.h"
#include "tools/admin/fsck.h"
#include "tools/admin/repair_tree.h"
#include "unit/offline_commands.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_slot_gate_test {
namespace {

// The layout stays on set 0, which takes no part in the moves.
constexpr size_t kSource = 1;
constexpr size_t kDestination = 2;

class GateHooks final : public TestHooks {
 public:
  GateHooks() { test_hooks = this; }
  GateHooks(const GateHooks&) = delete;
  GateHooks& operator=(const GateHooks&) = delete;
  ~GateHooks() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule checked_rule) const override { return checked_rule == rule; }
  void CountBranch(std::string_view name) override {
    if (name == fault_branch && inject_fault) std::exchange(inject_fault, {})();
  }

  std::optional<SafetyRule> rule;
  std::string fault_branch;
  std::function<void()> inject_fault;  // Is called once.
};

class SimulatedGateTest : public testing::Test, public DirectedRun {
 protected:
  explicit SimulatedGateTest(const SimulatedClusterOptions& options = {.set_count = 3})
      : DirectedRun(options) {}

  // Creates a file on the source, and a layout, before `scenario`.
  void Run(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      location_ = FindLocation(kSource);
      file_id_ = co_await MakeFile(location_, "old");
      key_ = MakeInodeKey(file_id_);
      slot_ = GetSlot(key_);
      EXPECT_EQ(slot_ % 3, kSource);
      co_await MoveSlots(session_, {kSlotCount - 1}, kSource);
      co_await Sleep(5s);
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  Location FindLocation(size_t set_index) {
    while (GetSlot(MakeEntryKey(kRootId, std::to_string(name_count_))) % 3 != set_index) ++name_count_;
    return {kRootId, std::to_string(name_count_++)};
  }

  Task<> MoveSlot(size_t set_index = kDestination) { return MoveSlots(session_, {slot_}, set_index); }
  // It has the initial slot map.
  Session& AddOutdatedClient(Role role = Role::kClient) {
    return cluster_.AddClient("outdated", role).GetSession();
  }

  Task<std::string> ReadFile(Session& session) const {
    const Result<Buffer> bytes = co_await Read(session, file_id_, 0, 100);
    co_return bytes ? std::string(bytes->GetView()) : "error";
  }
  Task<> OverwriteFile(Session& session) const {
    EXPECT_TRUE(co_await Write(session, {}, file_id_, 0, Buffer::Copy("new")));
  }

  template <typename RequestType>
  static Task<Status> SendRequest(Session& session, size_t set_index, RequestType request,
                                  RequestFlags flags = {}) {
    const auto reply =
        co_await CallReplica(session.cluster.GetSet(set_index), 0, std::move(request), kNoDeadline,
                             /*needs_responsive=*/false, flags);
    co_return reply ? Status::kOk : reply.error();
  }

  Task<> WriteGate(size_t set_index, SlotGate gate) {
    SetRegisters registers(session_.cluster, set_index);
    EXPECT_TRUE(co_await registers.Update(MakeSlotGateKey(slot_), [&](Proposal& proposal) -> Result<> {
      proposal.Modify().content = gate;
      return {};
    }));
  }

  // The holder has the file open and unlinked, and notices nothing until it is thawed.
  Task<> OpenUnlinkAndFreeze() {
    handle_ = holder_.GetSession().KeepOpen(file_id_);
    co_await Sleep(2s);
    EXPECT_TRUE(co_await Unlink(session_, {}, location_));
    co_await Sleep(1s);
    holder_.host.SetFrozen(true);
  }

  std::array<SimulatedServer*, kReplicaCount> GetServers(size_t set_index) {
    return {&GetServer(3 * set_index), &GetServer(3 * set_index + 1), &GetServer(3 * set_index + 2)};
  }

  Task<> BackUpSet(size_t set_index) {
    for (SimulatedServer* server : GetServers(set_index)) co_await server->ShutDown();
    for (SimulatedServer* server : GetServers(set_index)) {
      backups_.push_back(server->disk.TakeSnapshot());
      server->Start();
    }
    EXPECT_TRUE(co_await WaitForHeal(session_));
  }

  Task<> RestoreSet(size_t set_index) {
    for (SimulatedServer* server : GetServers(set_index)) {
      server->host.SetFrozen(false);
      server->Crash(CrashType::kPowerLoss);
    }
    for (size_t index = 0; index < kReplicaCount; ++index) {
      SimulatedServer& server = *GetServers(set_index)[index];
      server.disk.RestoreSnapshot(backups_[index], SimulatedDisk::RestoreMode::kFileCopy);
      co_await AdoptStore(server);
    }
    for (SimulatedServer* server : GetServers(set_index)) server->Start();
    co_await Sleep(15s);
  }

  GateHooks hooks_;
  Session& session_ = client_.GetSession();
  SimulatedClient& holder_ = cluster_.AddClient("holder");
  std::shared_ptr<void> handle_;
  int name_count_ = 0;
  Location location_;
  FileId file_id_ = 0;
  Key key_;
  Slot slot_ = 0;
  std::vector<SimulatedDisk::Image> backups_;
};

TEST_F(SimulatedGateTest, ClientKeyNeitherPassesNorChangesAGate) {
  const auto scenario = [&]() -> Task<> {
    Session& session = AddOutdatedClient();
    const ReadRequest read{.key = key_};
    EXPECT_EQ(co_await SendRequest(session, kSource, read, {.is_replication = true}), Status::kForbidden);
    EXPECT_EQ(co_await SendRequest(session, kSource, read, {.import_move_id = 1}), Status::kForbidden);
    EXPECT_EQ(co_await SendRequest(session, kSource, StartTrackerRequest{slot_, 1}), Status::kForbidden);
    for (const Key& key : {MakeSlotGateKey(0), MakeLayoutKey()}) {
      EXPECT_EQ(co_await SendRequest(session, 0, ReadRequest{.key = key}), Status::kOk);
      EXPECT_EQ(co_await SendRequest(session, 0, ReadRequest{.key = key, .ballot = Ballot()}),
                Status::kForbidden);
      EXPECT_EQ(co_await SendRequest(session, 0, AcceptRequest{.key = key}), Status::kForbidden);
    }
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, InvalidRequestsOfAMoverAreRefused) {
  const auto scenario = [&]() -> Task<> {
    const auto expect_malformed = [&](auto request) -> Task<> {
      EXPECT_EQ(co_await SendRequest(session_, kSource, request), Status::kMalformed)
          << typeid(request).name();
    };
    co_await expect_malformed(StartTrackerRequest{kSlotCount, 1});
    co_await expect_malformed(PollTrackerRequest{kSlotCount});
    co_await expect_malformed(SetLeaseDeadlineRequest{slot_, 1, -1, 0});
    co_await expect_malformed(SetLeaseDeadlineRequest{slot_, 1, 0, INT64_MAX});
    co_await expect_malformed(ImportSlotStateRequest{slot_, 1, {{key_}}});
    co_await expect_malformed(ImportSlotStateRequest{slot_, 1, {}, {{}}});
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, SealParksARequestUntilItIsAborted) {
  const auto scenario = [&]() -> Task<> {
    co_await WriteGate(kSource, {.state = GateState::kSealed,
                                 .move_id = 1,
                                 .seal_id = 1,
                                 .other_set_index = kDestination,
                                 .seal_timeout_nanoseconds = Duration(100ms).count()});
    const TimePoint start_time = client_.host.GetTime();
    co_await OverwriteFile(session_);
    EXPECT_THAT(client_.host.GetTime() - start_time, testing::AllOf(testing::Gt(90ms), testing::Lt(150ms)));
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, MoveRedirectsTheWaitersOfALock) {
  const auto scenario = [&]() -> Task<> {
    const LockRequest lock{.key = key_, .owner = 1, .extra_duration_nanoseconds = Duration(5s).count()};
    EXPECT_EQ(co_await SendRequest(session_, kSource, lock), Status::kOk);
    const TimePoint start_time = client_.host.GetTime();
    TaskGroup move(client_.host);
    move.Spawn(MoveSlot());
    EXPECT_EQ(
        co_await SendRequest(session_, kSource, LockRequest{.key = key_, .owner = 2, .is_long_poll = true}),
        Status::kWrongSet);
    EXPECT_LT(client_.host.GetTime() - start_time, 4s);
    EXPECT_EQ(session_.cluster.GetSetIndexOfSlot(slot_), kDestination);
    co_await move.WaitForAll();
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, SlotIsServedAfterItsArrivalIsLost) {
  const auto scenario = [&]() -> Task<> {
    co_await BackUpSet(kDestination);
    co_await MoveSlot();
    EXPECT_TRUE(co_await WaitForMoves(session_));
    co_await RestoreSet(kDestination);
    Session& session = AddOutdatedClient();
    EXPECT_TRUE(HasErrorCode(co_await LookUp(session, {}, location_), ENOENT));
    EXPECT_EQ(session.cluster.GetSetIndexOfSlot(slot_), kDestination);
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, BackupFromBeforeTheFirstLayoutServesNoSlotUntilTheOtherSetsAnswer) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    file_id_ = co_await MakeFile(FindLocation(kSource), "old");
    slot_ = GetSlot(MakeInodeKey(file_id_));
    EXPECT_EQ(slot_ % 3, kSource);
    co_await BackUpSet(kSource);
    co_await MoveSlot();
    co_await OverwriteFile(session_);
    EXPECT_TRUE(co_await WaitForMoves(session_));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    co_await RestoreSet(kSource);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "error");
    for (SimulatedServer& server : cluster_.servers) server.Start();
    co_await Sleep(15s);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "new");
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(SimulatedGateTest, SourceTakesBackAnUnreleasedSlotWhoseArrivalIsLost) {
  const auto scenario = [&]() -> Task<> {
    co_await BackUpSet(kDestination);
    // The release needs three copies.
    hooks_.fault_branch = "move: opened";
    hooks_.inject_fault = [&] { GetServers(kDestination)[0]->host.SetFrozen(true); };
    co_await MoveSlot();
    co_await Sleep(5s);
    co_await RestoreSet(kDestination);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "old");
    EXPECT_EQ((co_await ReadSlotGate(session_, kSource, slot_)).value().state, GateState::kOwned);
    EXPECT_EQ(co_await ReadFile(session_), "old");
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, MovesResumeAfterTheRecoveryFromAStaleSurvivor) {
  const auto scenario = [&]() -> Task<> {
    const Location second_location = FindLocation(kDestination);
    const FileId second_id = co_await MakeFile(second_location, "second");
    co_await BackUpSet(kSource);
    co_await MoveSlot();
    co_await MoveSlots(session_, {GetSlot(MakeInodeKey(second_id))}, kSource);
    co_await OverwriteFile(session_);
    EXPECT_TRUE(co_await WaitForMoves(session_));
    for (SimulatedServer* server : GetServers(kSource)) {
      server->Crash(CrashType::kPowerLoss);
      server->disk.Wipe();
    }
    SimulatedServer& survivor = *GetServers(kSource)[0];
    survivor.disk.RestoreSnapshot(backups_[0], SimulatedDisk::RestoreMode::kFileCopy);
    co_await AdoptStore(survivor);
    EXPECT_TRUE(co_await survivor.RecoverSet());
    for (SimulatedServer* server : GetServers(kSource)) server->Start();
    Session& session = AddOutdatedClient(Role::kAdmin);
    EXPECT_TRUE(co_await WaitForHeal(session));
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "new");
    EXPECT_TRUE(HasErrorCode(co_await LookUp(session, {}, second_location), ENOENT));
    EXPECT_TRUE(
        co_await RepairTree(session, {.report_problem = [](const std::string&, std::string_view) {}}));
    EXPECT_TRUE(co_await Create(session, {}, second_location, {.mode = S_IFREG | 0644}));
    co_await MoveSlots(session, {slot_}, kSource);
    EXPECT_TRUE(co_await WaitForMoves(session));
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "new");
    EXPECT_EQ((co_await CheckConsistency(session)).value().problem_count, 0);
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, SlotsMoveAfterTheRollbackOfTheLayoutRegister) {
  const auto scenario = [&]() -> Task<> {
    co_await BackUpSet(0);
    co_await MoveSlot();
    EXPECT_TRUE(co_await WaitForMoves(session_));
    co_await RestoreSet(0);
    Session& session = AddOutdatedClient(Role::kAdmin);
    EXPECT_TRUE(
        co_await RepairTree(session, {.report_problem = [](const std::string&, std::string_view) {}}));
    EXPECT_TRUE(co_await WaitForMoves(session));
    EXPECT_EQ((co_await ReadSlotGate(session, kDestination, slot_)).value().state, GateState::kOwned);
    co_await MoveSlots(session, {slot_}, kSource);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "old");
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, AdoptionDoesNotEndTheGracePeriodOfOpenFiles) {
  const auto scenario = [&]() -> Task<> {
    co_await OpenUnlinkAndFreeze();
    co_await MoveSlot();
    co_await BackUpSet(kDestination);
    co_await RestoreSet(kDestination);
    Session& session = AddOutdatedClient(Role::kAdmin);
    EXPECT_TRUE((co_await ReadSlotGate(session, kDestination, slot_)).value().keeps_orphans);
    holder_.host.SetFrozen(false);
    EXPECT_TRUE(co_await WaitForMoves(session));
    EXPECT_EQ(co_await ReadFile(holder_.GetSession()), "old");
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, RestoredSetServesOnlyAfterAllOtherSetsHaveAnswered) {
  const auto scenario = [&]() -> Task<> {
    co_await BackUpSet(kSource);
    for (SimulatedServer* server : GetServers(kDestination)) server->Crash(CrashType::kProcess);
    co_await RestoreSet(kSource);
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), kSource, ReadRequest{.key = key_}), Status::kBusy);
    for (SimulatedServer* server : GetServers(kDestination)) server->Start();
    co_await Sleep(10s);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "old");
  };
  Run(scenario());
}

TEST_F(SimulatedGateTest, EmptyServersConfirmNoSlotMap) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    file_id_ = co_await MakeFile(FindLocation(kSource), "old");
    slot_ = GetSlot(MakeInodeKey(file_id_));
    co_await BackUpSet(kSource);
    co_await MoveSlot();
    co_await OverwriteFile(session_);
    EXPECT_TRUE(co_await WaitForMoves(session_));
    for (SimulatedServer& server : cluster_.servers) server.Crash(CrashType::kPowerLoss);
    for (const size_t set_index : {size_t{0}, kDestination}) {
      for (SimulatedServer* server : {GetServers(set_index)[1], GetServers(set_index)[2]}) {
        server->disk.Wipe();
        server->Start();
      }
    }
    co_await RestoreSet(kSource);
    const ReadRequest read{.key = MakeInodeKey(file_id_)};
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), kSource, read), Status::kBusy);
    // These sets still have no quorum, but all of their servers answer.
    GetServers(0)[0]->Start();
    GetServers(kDestination)[0]->Start();
    co_await Sleep(15s);
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), kSource, read), Status::kWrongSet);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

class SimulatedRestoredGrowthTest : public SimulatedGateTest {
 protected:
  SimulatedRestoredGrowthTest() : SimulatedGateTest({.set_count = 1, .added_set_count = 1}) {}

  Task<> RepairSet() {
    EXPECT_TRUE(co_await RepairTree(AddOutdatedClient(Role::kAdmin),
                                    {.report_problem = [](const std::string&, std::string_view) {}}));
  }

  // Leaves the added set stopped.
  Task<> RestoreAndRepairAfterMove() {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    file_id_ = co_await MakeFile({kRootId, "file"}, "old");
    slot_ = GetSlot(MakeInodeKey(file_id_));
    co_await BackUpSet(0);
    co_await MoveSlot(co_await AddSimulatedSet(session_, cluster_));
    co_await OverwriteFile(session_);
    EXPECT_TRUE(co_await WaitForMoves(session_));
    for (SimulatedServer* server : GetServers(1)) server->Crash(CrashType::kPowerLoss);
    co_await RestoreSet(0);
    co_await RepairSet();
  }

  Task<> StartAddedSetAndExpectOneOwner() {
    for (SimulatedServer* server : GetServers(1)) server->Start();
    co_await Sleep(1min);
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), 0, ReadRequest{.key = MakeInodeKey(file_id_)}),
              Status::kWrongSet);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "new");
  }
};

TEST_F(SimulatedRestoredGrowthTest, SetThatIsRepairedBeforeTheLayoutArrivesClosesItsMovedSlot) {
  const auto scenario = [&]() -> Task<> {
    co_await RestoreAndRepairAfterMove();
    co_await StartAddedSetAndExpectOneOwner();
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(SimulatedRestoredGrowthTest, FailedClaimsDoNotHideAMissedDeparture) {
  const auto scenario = [&]() -> Task<> {
    co_await RestoreAndRepairAfterMove();
    // The gate after five calls of ClaimSlot that the slot's owner has refused.
    SetRegisters registers(AddOutdatedClient(Role::kAdmin).cluster, 0);
    EXPECT_TRUE(co_await registers.Update(MakeSlotGateKey(slot_), [](Proposal& proposal) -> Result<> {
      proposal.Modify().content = SlotGate{.move_id = 5, .other_set_index = 1};
      return {};
    }));
    co_await StartAddedSetAndExpectOneOwner();
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(SimulatedRestoredGrowthTest, RepairedSetRefusesAMovedSlotOnceItHasTheLayout) {
  const auto scenario = [&]() -> Task<> {
    co_await RestoreAndRepairAfterMove();
    for (SimulatedServer* server : GetServers(1)) server->Start();
    Session& session = AddOutdatedClient();
    while (true) {
      const auto map = co_await CallReplica(session.cluster.GetSet(0), 0, GetSlotMapRequest{});
      if (map && !map->encoded_layout.empty()) break;
      co_await Sleep(10ms);
    }
    const Status status = co_await SendRequest(session, 0, ReadRequest{.key = MakeInodeKey(file_id_)});
    EXPECT_NE(status, Status::kOk);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(SimulatedRestoredGrowthTest, LaggingReplicaOfAnAdoptedSetStartsNoGateRecovery) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(session_));
    file_id_ = co_await MakeFile({kRootId, "file"}, "old");
    slot_ = GetSlot(MakeInodeKey(file_id_));
    co_await BackUpSet(0);
    co_await RestoreSet(0);
    co_await RepairSet();
    Session& session = AddOutdatedClient(Role::kAdmin);
    const size_t set_index = co_await AddSimulatedSet(session, cluster_);
    hooks_.fault_branch = "move: delta imported";
    hooks_.inject_fault = [&] {
      cluster_.fabric.Block(GetServer(0).host, GetServer(2).host);
      cluster_.fabric.Block(GetServer(1).host, GetServer(2).host);
      hooks_.fault_branch = "rolled-back gate found";
      hooks_.inject_fault = [] { ADD_FAILURE() << "a server has started a gate recovery"; };
    };
    co_await MoveSlots(session, {slot_}, set_index);
    co_await Sleep(1min);
    const Outcome<SlotMapReply> map = co_await CallReplica(session.cluster.GetSet(0), 2, GetSlotMapRequest{});
    EXPECT_THAT(map.value().locations, testing::Contains(session.cluster.GetSlotMap().GetLocation(slot_)));
    cluster_.fabric.Unblock(GetServer(0).host, GetServer(2).host);
    cluster_.fabric.Unblock(GetServer(1).host, GetServer(2).host);
    EXPECT_TRUE(co_await WaitForMoves(session));
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "old");
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
}

// The parameter disables the rule of the test.
class SimulatedGateRuleTest : public SimulatedGateTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns whether the rule applies.
  bool SelectRule(SafetyRule rule) {
    if (GetParam()) hooks_.rule = rule;
    return !GetParam();
  }
};

INSTANTIATE_TEST_SUITE_P(IsDisabled, SimulatedGateRuleTest, testing::Bool());

TEST_P(SimulatedGateRuleTest, OutdatedClientReadsAtTheDestination) {
  const auto scenario = [&]() -> Task<> {
    co_await MoveSlot();
    co_await OverwriteFile(session_);
    const bool has_rule = SelectRule(SafetyRule::kGateRefusesReads);
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), has_rule ? "new" : "old");
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, SourceRefusesAnAcceptAfterTheMove) {
  const bool has_rule = SelectRule(SafetyRule::kGateRefusesAccepts);
  const auto scenario = [&]() -> Task<> {
    co_await MoveSlot();
    EXPECT_TRUE(co_await WaitForMoves(session_));
    const Version version{{0, session_.cluster.clock.Tick(), 1}, 1};
    const AcceptRequest request{.key = key_, .record = {version, Encode(Value{Inode{.mode = S_IFREG}})}};
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), kSource, request),
              has_rule ? Status::kWrongSet : Status::kOk);
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, RebuiltReplicaRedirects) {
  const auto scenario = [&]() -> Task<> {
    co_await MoveSlot();
    EXPECT_TRUE(co_await WaitForMoves(session_));
    // Otherwise heal may bring the gate, because its last change is still pending.
    EXPECT_TRUE(co_await WaitForHeal(session_));
    const bool has_rule = SelectRule(SafetyRule::kLearnerCopiesGate);
    SimulatedServer& server = *GetServers(kSource)[0];
    server.Crash(CrashType::kProcess);
    server.disk.Wipe();
    server.Start();
    co_await Sleep(20s);
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), kSource, ReadRequest{.key = key_}),
              has_rule ? Status::kWrongSet : Status::kOk);
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, DestinationKeepsTheOpenFileOfAFrozenClient) {
  const bool has_rule = SelectRule(SafetyRule::kOrphansHaveGracePeriod);
  const auto scenario = [&]() -> Task<> {
    co_await OpenUnlinkAndFreeze();
    co_await MoveSlot();
    co_await Sleep(1min);
    holder_.host.SetFrozen(false);
    EXPECT_EQ(co_await ReadFile(holder_.GetSession()), has_rule ? "old" : "error");
    EXPECT_TRUE(co_await WaitForMoves(session_));
    co_await Sleep(1min);
    EXPECT_EQ(co_await ReadFile(holder_.GetSession()), has_rule ? "old" : "error");
    handle_.reset();
    co_await Sleep(1min);
    EXPECT_EQ(co_await ReadFile(session_), "error");
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, ImportingSetDeletesNoOpenFile) {
  const bool has_rule = SelectRule(SafetyRule::kCollectorNeedsOwnedGate);
  const auto scenario = [&]() -> Task<> {
    co_await OpenUnlinkAndFreeze();
    hooks_.fault_branch = "move: copied";
    hooks_.inject_fault = [&] { GetServers(kSource)[2]->host.SetFrozen(true); };
    co_await SetSlotTargets(session_, {slot_}, kDestination);
    co_await Sleep(1min);
    EXPECT_EQ((co_await ReadSlotGate(session_, kDestination, slot_)).value().state, GateState::kImporting);
    EXPECT_EQ(co_await ReadFile(session_), has_rule ? "old" : "error");
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, DelayedCollectorDeletesNothingAtTheDestination) {
  const bool has_rule = SelectRule(SafetyRule::kCollectorIgnoresRedirect);
  const auto scenario = [&]() -> Task<> {
    // Between its decision and the deletion, the collector of this file asks set 0 whether it awaits
    // `repair`.
    EXPECT_TRUE(co_await session_.proposer.Update(key_, [](Proposal& proposal) -> Result<> {
      proposal.Modify().GetOrCreate<Inode>().recovered_name_slot = 0;
      return {};
    }));
    EXPECT_TRUE(co_await Unlink(session_, {}, location_));
    hooks_.fault_branch = "move: claimed";
    hooks_.inject_fault = [&] { GetServers(kSource)[2]->host.SetFrozen(true); };
    co_await Sleep(9500ms);
    co_await SetSlotTargets(session_, {slot_}, kDestination);
    for (SimulatedServer* server : GetServers(0)) server->host.SetFrozen(true);
    while (hooks_.inject_fault) co_await Sleep(1ms);
    bool has_decided = false;
    hooks_.fault_branch = "collector asks the set of a revived name";
    hooks_.inject_fault = [&] { has_decided = true; };
    while (!has_decided) co_await Sleep(1ms);
    GetServers(kSource)[2]->host.SetFrozen(false);
    while ((co_await ReadSlotGate(session_, kDestination, slot_)).value().state != GateState::kOwned)
      co_await Sleep(10ms);
    handle_ = holder_.GetSession().KeepOpen(file_id_);
    for (SimulatedServer* server : GetServers(0)) server->host.SetFrozen(false);
    co_await Sleep(30s);
    EXPECT_EQ(co_await ReadFile(holder_.GetSession()), has_rule ? "old" : "error");
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, ReplacedFileHasNoLinkAfterAMove) {
  const bool has_rule = SelectRule(SafetyRule::kUnlinksFollowSlot);
  const auto scenario = [&]() -> Task<> {
    Session& publisher = holder_.GetSession();
    const Location frame = FindLocation(0);
    const Location temporary = FindLocation(0);
    EXPECT_TRUE(co_await Rename(publisher, {}, location_, frame, RenameMode::kReplace));
    EXPECT_TRUE(co_await Create(publisher, {}, temporary, {.mode = S_IFREG | 0644}));
    co_await Sleep(3s);
    EXPECT_TRUE(co_await Rename(publisher, {}, temporary, frame, RenameMode::kReplace));
    holder_.Restart(CrashType::kPowerLoss);
    co_await MoveSlot();
    EXPECT_EQ((co_await GetAttributes(AddOutdatedClient(), file_id_)).value().link_count, has_rule ? 0 : 1);
    co_await Sleep(1min);
    for (const size_t set_index : {kSource, kDestination}) {
      const auto unlinks =
          co_await CallReplica(session_.cluster.GetSet(set_index), 0, ListAnnouncedUnlinksRequest{});
      EXPECT_TRUE(unlinks.value().empty());
    }
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, StampOfARemovedNameSurvivesAMoveThereAndBack) {
  const bool has_rule = SelectRule(SafetyRule::kShardChangesFollowSlot);
  const auto scenario = [&]() -> Task<> {
    const Key guard_key = GetGuardKey(MakeEntryKey(kRootId, location_.name));
    const auto read_latest_clock = [&](size_t set_index) -> Task<Clock> {
      const auto shards =
          co_await CallReplica(session_.cluster.GetSet(set_index), 0, ReadShardsRequest{{guard_key}});
      co_return shards.value().front().recent.GetLatestClock();
    };
    EXPECT_TRUE(co_await Unlink(session_, {}, location_));
    co_await Sleep(2min);
    const Clock clock = co_await read_latest_clock(kSource);
    const WallTime time = (co_await GetAttributes(AddOutdatedClient(), kRootId)).value().modification_time;
    for (const size_t set_index : {kDestination, kSource}) {
      co_await MoveSlot(set_index);
      EXPECT_TRUE(co_await WaitForMoves(session_));
      EXPECT_EQ(co_await read_latest_clock(set_index) == clock, has_rule);
      EXPECT_EQ((co_await GetAttributes(AddOutdatedClient(), kRootId)).value().modification_time, time);
    }
  };
  Run(scenario());
}

TEST_P(SimulatedGateRuleTest, RestoredSourceDoesNotServeItsFormerSlot) {
  const bool has_rule = SelectRule(SafetyRule::kRecoveredSetChecksGates);
  const auto scenario = [&]() -> Task<> {
    co_await BackUpSet(kSource);
    co_await MoveSlot();
    co_await OverwriteFile(session_);
    EXPECT_TRUE(co_await WaitForMoves(session_));
    co_await RestoreSet(kSource);
    EXPECT_EQ(co_await SendRequest(AddOutdatedClient(), kSource, ReadRequest{.key = key_}),
              has_rule ? Status::kWrongSet : Status::kOk);
    if (!has_rule) co_return;
    EXPECT_EQ(co_await ReadFile(AddOutdatedClient()), "new");
    EXPECT_TRUE(co_await WaitForMoves(AddOutdatedClient(Role::kAdmin)));
  };
  Run(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_slot_gate_test
