// One replica behind the gate of a slot: admission, imports, the tracker, the witness and lease deadlines.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "server/replica/acceptor.h"
#include "server/replica/move_requests.h"
#include "unit/disabled_rule.h"
#include "unit/storage_fixture.h"

namespace mendfs::replica_slot_gate_test {
namespace {

using enum GateState;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr FileId kFileId = kRootId + (FileId{1} << 17U);
constexpr Slot kSlot = kFileId % kSlotCount;
constexpr MoveId kMoveId = 5;
constexpr uint64_t kSealId = 77;
constexpr LeaseTable::HolderId kHolder = 1;
constexpr RequestFlags kImport{.import_move_id = kMoveId};
const ReplicaMask kAllReplicas = ReplicaMask().set();

Value MakeFileValue(uint64_t size) {
  return {Inode{.mode = S_IFREG | 0644, .size = size, .link_ids = {{1, 1}}}};
}

// The replica belongs to set 0 of 2, which initially owns the even slots.
class SlotGateTest : public testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  struct Process {
    Process(Scheduler& host, Store& store)
        : replica{host,
                  store,
                  {.history_lifetime = 0s},
                  Identity(host, store, {}, {.set_count = 2, .is_learner = false, .member_id = 0}, "s0:1",
                           [](const Error&) {})} {
      replica.identity.StartVoting();
      for (const uint32_t peer_index : {1, 2})
        replica.identity.ObserveHeader({.member_index = peer_index, .state = ReplicaState::kVoting});
      replica.gates.AddListener([this](Slot slot) { EndOutdatedMove(replica, slot); });
    }

    Replica replica;
    LeaseTable leases{replica.scheduler, 1s, [](LeaseTable::HolderId, const Key&) {}};
    PageLeaseTable page_leases{replica, [](LeaseTable::HolderId, const Key&) {}};
    Acceptor acceptor{replica, leases, page_leases};
  };

  void SetUp() override { Restart(); }

  void Restart() {
    if (process) Sync();
    process.reset();
    ASSERT_EQ(Reopen(), 0);
    process.emplace(host, *store);
  }

  Replica& GetReplica() { return process->replica; }
  Version MakeVersion() {
    last_clock = std::max(last_clock + 1, GetReplica().identity.GetClock().Tick());
    return {{.clock = last_clock}, 1};
  }

  void LearnValue(const Key& key, const Value& value) {
    GetReplica().records.StoreLearned(key, {MakeVersion(), Encode(value)}, value, kAllReplicas);
  }
  void LearnGate(GateState state, Slot slot = kSlot) {
    LearnValue(MakeSlotGateKey(slot),
               {SlotGate{.state = state, .move_id = kMoveId, .seal_id = kSealId, .other_set_index = 1}});
  }

  Task<Status> SendAccept(AcceptRequest request, RequestFlags flags = {}) {
    const Outcome<AcceptReply> reply =
        co_await process->acceptor.Accept(request, Role::kAdmin, kHolder, flags);
    co_return reply ? Status::kOk : reply.error();
  }
  Status AcceptValue(const Key& key, const Value& value, RequestFlags flags = {}) {
    return Run(SendAccept({.key = key, .record = {MakeVersion(), Encode(value)}}, flags));
  }
  ReadReply ReadKey(const Key& key) {
    return Run(process->acceptor.Read({.key = key, .lease_condition = LeaseCondition::kIfIdle}, kHolder))
        .value();
  }

  // Returns once the file has been idle for long enough to be leased.
  void CreateLeasableFile() {
    LearnValue(file_key, MakeFileValue(1));
    Sleep(1s);
  }

  TrackerId StartTracker() { return HandleStartTracker(GetReplica(), {kSlot, kMoveId}).value(); }
  PollTrackerReply Poll(TrackerId tracker_id, uint64_t sequence = 0) {
    return Run(HandlePollTracker(GetReplica(), process->page_leases, {kSlot, tracker_id, sequence, kSealId}))
        .value();
  }

