// A set uses the records and the blobs that only a replaced server still has.
#include "register/blob_fetch.h"
#include "rpc/call.h"
#include "server/heal/membership/retired_members.h"
#include "tools/admin/replace_server.h"
#include "unit/spares_fixture.h"

namespace mendfs::simulation_retired_server_test {
namespace {

using enum OperationType;

class RetiredServerTest : public testing::Test, public SparesRun {
 protected:
  explicit RetiredServerTest(size_t spare_count = 1) : SparesRun(1, spare_count) {}

  Task<> PublishFiles(int file_count) {
    for (int index = 0; index < file_count; ++index) co_await Publish(writer_, std::to_string(index));
  }

  // Zero removes the limit.
  void LimitReception(std::initializer_list<size_t> server_indexes, uint64_t bytes_per_second) {
    for (const size_t index : server_indexes)
      cluster_.fabric.GetLink(GetServer(index).host).receive_bytes_per_second = bytes_per_second;
  }

  // Server 1 keeps voting, and misses all later changes of `writer_`.
  Task<> IsolateServer1() {
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Sleep(2s);
    Block(writer_.host, {1});
    Block(GetServer(1).host, {0, 2});
  }

  // Returns false after the timeout.
  Task<bool> WaitForBranch(std::string name, Duration timeout = 1min) {
    const TimePoint deadline = client_.host.GetTime() + timeout;
    while (branch_counts_[name] == 0 && client_.host.GetTime() < deadline) co_await Sleep(1ms);
    co_return branch_counts_[name] > 0;
  }

  SimulatedClient& writer_ = cluster_.AddClient("writer");
};

TEST_F(RetiredServerTest, SuppliesItsBlobsWhileItRejoinsAtAnotherIndex) {
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await Publish(writer_, "file");
    co_await IsolateServer1();
    co_await Execute(writer_,
                     {.type = kAppend, .file_id = file_id, .bytes = std::string(kMaxAtomicBytes, 'a')});
    co_await Sleep(3s);
    co_await Replace(2, 3, [this] { Block(GetServer(3).host, {0}); });
    LimitReception({1, 3}, 20'000);
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).disk.FailNextReads(SIZE_MAX);
    GetServer(0).Start();
    Unblock(GetServer(1).host, {0, 2});
    Unblock(GetServer(3).host, {0});
    EXPECT_TRUE(co_await WaitForBranch("retired member rejoins"));
    EXPECT_EQ(branch_counts_["registers handed over"], 1);
    co_await Sleep(1s);
    // Each segment ahead of the request occupies the limited link for 0.8 s.
    EXPECT_LT((co_await FetchStatus(3, 5s)).value().blob_bytes, kMaxAtomicBytes);
    LimitReception({1, 3}, 0);
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kVoting));
  };
  ExpectCorrectRun(scenario());
}

