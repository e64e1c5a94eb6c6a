// The times of directories and files under wrong wall clocks, delays, crashes and rebuilds.
#include <gtest/gtest.h>

#include <array>
#include <string>
#include <tuple>

#include "base/task_group.h"
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_directory_times_test {
namespace {

using enum OperationType;

constexpr Duration kMonth = 30 * 24h;

struct DirectoryState {
  WallTime modification_time = 0;
  WallTime change_time = 0;
  uint32_t link_count = 0;

  bool operator==(const DirectoryState&) const = default;
};

DirectoryState MakeState(const Attributes& attributes) {
  return {attributes.modification_time, attributes.change_time, attributes.link_count};
}

// The parameter is the seed.
class SimulatedDirectoryTimesTest : public testing::TestWithParam<int>, public DirectedRun {
 protected:
  SimulatedDirectoryTimesTest() : DirectedRun({.set_count = 2}, GetParam()) {}

  Task<DirectoryState> Stat(SimulatedClient& client) const {
    co_return MakeState((co_await GetAttributes(client.GetSession(), directory_id_)).value());
  }

  // What a client sees after opendir.
  Task<DirectoryState> OpenAndStat() {
    EXPECT_TRUE(co_await ReadAllShards(observer_.GetSession(), directory_id_));
    co_return co_await Stat(observer_);
  }

  Task<> ChangeAndCheck(SimulatedClient& client, RecordedOperation request) {
    const DirectoryState previous = co_await OpenAndStat();
    co_await Stat(client);
    const WallTime call_time = client.host.GetWallTime();
    co_await Execute(client, request);
    const WallTime return_time = client.host.GetWallTime();
    const DirectoryState own = co_await Stat(client);
    const DirectoryState current = co_await OpenAndStat();
    EXPECT_NE(current.modification_time, previous.modification_time) << FormatCall(request);
    EXPECT_NE(current.change_time, previous.change_time) << FormatCall(request);
    for (const DirectoryState& state : {own, current}) {
      for (const WallTime time : {state.modification_time, state.change_time}) {
        EXPECT_GE(time, call_time) << FormatCall(request);
        EXPECT_LE(time, return_time + kMaxTimeOffset) << FormatCall(request);
      }
    }
    co_await Sleep(Timing().GetSummaryLag());
    EXPECT_EQ(co_await Stat(client), current) << FormatCall(request);
    EXPECT_EQ(co_await OpenAndStat(), current) << FormatCall(request);
  }

  // Each kind of change, by clients whose clocks jump.
  Task<> ChangeNames(int round) {
    const Location file{directory_id_, fmt::format("file{}.tmp", round)};
    const Location renamed{directory_id_, fmt::format("file{}", round)};
    const Location subdirectory{directory_id_, fmt::format("layer{}", round)};
    const Location renamed_subdirectory{directory_id_, fmt::format("final{}", round)};
    const Location outside{kRootId, "outside"};
    const std::array<RecordedOperation, 8> requests{{
        {.type = kCreate, .location = file},
        {.type = kRename, .location = file, .destination = renamed},
        {.type = kRename, .location = renamed, .destination = outside},
        {.type = kRename, .location = outside, .destination = renamed},
        {.type = kMakeDirectory, .location = subdirectory},
        {.type = kRename, .location = subdirectory, .destination = renamed_subdirectory},
        {.type = kRemoveDirectory, .location = renamed_subdirectory},
        {.type = kUnlink, .location = renamed},
    }};
    for (const RecordedOperation& request : requests) {
      SimulatedClient& client = *simulation_.GetRandom().DrawOneOf({&client_, &other_});
      client.host.SetWallClockSkew(simulation_.GetRandom().DrawOneOf<Duration>({-kMonth, 0s, kMonth}));
      co_await ChangeAndCheck(client, request);
    }
  }

  // Returns the frozen client that holds a lease on the name.
  Task<SimulatedClient*> MakeFileWithFrozenLease(Location file) {
    co_await MakeFile(file, "bytes");
    co_await Sleep(5s);
    SimulatedClient& holder = cluster_.AddClient("holder of " + file.name);
    for (int index = 0; index < 3; ++index) co_await Execute(holder, {.type = kLookUp, .location = file});
    holder.host.SetFrozen(true);
    co_return &holder;
  }

  Task<> ExpectStateFor(Duration duration, DirectoryState expected) {
    for (Duration waited{}; waited < duration && !HasFailure(); waited += 500ms) {
      EXPECT_EQ(co_await OpenAndStat(), expected);
      co_await Sleep(500ms);
    }
  }

  // Every pair of replicas answers: after tombstones are dropped, after power losses, and after rebuilds.
  Task<> ExpectStateThroughFaults() {
    const DirectoryState expected = co_await OpenAndStat();
    co_await Sleep(90s);
    for (const bool is_wiped : {false, true}) {
      for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
        const std::array server_indexes{replica_index, kReplicaCount + replica_index};
        for (const size_t index : server_indexes) GetServer(index).Crash(CrashType::kPowerLoss);
        co_await ExpectStateFor(2s, expected);
        for (const size_t index : server_indexes) {
          if (is_wiped) GetServer(index).disk.Wipe();
          GetServer(index).Start();
        }
        co_await ExpectStateFor(4s, expected);
        EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
      }
    }
  }

  SimulatedClient& other_ = cluster_.AddClient("other");
  SimulatedClient& observer_ = cluster_.AddClient("observer");
  FileId directory_id_ = 0;
};

TEST_P(SimulatedDirectoryTimesTest, EachChangeSetsTheTimesAndFaultsKeepThem) {
  const auto scenario = [&]() -> Task<> {
    client_.host.SetWallClockSkew(12 * kMonth);
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 4);
    co_await MakeDirectory({directory_id_, "kept"});
    for (int round = 0; round < 12; ++round) co_await ChangeNames(round);
    co_await ExpectStateThroughFaults();
    EXPECT_EQ((co_await OpenAndStat()).link_count, 1);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedDirectoryTimesTest, ReplicaThatMissedChangesDoesNotChangeTheTimes) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 4);
    other_.host.SetWallClockSkew(kMonth);
    co_await ChangeAndCheck(other_, {.type = kMakeDirectory, .location = {directory_id_, "removed"}});
    for (const size_t index : {0, 3}) GetServer(index).Crash(CrashType::kProcess);
    co_await ChangeAndCheck(client_, {.type = kRemoveDirectory, .location = {directory_id_, "removed"}});
    co_await ChangeNames(0);
    const DirectoryState expected = co_await OpenAndStat();
    EXPECT_EQ(expected.link_count, 1);
    for (const size_t index : {0, 3}) GetServer(index).Start();
    co_await ExpectStateFor(5s, expected);
    co_await ExpectStateThroughFaults();
  };
  ExpectCorrectRun(scenario());
}