  DisabledRule hooks;
  const Key file_key = MakeInodeKey(kFileId);
  Clock last_clock = 0;
  std::optional<Process> process;
};

TEST_F(SlotGateTest, ReturningSlotMarksItsShardsForPublicationAgain) {
  const Key entry_key = MakeEntryKey(kFileId, "frame");
  const Key guard_key = GetGuardKey(entry_key);
  const Value entry{Entry{.link = Link{kFileId + 1, {1, 1}, S_IFREG}, .change_time = 1, .change_clock = 1}};
  const auto is_marked = [&] { return store->Get(Table::kChangedShards, guard_key).has_value(); };
  LearnValue(guard_key, {Guard{}});
  LearnValue(entry_key, entry);
  ASSERT_TRUE(is_marked());
  // The publisher drops the marks of a slot that has left.
  LearnGate(kMoved, GetSlot(entry_key));
  ChangedShards& marks = GetReplica().records.GetChangedShards();
  marks.StartPublication(guard_key);
  marks.FinishPublication(guard_key);
  ASSERT_FALSE(is_marked());
  LearnGate(kImporting, GetSlot(entry_key));
  LearnValue(entry_key, entry);
  EXPECT_TRUE(is_marked());
  EXPECT_EQ(GetReplica().records.LoadShard(guard_key).recent.changes.size(), 1);
}

TEST_F(SlotGateTest, EachStateAdmitsItsRequests) {
  const SlotGates& gates = GetReplica().gates;
  EXPECT_EQ(gates.CheckSlot(kSlot, {}), Status::kOk);
  EXPECT_EQ(gates.CheckSlot(kSlot + 1, {}), Status::kWrongSet);
  EXPECT_EQ(gates.CheckSlot(kSlot + 1, kImport), Status::kStaleMove);
  const std::vector<std::tuple<GateState, Status, Status>> rows = {
      {kOwned, Status::kOk, Status::kStaleMove},        {kSealed, Status::kPending, Status::kStaleMove},
      {kAborted, Status::kPending, Status::kStaleMove}, {kCommitted, Status::kPending, Status::kStaleMove},
      {kMoved, Status::kWrongSet, Status::kOk},         {kImporting, Status::kPending, Status::kOk}};
  for (const auto& [state, ordinary_status, import_status] : rows) {
    SCOPED_TRACE(static_cast<int>(state));
    LearnGate(state);
    EXPECT_EQ(gates.CheckKey(file_key, {}), ordinary_status);
    EXPECT_EQ(gates.CheckKey(file_key, kImport), import_status);
    EXPECT_EQ(gates.CheckKey(file_key, {.import_move_id = kMoveId - 1}), Status::kStaleMove);
    EXPECT_EQ(gates.CheckKey(file_key, {.is_replication = true}), Status::kOk);
    EXPECT_EQ(gates.CheckKey(MakeSlotGateKey(kSlot), {}), Status::kOk);
  }
}

TEST_F(SlotGateTest, GatesSurviveARestart) {
  LearnGate(kMoved);
  LearnGate(kOwned, kSlotCount - 1);
  Restart();
  EXPECT_EQ(GetReplica().gates.FindLocation(kSlot), (SlotLocation{kSlot, 1, kMoveId}));
  EXPECT_TRUE(GetReplica().gates.IsOwned(kSlotCount - 1));
  EXPECT_EQ(GetReplica().gates.GetStored().size(), 2);
}

TEST_F(SlotGateTest, LostGateAdmitsNoOrdinaryRequest) {
  const LostKey lost{MakeSlotGateKey(kSlot)};
  GetReplica().lost_keys.Add({&lost, 1});
  EXPECT_EQ(GetReplica().gates.CheckKey(file_key, {}), Status::kBusy);
}

TEST_F(SlotGateTest, GateCannotBeDeletedOrLeased) {
  LearnGate(kOwned);
  EXPECT_EQ(Run(SendAccept({.key = MakeSlotGateKey(kSlot),
                            .record = {MakeVersion(), Encode(Value())},
                            .predecessor = Version()})),
            Status::kMalformed);
  Sleep(1s);
  EXPECT_EQ(ReadKey(MakeSlotGateKey(kSlot)).lease_nanoseconds, 0);
}

// The parameter disables the rule of the test.
class SlotGateRuleTest : public SlotGateTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns whether the rule applies.
  bool SelectRule(SafetyRule rule) {
    if (GetParam()) hooks.rule = rule;
    return !GetParam();
  }
};

