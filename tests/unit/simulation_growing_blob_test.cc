// Consecutive writes extend one blob, also beside replicas that have missed a part of it.
#include <gtest/gtest.h>

#include "client/data/compare_and_write.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "disabled_rule.h"
#include "rpc/call.h"
#include "simulation_fixture.h"

namespace mendfs::simulation_growing_blob_test {
namespace {

constexpr size_t kPieceBytes = 8192;

// The writes are too large for the recorded history.
class GrowingBlobTest : public testing::Test, public DirectedRun {
 protected:
  void RunScenario(Task<> scenario) {
    const auto run = [&]() -> Task<> {
      EXPECT_TRUE(co_await WaitForHeal(session_));
      file_id_ = co_await MakeFile({kRootId, "frame"}, "");
      co_await Sleep(1s);  // The settling of the creation would preempt the writer.
      co_await scenario;
    };
    ASSERT_TRUE(simulation_.Run(run(), 1h));
  }

  Task<> WriteBytes(uint64_t offset, size_t byte_count) {
    const std::string bytes(byte_count, static_cast<char>('a' + (++write_count_ % 26)));
    content_.resize(std::max<size_t>(content_.size(), offset + byte_count));
    content_.replace(offset, byte_count, bytes);
    EXPECT_TRUE(co_await Write(writer_.GetSession(), {}, file_id_, offset, Buffer::Copy(bytes)));
  }

  Task<> AppendPieces(size_t piece_count, Duration pause = {}, size_t piece_bytes = kPieceBytes) {
    for (size_t index = 0; index < piece_count; ++index) {
      co_await WriteBytes(content_.size(), piece_bytes);
      co_await Sleep(pause);
    }
  }

  Task<ServerStatus> FetchStatus(size_t replica_index) {
    co_return (co_await CallReplica(session_.cluster.GetSet(0), replica_index, StatusRequest{})).value();
  }

  Task<> ExpectContent() {
    for (size_t offset = 0; offset < content_.size(); offset += kMaxAtomicBytes) {
      const Buffer bytes = (co_await Read(session_, file_id_, offset, kMaxAtomicBytes)).value();
      EXPECT_TRUE(bytes.GetView() == content_.substr(offset, kMaxAtomicBytes)) << "offset " << offset;
    }
  }

  Task<> ExpectBlobCount(size_t blob_count) {
    co_await Sleep(1s);  // The barrier would copy the accepts that are still in flight.
    EXPECT_TRUE(co_await WaitForHeal(session_));
    EXPECT_TRUE(co_await CheckConsistency(session_));
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto rows = co_await CallReplica(session_.cluster.GetSet(0), index, ListBlobsRequest{});
      EXPECT_EQ(rows.value().size(), blob_count) << "replica " << index;
    }
    co_await ExpectContent();
  }

  DisabledRule hooks_;
  Session& session_ = client_.GetSession();
  SimulatedClient& writer_ = cluster_.AddClient("writer");
  FileId file_id_ = 0;
  std::string content_;
  int write_count_ = 0;
};

TEST_F(GrowingBlobTest, FrameOf160PiecesAndAnOffsetTableHasThreeIndexRows) {
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(160);
    co_await WriteBytes(400, 4320);
    co_await ExpectBlobCount(3);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const ServerStatus status = co_await FetchStatus(index);
      EXPECT_EQ(status.blob_bytes, content_.size() + 4320);
      EXPECT_EQ(status.counters.healed_bytes, 0);
    }
  };
  RunScenario(scenario());
}

TEST_F(GrowingBlobTest, BlobStaysOpenAcrossLongPausesAndOtherChanges) {
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(3, 20s);
    EXPECT_TRUE(co_await SetAttributes(session_, {}, file_id_, {.mode = 0600}));
    co_await Sleep(5s);
    co_await AppendPieces(3);
    co_await ExpectBlobCount(1);
  };
  RunScenario(scenario());
}

TEST_F(GrowingBlobTest, PiecesOfAFileThatWasSizedFirstShareABlob) {
  const auto scenario = [&]() -> Task<> {
    content_.resize(kMaxAtomicBytes);
    EXPECT_TRUE(co_await SetAttributes(writer_.GetSession(), {}, file_id_, {.size = content_.size()}));
    for (size_t offset = 0; offset < content_.size(); offset += kPieceBytes)
      co_await WriteBytes(offset, kPieceBytes);
    co_await ExpectBlobCount(1);
  };
  RunScenario(scenario());
}

