// A directory's link count and summary are right although the replicas of its shard disagree.
#include "base/task_group.h"
#include "client/directory/directory_summary.h"
#include "client/directory/read_shards.h"
#include "client/operations.h"
#include "client/operations/exact_attributes.h"
#include "rpc/call.h"
#include "unit/known_issues.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_link_count_test {
namespace {

using enum OperationType;

// The parameter is kMakeDirectory or kRemoveDirectory.
class LinkCountTest : public testing::TestWithParam<OperationType>, public SparesRun {
 protected:
  LinkCountTest() : SparesRun(1, 0) {}

  Task<> MakeParent() {
    directory_id_ = co_await MakeDirectory({kRootId, "shot"}, 1);
    co_await MakeDirectory({directory_id_, "kept"});
    if (GetParam() == kRemoveDirectory) {
      for (const char* name : {"first", "second"}) co_await MakeDirectory({directory_id_, name});
    }
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(2s);
  }

  // Fills the lists of recent changes of servers 0 and 1 with the same changes.
  Task<> CreateFilesWithoutServer2() {
    GetServer(2).Crash(CrashType::kProcess);
    for (int count = 0; count < 20; ++count)
      co_await Execute({.type = kCreate, .location = MakeLocation(directory_id_)});
  }

  Task<uint32_t> GetLinkCount(SimulatedClient& client) const {
    co_return (co_await GetAttributes(client.GetSession(), directory_id_)).value().link_count;
  }

  Task<uint32_t> OpenAndGetLinkCount() {
    SimulatedClient& reader = cluster_.AddClient("reader");
    EXPECT_TRUE(co_await ReadAvailableShards(reader.GetSession(), directory_id_));
    co_return co_await GetLinkCount(reader);
  }

  // The outage begins while the client has a lease on the inode, and does not know the shard's count.
  Task<Result<uint32_t>> GetLinkCountInOutage(Duration outage_duration) {
    Session& session = client_.GetSession();
    const Key guard_key = MakeGuardKey(directory_id_, 0);
    co_await Execute({.type = GetParam(), .location = {directory_id_, "first"}});
    QuorumShard shard = (co_await ReadShard(session, guard_key)).value();
    shard.is_count_known = false;
    session.shard_cache.RecordShardRead(guard_key, shard, session.scheduler.GetTime());
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    const auto restart_servers = [&]() -> Task<> {
      co_await Sleep(outage_duration);
      for (const size_t index : {0, 1}) GetServer(index).Start();
    };
    TaskGroup restart(client_.host);
    restart.Spawn(restart_servers());
    co_await Sleep(10ms);
    const TimePoint start_time = session.scheduler.GetTime();
    const Result<Attributes> attributes = co_await GetExactAttributes(session, directory_id_);
    EXPECT_LT(session.scheduler.GetTime() - start_time, 8s);
    co_await restart.WaitForAll();
    co_return attributes.map([](const Attributes& value) { return value.link_count; });
  }

  Location MakeLocation(FileId directory_id) { return {directory_id, std::to_string(name_count_++)}; }

  // About 1 MB of records, which do not compress.
  Task<> CreateBacklog() {
    for (int index = 0; index < 600; ++index) {
      std::string target;
      while (target.size() < 1000) target += fmt::format("{:x}", client_.host.DrawRandom());
      co_await Execute({.type = kMakeSymlink, .location = MakeLocation(kRootId), .bytes = std::move(target)});
    }
  }

  FileId directory_id_ = 0;
  int name_count_ = 0;
};

TEST_P(LinkCountTest, OneReplicaHasMissedAChange) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    GetServer(0).Crash(CrashType::kProcess);
    // A catch-up in either order reaches the change late.
    co_await CreateBacklog();
    co_await Sleep(1s);
    co_await Execute({.type = GetParam(), .location = {directory_id_, "first"}});
    co_await Sleep(1s);
    co_await CreateBacklog();
    co_await Sleep(2s);
    cluster_.fabric.GetLink(GetServer(0).host).receive_bytes_per_second = 30'000;
    GetServer(0).Start();
    EXPECT_TRUE(co_await WaitForState(0, ReplicaState::kVoting));
    co_await CreateFilesWithoutServer2();
    for (int count = 0; count < 5; ++count) {
      EXPECT_EQ(co_await GetLinkCount(client_), 4);
      EXPECT_EQ(co_await GetLinkCount(cluster_.AddClient("reader")), 4);
      EXPECT_EQ(co_await OpenAndGetLinkCount(), 4);
      co_await Sleep(500ms);
    }
    GetServer(2).Start();
    cluster_.fabric.GetLink(GetServer(0).host) = {};
  };
  ExpectCorrectRun(scenario());
}