// Preempted accepts leave changes on single replicas.
TEST_P(SimulatedDirectoryTimesTest, TimesAreStableAfterRacesAndCrashes) {
  const auto race = [&](SimulatedClient& client) -> Task<> {
    for (int index = 0; index < 60; ++index) {
      const auto draw_location = [&] {
        return Location{directory_id_, simulation_.GetRandom().DrawOneOf({"first", "second", "third"})};
      };
      const OperationType type = simulation_.GetRandom().DrawOneOf({kCreate, kUnlink, kRename});
      co_await Record(client, {.type = type, .location = draw_location(), .destination = draw_location()});
    }
  };
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 2);
    other_.host.SetWallClockSkew(kMonth);
    TaskGroup racers(client_.host);
    for (SimulatedClient* client : {&client_, &other_, &observer_}) racers.Spawn(race(*client));
    co_await Sleep(30ms);
    GetServer(GetParam() % cluster_.servers.size()).Crash(CrashType::kPowerLoss);
    co_await racers.WaitForAll();
    GetServer(GetParam() % cluster_.servers.size()).Start();
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    const DirectoryState expected = co_await OpenAndStat();
    co_await ExpectStateThroughFaults();
    for (SimulatedClient* client : {&client_, &other_}) EXPECT_EQ(co_await Stat(*client), expected);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedDirectoryTimesTest, ExplicitTimeHoldsUntilTheNextChange) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 4);
    other_.host.SetWallClockSkew(kMonth);
    for (const WallTime time : {WallTime{1}, client_.host.GetWallTime() + 12 * kMonth.count()}) {
      const Location file{directory_id_, "file"};
      co_await ChangeAndCheck(client_, {.type = kCreate, .location = file});
      // The source of this rename is settled after the time is set.
      co_await Execute(other_, {.type = kRename, .location = file, .destination = {kRootId, "outside"}});
      EXPECT_TRUE(
          co_await SetAttributes(client_.GetSession(), {}, directory_id_, {.modification_time = time}));
      EXPECT_EQ((co_await OpenAndStat()).modification_time, time);
      co_await ExpectStateThroughFaults();
    }
    co_await ChangeNames(0);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedDirectoryTimesTest, ModeChangeSetsOnlyTheChangeTime) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 4);
    other_.host.SetWallClockSkew(kMonth);
    co_await ChangeAndCheck(other_, {.type = kCreate, .location = {directory_id_, "file"}});
    const DirectoryState previous = co_await OpenAndStat();
    EXPECT_TRUE(co_await SetAttributes(client_.GetSession(), {}, directory_id_, {.mode = 0777}));
    const DirectoryState current = co_await OpenAndStat();
    EXPECT_EQ(current.modification_time, previous.modification_time);
    EXPECT_LT(std::abs(current.change_time - client_.host.GetWallTime()), Duration(1s).count());
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedDirectoryTimesTest, FailedCallsChangeNoTime) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 4);
    const Location file{directory_id_, "file"};
    const Location subdirectory{directory_id_, "layer"};
    co_await MakeFile(file, "bytes");
    co_await MakeFile({co_await MakeDirectory(subdirectory), "file"}, "bytes");
    const DirectoryState expected = co_await OpenAndStat();
    co_await Sleep(Timing().GetSummaryLag());
    const std::array<RecordedOperation, 4> requests{{
        {.type = kRename, .location = file, .destination = subdirectory},
        {.type = kRename, .location = file, .destination = {kRootId, "shot"}},
        {.type = kMakeDirectory, .location = file},
        {.type = kRemoveDirectory, .location = subdirectory},
    }};
    for (const RecordedOperation& request : requests) {
      EXPECT_NE((co_await Record(other_, request))->error_code, 0);
      EXPECT_EQ(co_await Stat(other_), expected) << FormatCall(request);
      co_await ExpectStateFor(1s, expected);
    }
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedDirectoryTimesTest, RenameOutOfTheDirectoryShowsAlthoughItsClientDies) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 4);
    const Location file{directory_id_, "file"};
    co_await MakeFile(file, "bytes");
    const DirectoryState previous = co_await OpenAndStat();
    co_await Execute(other_, {.type = kRename, .location = file, .destination = {kRootId, "outside"}});
    other_.Restart(CrashType::kPowerLoss);
    const DirectoryState current = co_await OpenAndStat();
    EXPECT_GT(current.modification_time, previous.modification_time);
    for (int index = 0; index < 30; ++index) {
      co_await Sleep(500ms);
      EXPECT_EQ(co_await Stat(observer_), current);
    }
    EXPECT_EQ(co_await OpenAndStat(), current);
  };
  ExpectCorrectRun(scenario());
}

