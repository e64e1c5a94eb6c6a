// What a client with the original configuration sees while slots move.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/task_group.h"
#include "client/data/page_leases.h"
#include "client/inodes.h"
#include "client/locks/executables.h"
#include "client/operations.h"
#include "client/projects/usage.h"
#include "simulation/slot_moves.h"
#include "tools/admin/set_changes.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_routing_test {
namespace {

using enum OperationType;

// The lifetime of an orphan, and the intervals of reports, evidence and sweeps.
constexpr Duration kMaxDeletionDelay = 20s;

Slot GetFileSlot(FileId file_id) { return GetSlot(MakeInodeKey(file_id)); }

// The pages of one small file. Unlike the cache of the random simulation, it never delays an invalidation.
class PromptPageCache final : public LeasedPageCache {
 public:
  explicit PromptPageCache(Session& session) : scheduler_(session.scheduler), leases_(session, *this) {}

  Task<std::string> Read(FileId file_id) {
    if (bytes_ && scheduler_.GetTime() < deadline_) co_return *bytes_;
    Buffer bytes;
    const auto read_pages = [&](const PageLeases::Attempt& attempt) -> Task<Result<ContentVersion>> {
      SnapshotPointer snapshot;
      CO_ASSIGN_OR_RETURN(bytes, co_await attempt.ReadBytes({0, 100}, snapshot));
      co_return GetContentVersion(*snapshot->value.FindInode());
    };
    EXPECT_TRUE(co_await leases_.ReadUnderLease(file_id, read_pages));
    co_return bytes_.emplace(bytes.GetView());
  }

 private:
  bool IsOpen(FileId /*file_id*/) override { return true; }
  bool SetDeadline(FileId /*file_id*/, TimePoint deadline) override {
    deadline_ = deadline;
    return true;
  }
  Task<bool> Invalidate(FileId /*file_id*/) override {
    bytes_.reset();
    co_return true;
  }
  Duration EstimateDropDuration() override { return {}; }

  Scheduler& scheduler_;
  std::optional<std::string> bytes_;
  TimePoint deadline_;
  PageLeases leases_;
};

class RoutingRun : public DirectedRun {
 protected:
  explicit RoutingRun(size_t set_count = 1) : DirectedRun({.set_count = set_count, .added_set_count = 2}) {}

  // For a scenario whose operations are not all recorded.
  void RunWhenHealed(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(admin_));
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<size_t> AddSet() {
    const size_t set_index = co_await AddSimulatedSet(admin_, cluster_);
    EXPECT_TRUE(co_await WaitForHeal(admin_));
    co_return set_index;
  }

  Task<> MoveAndRelease(std::vector<Slot> slots, size_t set_index) {
    co_await MoveSlots(admin_, std::move(slots), set_index);
    EXPECT_TRUE(co_await WaitForMoves(admin_));
  }

  Task<> MoveFile(FileId file_id, size_t set_index) {
    return MoveSlots(admin_, {GetFileSlot(file_id)}, set_index);
  }

  static Task<std::string> ReadText(Session& session, FileId file_id) {
    const Result<Buffer> bytes = co_await Read(session, file_id, 0, 100);
    co_return bytes ? std::string(bytes->GetView()) : FormatError(bytes.error());
  }

  static Task<> Append(Session& session, FileId file_id, std::string bytes) {
    const Result<uint64_t> offset = co_await Write(session, {}, file_id, std::nullopt, Buffer::Copy(bytes));
    EXPECT_TRUE(offset) << FormatError(offset.error());
  }

  Task<bool> DoesFileExist(FileId file_id) { co_return (co_await ReadInode(admin_, file_id)).has_value(); }