TEST_P(LinkCountTest, AbsentReplicaIsReportedAsLaggingWithItsFirstMissedChange) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    GetServer(0).Crash(CrashType::kProcess);
    co_await Sleep(1400ms);  // The peers greet it once a second.
    co_await Execute({.type = GetParam(), .location = {directory_id_, "first"}});
    EXPECT_EQ(client_.GetSession().cluster.GetSet(0).GetLaggingPeerMasks(), (LaggingPeerMasks{0, 1, 1}));
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_P(LinkCountTest, TwoReplicasHaveEachMissedAChange) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    for (const size_t index : {0, 1}) Block(GetServer(index).host, {1 - index, 2});
    for (const size_t index : {0, 1}) {
      SimulatedClient& writer = cluster_.AddClient("writer");
      Block(writer.host, {index});
      co_await Execute(writer,
                       {.type = GetParam(), .location = {directory_id_, index == 0 ? "first" : "second"}});
      co_await writer.GetSession().Drain();
    }
    co_await Sleep(3s);
    co_await CreateFilesWithoutServer2();
    EXPECT_EQ(co_await OpenAndGetLinkCount(), GetParam() == kMakeDirectory ? 5 : 3);
    co_await MakeDirectory({directory_id_, "own"});
    EXPECT_EQ(co_await GetLinkCount(client_), GetParam() == kMakeDirectory ? 6 : 4);
    // The replies to concurrent changes make the count unknown again while a stat establishes it.
    TaskGroup changes(client_.host);
    const auto change_subdirectory = [&](std::string name) -> Task<> {
      for (int count = 0; count < 10; ++count) {
        co_await MakeDirectory({directory_id_, name});
        co_await Execute({.type = kRemoveDirectory, .location = {directory_id_, name}});
      }
    };
    for (const char* name : {"a", "b", "c"}) changes.Spawn(change_subdirectory(name));
    for (int count = 0; count < 40; ++count) {
      EXPECT_GE(co_await GetLinkCount(client_), GetParam() == kMakeDirectory ? 6 : 4);
      co_await Sleep(1ms);
    }
    co_await changes.WaitForAll();
    GetServer(2).Start();
    for (const size_t index : {0, 1}) Unblock(GetServer(index).host, {1 - index, 2});
  };
  ExpectCorrectRun(scenario());
}

TEST_P(LinkCountTest, StatCountsAShardWhoseCountWasPublishedAsUnknown) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    const uint32_t link_count = co_await GetLinkCount(client_);
    Session& session = client_.GetSession();
    const Key guard_key = MakeGuardKey(directory_id_, 0);
    const QuorumShard shard{.summary = (co_await ReadShard(session, guard_key)).value().summary,
                            .is_count_known = false};
    EXPECT_TRUE(co_await StoreSummary(
        session, directory_id_, SummarizeShard(GetSlot(guard_key), shard, session.cluster.clock.Tick())));
    EXPECT_EQ(co_await GetLinkCount(cluster_.AddClient("reader")), link_count);
    co_await MakeFile({directory_id_, "file"}, "");
  };
  ExpectCorrectRun(scenario());
}

TEST_P(LinkCountTest, StatScansNoShardWhileTwoServersArePartitioned) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    Block(GetServer(0).host, {1});
    co_await MakeFile({directory_id_, "file"}, "");
    co_await Sleep(10s);
    co_await Execute({.type = GetParam(), .location = {directory_id_, "first"}});
    size_t scan_count = 0;
    cluster_.fabric.observe_request = [&](const Buffer& message) {
      const auto decoded = DecodeRequest(message);
      scan_count += decoded && std::holds_alternative<ScanRequest>(decoded->request) ? 1 : 0;
    };
    EXPECT_EQ(co_await GetLinkCount(client_), 4);
    EXPECT_EQ(co_await OpenAndGetLinkCount(), 4);
    cluster_.fabric.observe_request = nullptr;
    EXPECT_EQ(scan_count, 0);
    Unblock(GetServer(0).host, {1});
  };
  ExpectCorrectRun(scenario());
}