TEST_F(GrowingBlobTest, FragmentLimitStartsANewBlob) {
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(2 * kMaxBlobFragmentCount + 1, {}, 1);
    co_await ExpectBlobCount(3);
    EXPECT_EQ(hooks_.branch_counts["append refused without its prefix"], 0);
  };
  RunScenario(scenario());
}

TEST_F(GrowingBlobTest, ReplicaWithoutThePrefixReplacesAFailedVoter) {
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(2, 20ms);
    // Server 2 misses pieces, and cannot copy them.
    for (SimulatedHost* host : {&writer_.host, &GetServer(0).host, &GetServer(1).host})
      cluster_.fabric.Block(*host, GetServer(2).host);
    co_await AppendPieces(3, 5s);
    cluster_.fabric.Unblock(writer_.host, GetServer(2).host);
    GetServer(0).Crash(CrashType::kPowerLoss);
    co_await AppendPieces(2);
    EXPECT_GT(hooks_.branch_counts["append refused without its prefix"], 0);
    EXPECT_EQ((co_await FetchStatus(2)).blob_bytes, content_.size());
    co_await ExpectContent();
  };
  RunScenario(scenario());
}

TEST_F(GrowingBlobTest, HealCopiesOnlyTheNewBytesOfASlowlyGrowingBlob) {
  const auto scenario = [&]() -> Task<> {
    cluster_.fabric.Block(writer_.host, GetServer(2).host);
    co_await AppendPieces(16, 2s, 40'000);  // A smaller file travels whole with its record.
    co_await ExpectBlobCount(1);
    EXPECT_EQ((co_await FetchStatus(2)).counters.healed_bytes, content_.size());
  };
  RunScenario(scenario());
}

// The parameter is true if the rule is disabled.
class GrowingBlobRuleTest : public GrowingBlobTest, public testing::WithParamInterface<bool> {};

TEST_P(GrowingBlobRuleTest, LateCopyOfAPrefixKeepsAnAcknowledgedAppend) {
  const bool is_rule_disabled = GetParam();
  if (is_rule_disabled) hooks_.rule = SafetyRule::kBlobsNeverShrink;
  const auto scenario = [&]() -> Task<> {
    NetworkFabric& fabric = cluster_.fabric;
    SimulatedHost& healer = GetServer(2).host;
    // Server 2 misses a piece that is too large to travel with its record.
    fabric.Block(writer_.host, healer);
    co_await AppendPieces(1, 20ms, 40'000);
    fabric.ResetConnections(healer);
    fabric.Unblock(writer_.host, healer);
    bool has_requested_copy = false;
    fabric.observe_request = [&](const Buffer& message) {
      if (!std::holds_alternative<ReadBlobsRequest>(DecodeRequest(message).value().request) ||
          std::exchange(has_requested_copy, true))
        return;
      for (const size_t index : {0, 1}) fabric.Block(GetServer(index).host, healer);
    };
    while (!has_requested_copy) co_await Sleep(1ms);
    // The append needs the vote of server 2, which gets the whole blob before the reply to its request.
    fabric.Block(writer_.host, GetServer(1).host);
    co_await AppendPieces(1);
    EXPECT_EQ((co_await FetchStatus(2)).blob_bytes, content_.size());
    for (const size_t index : {0, 1}) fabric.Unblock(GetServer(index).host, healer);
    uint64_t min_bytes = content_.size();
    for (int count = 0; count < 2000; ++count)
      min_bytes = std::min(min_bytes, (co_await FetchStatus(2)).blob_bytes);
    EXPECT_GE((co_await FetchStatus(2)).counters.healed_blob_count, 1);
    EXPECT_EQ(min_bytes < content_.size(), is_rule_disabled);
    fabric.observe_request = nullptr;
  };
  RunScenario(scenario());
}

TEST_P(GrowingBlobRuleTest, BytesOfAFailedAppendAreNeverRead) {
  const bool is_rule_disabled = GetParam();
  if (is_rule_disabled) hooks_.rule = SafetyRule::kFailureClosesBlob;
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(2, 20ms);
    // Only server 0 accepts the failed append.
    for (const size_t index : {1, 2}) GetServer(index).Crash(CrashType::kProcess);
    const std::string failed_bytes(kPieceBytes, '!');
    EXPECT_FALSE(
        co_await Write(writer_.GetSession(), {}, file_id_, content_.size(), Buffer::Copy(failed_bytes)));
    EXPECT_EQ((co_await FetchStatus(0)).blob_bytes, content_.size() + kPieceBytes);
    // The next append has the same range, and its prepare misses server 0.
    GetServer(0).Crash(CrashType::kProcess);
    for (const size_t index : {1, 2}) GetServer(index).Start();
    co_await Sleep(30s);  // The writer reconnects.
    co_await AppendPieces(1);
    GetServer(0).Start();
    EXPECT_TRUE(co_await WaitForHeal(session_));

    ReplicaSet& set = session_.cluster.GetSet(0);
    const Key key = MakeInodeKey(file_id_);
    const ReadRequest read{.key = key};
    const ReadReply reply = (co_await CallReplica(set, 0, read)).value();
    FetchBlobsRequest fetch;
    fetch.prefixes.push_back(
        MakeBlobPrefix(key, DecodeValue(key, reply.record.value).value().new_blobs.at(0)));
    const auto blobs = (co_await CallReplica(set, 0, fetch)).value();
    EXPECT_EQ(blobs.at(0).value().GetView().ends_with(failed_bytes), is_rule_disabled);
    if (!is_rule_disabled) co_await ExpectBlobCount(2);
  };
  RunScenario(scenario());
}

TEST_P(GrowingBlobRuleTest, ConditionalWriteFailsIfAnAppendHasChangedItsRange) {
  const bool is_rule_disabled = GetParam();
  if (is_rule_disabled) hooks_.rule = SafetyRule::kComparisonSeesAppends;
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(1);
    const ContentVersion version = GetContentVersion(*(co_await ReadInode(session_, file_id_)).value());
    co_await AppendPieces(1);
    const auto write_at = [&](uint64_t offset) {
      return WriteConditionally(session_, {}, file_id_, offset, Buffer::Copy("x"), {}, {version});
    };
    EXPECT_TRUE(co_await write_at(kPieceBytes - 1));
    EXPECT_EQ(HasErrorCode(co_await write_at(kPieceBytes), ECANCELED), !is_rule_disabled);
  };
  RunScenario(scenario());
}