INSTANTIATE_TEST_SUITE_P(IsDisabled, SlotGateRuleTest, testing::Bool());

TEST_P(SlotGateRuleTest, AcceptThatHasWaitedForALeaseMeetsTheSeal) {
  const bool has_rule = SelectRule(SafetyRule::kGateIsCheckedAfterWait);
  CreateLeasableFile();
  ASSERT_GT(ReadKey(file_key).lease_nanoseconds, 0);
  const auto seal_later = [&]() -> Task<> {
    co_await host.Sleep(100ms);
    LearnGate(kSealed);
  };
  TaskScope tasks;
  tasks.Spawn(seal_later());
  EXPECT_EQ(AcceptValue(file_key, MakeFileValue(2)), has_rule ? Status::kWrongSet : Status::kOk);
  EXPECT_EQ(GetReplica().records.LoadRecord(file_key).value, Encode(MakeFileValue(has_rule ? 1 : 2)));
}

TEST_P(SlotGateRuleTest, ImportOfAnEarlierMoveIsRefused) {
  const bool has_rule = SelectRule(SafetyRule::kImportChecksMoveId);
  LearnGate(kImporting);
  EXPECT_EQ(AcceptValue(file_key, MakeFileValue(2), kImport), Status::kOk);
  EXPECT_EQ(AcceptValue(file_key, MakeFileValue(1), {.import_move_id = kMoveId - 1}) != Status::kOk,
            has_rule);
  EXPECT_EQ(GetReplica().records.LoadRecord(file_key).value, Encode(MakeFileValue(has_rule ? 2 : 1)));
}

TEST_P(SlotGateRuleTest, AbsentKeyKeepsTheHistoryOfItsEarlierSet) {
  const bool has_rule = SelectRule(SafetyRule::kGateCarriesHorizon);
  // A creator's accept without a prepare, which the earlier set would have refused after the file's deletion.
  const Version creation_version = MakeVersion();
  const Clock horizon = MakeVersion().ballot.clock;
  LearnValue(MakeSlotGateKey(kSlot), {SlotGate{.move_id = kMoveId, .horizon = horizon}});
  EXPECT_EQ(ReadKey(file_key).horizon, has_rule ? horizon : 0);
  EXPECT_EQ(Run(SendAccept({.key = file_key,
                            .record = {creation_version, Encode(MakeFileValue(1))},
                            .predecessor = Version()})),
            has_rule ? Status::kPreempted : Status::kOk);
  EXPECT_EQ(AcceptValue(file_key, MakeFileValue(2)), Status::kOk);
}

TEST_P(SlotGateRuleTest, WitnessNeedsTheRequestedSeal) {
  const bool has_rule = SelectRule(SafetyRule::kWitnessIsSealed);
  const TrackerId tracker_id = StartTracker();
  // This replica would still accept a change after its reply.
  EXPECT_EQ(Poll(tracker_id).is_witness, !has_rule);
  LearnValue(MakeSlotGateKey(kSlot),
             {SlotGate{.state = kSealed, .move_id = kMoveId, .seal_id = kSealId + 1}});
  EXPECT_EQ(Poll(tracker_id).is_witness, !has_rule);
  LearnGate(kSealed);
  EXPECT_TRUE(Poll(tracker_id).is_witness);
}