TEST_P(LinkCountTest, StatCountsAShardAfterAShortOutage) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    EXPECT_EQ(co_await GetLinkCountInOutage(100ms), 4U);
  };
  ExpectCorrectRun(scenario());
}

TEST_P(LinkCountTest, StatFailsIfTheCountStaysUnknownInALongOutage) {
  const auto scenario = [&]() -> Task<> {
    co_await MakeParent();
    EXPECT_TRUE(HasErrorCode(co_await GetLinkCountInOutage(10s), EROFS));
  };
  ExpectCorrectRun(scenario());
}

INSTANTIATE_TEST_SUITE_P(Changes, LinkCountTest, testing::Values(kMakeDirectory, kRemoveDirectory));

// Server 0 misses a mkdir, and then has a later change that server 1 lacks.
class UnreportedLagTest : public testing::Test, public SparesRun {
 protected:
  UnreportedLagTest() : SparesRun(1, 0) {}

  enum class Variant : uint8_t { kRestart, kLostAccept, kLostAcceptOfAnotherClient };

  // Returns in how many attempts a client that made the mkdir, or opened the directory, got a wrong count.
  Task<int> CountWrongLinkCounts(Variant variant) {
    int wrong_count = 0;
    for (int index = 0; index < 20; ++index) {
      SimulatedClient& writer = cluster_.AddClient("writer");
      SimulatedClient& other = cluster_.AddClient("other");
      const FileId directory_id = co_await MakeDirectory({kRootId, std::to_string(index)}, 1);
      int name_count = 0;
      const auto create_name = [&](SimulatedClient& client, OperationType type) -> Task<> {
        co_await Execute(client, {.type = type, .location = {directory_id, std::to_string(name_count++)}});
      };
      Block(other.host, {1});
      co_await create_name(other, kCreate);
      co_await create_name(writer, kCreate);
      co_await Sleep(3s + client_.host.DrawDuration(1s));
      if (variant == Variant::kRestart) {
        GetServer(0).Crash(CrashType::kProcess);
        GetServer(0).Start();
        co_await Sleep(900ms);
      }
      SimulatedClient& maker = variant == Variant::kLostAcceptOfAnotherClient ? client_ : writer;
      Block(maker.host, {0});
      co_await create_name(maker, kMakeDirectory);
      co_await maker.GetSession().Drain();
      cluster_.fabric.ForgetConnections(maker.host);
      cluster_.fabric.ResetConnections(maker.host);
      Unblock(maker.host, {0});
      Block(writer.host, {2});
      for (size_t count = 0; count < RecentChanges::kMaxCount; ++count) co_await create_name(writer, kCreate);
      co_await create_name(other, kCreate);
      co_await create_name(writer, kCreate);
      if (&maker != &writer) {
        GetServer(2).Crash(CrashType::kProcess);
        GetServer(2).Start();
        EXPECT_TRUE(co_await ReadAvailableShards(writer.GetSession(), directory_id));
      }
      if ((co_await GetAttributes(writer.GetSession(), directory_id)).value().link_count != 3) ++wrong_count;
      Unblock(writer.host, {2});
      Unblock(other.host, {1});
    }
    co_return wrong_count;
  }
};

TEST_F(UnreportedLagTest, LinkCountShowsOwnMkdirAfterTheFastestRestart) {
  const auto scenario = [&]() -> Task<> { EXPECT_EQ(co_await CountWrongLinkCounts(Variant::kRestart), 0); };
  ExpectCorrectRun(scenario());
}

