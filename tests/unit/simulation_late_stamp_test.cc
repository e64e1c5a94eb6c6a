// A directory's times after changes that reach the replicas late, in another order, or not at all.
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "base/task_group.h"
#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "rpc/envelope.h"
#include "unit/disabled_rule.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_late_stamp_test {
namespace {

using enum OperationType;

constexpr size_t kLaterChangeCount = 8;
constexpr int kAttemptCount = 10;

// How a program misses a change after it has read the times.
enum class Observation : uint8_t {
  kListing,        // From the two replicas that lack a creation.
  kAbsentName,     // A lookup, from the same replicas.
  kPresentName,    // A lookup of a name whose removal has reached no replica.
  kReleasedLease,  // The same under a lease.
  kExpiredLease,
  kTimesOnly,  // It reads no name.
};

class LateStampRun : public DirectedRun {
 public:
  explicit LateStampRun(std::optional<SafetyRule> disabled_rule = {}) { hooks_.rule = disabled_rule; }

  int CountMissedChanges(Observation observation) {
    int missed_count = 0;
    const auto scenario = [&]() -> Task<> {
      ShortenDelays();
      const bool is_creation = observation <= Observation::kAbsentName;
      if (is_creation) {
        cluster_.fabric.Block(reader_.host, GetServer(0).host);
        cluster_.fabric.Block(observer_.host, GetServer(2).host);
        cluster_.fabric.Block(client_.host, GetServer(2).host);
      }
      for (int index = 0; index < kAttemptCount; ++index) {
        const FileId directory_id = co_await MakeDirectory({kRootId, std::to_string(index)}, 1);
        const bool is_missed = co_await (is_creation ? IsCreationMissed(directory_id, observation)
                                                     : IsRemovalMissed(directory_id, observation));
        missed_count += is_missed ? 1 : 0;
      }
    };
    RunWhenHealed(scenario());
    return missed_count;
  }

  // The writer needs no prepare round, so it learns of the jump only from the replies to its accept.
  bool IsChangeMissedAfterClockJump() {
    bool is_missed = false;
    const auto scenario = [&]() -> Task<> {
      const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 1);
      co_await CreateFile(writer_, {directory_id, "removed"});
      co_await Sleep(600ms);
      LogicalClock& clock = reader_.GetSession().cluster.clock;
      EXPECT_TRUE(co_await LookUp(reader_.GetSession(), {}, {kRootId, "directory"}));
      clock.Observe(clock.Tick() + Duration(1s).count());
      co_await CreateFile(reader_, {directory_id, "created"});
      const WallTime previous_time = co_await GetModificationTime(reader_, directory_id);
      EXPECT_TRUE(co_await Unlink(writer_.GetSession(), {}, {directory_id, "removed"}));
      is_missed = co_await ReadModificationTime(directory_id) == previous_time;
    };
    RunWhenHealed(scenario());
    return is_missed;
  }