  DisabledRule hooks_;
  Session& admin_ = client_.GetSession();
  SimulatedClient& node_ = cluster_.AddClient("node");
  const Location location_{kRootId, "file"};
};

class RoutingTest : public testing::Test, public RoutingRun {};

// The parameter is the destination of the second move.
class SecondMoveTest : public testing::TestWithParam<size_t>, public RoutingRun {};

TEST_P(SecondMoveTest, ClientThatWasFrozenAcrossBothMovesGetsRightAnswers) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 1);
    const Location frame{directory_id, "frame"};
    const FileId file_id = co_await MakeFile(frame, "first");
    co_await Execute(node_, {.type = kLookUp, .location = frame});
    co_await Execute(node_, {.type = kAppend, .file_id = file_id, .bytes = " second"});
    co_await Execute(node_, {.type = kRead, .file_id = file_id, .length = 100});
    node_.host.SetFrozen(true);
    const std::vector<Slot> slots{GetFileSlot(file_id), GetFileSlot(directory_id), GetFileSlot(kRootId)};
    co_await MoveAndRelease(slots, co_await AddSet());
    co_await Execute({.type = kAppend, .file_id = file_id, .bytes = " third"});
    co_await MakeFile({directory_id, "next"}, "next");
    co_await AddSet();
    co_await MoveAndRelease(slots, GetParam());
    node_.host.SetFrozen(false);
    co_await Execute(node_, {.type = kAppend, .file_id = file_id, .bytes = " fourth"});
    EXPECT_EQ(co_await ReadText(node_.GetSession(), file_id), "first second third fourth");
    EXPECT_EQ((co_await Record(node_, {.type = kList, .location = {directory_id}}))->entries.size(), 2);
    co_await Execute(node_, {.type = kRename, .location = {directory_id, "next"}, .destination = frame});
    co_await Execute(node_, {.type = kUnlink, .location = frame});
    co_await Execute(node_, {.type = kRemoveDirectory, .location = {kRootId, "shot"}});
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(BackAndOnward, SecondMoveTest, testing::Values(0, 2));

TEST_F(RoutingTest, FirstCallOfANewClientFollowsARedirectWithoutABackOff) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 1);
    const FileId file_id = co_await MakeFile({directory_id, "frame"}, "frame");
    co_await MoveAndRelease({GetFileSlot(file_id)}, co_await AddSet());
    for (const RecordedOperation& operation :
         {RecordedOperation{.type = kRead, .file_id = file_id, .length = 100},
          RecordedOperation{.type = kAppend, .file_id = file_id, .bytes = "x"},
          RecordedOperation{.type = kList, .location = {directory_id}},
          RecordedOperation{.type = kCreate, .location = {directory_id, "new"}}}) {
      SimulatedClient& client = cluster_.AddClient("new node");
      const Duration start_time = simulation_.GetTrueTime();
      co_await Execute(client, operation);
      EXPECT_LT(simulation_.GetTrueTime() - start_time, Timing().hedge_delay) << FormatCall(operation);
    }
  };
  ExpectCorrectRun(scenario());
}

// The parameter disables the rule under test.
class RoutingRuleTest : public testing::TestWithParam<bool>, public RoutingRun {};

TEST_P(RoutingRuleTest, AppendWhoseRepliesAreLostBeforeAMoveIsAppliedOnce) {
  if (GetParam()) hooks_.rule = SafetyRule::kRedirectKeepsAttempt;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "a");
    const size_t set_index = co_await AddSet();
    co_await Append(node_.GetSession(), file_id, "b");
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(server.host, node_.host);
    TaskGroup appends(client_.host);
    appends.Spawn(Append(node_.GetSession(), file_id, "c"));
    co_await Sleep(5ms);
    node_.host.SetFrozen(true);
    co_await MoveFile(file_id, set_index);
    EXPECT_EQ(co_await ReadText(admin_, file_id), "abc");
    cluster_.fabric.ForgetConnections(node_.host);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(server.host, node_.host);
    node_.host.SetFrozen(false);
    co_await appends.WaitForAll();
    EXPECT_EQ(co_await ReadText(admin_, file_id), GetParam() ? "abcc" : "abc");
    EXPECT_EQ(hooks_.branch_counts["accept with an unknown outcome redirected"], 1);
  };
  RunWhenHealed(scenario());
}

TEST_P(RoutingRuleTest, OpenUnlinkedFileSurvivesTheReleaseOfItsSlot) {
  if (GetParam()) hooks_.rule = SafetyRule::kReportFollowsSlot;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "frame");
    std::shared_ptr<void> handle = node_.GetSession().KeepOpen(file_id);
    EXPECT_TRUE(co_await node_.GetSession().open_files.RequireReport(file_id));
    EXPECT_TRUE(co_await Unlink(admin_, {}, location_));
    const size_t set_index = co_await AddSet();
    const Duration start_time = simulation_.GetTrueTime();
    co_await MoveAndRelease({GetFileSlot(file_id)}, set_index);
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 2 * Timing().GetHeartbeatInterval());
    co_await Sleep(2 * kMaxDeletionDelay);
    EXPECT_EQ(co_await DoesFileExist(file_id), !GetParam());
    handle.reset();
    co_await Sleep(2 * kMaxDeletionDelay);
    EXPECT_FALSE(co_await DoesFileExist(file_id));
  };
  RunWhenHealed(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithAndWithout, RoutingRuleTest, testing::Bool());

