// A directory's summary reaches its inode although the replicas of a shard disagree or reach no peer.
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "rpc/call.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_summary_publication_test {
namespace {

using enum OperationType;

// Server 2 is down, and servers 0 and 1 reach only the clients and the other set.
class UnlinkedServersTest : public testing::Test, public SparesRun {
 protected:
  explicit UnlinkedServersTest(std::optional<SafetyRule> disabled_rule = {})
      : SparesRun(2, 0, disabled_rule) {}

  Location FindLocationOnSet(FileId parent_id, size_t set_index) {
    const ClusterMap& map = client_.GetSession().cluster.map;
    while (map.GetSetIndex(GetSlot(MakeEntryKey(parent_id, std::to_string(name_count_)))) != set_index)
      ++name_count_;
    return {parent_id, std::to_string(name_count_++)};
  }

  Task<FileId> MakeDirectoryOnSet(FileId parent_id, size_t set_index) {
    return MakeDirectory(FindLocationOnSet(parent_id, set_index), 2);
  }

  // Makes subdirectories on set 0, from `delay` after the start of the fault. Returns whether another client
  // sees each in time.
  Task<bool> CheckChangesAreVisible(size_t inode_set_index, Duration delay) {
    const ClusterMap& map = client_.GetSession().cluster.map;
    const FileId directory_id = co_await MakeDirectoryOnSet(kRootId, inode_set_index);
    EXPECT_EQ(map.GetSetIndex(GetSlot(MakeInodeKey(directory_id))), inode_set_index);
    co_await Sleep(3s);
    Session& reader = cluster_.AddClient("reader").GetSession();
    Attributes previous = (co_await GetAttributes(reader, directory_id)).value();
    GetServer(2).Crash(CrashType::kProcess);
    Block(GetServer(0).host, {1});
    co_await Sleep(delay);
    bool are_visible = true;
    for (int count = 0; count < 3; ++count) {
      co_await MakeDirectoryOnSet(directory_id, 0);
      co_await Sleep(2s);
      const Attributes current = (co_await GetAttributes(reader, directory_id)).value();
      are_visible &= current.modification_time != previous.modification_time;
      previous = current;
    }
    Unblock(GetServer(0).host, {1});
    GetServer(2).Start();
    co_return are_visible;
  }

  int name_count_ = 0;
};

// Set 0 loses its quorum before it has published the change.
TEST_F(UnlinkedServersTest, OwnChangeShowsThroughAnOutageAboveTheShardCacheLifetime) {
  const auto scenario = [&]() -> Task<> {
    Session& session = client_.GetSession();
    const FileId directory_id = co_await MakeDirectoryOnSet(kRootId, 1);
    const FileId other_id = co_await MakeDirectoryOnSet(kRootId, 1);
    co_await Sleep(3s);
    const WallTime call_time = session.scheduler.GetWallTime();
    co_await MakeDirectoryOnSet(directory_id, 0);
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(3s);
    EXPECT_FALSE(co_await ReadAvailableShards(session, directory_id));
    co_await Sleep(session.cluster.timing.GetShardCacheLifetime() + 1s);
    EXPECT_GE((co_await GetAttributes(session, directory_id)).value().modification_time, call_time);
    co_await ReadAvailableShards(session, other_id);  // Runs the eviction.
    EXPECT_GE((co_await GetAttributes(session, directory_id)).value().modification_time, call_time);
    for (const size_t index : {0, 1}) GetServer(index).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(UnlinkedServersTest, ChangesShowInADirectoryOfTheSameSet) {
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await CheckChangesAreVisible(0, 4s)); };
  ExpectCorrectRun(scenario());
}

TEST_F(UnlinkedServersTest, ChangesShowInADirectoryOfAnotherSet) {
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await CheckChangesAreVisible(1, 4s)); };
  ExpectCorrectRun(scenario());
}

TEST_F(UnlinkedServersTest, ChangeAtTheLossOfAllServerLinksShowsInADirectoryOfTheSameSet) {
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await CheckChangesAreVisible(0, 0s)); };
  ExpectCorrectRun(scenario());
}

TEST_F(UnlinkedServersTest, ChangeAtTheLossOfAllServerLinksShowsInADirectoryOfAnotherSet) {
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await CheckChangesAreVisible(1, 0s)); };
  ExpectCorrectRun(scenario());
}

class UnpublishedStampsTest : public UnlinkedServersTest {
 protected:
  UnpublishedStampsTest() : UnlinkedServersTest(SafetyRule::kClientPublishesStamps) {}
};

TEST_F(UnpublishedStampsTest, ChangesDoNotShowUnlessTheirClientPublishesThem) {
  const auto scenario = [&]() -> Task<> { EXPECT_FALSE(co_await CheckChangesAreVisible(1, 0s)); };
  ExpectCorrectRun(scenario());
}