// The parameter is the disabled rule, and the time for which the stores can join the fragments.
class DamagedBlobTest : public GrowingBlobTest,
                        public testing::WithParamInterface<std::tuple<std::optional<SafetyRule>, Duration>> {
 protected:
  // Zeroes more than the parity restores.
  void DamageChunk(size_t server_index, size_t chunk_index) {
    const std::string pattern = content_.substr(chunk_index * kBlobChunkBytes, kBlobChunkBytes);
    for (auto& [number, segment] : GetServer(server_index).disk.GetImage().segments) {
      if (const size_t offset = segment.bytes.find(pattern); offset != std::string::npos)
        segment.bytes.replace(offset + 4096, 4096, 4096, '\0');
    }
  }
};

TEST_P(DamagedBlobTest, HealJoinsTheIntactChunksOfTwoReplicas) {
  hooks_.rule = std::get<0>(GetParam());
  const auto scenario = [&]() -> Task<> {
    co_await AppendPieces(8, {}, kBlobChunkBytes);
    co_await Sleep(std::get<1>(GetParam()));
    for (const size_t chunk_index : {0, 3, 6}) DamageChunk(0, chunk_index);
    for (const size_t chunk_index : {1, 4, 7}) DamageChunk(1, chunk_index);
    GetServer(2).Crash(CrashType::kProcess);
    GetServer(2).disk.Wipe();
    GetServer(2).Start();
    co_await Sleep(5min);
    EXPECT_EQ((co_await FetchStatus(2)).blob_bytes == content_.size(), !hooks_.rule);
    if (hooks_.rule) co_return;
    EXPECT_GT(hooks_.branch_counts["store leaves a gap in a blob"], 0);
    for (const size_t index : {0, 1}) {
      GetServer(index).Crash(CrashType::kPowerLoss);
      GetServer(index).Start();
    }
    co_await ExpectBlobCount(1);
  };
  RunScenario(scenario());
}

INSTANTIATE_TEST_SUITE_P(Rules, DamagedBlobTest,
                         testing::Combine(testing::Values(std::nullopt, SafetyRule::kDamageSparesIntactChunks,
                                                          SafetyRule::kHealJoinsPartialBlobs),
                                          testing::Values(1s, 1min)));

INSTANTIATE_TEST_SUITE_P(RuleDisabled, GrowingBlobRuleTest, testing::Bool());

}  // namespace
}  // namespace mendfs::simulation_growing_blob_test