  // Only server 0 has the latest stamp when the observer reads the times.
  bool IsUnchosenChangeMissed() {
    bool is_missed = false;
    const auto scenario = [&]() -> Task<> {
      ShortenDelays();
      const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 1);
      co_await CreateFile(writer_, {directory_id, "first"});
      cluster_.fabric.Block(reader_.host, GetServer(0).host);
      EXPECT_TRUE(co_await LookUp(reader_.GetSession(), {}, {directory_id, "first"}));
      co_await Sleep(5s);
      const Location location{directory_id, "late"};
      TaskGroup change(client_.host);
      co_await StartCreationOnServer0(location, change);
      const WallTime previous_time = co_await ReadModificationTime(directory_id);
      const bool was_absent = !co_await LookUp(reader_.GetSession(), {}, location);
      for (const size_t index : {1, 2}) cluster_.fabric.Unblock(writer_.host, GetServer(index).host);
      co_await change.WaitForAll();
      is_missed = was_absent && co_await ReadModificationTime(directory_id) == previous_time;
    };
    RunWhenHealed(scenario());
    return is_missed;
  }

 protected:
  void RunWhenHealed(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      co_await scenario;
    };
    EXPECT_TRUE(simulation_.Run(run(), 1h));
  }

  void ShortenDelays() {
    for (SimulatedServer& server : cluster_.servers) server.disk.SetMaxLatency(20us);
    cluster_.fabric.conditions.retransmit_timeout = 100us;
  }

  // Returns once server 0 has stored the writer's accept, which cannot reach the other two.
  Task<> StartCreationOnServer0(Location location, TaskGroup& change) {
    bool is_accept_delivered = false;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message).value();
      const auto* accept = std::get_if<AcceptRequest>(&decoded.request);
      if (accept == nullptr || accept->key != MakeEntryKey(location.directory_id, location.name)) return;
      if (!std::exchange(is_accept_delivered, true)) cluster_.fabric.Block(writer_.host, GetServer(2).host);
    };
    cluster_.fabric.Block(writer_.host, GetServer(1).host);
    change.Spawn(CreateFile(writer_, location));
    while (!is_accept_delivered) co_await Sleep(10us);
    cluster_.fabric.observe_request = nullptr;
    co_await Sleep(500us);
  }

  // Returns once the writer has stamped its change. Its accept reaches no server.
  Task<> BlockAfterPrepare(Location location) {
    size_t prepare_count = 0;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message);
      const auto* read = decoded ? std::get_if<ReadRequest>(&decoded->request) : nullptr;
      if (read == nullptr || !read->ballot ||
          read->key != MakeEntryKey(location.directory_id, location.name) || ++prepare_count != kQuorumSize)
        return;
      for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Block(writer_.host, server.host);
    };
    while (prepare_count < kQuorumSize) co_await Sleep(10us);
    cluster_.fabric.observe_request = nullptr;
    co_await Sleep(1ms);
  }

  static Task<WallTime> GetModificationTime(SimulatedClient& client, FileId directory_id) {
    co_return (co_await GetAttributes(client.GetSession(), directory_id)).value().modification_time;
  }

  Task<bool> IsRemovalMissed(FileId directory_id, Observation observation) {
    const Location location{directory_id, "removed"};
    co_await MakeFile(location, "");
    co_await Sleep(5s + client_.host.DrawDuration(1s));
    const bool uses_lease =
        observation == Observation::kReleasedLease || observation == Observation::kExpiredLease;
    for (int count = 0; uses_lease && count < 3; ++count)
      EXPECT_TRUE(co_await LookUp(reader_.GetSession(), {}, location));
    if (observation == Observation::kExpiredLease) co_await Sleep(850ms);
    TaskGroup change(client_.host);
    const auto remove = [&]() -> Task<> { EXPECT_TRUE(co_await Unlink(writer_.GetSession(), {}, location)); };
    change.Spawn(remove());
    co_await BlockAfterPrepare(location);
    co_await CreateFile(reader_, {directory_id, "later"});
    const bool reads_name = observation != Observation::kTimesOnly;
    const WallTime previous_time = co_await (reads_name ? GetModificationTime(reader_, directory_id)
                                                        : ReadModificationTime(directory_id));
    if (reads_name) EXPECT_TRUE(co_await LookUp(reader_.GetSession(), {}, location));
    reader_.host.SetFrozen(observation == Observation::kExpiredLease);
    for (SimulatedServer& server : cluster_.servers) cluster_.fabric.Unblock(writer_.host, server.host);
    co_await change.WaitForAll();
    reader_.host.SetFrozen(false);
    co_return co_await ReadModificationTime(directory_id) == previous_time;
  }

  static Task<> CreateFile(SimulatedClient& client, Location location) {
    EXPECT_TRUE(co_await Create(client.GetSession(), {}, location, {.mode = S_IFREG}));
  }

  Task<WallTime> ReadModificationTime(FileId directory_id) {
    EXPECT_TRUE(co_await ReadAllShards(observer_.GetSession(), directory_id));
    co_return co_await GetModificationTime(observer_, directory_id);
  }

  // Server 0 stores the writer's change, servers 0 and 1 store eight later ones, and then server 2 stores the
  // first. Returns true if that last step adds the name and keeps the directory's mtime.
  Task<bool> IsCreationMissed(FileId directory_id, Observation observation) {
    co_await CreateFile(writer_, {directory_id, "first"});
    co_await CreateFile(client_, {directory_id, "second"});
    co_await ReadModificationTime(directory_id);
    co_await Execute(reader_, {.type = kLookUp, .location = {directory_id, "first"}});
    co_await Sleep(5s);
    const Location location{directory_id, "overtaken"};
    TaskGroup delayed_change(client_.host);
    co_await StartCreationOnServer0(location, delayed_change);
    TaskGroup later_changes(client_.host);
    for (size_t index = 0; index < kLaterChangeCount; ++index)
      later_changes.Spawn(CreateFile(client_, {directory_id, std::to_string(index)}));
    co_await later_changes.WaitForAll();
    const WallTime previous_time = co_await ReadModificationTime(directory_id);
    const bool is_listing = observation == Observation::kListing;
    const RecordedOperation* read =
        co_await Record(reader_, {.type = is_listing ? kList : kLookUp, .location = location});
    const bool was_absent = is_listing
                                ? std::ranges::count(read->entries, location.name, &DirectoryEntry::name) == 0
                                : read->error_code == ENOENT;
    cluster_.fabric.Unblock(writer_.host, GetServer(2).host);
    co_await delayed_change.WaitForAll();
    cluster_.fabric.Unblock(writer_.host, GetServer(1).host);
    co_await Sleep(5s);
    const WallTime current_time = co_await ReadModificationTime(directory_id);
    co_return (was_absent && current_time == previous_time);
  }

  // Server 1 lacks the second change when it stores the third, so the two replies to `last_writer` differ.
  Task<> CompareTimesAfterDifferentReplies(SimulatedClient& last_writer) {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 1);
    co_await CreateFile(last_writer, {directory_id, "first"});
    co_await Sleep(5s);
    cluster_.fabric.conditions.retransmit_timeout = 1s;
    cluster_.fabric.Block(writer_.host, GetServer(1).host);
    co_await CreateFile(writer_, {directory_id, "second"});
    cluster_.fabric.ResetConnections(writer_.host);
    cluster_.fabric.Unblock(writer_.host, GetServer(1).host);
    cluster_.fabric.Block(last_writer.host, GetServer(2).host);
    co_await CreateFile(last_writer, {directory_id, "third"});
    const Attributes before = (co_await GetAttributes(last_writer.GetSession(), directory_id)).value();
    cluster_.fabric.Unblock(last_writer.host, GetServer(2).host);
    co_await Sleep(10s);
    const Attributes after = (co_await GetAttributes(last_writer.GetSession(), directory_id)).value();
    are_times_stable_ =
        after.modification_time == before.modification_time && after.change_time == before.change_time;
  }

  DisabledRule hooks_;
  bool are_times_stable_ = false;
  SimulatedClient& writer_ = cluster_.AddClient("writer");
  SimulatedClient& reader_ = cluster_.AddClient("reader");
  SimulatedClient& observer_ = cluster_.AddClient("observer");
};