TEST_F(RetiredServerTest, SuppliesItsBlobsToClients) {
  constexpr int kFileCount = 100;
  const auto scenario = [&]() -> Task<> {
    LimitReception({1, 3}, 100'000);
    Block(writer_.host, {1});
    co_await PublishFiles(kFileCount);
    co_await Sleep(3s);
    co_await Replace(2, 3);
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
    LoseDisk(0);
    for (const size_t index : {1, 3})
      EXPECT_LT((co_await FetchStatus(index)).value().blob_bytes, kFileCount * kFileBytes / 3);
    for (int index = 0; index < kFileCount; index += 7)
      EXPECT_EQ(co_await ReadFile(std::to_string(index)), 0);
    LimitReception({1, 3}, 0);
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

// A handover needs all new blobs of an unchosen record.
TEST_F(RetiredServerTest, SuppliesMoreBlobsThanOneRequestHolds) {
  constexpr size_t kBlobCount = kMaxBatchBytes / kMaxAtomicBytes + 1;
  const auto scenario = [&]() -> Task<> {
    const FileId file_id = co_await MakeFile({kRootId, "file"}, "");
    for (size_t index = 0; index < kBlobCount; ++index)
      co_await Execute({.type = kAppend, .file_id = file_id, .bytes = std::string(kMaxAtomicBytes, 'a')});
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    ClusterClient& cluster = client_.GetSession().cluster;
    const auto prefixes = (co_await CallReplica(cluster.GetSet(0), 2, ListBlobsRequest{})).value();
    std::vector<BlobId> blob_ids(prefixes.size());
    std::ranges::transform(prefixes, blob_ids.begin(), &BlobPrefix::GetId);
    EXPECT_EQ(blob_ids.size(), kBlobCount);
    co_await Replace(2, 3, [this] { GetServer(3).host.SetFrozen(true); });
    EXPECT_TRUE(co_await WaitForState(2, ReplicaState::kRetired));
    ServerConnection server(cluster, 2, cluster.map.GetServerAddress(2));
    const auto blobs = co_await FetchRetiredBlobs(server, MakeInodeKey(file_id), blob_ids, 10s);
    EXPECT_EQ(blobs ? blobs->size() : 0, kBlobCount);
    GetServer(3).host.SetFrozen(false);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(RetiredServerTest, RestoresALostKeyAfterItsSuccessorVotes) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(50);
    co_await IsolateServer1();
    const FileId file_id = co_await Publish(writer_, "file");
    const std::string index_key = static_cast<char>(Table::kRecords) + MakeInodeKey(file_id);
    while (!GetServer(0).disk.GetImage().index->contains(index_key)) co_await Sleep(1s);
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(0).Crash(CrashType::kProcess);
    GetServer(0).disk.GetImage().index_damage.push_back({index_key, index_key});
    Unblock(GetServer(1).host, {0, 2});
    GetServer(0).Start();
    // The successor then has fewer blobs, so that server 2 could take its index back.
    LimitReception({3}, 50'000);
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
    EXPECT_GT((co_await FetchStatus(3)).value().lost_key_count, 0);
    GetServer(3).Crash(CrashType::kPowerLoss);
    GetServer(3).Start();
    co_await Sleep(10s);
    GetServer(2).Start();
    co_await Sleep(15s);
    LimitReception({3}, 0);
    EXPECT_EQ(co_await ReadFile("file"), 0);
  };
  ExpectCorrectRun(scenario());
}

TEST_F(RetiredServerTest, TheDiskOfAMovedMemberRestoresTheQuorum) {
  const auto scenario = [&]() -> Task<> {
    co_await Publish(writer_, "file");
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    for (const size_t index : {1, 3}) GetServer(index).Crash(CrashType::kProcess);
    EXPECT_TRUE(co_await MoveMember(client_.GetSession(), 1, "new:1"));
    LoseDisk(2);
    GetServer(1).GetOptions().cluster_map.SetServerAddress(1, "new:1");
    GetServer(1).Start();
    co_await Sleep(5s);
    EXPECT_EQ(co_await ReadFile("file"), 0);
    GetServer(2).Start();
  };
  ExpectCorrectRun(scenario());
}

class ReplacedSuccessorTest : public RetiredServerTest {
 protected:
  ReplacedSuccessorTest() : RetiredServerTest(2) {}

  // Server 4 replaces server 3, and hears from both peers. Returns before it has their records.
  Task<> ReplaceServer3() {
    co_await Replace(3, 4, [this] { LimitReception({4}, 10'000); });
    GetServer(3).Crash(CrashType::kProcess);
    co_await Sleep(2s);
    EXPECT_EQ((co_await FetchStatus(4)).value().state, ReplicaState::kRebuilding);
  }
};

TEST_F(ReplacedSuccessorTest, TheSuccessorOfALearnerTakesOverFromTheLastVoter) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(200);
    co_await IsolateServer1();
    co_await Publish(writer_, "file");
    co_await Replace(2, 3, [this] { Block(GetServer(3).host, {0}); });
    co_await Sleep(100ms);
    co_await ReplaceServer3();
    LoseDisk(0);
    Unblock(GetServer(1).host, {0, 2});
    LimitReception({4}, 0);
    co_await Sleep(15s);
    EXPECT_EQ(co_await ReadFile("file"), 0);
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

TEST_F(RetiredServerTest, AServerThatReplacesItsDeadLearnerKeepsItsRecords) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(200);
    EXPECT_TRUE(co_await WaitForHeal(client_.GetSession()));
    co_await Publish(writer_, "file");
    co_await Replace(2, 3, [this] { Block(GetServer(3).host, {0}); });
    co_await Sleep(100ms);
    GetServer(3).Crash(CrashType::kProcess);
    LimitReception({2}, 10'000);
    EXPECT_TRUE(co_await WaitForBranch("retired member rejoins"));
    GetServer(0).Crash(CrashType::kProcess);
    LimitReception({2}, 0);
    co_await Sleep(15s);
    EXPECT_EQ(co_await ReadFile("file"), 0);
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

// Only server 0 knows that server 3 has voted, and only these two have the file.
TEST_F(ReplacedSuccessorTest, AVoterThatOnePeerHasNotSeenIsNotSkipped) {
  const auto scenario = [&]() -> Task<> {
    co_await PublishFiles(200);
    co_await IsolateServer1();
    const uint64_t record_count = (co_await FetchStatus(0)).value().record_count;
    co_await Replace(2, 3);
    while ((co_await FetchStatus(3)).value_or(ServerStatus{}).record_count < record_count)
      co_await Sleep(10ms);
    co_await Sleep(300ms);
    Block(GetServer(3).host, {1});
    EXPECT_TRUE(co_await WaitForState(3, ReplicaState::kVoting));
    co_await Publish(writer_, "file");
    co_await ReplaceServer3();
    GetServer(0).Crash(CrashType::kProcess);
    Unblock(GetServer(1).host, {2});
    LimitReception({4}, 0);
    co_await Sleep(15s);
    EXPECT_EQ((co_await FetchStatus(2)).value().state, ReplicaState::kRetired);
    EXPECT_EQ(co_await ReadFile("file"), EROFS);
    Unblock(GetServer(1).host, {0});
    GetServer(0).Start();
  };
  ExpectCorrectRun(scenario());
}

}  // namespace
}  // namespace mendfs::simulation_retired_server_test