TEST_F(UnreportedLagTest, LinkCountShowsOwnMkdirThatOneReplicaHasJustMissed) {
  const auto scenario = [&]() -> Task<> {
    EXPECT_EQ(co_await CountWrongLinkCounts(Variant::kLostAccept), 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(UnreportedLagTest, KnownIssueOpenedDirectoryCountsAMkdirThatOneReplicaHasJustMissed) {
  const auto scenario = [&]() -> Task<> {
    const int wrong_count = co_await CountWrongLinkCounts(Variant::kLostAcceptOfAnotherClient);
    ExpectBrokenPromise(wrong_count == 0, fmt::format("{} link counts lack the subdirectory", wrong_count));
  };
  ExpectCorrectRun(scenario());
}

class RenamedSubdirectoryTest : public testing::Test, public SparesRun {
 protected:
  RenamedSubdirectoryTest() : SparesRun(2, 0) {}
};

TEST_F(RenamedSubdirectoryTest, LinkCountShowsOwnRenamesWhileTwoServersArePartitioned) {
  constexpr int kSubdirectoryCount = 11;
  const auto scenario = [&]() -> Task<> {
    std::vector<FileId> parent_ids;
    for (int parent_index = 0; parent_index < 4; ++parent_index) {
      parent_ids.push_back(co_await MakeDirectory({kRootId, fmt::format("shot{}", parent_index)}));
      for (int index = 0; index < kSubdirectoryCount; ++index)
        co_await MakeDirectory({parent_ids.back(), std::to_string(index)});
    }
    co_await Sleep(2s);
    Block(GetServer(0).host, {1});
    for (int index = 0; index < 12; ++index) co_await MakeFile({kRootId, std::to_string(index)}, "");
    for (int index = 1; index < kSubdirectoryCount; ++index) {
      co_await Sleep(3s);
      for (const FileId parent_id : parent_ids) {
        co_await Execute({.type = kRename,
                          .location = {parent_id, std::to_string(index)},
                          .destination = {parent_id, "0"}});
        EXPECT_EQ((co_await GetAttributes(client_.GetSession(), parent_id)).value().link_count,
                  2 + kSubdirectoryCount - index);
      }
    }
    Unblock(GetServer(0).host, {1});
  };
  ExpectCorrectRun(scenario());
}

// Server 2 is down, and servers 0 and 1 reach only the clients and the other set.
class UnlinkedServersTest : public testing::Test, public SparesRun {
 protected:
  UnlinkedServersTest() : SparesRun(2, 0) {}

  Task<FileId> MakeDirectoryOnSet(FileId parent_id, size_t set_index) {
    const ClusterMap& map = client_.GetSession().cluster.map;
    while (map.GetSetIndex(GetSlot(MakeEntryKey(parent_id, std::to_string(name_count_)))) != set_index)
      ++name_count_;
    const Location location{parent_id, std::to_string(name_count_++)};
    co_return co_await MakeDirectory(location, 2);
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
    for (uint32_t link_count = 3; link_count < 6; ++link_count) {
      co_await MakeDirectoryOnSet(directory_id, 0);
      co_await Sleep(2s);
      const Attributes current = (co_await GetAttributes(reader, directory_id)).value();
      are_visible &=
          current.link_count == link_count && current.modification_time != previous.modification_time;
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
    co_await MakeDirectoryOnSet(directory_id, 0);
    for (const size_t index : {0, 1}) GetServer(index).Crash(CrashType::kProcess);
    co_await Sleep(3s);
    EXPECT_FALSE(co_await ReadAvailableShards(session, directory_id));
    co_await Sleep(session.cluster.timing.GetShardCacheLifetime() + 1s);
    EXPECT_EQ((co_await GetAttributes(session, directory_id)).value().link_count, 3);
    co_await ReadAvailableShards(session, other_id);  // Runs the eviction.
    EXPECT_EQ((co_await GetAttributes(session, directory_id)).value().link_count, 3);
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

TEST_F(UnlinkedServersTest, KnownIssueChangeAtTheLossOfAllServerLinksShowsInItsDirectory) {
  const auto scenario = [&]() -> Task<> {
    const bool are_visible = co_await CheckChangesAreVisible(1, 0s);
    ExpectBrokenPromise(are_visible, "the directory keeps its old link_count or modification_time");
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
}  // namespace mendfs::simulation_link_count_test