TEST_P(SlotGateRuleTest, WitnessHasNoLeaseOfAnyKind) {
  const bool has_rule = SelectRule(SafetyRule::kWitnessHasNoLease);
  CreateLeasableFile();
  const std::vector<std::function<bool()>> grants = {
      [&] { return ReadKey(file_key).lease_nanoseconds > 0; },
      [&] { return Run(process->page_leases.GrantLeases({.keys = {file_key}}, kHolder))[0].nanoseconds > 0; },
      [&] {
        const AcceptRequest request{
            .key = file_key, .record = {MakeVersion(), Encode(MakeFileValue(2))}, .requests_lease = true};
        return Run(process->acceptor.Accept(request, Role::kClient, kHolder)).value().is_leased;
      }};
  for (const auto& grant_lease : grants) {
    LearnGate(kOwned);
    const TrackerId tracker_id = StartTracker();
    ASSERT_TRUE(grant_lease());
    LearnGate(kSealed);
    EXPECT_EQ(Poll(tracker_id).is_witness, !has_rule);
    Sleep(1s);
    EXPECT_TRUE(Poll(tracker_id).is_witness);
  }
}

TEST_P(SlotGateRuleTest, PageFaultGetsALeaseAfterTheDeadlineAndTheWitnessWaitsForItsEnd) {
  const bool has_rule = SelectRule(SafetyRule::kWitnessHasNoLease);
  CreateLeasableFile();
  const TrackerId tracker_id = StartTracker();
  ASSERT_TRUE(HandleSetLeaseDeadline(GetReplica(), {kSlot, kMoveId, 0, Duration(2s).count()}));
  const auto grant_page_lease = [&] {
    return Duration(Run(process->page_leases.GrantLeases({.keys = {file_key}}, kHolder))[0].nanoseconds);
  };
  EXPECT_EQ(grant_page_lease(), 300ms);
  EXPECT_EQ(grant_page_lease(), 0s);
  LearnGate(kSealed);
  bool is_released = false;
  const auto release_later = [&]() -> Task<> {
    co_await host.Sleep(20ms);
    process->page_leases.Release(file_key, kHolder);
    is_released = true;
  };
  TaskScope tasks;
  tasks.Spawn(release_later());
  const TimePoint start_time = host.GetTime();
  EXPECT_TRUE(Poll(tracker_id).is_witness);
  EXPECT_EQ(is_released, has_rule);
  EXPECT_LT(host.GetTime() - start_time, 30ms);
}

TEST_P(SlotGateRuleTest, RestartedReplicaIsNoWitness) {
  const bool has_rule = SelectRule(SafetyRule::kWitnessHasTracker);
  const TrackerId tracker_id = StartTracker();
  LearnValue(file_key, MakeFileValue(1));
  LearnGate(kSealed);
  Restart();
  const PollTrackerReply reply = Poll(tracker_id);
  EXPECT_THAT(reply.records, IsEmpty());
  EXPECT_EQ(reply.is_witness, !has_rule);
}

TEST_P(SlotGateRuleTest, TrackerReportsATombstoneThatHasBeenDropped) {
  const bool has_rule = SelectRule(SafetyRule::kTrackerKeepsTombstones);
  LearnValue(file_key, MakeFileValue(1));
  const TrackerId tracker_id = StartTracker();
  LearnValue(file_key, Value());
  RecordTable& records = GetReplica().records;
  records.GetAudits().Clear(file_key, records.GetAudits().Find(file_key).value_or(AuditRow()));
  for (const Row& row : Run(store->Scan(Table::kTombstones, {}, 100))) records.DropTombstones(row);
  ASSERT_FALSE(records.LoadRecord(file_key).version.HasRecord());
  const PollTrackerReply reply = Poll(tracker_id);
  EXPECT_EQ(reply.records.size(), has_rule ? 1 : 0);
  EXPECT_GT(reply.horizon, 0);
}