// A frozen holder of a lease on the name delays the unlink, while other changes overtake it.
TEST_P(SimulatedDirectoryTimesTest, DelayedChangeSetsTheTimesAfterManyLaterOnes) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 1);
    const Location file{directory_id_, "file"};
    SimulatedClient& holder = *co_await MakeFileWithFrozenLease(file);
    bool is_unlinked = false;
    const auto unlink = [&]() -> Task<> {
      co_await Execute(other_, {.type = kUnlink, .location = file});
      is_unlinked = true;
    };
    TaskScope tasks;
    tasks.Spawn(unlink());
    co_await Sleep(20ms);
    for (int index = 0; index < 30; ++index)
      co_await MakeFile({directory_id_, std::to_string(index)}, "bytes");
    const DirectoryState previous = co_await OpenAndStat();
    EXPECT_FALSE(is_unlinked);
    while (!is_unlinked) co_await Sleep(1ms);
    EXPECT_GT((co_await OpenAndStat()).modification_time, previous.modification_time);
    holder.host.SetFrozen(false);
  };
  ExpectCorrectRun(scenario());
}

// The client's accept is under way for far less than a lease, and the client may die before the replies.
TEST_P(SimulatedDirectoryTimesTest, OvertakenChangeSetsTheTimesAlthoughItsClientDies) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 1);
    for (const bool is_killed : {false, true}) {
      const Location file{directory_id_, is_killed ? "killed" : "alive"};
      SimulatedClient& holder = *co_await MakeFileWithFrozenLease(file);
      const auto unlink = [&]() -> Task<> { co_await Record(other_, {.type = kUnlink, .location = file}); };
      other_.tasks.Spawn(unlink());
      co_await Sleep(5ms);
      for (size_t index = 0; index < 8; ++index)
        co_await Execute({.type = kCreate, .location = {directory_id_, file.name + std::to_string(index)}});
      const DirectoryState previous = co_await OpenAndStat();
      EXPECT_FALSE(other_.tasks.IsEmpty());
      if (is_killed) other_.Restart(CrashType::kPowerLoss);
      holder.host.SetFrozen(false);
      while (!other_.tasks.IsEmpty()) co_await Sleep(1ms);
      if (is_killed) co_await Sleep(10s);
      EXPECT_EQ((co_await Record(client_, {.type = kLookUp, .location = file}))->error_code, ENOENT);
      EXPECT_GT((co_await OpenAndStat()).modification_time, previous.modification_time) << file.name;
    }
  };
  ExpectCorrectRun(scenario());
}

