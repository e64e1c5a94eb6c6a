// A directory's summary reaches its inode although the replicas of a shard disagree or reach no peer.
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "client/operations/set_attributes.h"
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
    while (map.GetInitialSetIndex(GetSlot(MakeEntryKey(parent_id, std::to_string(name_count_)))) != set_index)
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
    EXPECT_EQ(map.GetInitialSetIndex(GetSlot(MakeInodeKey(directory_id))), inode_set_index);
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

  // Blocks every link between a server of the set and another server, or ends that.
  void SetIsolated(size_t set_index, bool is_isolated) {
    for (size_t index = set_index * kReplicaCount; index < (set_index + 1) * kReplicaCount; ++index) {
      for (size_t other_index = 0; other_index < 2 * kReplicaCount; ++other_index) {
        if (other_index == index || (other_index / kReplicaCount == set_index && other_index < index))
          continue;
        is_isolated ? Block(GetServer(index).host, {other_index})
                    : Unblock(GetServer(index).host, {other_index});
      }
    }
  }

  // A client moves a name from set 0 into another directory on set 1, whose servers then reach no other, and
  // dies. Returns whether the source directory's times show that within 10 s.
  Task<bool> CheckAbandonedRenameIsVisible() {
    const ClusterMap& map = client_.GetSession().cluster.map;
    FileId directory_id = 0;
    while (directory_id == 0 || map.GetInitialSetIndex(GetSlot(MakeGuardKey(directory_id, 0))) != 0)
      directory_id = co_await MakeDirectory(FindLocationOnSet(kRootId, 0), 1);
    co_await MakeFile({directory_id, "frame"}, "content");
    co_await Sleep(3s);
    Session& reader = cluster_.AddClient("reader").GetSession();
    const Attributes previous = (co_await GetAttributes(reader, directory_id)).value();
    SimulatedClient& writer = cluster_.AddClient("writer");
    EXPECT_TRUE(co_await Rename(writer.GetSession(), {}, {directory_id, "frame"},
                                FindLocationOnSet(kRootId, 1), RenameMode::kReplace));
    writer.Restart(CrashType::kPowerLoss);
    SetIsolated(1, true);
    co_await Sleep(10s);
    co_return (co_await GetAttributes(reader, directory_id)).value().modification_time !=
        previous.modification_time;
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

TEST_F(UnlinkedServersTest, ResultOfAChmodShowsTheChangesOfAnIsolatedSet) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectoryOnSet(kRootId, 1);
    Session& session = cluster_.AddClient("changer").GetSession();
    co_await Sleep(3s);
    SetIsolated(0, true);
    const WallTime call_time = session.scheduler.GetWallTime();
    co_await Execute({.type = kCreate, .location = FindLocationOnSet(directory_id, 0)});
    co_await Sleep(2s);
    // The inode lacks the change.
    EXPECT_LT((co_await SetAttributes(session, {}, directory_id, {.mode = 0700})).value().modification_time,
              call_time);
    const Attributes attributes =
        (co_await SetAttributesAndGetTimes(session, {}, directory_id, {.mode = 0750})).value();
    EXPECT_EQ(attributes.mode, S_IFDIR | 0750);
    EXPECT_GE(attributes.modification_time, call_time);
  };
  EXPECT_TRUE(simulation_.Run(scenario(), 1h));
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
  UnpublishedStampsTest() : UnlinkedServersTest(SafetyRule::kStatReadsUnpublishedShards) {}
};

TEST_F(UnpublishedStampsTest, ChangesDoNotShowUnlessTheReaderAsksTheirShards) {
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

// The parameters are the set of the directory's inode, and the set whose servers reach no other server. The
// name is on set 0.
class IsolatedSetTest : public UnlinkedServersTest,
                        public testing::WithParamInterface<std::tuple<size_t, size_t>> {};

// The delays cover each step of a publication. One reader holds a lease, and the other is new.
TEST_P(IsolatedSetTest, ChangeOfADeadClientShowsWheneverTheLinksFail) {
  const size_t inode_set_index = std::get<0>(GetParam());
  const size_t isolated_set_index = std::get<1>(GetParam());
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectoryOnSet(kRootId, inode_set_index);
    Session& reader = cluster_.AddClient("reader").GetSession();
    SimulatedClient& writer = cluster_.AddClient("writer");
    const Duration interval = reader.cluster.timing.summary_interval;
    for (const Duration delay : {0ms, 40ms, 51ms, 60ms, 90ms, 101ms, 150ms}) {
      EXPECT_TRUE(co_await GetAttributes(reader, directory_id));
      // The next publication starts 50 ms after the change.
      co_await Sleep(2 * interval - Duration(reader.cluster.clock.Tick()) % interval - 50ms);
      const WallTime call_time = writer.host.GetWallTime();
      co_await Execute(writer, {.type = kCreate, .location = FindLocationOnSet(directory_id, 0)});
      const TimePoint deadline = client_.host.GetTime() + reader.cluster.timing.GetSummaryLag();
      writer.Restart(CrashType::kPowerLoss);
      co_await Sleep(delay);
      SetIsolated(isolated_set_index, true);
      for (; client_.host.GetTime() < deadline; co_await Sleep(10ms))
        EXPECT_TRUE(co_await GetAttributes(reader, directory_id));
      for (Session* session : {&reader, &cluster_.AddClient("new reader").GetSession()}) {
        EXPECT_GE((co_await GetAttributes(*session, directory_id)).value().modification_time, call_time)
            << "delay " << delay / 1ms << " ms";
      }
      SetIsolated(isolated_set_index, false);
      co_await Sleep(15s);
    }
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(Sets, IsolatedSetTest,
                         testing::Values(std::tuple(0, 0), std::tuple(1, 0), std::tuple(1, 1)));

TEST_F(UnlinkedServersTest, AbandonedRenameOntoAnIsolatedSetShowsInItsSourceDirectory) {
  const auto scenario = [&]() -> Task<> { EXPECT_TRUE(co_await CheckAbandonedRenameIsVisible()); };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

class UncountedRenameTest : public UnlinkedServersTest {
 protected:
  UncountedRenameTest() : UnlinkedServersTest(SafetyRule::kAbandonedRenameIsUnpublished) {}
};

TEST_F(UncountedRenameTest, AbandonedRenameDoesNotShowIfItsSourceCountsAsPublished) {
  const auto scenario = [&]() -> Task<> { EXPECT_FALSE(co_await CheckAbandonedRenameIsVisible()); };
  ASSERT_TRUE(simulation_.Run(scenario(), 1h));
}

TEST_F(UnlinkedServersTest, StatReadsNoShardWhileEachSetHasTwoLinkedServers) {
  const auto scenario = [&]() -> Task<> {
    const FileId directory_id = co_await MakeDirectoryOnSet(kRootId, 1);
    Session& reader = cluster_.AddClient("reader").GetSession();
    EXPECT_TRUE(co_await GetAttributes(reader, directory_id));
    co_await Sleep(3s);
    branch_counts_.clear();
    for (int count = 0; count < 300; ++count) {
      if (count == 100) GetServer(0).Crash(CrashType::kProcess);
      if (count == 200) GetServer(3).host.SetFrozen(true);
      co_await Execute({.type = kCreate, .location = FindLocationOnSet(directory_id, count % 2)});
      EXPECT_TRUE(co_await GetAttributes(reader, directory_id));
      co_await Sleep(50ms);
    }
    EXPECT_EQ(branch_counts_["stat reads unpublished shards"], 0);
    GetServer(0).Start();
    GetServer(3).host.SetFrozen(false);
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