class LateStampTest : public testing::Test, public LateStampRun {};

TEST_F(LateStampTest, TimesStayAfterOwnChangesThatReachedDifferentReplicas) {
  ASSERT_TRUE(simulation_.Run(CompareTimesAfterDifferentReplies(writer_), 1h));
  EXPECT_TRUE(are_times_stable_);
}

TEST_F(LateStampTest, TimesStayAfterChangesOfTwoClientsThatReachedDifferentReplicas) {
  ASSERT_TRUE(simulation_.Run(CompareTimesAfterDifferentReplies(reader_), 1h));
  EXPECT_TRUE(are_times_stable_);
}

TEST_F(LateStampTest, ChangeThatIsChosenAfterOneReplicaListedItSetsTheTimes) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 1);
    const Location location{directory_id, "late"};
    cluster_.fabric.Block(observer_.host, GetServer(0).host);
    co_await CreateFile(reader_, {directory_id, "first"});
    co_await Sleep(5s);
    TaskGroup change(client_.host);
    co_await StartCreationOnServer0(location, change);
    co_await CreateFile(reader_, {directory_id, "second"});
    const Attributes before = (co_await GetAttributes(reader_.GetSession(), directory_id)).value();
    EXPECT_TRUE(HasErrorCode(co_await LookUp(observer_.GetSession(), {}, location), ENOENT));
    for (const size_t index : {1, 2}) cluster_.fabric.Unblock(writer_.host, GetServer(index).host);
    co_await Sleep(10s);
    EXPECT_TRUE(co_await LookUp(observer_.GetSession(), {}, location));
    EXPECT_NE((co_await GetAttributes(reader_.GetSession(), directory_id)).value().modification_time,
              before.modification_time);
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

