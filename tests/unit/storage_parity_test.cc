// Recovery with the log's block parity and the superblock's backup.
#include <gtest/gtest.h>

#include <ranges>

#include "server/storage/block_parity.h"
#include "storage_fixture.h"

namespace mendfs::storage_parity_test {
namespace {

class StorageParityTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  void SetUp() override {
    disk.KeepRedundancy();
    ASSERT_EQ(Reopen(), 0);
  }

  void ExpectIntactStore() {
    ASSERT_EQ(Reopen(), 0);
    EXPECT_TRUE(ReadContent() == model);
    EXPECT_TRUE(lost_blobs.empty());
    store.reset();
  }
};

TEST(ParityGroupTest, RestoresOneBlockAndNeverTwo) {
  std::string original;
  while (original.size() < 3 * kBlockBytes + 100) original += std::to_string(original.size());
  const ParityGroup group = ParityGroup::Compute(0, kBlockBytes, original);
  EXPECT_FALSE(group.RestoreBlock(original));
  for (size_t offset = 0; offset < original.size(); offset += kBlockBytes) {
    std::string bytes = original;
    bytes[offset + 7] ^= 1;
    const RestoredBlock block = group.RestoreBlock(bytes).value_or(RestoredBlock());
    EXPECT_EQ(block.offset, kBlockBytes + offset);
    EXPECT_EQ(block.bytes, original.substr(offset, kBlockBytes));
    bytes[offset == 0 ? kBlockBytes : 0] ^= 1;
    EXPECT_FALSE(group.RestoreBlock(bytes));
  }
}

TEST(ParityGroupTest, EncodedBatchHasBothParitiesOfItsBytes) {
  for (size_t size = 1; size < 80'000; size += 509) {
    Batch batch({.segment = 2, .offset = kBlockBytes});
    batch.AddFragment("key", BlobBytes::ComputeChecksums("key", Buffer::Copy(MakeBytes(size, size)), size));
    batch.AddRecord({.key = "key", .value = "value"});
    AlignedBuffer buffer;
    const auto [bytes, group] = batch.Encode(1, buffer);
    Sector sum{};
    AddToParity(bytes, sum);
    EXPECT_EQ(sum, Sector{}) << size;
    ParityGroup expected{.file_id = 2, .offset = kBlockBytes};
    for (size_t begin = 0; begin < bytes.size(); begin += kBlockBytes)
      expected.AppendBlocks(bytes.substr(begin, kBlockBytes));
    EXPECT_TRUE(AsBytes(group) == AsBytes(expected)) << size;
  }
}

TEST_F(StorageParityTest, EachZeroedOrUnreadableLogBlockIsRestored) {
  ApplyDurableSteps(3);
  store.reset();
  disk.GetImage().log_parity.clear();  // Recovery computes the parity of the batches that it replays.
  ASSERT_EQ(Reopen(), 0);
  ApplyDurableSteps(3);
  store.reset();
  const SimulatedDisk::Image image = disk.GetImage();
  for (const auto& [number, segment] : image.segments) {
    for (uint64_t offset = 0; offset < segment.bytes.size(); offset += kBlockBytes) {
      SCOPED_TRACE(fmt::format("segment {}, offset {}", number, offset));
      disk.RestoreSnapshot(image, SimulatedDisk::RestoreMode::kBlockLevel);
      disk.GetImage().segments[number].bytes.replace(offset, kBlockBytes, kBlockBytes, '\0');
      ExpectIntactStore();
      disk.RestoreSnapshot(image, SimulatedDisk::RestoreMode::kBlockLevel);
      disk.GetImage().segments[number].unreadable_sectors.insert(offset);
      ExpectIntactStore();
    }
  }
}

TEST_F(StorageParityTest, BlockInTheGroupOfTheCheckpointIsRestored) {
  store.reset();
  options.memory_bytes = 32U << 10U;
  for (int count = 0; count < 10; ++count) {
    SCOPED_TRACE(count);
    ASSERT_EQ(Reopen(), 0);
    ApplyDurableSteps(20);
    const std::string marker = fmt::format("marker {}", count);
    store->Insert(Table::kRecords, marker, marker);
    store->Erase(Table::kRecords, marker);
    Sync();
    ApplyDurableSteps(1);
    store.reset();
    const auto [segment, offset] = FindPattern(marker);
    segment->bytes.replace(offset - offset % kBlockBytes, kBlockBytes, kBlockBytes, '\0');
    ExpectIntactStore();
  }
}

TEST_F(StorageParityTest, UnreadableBlockEndsTheLogOnlyAboveAnExactWatermark) {
  const auto damage_first_unused_block = [&] {
    store.reset();
    for (auto& [number, segment] : disk.GetImage().segments | std::views::reverse) {
      const size_t last_offset = segment.bytes.find_last_not_of('\0');
      if (!IsLogSegment(number) || last_offset == std::string::npos) continue;
      segment.unreadable_sectors.insert(RoundUpToBlock(last_offset + 1));
      return;
    }
  };
  Run(store->SealLog());
  damage_first_unused_block();
  ASSERT_EQ(Reopen(), 0);
  // A crash of the process leaves the volatile watermark.
  ApplyDurableSteps(3);
  damage_first_unused_block();
  ExpectIntactStore();
  damage_first_unused_block();
  CutPower();
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_F(StorageParityTest, OutdatedParityDoesNotRestoreADiscardedBatch) {
  store->Insert(Table::kRecords, "key", "marker");
  Sync();
  store.reset();
  const std::string parity = std::exchange(disk.GetImage().log_parity, {});
  const auto [segment, offset] = FindPattern("marker");
  segment->bytes.replace(offset - offset % kBlockBytes, kBlockBytes, kBlockBytes, '\0');
  CutPower();
  ExpectIntactStore();
  disk.GetImage().log_parity = parity;
  ExpectIntactStore();
}

// The first sector also holds the header, and the last one the records.
TEST_F(StorageParityTest, EachDamagedSectorOfACheckpointedBlobIsRestored) {
  ApplyDurableSteps(1);
  for (const char* key : {"first", "second"})
    store->PutBlob(key, Buffer::Copy(model.blobs[key] = key + MakeBytes(1, kBlobChunkBytes + 700)));
  PutDurableBlob("third", model.blobs["third"] = MakeBytes(2, options.segment_bytes));
  Sleep(5s);
  ASSERT_EQ(Reopen(), 0);
  store.reset();
  disk.GetImage().log_parity.clear();
  const SimulatedDisk::Image image = disk.GetImage();
  const size_t begin = RoundDownToBlock(FindPattern("first").second);
  const size_t end = RoundUpToBlock(image.segments.at(0).bytes.rfind("third"));
  for (size_t offset = begin; offset < end; offset += kSectorBytes) {
    SCOPED_TRACE(offset);
    disk.RestoreSnapshot(image, SimulatedDisk::RestoreMode::kBlockLevel);
    const char filler = offset / kSectorBytes % 2 == 0 ? '\0' : 'x';
    disk.GetImage().segments[0].bytes.replace(offset, kSectorBytes, kSectorBytes, filler);
    ExpectIntactStore();
  }
}

TEST_F(StorageParityTest, ScrubRewritesARestoredBlob) {
  PutDurableBlob("blob", model.blobs["blob"] = "marker" + MakeBytes(1, kBlobChunkBytes));
  Sleep(200ms);
  const auto [segment, offset] = FindPattern("marker");
  segment->bytes[offset] ^= 1;
  Sleep(15s);
  EXPECT_EQ(store->GetStatistics().damaged_blob_count, 1);
  EXPECT_TRUE(ReadContent() == model);
  EXPECT_EQ(store->GetStatistics().damaged_blob_count, 1);
  ExpectIntactStore();
}

TEST_F(StorageParityTest, CompactionRestoresABlobAndKeepsAParitySector) {
  options.scrub_bytes_per_second = 0;
  ASSERT_EQ(Reopen(), 0);
  for (const std::string key : {"damaged", "moved"})
    PutDurableBlob(key, model.blobs[key] = "marker of " + key + MakeBytes(1, 1000));
  PutDurableBlob("garbage", std::string(options.segment_bytes, 'g'));
  store->EraseBlob("garbage");
  const auto flip_bit = [&](std::string_view pattern) {
    const auto [segment, offset] = FindPattern(pattern);
    segment->bytes[offset] ^= 1;
  };
  flip_bit("marker of damaged");
  Sleep(15s);
  ASSERT_FALSE(disk.GetImage().segments.contains(0));
  flip_bit("marker of moved");
  ExpectIntactStore();
}

TEST_F(StorageParityTest, ReadRestoresABlockFromTheParityOfTheLog) {
  for (const std::string key : {"zeroed", "unreadable"}) {
    const std::string padding = MakeBytes(1, kBlockBytes);
    PutDurableBlob(key, model.blobs[key] = fmt::format("{0}marker of {1}{0}", padding, key));
    const auto [segment, offset] = FindPattern("marker of " + key);
    if (key == "zeroed") {
      segment->bytes.replace(RoundDownToBlock(offset), kBlockBytes, kBlockBytes, '\0');
    } else {
      segment->unreadable_sectors.insert(RoundDownToBlock(offset));
    }
    EXPECT_TRUE(ReadContent() == model);
    // Ends the parity group.
    PutDurableBlob("filler", model.blobs["filler"] = MakeBytes(2, options.segment_bytes));
  }
  ExpectIntactStore();
}

TEST_F(StorageParityTest, DamagedSuperblockIsRestoredFromItsBackup) {
  ApplyDurableSteps(3);
  store.reset();
  SimulatedDisk::Image& image = disk.GetImage();
  for (const std::string& bytes : {std::string(kBlockBytes, '\0'), std::string()}) {
    image.superblock = {bytes, image.superblock.value_or(IdentifiedFile()).identity};
    ExpectIntactStore();
  }
  image.is_superblock_unreadable = true;
  ExpectIntactStore();
}

TEST_F(StorageParityTest, BackupDoesNotRestoreTheSuperblockOfACopy) {
  store.reset();
  disk.GetImage().superblock = {"damaged", FileIdentity{.inode_number = 1}};
  EXPECT_EQ(Reopen(), EUCLEAN);
}

}  // namespace
}  // namespace mendfs::storage_parity_test
