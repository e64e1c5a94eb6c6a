// Records that one replica learns through a StateBatch, while other changes interleave.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "rpc/rpc_server.h"
#include "server/heal/records/record_transfer.h"
#include "server/replica/acceptor.h"
#include "storage_fixture.h"
#include "support/simulated_network.h"

namespace mendfs::replica_state_batch_test {
namespace {

constexpr size_t kPeerIndex = 1;
const ReplicaMask kAllReplicas = ReplicaMask().set();
const Value kTombstone;
const Value kCounter{.content = Counter{7}};

Record MakeRecord(uint32_t sequence, const Value& value) { return {{{.clock = 1}, sequence}, Encode(value)}; }

class StateBatchTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  Replica MakeVotingReplica() {
    MENDFS_CHECK(Reopen() == 0);
    // With history_lifetime 0, a tombstone may be dropped at once.
    return {host,
            *store,
            {.history_lifetime = 0s},
            Identity(host, *store, {}, {.set_count = 1, .is_learner = false, .member_id = 0}, "s0:1",
                     [](const Error&) {})};
  }

  void SetUp() override {
    replica.identity.StartVoting();
    for (const uint32_t peer_index : {1, 2}) {
      replica.identity.ObserveHeader({.member_index = peer_index, .state = ReplicaState::kVoting});
    }
  }

  // The sequence of the stored row, or 0 if there is none.
  uint32_t ReadStoredSequence() {
    const std::optional<std::string> row = store->Get(Table::kRecords, key);
    return row ? DecodeTrusted<Record>(*row).version.sequence : 0;
  }

  static void LearnRecord(StateBatch& batch, size_t index, uint32_t sequence, const Value& value) {
    batch.StoreLearned(index, {MakeRecord(sequence, value), value}, kAllReplicas, /*has_blobs=*/false);
  }

  Task<> DropTombstones() {
    for (const Row& row : co_await store->Scan(Table::kTombstones, {}, 100)) records.DropTombstones(row);
  }

  // Fetches `key` from a peer that has read sequence 1, and whose reply arrives after `delay_reply` has run.
  void FetchFirstVersion(const std::function<Task<>()>& delay_reply) {
    NetworkFabric fabric(simulation);
    SimulatedNetwork network(fabric, host, Role::kAdmin);
    std::optional<Caller> fetcher;
    RpcServer peer([&](const Caller& caller, const Request& request) {
      if (std::holds_alternative<FetchRequest>(request)) fetcher = caller;
    });
    const ClusterMap map{"cluster", {{"s0:1", "s1:1", "s2:1"}}};
    ASSERT_TRUE(peer.Listen(network, "s1:1", map.MakeServerIdentity(1, replica.timing.lease_duration)));
    const auto send_reply = [&]() -> Task<> {
      while (!fetcher) co_await host.Sleep(100us);
      co_await delay_reply();
      const FetchedRecord fetched{.record = MakeRecord(1, kCounter), .is_chosen = true};
      peer.SendReply<FetchRequest::Reply>(*fetcher, {}, FetchRequest::Reply{fetched});
    };
    TaskScope replies;
    replies.Spawn(send_reply());
    HealContext context(replica, network, map);
    StateBatch batch(records, {key});
    std::vector<BatchItem> items = batch.ListItems();
    Run(FetchRecords(context, kPeerIndex, batch, items));
    EXPECT_TRUE(replies.IsEmpty());
  }

