// Blobs that grow by appends: their reads, recovery, damage and joins.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/test_hooks.h"
#include "storage_fixture.h"

namespace mendfs::storage_append_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr uint32_t kPieceBytes = 8192;

class StorageAppendTest : public ::testing::Test, public SimulatedStore, public TestHooks {
 public:
  using SimulatedStore::Run;

  StorageAppendTest() { test_hooks = this; }
  ~StorageAppendTest() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule rule) const override { return rule == disabled_rule_; }
  void CountBranch(std::string_view /*name*/) override {}

  void SetUp() override {
    options = {.segment_bytes = 4U << 20U, .memory_bytes = 16U << 20U, .scrub_bytes_per_second = 0};
    ASSERT_EQ(Reopen(), 0);
  }

  // The blobs grow in turns. Each turn is one batch.
  void WriteInPieces(int first_number, int blob_count, uint32_t blob_bytes,
                     uint32_t piece_bytes = kPieceBytes) {
    for (int number = first_number; number < first_number + blob_count; ++number) {
      model.blobs[std::to_string(number)] =
          fmt::format("<{}>", number) + MakeBytes(number, blob_bytes).substr(8);
    }
    for (uint32_t offset = 0; offset < blob_bytes; offset += piece_bytes) {
      for (int number = first_number; number < first_number + blob_count; ++number) {
        const std::string key = std::to_string(number);
        model.blobs[key].resize(blob_bytes);
        AppendRange(key, model.blobs[key], offset, piece_bytes);
      }
      Sync();
    }
  }

  // Of the rows that a checkpoint has written.
  size_t CountIndexedFragments() {
    size_t fragment_count = 0;
    for (const auto& [key, value] : disk.GetImage().index.value_or(SimulatedDisk::IndexRows())) {
      if (key.front() == kBlobTable) fragment_count += BlobLayout(value).GetFragmentCount();
    }
    return fragment_count;
  }

  void ForceCheckpoint() {
    const auto key = std::make_shared<std::string>(std::to_string(store->GetPosition()));
    Run(store->IngestRows({{Table::kRecords, {{*key, "value"}}, key}}));
    model.tables[static_cast<size_t>(Table::kRecords)][*key] = "value";
  }

  // Returns whether a late copy of the first piece leaves the second one.
  bool KeepsAppendAfterShorterWrite() {
    WriteInPieces(0, 1, 2 * kPieceBytes);
    PutDurableBlob("0", model.blobs["0"].substr(0, kPieceBytes));
    CutPower();
    return Reopen() == 0 && ReadContent() == model;
  }

 protected:
  std::optional<SafetyRule> disabled_rule_;
};

TEST(BlobJoinTest, ResultHasTheChecksumsOfTheWholeRange) {
  const std::string content = MakeBytes(1, 5 * kBlobChunkBytes);
  const auto make_range = [&](uint32_t begin, uint32_t end) {
    return BlobBytes::ComputeChecksums("key", Buffer::Copy(content.substr(begin, end - begin)), begin);
  };
  const std::vector<BlobBytes> parts{make_range(7, 100), make_range(100, 101), make_range(101, 16384),
                                     make_range(16384, 50000), make_range(50000, 70000)};
  const BlobBytes joined = BlobBytes::Join(parts);
  EXPECT_TRUE(joined.StartsAt("key", 7));
  EXPECT_EQ(joined.GetView(), make_range(7, 70000).GetView());
  EXPECT_EQ(joined.GetChecksums(), make_range(7, 70000).GetChecksums());
  for (size_t index = 0; index < parts.size(); ++index) {
    std::vector<BlobBytes> changed_parts = parts;
    const BlobBytes& part = parts[index];
    std::string bytes(part.GetView());
    bytes.back() ^= 1;
    changed_parts[index] =
        BlobBytes(part.GetKeyChecksum(), part.GetOffset(), Buffer::Copy(bytes), part.GetChecksums());
    EXPECT_FALSE(BlobBytes::Join(changed_parts).HasValidChecksums()) << index;
  }
}

TEST_F(StorageAppendTest, AppendNeedsThePrefixAndAFreeFragment) {
  const std::string content = MakeBytes(1, 1000);
  const auto can_append = [&](uint32_t offset, uint32_t size) {
    return store->CanAppendBlob(
        "key", BlobBytes::ComputeChecksums("key", Buffer::Copy(content.substr(offset, size)), offset));
  };
  EXPECT_FALSE(can_append(1, 1));
  for (uint32_t offset = 0; offset < kMaxBlobFragmentCount; ++offset) {
    EXPECT_FALSE(can_append(offset + 1, 1));
    ASSERT_TRUE(can_append(offset, 1));
    AppendRange("key", content, offset, 1);
  }
  EXPECT_FALSE(can_append(kMaxBlobFragmentCount, 1));
  EXPECT_TRUE(can_append(kMaxBlobFragmentCount - 1, 1)) << "a duplicate";
  AppendRange("key", content, 0, 500);
  AppendRange("key", content, 400, 600);
  EXPECT_EQ(Run(store->ReadBlob("key", 0, UINT32_MAX))->GetView(), content);
  EXPECT_EQ(store->GetStatistics().blob_bytes, content.size());
}

TEST_F(StorageAppendTest, ShorterWriteKeepsTheAppends) { EXPECT_TRUE(KeepsAppendAfterShorterWrite()); }