TEST_F(UnlinkedServersTest, ChangeShowsAlthoughItsClientExitsAtOnce) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectoryOnSet(kRootId, 0);
    GetServer(2).Crash(CrashType::kProcess);
    Block(GetServer(0).host, {1});
    co_await MakeDirectoryOnSet(directory_id, 0);
    co_await Sleep(4s);
    SimulatedClient& writer = cluster_.AddClient("writer");
    const WallTime call_time = writer.host.GetWallTime();
    co_await Execute(writer, {.type = kCreate, .location = FindLocationOnSet(directory_id, 0)});
    co_await writer.GetSession().Drain();
    writer.Restart(CrashType::kProcess);
    co_await Sleep(2s);
    EXPECT_GE((co_await GetAttributes(client_.GetSession(), directory_id)).value().modification_time,
              call_time);
    Unblock(GetServer(0).host, {1});
    GetServer(2).Start();
  };
  ExpectCorrectRun(scenario());
}

// The final check fails unless the servers become idle, and the inode has the summary of the shard.
class SummaryConvergenceTest : public testing::Test, public SparesRun {
 protected:
  SummaryConvergenceTest() : SparesRun(1, 0) {}

  Task<> MakeFiles(size_t file_count) {
    if (directory_id_ == 0) directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 1);
    for (size_t count = 0; count < file_count; ++count) {
      co_await Execute(writer_,
                       {.type = kPublish, .location = {directory_id_, std::to_string(name_count_++)}});
    }
    co_await Sleep(3s);
  }

  Task<> EditShard(size_t server_index, std::function<void(ShardSummary&)> edit) {
    SimulatedServer& server = GetServer(server_index);
    co_await server.ShutDown();
    {
      const auto store =
          (co_await OpenStore(server.host, server.disk, server.GetOptions().store, {})).value();
      const Key guard_key = MakeGuardKey(directory_id_, 0);
      ShardSummary shard = DecodeShardRow(store->Get(Table::kShards, guard_key).value_or(""));
      edit(shard);
      store->InsertOrReplace(Table::kShards, guard_key, EncodeShardRow(shard), /*is_present=*/true);
      co_await store->WaitUntilDurable(store->GetPosition());
    }
    server.Start();
    EXPECT_TRUE(co_await WaitForState(server_index, ReplicaState::kVoting));
  }

  SimulatedClient& writer_ = cluster_.AddClient("writer");
  FileId directory_id_ = 0;
  int name_count_ = 0;
};

TEST_F(SummaryConvergenceTest, ThreeDifferentListsConverge) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(kReplicaCount);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      co_await EditShard(index, [index](ShardSummary& shard) {
        shard.recent.Remove(NameChange(shard.recent.changes[index]));
      });
    }
    co_await MakeFiles(1);
  };
  ExpectCorrectRun(scenario());
}

// Each accept reaches only server 0, with a stamp older than history_lifetime, at another offset from the
// next publication.
TEST_F(SummaryConvergenceTest, ReplicaKeepsAnOldStampWhoseRecordItsPeersLack) {
  int erased_count = 0;
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(1);
    Session& session = writer_.GetSession();
    ReplicaSet& set = session.cluster.GetSet(0);
    const ReadShardsRequest read_request{{MakeGuardKey(directory_id_, 0)}};
    for (int index = 0; index < 10; ++index) {
      const Entry entry{.change_time = session.scheduler.GetWallTime()};
      Value value{entry};
      const Clock clock = value.GetOrCreate<Entry>().change_clock = session.cluster.clock.Tick();
      co_await Sleep(Timing().history_lifetime + 1050ms);
      const Key key = MakeEntryKey(directory_id_, std::to_string(name_count_++));
      const AcceptRequest accept{.key = key,
                                 .record = {{session.proposer.MakeBallot(key), 1}, Encode(value)}};
      EXPECT_TRUE(co_await CallReplica(set, 0, accept, session.scheduler.GetTime() + 1s));
      bool was_erased = false;
      for (int poll_count = 0; poll_count < 100; ++poll_count) {
        const auto shards = co_await CallReplica(set, 0, read_request, session.scheduler.GetTime() + 1s);
        was_erased |= shards.value().front().recent.changes.front().clock != clock;
        co_await Sleep(10ms);
      }
      erased_count += was_erased ? 1 : 0;
    }
  };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
  EXPECT_EQ(erased_count, 0);
}

TEST_F(SummaryConvergenceTest, TheOutcomeOfARenameIsPublishedAfterALostDisk) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeFiles(RecentChanges::kMaxCount);
    co_await EditShard(0, [](ShardSummary& shard) { shard.outgoing_count = 1; });
    co_await MakeFiles(1);
    LoseDisk(0);
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_summary_publication_test