TEST_F(SlotGateTest, TrackerRepeatsItsLatestRecordsUntilTheyAreConfirmed) {
  hooks.max_scan_row_count = 1;
  const TrackerId tracker_id = StartTracker();
  const Key other_key = MakeAllocatorKey(kSlot);
  LearnValue(file_key, MakeFileValue(1));
  LearnValue(other_key, {Counter{1}});
  LearnValue(MakeAllocatorKey(kSlot + 2), {Counter{1}});
  LearnValue(file_key, MakeFileValue(2));
  LearnGate(kSealed);
  const PollTrackerReply first = Poll(tracker_id);
  EXPECT_THAT(first.records, ElementsAre(Field(&TrackedRecord::key, other_key)));
  EXPECT_EQ(first.remaining_count, 1);
  EXPECT_FALSE(first.is_witness);
  EXPECT_THAT(Poll(tracker_id).records, ElementsAre(Field(&TrackedRecord::key, other_key)));
  const PollTrackerReply second = Poll(tracker_id, first.sequence);
  ASSERT_THAT(second.records, ElementsAre(Field(&TrackedRecord::key, file_key)));
  EXPECT_EQ(second.records[0].record.value, Encode(MakeFileValue(2)));
  EXPECT_TRUE(second.is_witness);
  EXPECT_THAT(Poll(tracker_id, second.sequence).records, IsEmpty());
}

TEST_F(SlotGateTest, TrackerEndsWithItsMoveOrAfterItsTimeout) {
  const TrackerId replaced_id = StartTracker();
  const TrackerId tracker_id = StartTracker();
  EXPECT_FALSE(Poll(replaced_id).has_tracker);
  EXPECT_EQ(HandleStartTracker(GetReplica(), {kSlot, kMoveId - 1}), tl::unexpected(Status::kStaleMove));
  Sleep(kTrackerTimeout + 1s);
  GetReplica().trackers.EvictExpired();
  EXPECT_FALSE(Poll(tracker_id).has_tracker);
  const TrackerId last_id = StartTracker();
  LearnGate(kMoved);
  EXPECT_FALSE(Poll(last_id).has_tracker);
}

TEST_F(SlotGateTest, ReplicaWithALostKeyIsNoWitness) {
  const TrackerId tracker_id = StartTracker();
  const LostKey lost{file_key};
  GetReplica().lost_keys.Add({&lost, 1});
  LearnGate(kSealed);
  EXPECT_FALSE(Poll(tracker_id).is_witness);
}

TEST_F(SlotGateTest, LeasesEndByTheDeadlineAndResumeAfterItsHold) {
  CreateLeasableFile();
  const auto set_deadline = [&](Duration delay) {
    const Duration hold_duration = 2s;
    return Duration(
        HandleSetLeaseDeadline(GetReplica(), {kSlot, kMoveId, delay.count(), hold_duration.count()}).value());
  };
  const auto grant_page_lease = [&] {
    return Duration(Run(process->page_leases.GrantLeases({.keys = {file_key}}, kHolder))[0].nanoseconds);
  };
  EXPECT_EQ(set_deadline(500ms), 0s);
  EXPECT_THAT(Duration(ReadKey(file_key).lease_nanoseconds),
              testing::AllOf(testing::Gt(450ms), testing::Le(500ms)));
  EXPECT_THAT(grant_page_lease(), testing::AllOf(testing::Gt(450ms), testing::Le(500ms)));
  Sleep(470ms);
  EXPECT_LE(grant_page_lease(), 30ms);
  const AcceptRequest request{.key = MakeAllocatorKey(kSlot),
                              .record = {MakeVersion(), Encode(Value{Counter{1}})},
                              .requests_lease = true};
  EXPECT_FALSE(Run(process->acceptor.Accept(request, Role::kClient, kHolder)).value().is_leased);
  Sleep(30ms);
  EXPECT_EQ(ReadKey(file_key).lease_nanoseconds, 0);
  Sleep(2s);
  EXPECT_EQ(Duration(ReadKey(file_key).lease_nanoseconds), 1s);
  // A shorter grant leaves the holder's earlier lease as it is.
  EXPECT_GT(set_deadline(100ms), 900ms);
  EXPECT_LE(Duration(ReadKey(file_key).lease_nanoseconds), 100ms);
  Sleep(500ms);
  EXPECT_TRUE(process->leases.HasUnexpiredLeases(file_key));
  LearnGate(kAborted);
  LearnGate(kOwned);
  EXPECT_EQ(Duration(ReadKey(file_key).lease_nanoseconds), 1s);
}

