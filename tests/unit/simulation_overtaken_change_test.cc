// A directory's times after a change whose two replies describe different moments.
#include <gtest/gtest.h>

#include <string>

#include "base/task_group.h"
#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "rpc/envelope.h"
#include "unit/known_issues.h"
#include "unit/simulation_fixture.h"

namespace mendfs::simulation_overtaken_change_test {
namespace {

class OvertakenChangeTest : public testing::Test, public DirectedRun {
 protected:
  static Task<> CreateFile(SimulatedClient& client, Location location) {
    EXPECT_TRUE(co_await Create(client.GetSession(), {}, location, {.mode = S_IFREG}));
  }

  Task<WallTime> ReadModificationTime(FileId directory_id) {
    EXPECT_TRUE(co_await ReadAllShards(observer_.GetSession(), directory_id));
    co_return (co_await GetAttributes(observer_.GetSession(), directory_id)).value().modification_time;
  }

  // Server 0 stores the writer's change, servers 0 and 1 store eight later ones, and then server 2 stores the
  // first. Returns true if that last step adds the name and keeps the directory's mtime.
  Task<bool> IsChangeMissed(std::string directory_name) {
    const FileId directory_id = co_await MakeDirectory({kRootId, std::move(directory_name)}, 1);
    co_await CreateFile(writer_, {directory_id, "first"});
    co_await CreateFile(client_, {directory_id, "second"});
    co_await ReadModificationTime(directory_id);
    co_await Execute(reader_, {.type = OperationType::kLookUp, .location = {directory_id, "first"}});
    co_await Sleep(5s);
    const Location location{directory_id, "overtaken"};
    bool is_accept_delivered = false;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message).value();
      const auto* accept = std::get_if<AcceptRequest>(&decoded.request);
      if (accept == nullptr || accept->key != MakeEntryKey(directory_id, location.name)) return;
      if (!std::exchange(is_accept_delivered, true)) cluster_.fabric.Block(writer_.host, GetServer(2).host);
    };
    cluster_.fabric.Block(writer_.host, GetServer(1).host);
    TaskGroup delayed_change(client_.host);
    delayed_change.Spawn(CreateFile(writer_, location));
    while (!is_accept_delivered) co_await Sleep(10us);
    cluster_.fabric.observe_request = nullptr;
    co_await Sleep(500us);
    TaskGroup later_changes(client_.host);
    for (size_t index = 0; index < RecentChanges::kMaxCount; ++index)
      later_changes.Spawn(CreateFile(client_, {directory_id, std::to_string(index)}));
    co_await later_changes.WaitForAll();
    const WallTime previous_time = co_await ReadModificationTime(directory_id);
    const bool was_absent =
        (co_await Record(reader_, {.type = OperationType::kLookUp, .location = location}))->error_code ==
        ENOENT;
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

  bool are_times_stable_ = false;
  SimulatedClient& writer_ = cluster_.AddClient("writer");
  SimulatedClient& reader_ = cluster_.AddClient("reader");
  SimulatedClient& observer_ = cluster_.AddClient("observer");
};

TEST_F(OvertakenChangeTest, UnsettledRenamesCountAsOvertakingTheRemovalOfADirectory) {
  constexpr Clock kRemovalClock = 1000;
  const Key key = MakeEntryKey(kRootId, "directory");
  const Receipt receipt{.displaced_link = Link{.type = S_IFDIR}};
  const Value value{.content = Entry{.receipts = {receipt}, .change_clock = kRemovalClock}};
  ShardSummary shard;
  for (uint32_t index = 0; index < RecentChanges::kMaxCount; ++index)
    shard.recent.Add({.clock = kRemovalClock + index, .name_hash = index});
  ShardCache& cache = client_.GetSession().shard_cache;
  for (const bool has_rename : {false, true}) {
    shard.outgoing_count = has_rename ? 1 : 0;
    cache.RecordAccept(key, value, {AcceptReply{shard}, AcceptReply{shard}});
    EXPECT_EQ(cache.MayBeOvertaken(key, kRemovalClock), has_rename);
    EXPECT_EQ(cache.IsOvertaken(key, kRemovalClock), has_rename);
  }
}

TEST_F(OvertakenChangeTest, TimesStayAfterOwnChangesThatReachedDifferentReplicas) {
  ASSERT_TRUE(simulation_.Run(CompareTimesAfterDifferentReplies(writer_), 1h));
  EXPECT_TRUE(are_times_stable_);
}

TEST_F(OvertakenChangeTest, KnownIssueTimesStayAfterChangesOfTwoClientsThatReachedDifferentReplicas) {
  ASSERT_TRUE(simulation_.Run(CompareTimesAfterDifferentReplies(reader_), 1h));
  ExpectBrokenPromise(are_times_stable_, "the times have moved without a change");
}

TEST_F(OvertakenChangeTest, ChangeThatIsChosenAfterOneReplicaListedItSetsTheTimes) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    const FileId directory_id = co_await MakeDirectory({kRootId, "directory"}, 1);
    const Location location{directory_id, "late"};
    cluster_.fabric.Block(observer_.host, GetServer(0).host);
    co_await CreateFile(reader_, {directory_id, "first"});
    co_await Sleep(5s);
    bool is_accept_sent = false;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message);
      const auto* accept = decoded ? std::get_if<AcceptRequest>(&decoded->request) : nullptr;
      if (accept == nullptr || accept->key != MakeEntryKey(directory_id, location.name) ||
          std::exchange(is_accept_sent, true))
        return;
      for (const size_t index : {1, 2}) cluster_.fabric.Block(writer_.host, GetServer(index).host);
    };
    writer_.tasks.Spawn(CreateFile(writer_, location));
    while (!is_accept_sent) co_await Sleep(5ms);
    cluster_.fabric.observe_request = nullptr;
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

TEST_F(OvertakenChangeTest, KnownIssueChangeThatEightOthersOvertakeWithinMillisecondsSetsTheTimes) {
  constexpr int kAttemptCount = 10;
  int missed_count = 0;
  const auto scenario = [&]() -> Task<> {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    for (SimulatedServer& server : cluster_.servers) server.disk.SetMaxLatency(20us);
    cluster_.fabric.conditions.retransmit_timeout = 100us;
    cluster_.fabric.Block(reader_.host, GetServer(0).host);
    cluster_.fabric.Block(observer_.host, GetServer(2).host);
    cluster_.fabric.Block(client_.host, GetServer(2).host);
    for (int index = 0; index < kAttemptCount; ++index)
      missed_count += co_await IsChangeMissed(std::to_string(index)) ? 1 : 0;
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
  ExpectBrokenPromise(missed_count == 0,
                      fmt::format("the mtime missed {} of {} changes", missed_count, kAttemptCount));
}

}  // namespace
}  // namespace mendfs::simulation_overtaken_change_test