  const Key key = MakeAllocatorKey(0);
  Replica replica = MakeVotingReplica();
  RecordTable& records = replica.records;
};

TEST_F(StateBatchTest, FetchInstallsAChosenRecord) {
  FetchFirstVersion([]() -> Task<> { co_return; });
  EXPECT_EQ(ReadStoredSequence(), 1);
}

TEST_F(StateBatchTest, FetchDoesNotRestoreARecordWhoseTombstoneWasDropped) {
  FetchFirstVersion([this]() -> Task<> {
    records.StoreLearned(key, MakeRecord(2, kTombstone), kTombstone, kAllReplicas);
    EXPECT_EQ(ReadStoredSequence(), 2);
    co_await DropTombstones();
  });
  EXPECT_EQ(ReadStoredSequence(), 0);
}

TEST_F(StateBatchTest, ChangesFromAPeersListCountAsCopied) {
  const Key guard_key = MakeGuardKey(kRootId, 0);
  const Value guard{.content = Guard{}};
  records.StoreLearned(guard_key, MakeRecord(1, guard), guard, kAllReplicas);
  records.MergeShardChanges(guard_key, {{{1, 2, "name"}}});
  EXPECT_EQ(records.LoadShard(guard_key).recent.changes, (std::vector<NameChange>{{1, 2, "name", true}}));
}

TEST_F(StateBatchTest, ReadWaitsUntilALearnedRecordIsDurable) {
  StateBatch batch(records, {key});
  Run(batch.Load());
  ASSERT_FALSE(batch.GetState(0).is_mapped);
  LearnRecord(batch, 0, 1, kCounter);
  const LogPosition position = store->GetPosition();
  ASSERT_LT(store->GetDurablePosition(), position);
  LeaseTable leases(host, 1s, nullptr);
  PageLeaseTable page_leases(replica, nullptr);
  Acceptor acceptor(replica, leases, page_leases);
  const auto read_record = [&]() -> Task<> {
    const ReadRequest request{.key = key};
    const Outcome<ReadReply> reply = co_await acceptor.Read(request, 0);
    EXPECT_EQ(reply.value().record.version.sequence, 1);
    EXPECT_GE(store->GetDurablePosition(), position);
  };
  Run(read_record());
}

// Neither batch puts the key into the map, so only the store knows that the first copy is outdated.
TEST_F(StateBatchTest, LoadedStateNeverHidesTheChangeOfAnotherBatch) {
  StateBatch outdated_batch(records, {key});
  StateBatch batch(records, {key});
  Run(outdated_batch.Load());
  Run(batch.Load());
  LearnRecord(batch, 0, 2, kCounter);
  ASSERT_EQ(outdated_batch.GetState(0).version.sequence, 2);
  LearnRecord(outdated_batch, 0, 1, kCounter);
  EXPECT_EQ(ReadStoredSequence(), 2);
}

TEST_F(StateBatchTest, TombstoneThatIsOverwrittenBeforeTheFlushIsNotDropped) {
  StateBatch batch(records, {key, key});
  Run(batch.Load());
  LearnRecord(batch, 0, 1, kTombstone);
  LearnRecord(batch, 1, 2, kCounter);
  records.GetWorkTables().GetTombstones().Flush();
  Sync();
  batch.ForgetStates();
  Run(DropTombstones());
  EXPECT_EQ(ReadStoredSequence(), 2);
}

TEST_F(StateBatchTest, RowOfATombstoneThatWasLearnedAgainErasesNoLaterRecord) {
  const Record tombstone = MakeRecord(1, kTombstone);
  TombstoneQueue& queue = records.GetWorkTables().GetTombstones();
  const auto scenario = [&]() -> Task<> {
    const auto drop_first_row = [&]() -> Task<> {
      records.DropTombstones((co_await store->Scan(Table::kTombstones, {}, 1)).at(0));
    };
    queue.Add(key, tombstone.version, TombstoneListing::kUnverified);
    queue.Flush();
    for (int count = 0; count < 2; ++count) {
      records.StoreLearned(key, tombstone, kTombstone, kAllReplicas);
      co_await drop_first_row();
      EXPECT_EQ(ReadStoredSequence(), 0);
    }
    records.StoreLearned(key, MakeRecord(2, kCounter), kCounter, kAllReplicas);
    co_await host.Sleep(1min);
    records.EvictStates(100);
    co_await drop_first_row();
  };
  Run(scenario());
  EXPECT_EQ(ReadStoredSequence(), 2);
}

}  // namespace
}  // namespace mendfs::replica_state_batch_test