TEST_F(SlotGateTest, ImportSkipsTheGuardAndTheSourceTakesOnlyTombstones) {
  const Key entry_key = MakeEntryKey(kRootId, "frame");
  const Value entry{Entry{.link = Link{kFileId, {1, 1}, S_IFREG}}};
  LearnGate(kOwned, GetSlot(entry_key));
  EXPECT_EQ(AcceptValue(entry_key, entry, {.is_replication = true}), Status::kGuardClosed);
  LearnGate(kImporting, GetSlot(entry_key));
  EXPECT_EQ(AcceptValue(entry_key, entry, kImport), Status::kOk);
  EXPECT_EQ(AcceptValue(entry_key, entry, {.is_replication = true}), Status::kOk);
  LearnGate(kMoved, GetSlot(entry_key));
  EXPECT_EQ(AcceptValue(entry_key, entry, kImport), Status::kStaleMove);
  EXPECT_EQ(AcceptValue(entry_key, Value(), kImport), Status::kOk);
}

TEST_F(SlotGateTest, ImportOfADeletedFileCancelsTheErasureOfItsBlobs) {
  const BlobId blob_id{MakeVersion(), 0, 4};
  Value file = MakeFileValue(4);
  file.GetOrCreate<Inode>().extent_map.edits = {{{0, 4}, blob_id}};
  file.new_blobs = {blob_id};
  const BlobBytes bytes = BlobBytes::ComputeChecksums(MakeBlobKey(file_key, blob_id), Buffer::Copy("data"));
  Version version;
  const auto import_value = [&](const Value& value, Version new_version) {
    const Version predecessor = std::exchange(version, new_version);
    return Run(SendAccept({.key = file_key,
                           .record = {new_version, Encode(value)},
                           .predecessor = predecessor,
                           .blobs = std::vector(value.new_blobs.size(), bytes),
                           .frees_blobs = predecessor != Version()},
                          kImport));
  };
  const auto list_deleted_blobs = [&] {
    return AuditTable::DecodeDeletedBlobs(store->Get(Table::kAudits, file_key).value());
  };
  LearnGate(kImporting);
  EXPECT_EQ(import_value(file, {{.clock = blob_id.version.ballot.clock - 1}, 1}), Status::kMalformed);
  version = {};
  ASSERT_EQ(import_value(file, MakeVersion()), Status::kOk);
  // A further accept of the same extent map leaves no garbage.
  ASSERT_EQ(import_value(file, MakeVersion()), Status::kOk);
  EXPECT_FALSE(store->Get(Table::kAudits, file_key));
  ASSERT_EQ(import_value(Value(), MakeVersion()), Status::kOk);
  EXPECT_THAT(list_deleted_blobs(), ElementsAre(blob_id));
  ASSERT_EQ(import_value(file, MakeVersion()), Status::kOk);
  EXPECT_THAT(list_deleted_blobs(), IsEmpty());
}

TEST_F(SlotGateTest, ShardChangesAreImportedOnlyUnderTheirGuard) {
  const Key guard_key = MakeGuardKey(kRootId, 0);
  const Slot slot = GetSlot(guard_key);
  const ImportSlotStateRequest request{slot, kMoveId, {{guard_key, {{{1, 2, "name"}}}}}};
  EXPECT_EQ(Run(HandleImportSlotState(GetReplica(), request)), tl::unexpected(Status::kStaleMove));
  LearnGate(kImporting, slot);
  EXPECT_EQ(Run(HandleImportSlotState(GetReplica(), request)), tl::unexpected(Status::kBusy));
  ASSERT_EQ(AcceptValue(guard_key, {Guard{}}, kImport), Status::kOk);
  EXPECT_EQ(Run(HandleImportSlotState(GetReplica(), request)), true);
  EXPECT_THAT(GetReplica().records.LoadShard(guard_key).recent.changes,
              ElementsAre(NameChange{1, 2, "name", true}));
  EXPECT_TRUE(store->Get(Table::kChangedShards, guard_key));
}

}  // namespace
}  // namespace mendfs::replica_slot_gate_test