TEST_F(RoutingTest, ReportToTheFormerSetOfAFileDoesNotCount) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "frame");
    co_await MoveAndRelease({GetFileSlot(file_id)}, co_await AddSet());
    const std::shared_ptr<void> handle = node_.GetSession().KeepOpen(file_id);
    EXPECT_TRUE(co_await node_.GetSession().open_files.RequireReport(file_id));
    node_.host.SetFrozen(true);
    EXPECT_TRUE(co_await Unlink(admin_, {}, location_));
    co_await Sleep(2 * kMaxDeletionDelay);
    EXPECT_TRUE(co_await DoesFileExist(file_id));
  };
  RunWhenHealed(scenario());
}

TEST_F(RoutingTest, ExecutionThatOnlyTheFormerSetKnowsRefusesAWriter) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "program");
    const size_t set_index = co_await AddSet();
    Result<ExecutableUse> use = co_await StartExecuting(node_.GetSession(), file_id);
    EXPECT_TRUE(use);
    node_.host.SetFrozen(true);
    co_await MoveFile(file_id, set_index);
    EXPECT_TRUE(HasErrorCode(co_await StartWriting(admin_, file_id), ETXTBSY));
    EXPECT_GT(hooks_.branch_counts["marker searched at the previous set"], 0);
    node_.host.SetFrozen(false);
    EXPECT_TRUE(co_await WaitForMoves(admin_));
    EXPECT_TRUE(HasErrorCode(co_await StartWriting(admin_, file_id), ETXTBSY));
    use = ExecutableUse();
    EXPECT_TRUE(co_await StartWriting(admin_, file_id));
  };
  RunWhenHealed(scenario());
}

TEST_F(RoutingTest, FileLockSurvivesAMoveAndPassesToItsWaiter) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "frame");
    const size_t set_index = co_await AddSet();
    const LockCaller caller{file_id, 1, 1};
    const auto allow_wait = [] { return Result<>(); };
    Session& holder = node_.GetSession();
    EXPECT_TRUE(co_await holder.file_locks.SetLock(caller, {.lock = {LockMode::kExclusive}}, allow_wait));
    bool is_granted = false;
    const auto wait_for_lock = [&]() -> Task<> {
      is_granted = (co_await admin_.file_locks.SetLock(caller, {.lock = {LockMode::kExclusive}}, allow_wait))
                       .has_value();
    };
    TaskGroup waiters(client_.host);
    waiters.Spawn(wait_for_lock());
    co_await MoveAndRelease({GetFileSlot(file_id)}, set_index);
    co_await Sleep(3 * Timing().file_lock_timeout);
    EXPECT_FALSE(is_granted);
    EXPECT_TRUE(
        co_await Write(holder, {}, file_id, 0, Buffer::Copy("x"), holder.file_locks.MakeFence(caller)));
    co_await holder.file_locks.ReleaseAll();
    co_await waiters.WaitForAll();
    EXPECT_TRUE(is_granted);
  };
  RunWhenHealed(scenario());
}

TEST_F(RoutingTest, LeasedPagesShowEachWriteAroundAMove) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "0");
    const size_t set_index = co_await AddSet();
    PromptPageCache pages(node_.GetSession());
    TaskGroup moves(client_.host);
    moves.Spawn(MoveAndRelease({GetFileSlot(file_id)}, set_index));
    for (int index = 0; index < 200; ++index) {
      const std::string bytes = std::to_string(index);
      EXPECT_TRUE(co_await Write(admin_, {}, file_id, 0, Buffer::Copy(bytes)));
      for (int read_index = 0; read_index < 5; ++read_index) {
        const Duration start_time = simulation_.GetTrueTime();
        EXPECT_EQ(co_await pages.Read(file_id), bytes);
        EXPECT_LT(simulation_.GetTrueTime() - start_time, 200ms);
        co_await Sleep(10ms);
      }
    }
    EXPECT_EQ(node_.GetSession().cluster.GetSetIndexOfSlot(GetFileSlot(file_id)), set_index);
    co_await moves.WaitForAll();
  };
  RunWhenHealed(scenario());
}