TEST_F(StorageAppendTest, DetectsAWriteThatShortensABlob) {
  disabled_rule_ = SafetyRule::kBlobsNeverShrink;
  EXPECT_FALSE(KeepsAppendAfterShorterWrite());
}

TEST_F(StorageAppendTest, RepairReadsJoinWrittenAndUnwrittenFragments) {
  WriteInPieces(0, 3, 200'000, 5000);
  ForceCheckpoint();
  model.blobs["0"] += "unwritten";
  AppendRange("0", model.blobs["0"], 200'000, 9);
  const auto blobs = Run(store->ReadBlobsForRepair({"0", "1", "2"}));
  for (size_t index = 0; index < blobs.size(); ++index) {
    const BlobBytes bytes = blobs[index].value_or(BlobBytes());
    EXPECT_TRUE(bytes.GetView() == model.blobs[std::to_string(index)] && bytes.HasValidChecksums()) << index;
  }
  const auto prefixes = Run(store->ReadBlobsForRepair({"1", "2"}, {7, 10'000}));
  EXPECT_EQ(prefixes[0].value_or(BlobBytes()).GetView(), model.blobs["1"].substr(0, 7));
  EXPECT_EQ(prefixes[1].value_or(BlobBytes()).GetView(), model.blobs["2"].substr(0, 10'000));
  CutPower();
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == model);
}

TEST_F(StorageAppendTest, DamagedFragmentIsRestoredOrLosesItsBlob) {
  for (const std::string key : {"restored", "lost"}) {
    const std::string content = model.blobs[key] =
        MakeBytes(1, 3000) + "marker of " + key + MakeBytes(2, 5000);
    for (uint32_t offset = 0; offset < content.size(); offset += 2000)
      AppendRange(key, content, offset, 2000);
    Sync();
  }
  const auto [segment, offset] = FindPattern("marker of restored");
  segment->bytes[offset] ^= 1;
  CorruptPattern("marker of lost");
  model.blobs.erase("lost");
  EXPECT_TRUE(ReadContent() == model);
  EXPECT_THAT(lost_blobs, ElementsAre("lost"));
  Sync();
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == model);
  EXPECT_EQ(store->GetStatistics().damaged_blob_count, 0);
}

TEST_F(StorageAppendTest, JoinRestoresADamagedFragment) {
  WriteInPieces(0, 2, kMaxBlobBytes);
  WriteInPieces(2, 2, kMaxBlobBytes);
  const auto [segment, offset] = FindPattern("<1>");
  segment->bytes[offset] ^= 1;
  Sleep(30s);
  EXPECT_FALSE(disk.GetImage().segments.contains(0));
  EXPECT_THAT(lost_blobs, IsEmpty());
  EXPECT_TRUE(ReadContent() == model);
}

TEST_F(StorageAppendTest, IdleStoreJoinsEachBlob) {
  constexpr int kBlobCount = 32;
  WriteInPieces(0, 1, kMaxBlobBytes);
  WriteInPieces(1, kBlobCount - 1, kMaxBlobBytes);
  Sleep(30s);
  ForceCheckpoint();
  EXPECT_EQ(CountIndexedFragments(), kBlobCount);
  const StoreStatistics statistics = store->GetStatistics();
  EXPECT_LE(statistics.log_bytes, 1.01 * statistics.blob_bytes);
  CutPower();
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == model);
}

// The segments have little garbage, so only their fragments make them victims.
TEST_F(StorageAppendTest, BusyStoreJoinsOnlyOldBlobs) {
  constexpr int kBlobCount = 16;
  WriteInPieces(0, kBlobCount, kMaxBlobBytes);
  WriteInPieces(kBlobCount, kBlobCount, kMaxBlobBytes, 65536);
  const auto keep_writing = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 1s) {
      store->AddToCounter(0, 1);
      ++model.counters[0];
      Sleep(1s);
    }
    ForceCheckpoint();
  };
  keep_writing(1min);
  EXPECT_EQ(CountIndexedFragments(), kBlobCount * (128 + 16));
  keep_writing(4min);
  const size_t fragment_count = CountIndexedFragments();
  EXPECT_LE(fragment_count, kBlobCount * (1 + 16));
  EXPECT_TRUE(ReadContent() == model);
}

TEST_F(StorageAppendTest, FullStoreMovesOnlyTheFragmentsOfItsVictim) {
  options.capacity_bytes = 64U << 20U;
  ASSERT_EQ(Reopen(), 0);
  constexpr int kBlobCount = 24;
  WriteInPieces(0, kBlobCount, kMaxBlobBytes);
  for (int number = 0; number < kBlobCount; number += 4) {
    store->EraseBlob(std::to_string(number));
    model.blobs.erase(std::to_string(number));
  }
  const uint64_t initial_bytes = store->GetStatistics().log_bytes;
  for (int count = 0; count < 3000; ++count) {
    Sleep(5ms);
    ASSERT_LE(store->GetStatistics().log_bytes, initial_bytes + 2 * options.segment_bytes);
  }
  EXPECT_LE(store->GetStatistics().log_bytes, 0.8 * initial_bytes);
  EXPECT_TRUE(ReadContent() == model);
}

}  // namespace
}  // namespace mendfs::storage_append_test