// The shards are too many for the latest changes of the whole directory to include this one.
TEST_P(SimulatedDirectoryTimesTest, ChangeThatOtherShardsOvertakeSetsTheTimes) {
  const auto scenario = [&]() -> Task<> {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 64);
    const Location file{directory_id_, "file"};
    SimulatedClient& holder = *co_await MakeFileWithFrozenLease(file);
    const auto change = [&](SimulatedClient& client, RecordedOperation request) -> Task<> {
      co_await Execute(client, std::move(request));
    };
    other_.tasks.Spawn(change(other_, {.type = kUnlink, .location = file}));
    co_await Sleep(5ms);
    TaskGroup creations(client_.host);
    for (int index = 0; index < 150; ++index) {
      co_await creations.WaitUntilBelow(8);
      creations.Spawn(change(client_, {.type = kCreate, .location = {directory_id_, std::to_string(index)}}));
    }
    co_await creations.WaitForAll();
    const DirectoryState previous = co_await OpenAndStat();
    EXPECT_FALSE(other_.tasks.IsEmpty());
    holder.host.SetFrozen(false);
    while (!other_.tasks.IsEmpty()) co_await Sleep(1ms);
    const DirectoryState current = co_await OpenAndStat();
    EXPECT_NE(current.modification_time, previous.modification_time);
    co_await Sleep(Timing().GetSummaryLag());
    EXPECT_EQ(co_await Stat(holder), current);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(SimulatedDirectoryTimesTest, FileTimesIncreaseUnderSmallSkewAndRecoverFromLargeSkew) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id =
        (co_await Create(client_.GetSession(), {}, {co_await MakeDirectory({kRootId, "shot"}), "file"},
                         {.mode = S_IFREG | 0644}))
            .value()
            .file_id;
    const auto write = [&](SimulatedClient& client) -> Task<WallTime> {
      EXPECT_TRUE(co_await Write(client.GetSession(), {}, file_id, 0, Buffer::Copy("bytes")));
      co_return (co_await GetAttributes(client.GetSession(), file_id)).value().modification_time;
    };
    WallTime previous_time = co_await write(client_);
    other_.host.SetWallClockSkew(5s);
    for (SimulatedClient* client : {&other_, &client_, &client_, &other_, &client_}) {
      const WallTime time = co_await write(*client);
      EXPECT_GT(time, std::exchange(previous_time, time));
    }
    other_.host.SetWallClockSkew(kMonth);
    co_await write(other_);
    const WallTime time = co_await write(client_);
    EXPECT_LE(time, client_.host.GetWallTime());
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SimulatedDirectoryTimesTest, testing::Range(1, 7),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace mendfs::simulation_directory_times_test