TEST_F(RoutingTest, CreationWithTheHigherEpochOfTheFormerSetIsUsable) {
  const auto scenario = [&]() -> Task<> {
    const size_t set_index = co_await AddSet();
    const Key key = MakeEntryKey(kRootId, location_.name);
    co_await MoveAndRelease({GetSlot(key)}, set_index);
    EXPECT_TRUE(co_await Create(node_.GetSession(), {}, location_, {.mode = S_IFREG | 0644}));
    node_.Restart(CrashType::kProcess);
    // The result is the creation of a client that has not learned of the move, but of a later epoch of set 0.
    EXPECT_TRUE(co_await admin_.proposer.Update(key, [&](Proposal& proposal) -> Result<> {
      Creation& creation = proposal.Modify().GetOrCreate<Entry>().creation.value();
      creation.ballot_set_index.reset();
      creation.ballot.epoch = 7;
      return {};
    }));
    EXPECT_TRUE(co_await LookUp(admin_, {}, location_));
  };
  RunWhenHealed(scenario());
}

TEST_F(RoutingTest, CreationNamesTheSetOfItsBallot) {
  const auto scenario = [&]() -> Task<> {
    const size_t set_index = co_await AddSet();
    const Key key = MakeEntryKey(kRootId, location_.name);
    co_await MoveAndRelease({GetSlot(key)}, set_index);
    EXPECT_TRUE(co_await admin_.reader.Read(key));
    EXPECT_TRUE(co_await Create(admin_, {}, location_, {.mode = S_IFREG | 0644}));
    EXPECT_EQ((co_await admin_.reader.Read(key)).value()->value.GetEntry().creation.value().ballot_set_index,
              set_index);
  };
  RunWhenHealed(scenario());
}

TEST_F(RoutingTest, MovesCostAPublishNoRequest) {
  size_t request_count = 0;
  const auto count_requests = [&](FileId directory_id, std::string prefix) -> Task<size_t> {
    co_await Sleep(10s);
    request_count = 0;
    for (int index = 0; index < 100; ++index) {
      const Location location{directory_id, prefix + std::to_string(index)};
      co_await Execute(node_, {.type = kPublish, .location = location, .bytes = "frame"});
    }
    co_await Sleep(2s);
    co_return request_count;
  };
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 1);
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const Request request = DecodeRequest(message).value().request;
      const Key* key = nullptr;
      if (const auto* read = std::get_if<ReadRequest>(&request)) key = &read->key;
      if (const auto* accept = std::get_if<AcceptRequest>(&request)) key = &accept->key;
      if (key != nullptr && GetKind(*key) != KeyKind::kLayout &&
          GetSlot(*key) == GetSlot(MakeGuardKey(directory_id, 0)))
        ++request_count;
    };
    co_await count_requests(directory_id, "a");
    const size_t initial_count = co_await count_requests(directory_id, "b");
    EXPECT_GE(initial_count, 100);
    co_await MoveAndRelease({GetSlot(MakeGuardKey(directory_id, 0))}, co_await AddSet());
    co_await count_requests(directory_id, "c");
    const size_t fetch_count = hooks_.branch_counts["slot map fetched"];
    EXPECT_LE(co_await count_requests(directory_id, "d"), initial_count + initial_count / 50);
    EXPECT_EQ(hooks_.branch_counts["slot map fetched"], fetch_count);
    cluster_.fabric.observe_request = nullptr;
  };
  ExpectCorrectRun(scenario());
}

TEST_F(RoutingTest, NewClientCountsAddedSetsForCapacityAndShards) {
  const auto scenario = [&]() -> Task<> {
    const uint64_t set_bytes = (co_await GetCapacity(admin_)).value().total_bytes;
    co_await AddSet();
    EXPECT_EQ((co_await GetCapacity(node_.GetSession())).value().total_bytes, 2 * set_bytes);
    Session& creator = cluster_.AddClient("creator").GetSession();
    EXPECT_EQ(
        GetShardCount(
            (co_await Create(creator, {}, {kRootId, "show"}, {.mode = S_IFDIR | 0755})).value().file_id),
        2);
    // A joining set may be down for hours.
    ServerAddition addition;
    for (size_t index = 2 * kReplicaCount; index < 3 * kReplicaCount; ++index)
      addition.servers.push_back({GetServer(index).GetOptions().GetAdvertisedAddress()});
    EXPECT_TRUE(co_await AddServers(admin_, addition));
    EXPECT_EQ((co_await GetCapacity(node_.GetSession())).value().total_bytes, 2 * set_bytes);
    EXPECT_EQ(node_.GetSession().cluster.GetSetCount(), 3);
    EXPECT_TRUE((co_await FetchUsage(node_.GetSession(), {}, 3s)).result);
  };
  RunWhenHealed(scenario());
}