// Server 0 lacks every change and cannot catch up, and server 2 is down.
TEST_F(LateStampTest, TimesStayAndComeQuicklyDuringACatchUpBesideADeadPeer) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 16);
    for (SimulatedHost* host : {&writer_.host, &GetServer(1).host, &GetServer(2).host}) {
      cluster_.fabric.Block(*host, GetServer(0).host);
      cluster_.fabric.Block(GetServer(0).host, *host);
    }
    for (int index = 0; index < 3000; ++index)
      co_await CreateFile(writer_, {directory_id, std::to_string(index)});
    const WallTime expected_time = co_await GetModificationTime(writer_, directory_id);
    GetServer(2).Crash(CrashType::kProcess);
    Duration max_latency{};
    for (int index = 0; index < 30; ++index) {
      if (index == 10) {
        cluster_.fabric.Unblock(GetServer(1).host, GetServer(0).host);
        cluster_.fabric.Unblock(GetServer(0).host, GetServer(1).host);
      }
      Session& session = cluster_.AddClient("opener").GetSession();
      const Duration start_time = simulation_.GetTrueTime();
      EXPECT_TRUE(co_await ReadAllShards(session, directory_id));
      max_latency = std::max(max_latency, simulation_.GetTrueTime() - start_time);
      EXPECT_EQ((co_await GetAttributes(session, directory_id)).value().modification_time, expected_time);
      co_await Sleep(100ms);
    }
    EXPECT_GT(hooks_.branch_counts["stamp decided by a read of its entry"], 0);
    EXPECT_LT(max_latency / 1ms, 200);
    RecordProperty("max_latency_microseconds", std::to_string(max_latency / 1us));
  };
  RunWhenHealed(scenario());
}

TEST_F(LateStampTest, ConcurrentCreatesWithoutAReaderNeedNoFurtherRound) {
  const auto create_files = [&](SimulatedClient& client, FileId directory_id, int task_index) -> Task<> {
    for (int index = 0; index < 20; ++index)
      co_await CreateFile(client, {directory_id, fmt::format("{}_{}", task_index, index)});
  };
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 1);
    for (SimulatedClient* client : {&writer_, &reader_})
      co_await CreateFile(*client, {directory_id, client->host.GetName()});
    co_await Sleep(2s);
    hooks_.branch_counts.clear();
    TaskGroup tasks(client_.host);
    for (int index = 0; index < 32; ++index)
      tasks.Spawn(create_files(index % 2 == 0 ? writer_ : reader_, directory_id, index));
    co_await tasks.WaitForAll();
    EXPECT_EQ(hooks_.branch_counts["shard read for a late stamp"], 0);
  };
  RunWhenHealed(scenario());
}

struct ObservationCase {
  const char* name;
  Observation observation;
  SafetyRule rule;
};

class ObservedChangeTest : public testing::TestWithParam<ObservationCase> {};

TEST_P(ObservedChangeTest, OvertakenChangeSetsTheTimes) {
  EXPECT_EQ(LateStampRun().CountMissedChanges(GetParam().observation), 0);
}

TEST_P(ObservedChangeTest, TimesMissTheChangeIfReplicasIgnoreTheObservation) {
  EXPECT_GT(LateStampRun(GetParam().rule).CountMissedChanges(GetParam().observation), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Observations, ObservedChangeTest,
    testing::Values(
        ObservationCase{"Listing", Observation::kListing, SafetyRule::kListingIsObservation},
        ObservationCase{"AbsentName", Observation::kAbsentName, SafetyRule::kLookupIsObservation},
        ObservationCase{"PresentName", Observation::kPresentName, SafetyRule::kLookupIsObservation},
        ObservationCase{"ReleasedLease", Observation::kReleasedLease, SafetyRule::kLeaseIsObservation},
        ObservationCase{"ExpiredLease", Observation::kExpiredLease, SafetyRule::kLeaseIsObservation},
        ObservationCase{"TimesOnly", Observation::kTimesOnly, SafetyRule::kShardReadIsObservation}),
    [](const auto& info) { return info.param.name; });

TEST(LateStampRuleTest, ChangeAfterAClockJumpIsMissedOnlyWithoutItsCheck) {
  EXPECT_FALSE(LateStampRun().IsChangeMissedAfterClockJump());
  EXPECT_TRUE(LateStampRun(SafetyRule::kClockJumpChecksStamp).IsChangeMissedAfterClockJump());
}

TEST(LateStampRuleTest, ChangeIsMissedOnlyIfItsStampShowsBeforeItIsChosen) {
  EXPECT_FALSE(LateStampRun().IsUnchosenChangeMissed());
  EXPECT_TRUE(LateStampRun(SafetyRule::kOnlyChosenStampsShow).IsUnchosenChangeMissed());
}

}  // namespace
}  // namespace mendfs::simulation_late_stamp_test