// The parameter is the outage timeout.
class ClosedSlotTest : public testing::TestWithParam<Duration>, public RoutingRun {};

TEST_P(ClosedSlotTest, CommittedMoveWhoseDestinationIsUnreachableIsAnOutage) {
  SimulatedClient waiter(simulation_.AddHost("waiter"), cluster_.fabric, Role::kClient,
                         cluster_.GetInitialMap(), {.outage_timeout = GetParam()});
  Session& session = waiter.GetSession();
  const auto set_blocked = [&](bool is_blocked) {
    for (size_t index = 0; index < kReplicaCount * kReplicaCount; ++index) {
      (cluster_.fabric.*(is_blocked ? &NetworkFabric::Block : &NetworkFabric::Unblock))(
          GetServer(index / kReplicaCount).host, GetServer(kReplicaCount + index % kReplicaCount).host);
    }
  };
  const auto expect_outage = [&](auto make_call) -> Task<> {
    const CallContext call(session.cluster.tracer.calls);
    const Duration start_time = simulation_.GetTrueTime();
    const auto result = co_await make_call();
    const Duration duration = simulation_.GetTrueTime() - start_time;
    if (GetParam() > 0s) {
      EXPECT_TRUE(result) << FormatError(result.error());
      EXPECT_GT(duration, 39s);
      EXPECT_LT(duration, 45s);
    } else {
      EXPECT_THAT(result ? "" : FormatError(result.error()),
                  testing::HasSubstr("cannot finish the move of slot"));
      EXPECT_TRUE(HasErrorCode(result, EROFS));
      EXPECT_LT(duration, Timing().quorum_timeout + 2s);
    }
  };
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "shot"}, 1);
    const FileId file_id = co_await MakeFile({directory_id, "frame"}, "frame");
    co_await SetSlotTargets(admin_, {GetFileSlot(file_id)}, co_await AddSet());
    while (hooks_.branch_counts["move: delta imported"] == 0) co_await Sleep(10us);
    set_blocked(true);
    co_await Sleep(10ms);
    EXPECT_EQ((co_await ReadSlotGate(admin_, 0, GetFileSlot(file_id))).value().state, GateState::kCommitted);
    DirectoryCursor cursor;
    TaskGroup calls(client_.host);
    calls.Spawn(expect_outage([&] { return Read(session, file_id, 0, 100); }));
    calls.Spawn(expect_outage([&] { return Write(session, {}, file_id, 0, Buffer::Copy("F")); }));
    calls.Spawn(expect_outage([&] { return ReadDirectory(session, directory_id, cursor); }));
    co_await Sleep(40s);
    set_blocked(false);
    co_await calls.WaitForAll();
    co_await MoveFile(file_id, 1);
    EXPECT_EQ(co_await ReadText(session, file_id), GetParam() > 0s ? "Frame" : "frame");
  };
  RunWhenHealed(scenario());
}

INSTANTIATE_TEST_SUITE_P(WithoutAndWithTimeout, ClosedSlotTest, testing::Values(0s, 60s));

class SilentSetTest : public testing::Test, public RoutingRun {
 protected:
  SilentSetTest() : RoutingRun(2) {}
};

TEST_F(SilentSetTest, ClientFindsTheFilesOfASetThatHasBeenSwitchedOff) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile(location_, "frame");
    EXPECT_EQ(co_await ReadText(node_.GetSession(), file_id), "frame");
    const size_t source_index = admin_.cluster.GetSetIndexOfSlot(GetFileSlot(file_id));
    node_.host.SetFrozen(true);
    co_await MoveAndRelease({GetFileSlot(file_id)}, co_await AddSet());
    co_await Append(admin_, file_id, " 1");
    co_await Sleep(10s);
    for (size_t index = 0; index < kReplicaCount; ++index)
      GetServer(source_index * kReplicaCount + index).Crash(CrashType::kProcess);
    node_.host.SetFrozen(false);
    const Duration start_time = simulation_.GetTrueTime();
    co_await Append(node_.GetSession(), file_id, " 2");
    EXPECT_EQ(co_await ReadText(cluster_.AddClient("new node").GetSession(), file_id), "frame 1 2");
    EXPECT_LT(simulation_.GetTrueTime() - start_time, 200ms);
  };
  RunWhenHealed(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_routing_test
