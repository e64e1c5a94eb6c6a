// Corruption, missing files, copies, failed syncs and full disks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "server/storage/log_format.h"
#include "storage_fixture.h"

namespace mendfs::storage_fault_test {
namespace {

using ::testing::ElementsAre;

class StorageFaultTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  void SetUp() override { ASSERT_EQ(Reopen(), 0); }

  // Flips two bits in each of `sector_count` consecutive sectors, `offset` bytes into the block of "marker".
  void CorruptSectors(size_t offset, size_t sector_count) {
    std::string& bytes = disk.GetImage().segments[0].bytes;
    offset += RoundDownToBlock(bytes.find("marker"));
    for (size_t index = 0; index < sector_count; ++index) bytes[offset + index * kSectorBytes] ^= 3;
  }

  // Returns the number of blobs that fit.
  int FillDisk(size_t blob_bytes = 8000) {
    int blob_count = 0;
    for (; store->GetSpaceLevel() == SpaceLevel::kAvailable; ++blob_count) {
      PutDurableBlob(std::to_string(blob_count), MakeBytes(blob_count, blob_bytes));
    }
    return blob_count;
  }
};

TEST_F(StorageFaultTest, RotInBlobLosesOnlyThatBlobAfterReplay) {
  store->PutBlob("damaged", Buffer::Copy(std::string(20000, 'a') + "marker"));
  PutDurableBlob("intact", "bytes");
  Sleep(200ms);
  CorruptPattern("marker");
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(Run(store->ReadBlob("damaged", 1, 3))->GetView(), "aaa") << "another chunk is damaged";
  EXPECT_TRUE(HasErrorCode(Run(store->ReadBlob("damaged", 19000, 10)), ENOENT));
  EXPECT_THAT(lost_blobs, ElementsAre("damaged"));
  EXPECT_FALSE(store->HasBlob("damaged"));
  EXPECT_EQ(Run(store->ReadBlob("intact", 0, 99))->GetView(), "bytes");
  EXPECT_EQ(store->GetStatistics().damaged_blob_count, 1);
}

TEST_F(StorageFaultTest, ScrubFindsRotInBlob) {
  PutDurableBlob("damaged", "marker");
  Sleep(200ms);
  CorruptPattern("marker");
  Sleep(15s);
  EXPECT_THAT(lost_blobs, ElementsAre("damaged"));
}

TEST_F(StorageFaultTest, DeletedSegmentIsFoundBetweenScrubPasses) {
  options.scrub_bytes_per_second = 1;
  ASSERT_EQ(Reopen(), 0);
  PutDurableBlob("lost", std::string(options.segment_bytes, 'a'));
  Sleep(15s);
  disk.GetImage().segments.erase(0);
  Sleep(15s);
  EXPECT_THAT(lost_blobs, ElementsAre("lost"));
}

TEST_F(StorageFaultTest, RotInSealedLastBatchIsCorruption) {
  store->Insert(Table::kRecords, "key", "marker");
  Sleep(200ms);
  CorruptSectors(sizeof(BatchHeader), 2);
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_F(StorageFaultTest, RotInRecordsOfUnsealedLastBatchIsCorruption) {
  // Only the padding distinguishes the last sector of these records from an unwritten one.
  store->Insert(Table::kRecords, "key", "marker" + std::string(kSectorBytes, '\0'));
  Sync();
  CutPower();
  CorruptSectors(sizeof(BatchHeader), 2);
  EXPECT_EQ(Reopen(), EUCLEAN);
  options.discards_corrupt_tail = true;
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == StoreModel());
}

TEST_F(StorageFaultTest, RotInHeaderOfUnsealedLastBatchIsCorruption) {
  PutDurableBlob("blob", "marker");
  CutPower();
  CorruptSectors(0, 2);
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_F(StorageFaultTest, FlippedBitAfterTheEndOfTheLogIsHarmless) {
  store->Insert(Table::kRecords, "key", "marker");
  Sync();
  CutPower();
  std::string& bytes = disk.GetImage().segments[0].bytes;
  const size_t end_offset = RoundDownToBlock(bytes.find("marker")) + kBlockBytes;
  bytes.resize(std::max(bytes.size(), end_offset + kBlockBytes));
  ASSERT_TRUE(IsAllZeros(bytes.substr(end_offset)));
  bytes[end_offset + 17] ^= 1;
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(store->Get(Table::kRecords, "key"), "marker");
}

TEST_F(StorageFaultTest, RotInOneSectorOfHeaderOrRecordsIsCorrected) {
  store->Insert(Table::kRecords, "key", "marker" + std::string(2 * kBlockBytes, 'r'));
  Sleep(200ms);
  const StoreModel expected = ReadContent();
  store.reset();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  for (size_t offset = 0; offset < 2 * kBlockBytes; offset += 100) {
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    CorruptSectors(offset, 1);
    ASSERT_EQ(Reopen(), 0) << offset;
    EXPECT_TRUE(ReadContent() == expected) << offset;
    store.reset();
  }
}

TEST_F(StorageFaultTest, RotInOneSectorOfUnsealedLastBatchIsCorrected) {
  store->Insert(Table::kRecords, "key", "marker" + std::string(kSectorBytes, '\0'));
  Sync();
  const StoreModel expected = ReadContent();
  CutPower();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  for (const size_t offset : {size_t{0}, sizeof(BatchHeader)}) {
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    CorruptSectors(offset, 1);
    ASSERT_EQ(Reopen(), 0) << offset;
    EXPECT_TRUE(ReadContent() == expected) << offset;
    store.reset();
  }
}

TEST_F(StorageFaultTest, RotInBlobOfUnsealedLastBatchLosesOnlyThatBlob) {
  store->Insert(Table::kRecords, "key", "value");
  PutDurableBlob("blob", std::string(kBlobChunkBytes, '\0') + std::string(kSectorBytes, 'a') + "marker");
  CutPower();
  CorruptPattern("marker");
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(store->Get(Table::kRecords, "key"), "value");
  EXPECT_TRUE(HasErrorCode(Run(store->ReadBlob("blob", 0, UINT32_MAX)), ENOENT));
  EXPECT_THAT(lost_blobs, ElementsAre("blob"));
}

TEST_F(StorageFaultTest, ZeroSectorInUnsealedLastBatchIsRestoredAfterPowerCut) {
  store->Insert(Table::kRecords, "key", std::string(kBlockBytes, '\0') + "last bytes");
  PutDurableBlob("blob", "first bytes" + std::string(kBlobChunkBytes, '\0') + std::string(kBlockBytes, 'b'));
  const StoreModel expected = ReadContent();
  CutPower();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  const std::string& bytes = snapshot.segments.at(0).bytes;
  for (size_t offset = RoundDownToBlock(bytes.find("first bytes")); offset < bytes.size();
       offset += kSectorBytes) {
    SCOPED_TRACE(offset);
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    disk.GetImage().segments[0].bytes.replace(offset, kSectorBytes, kSectorBytes, '\0');
    ASSERT_EQ(Reopen(), 0);
    CutPower();
    ASSERT_EQ(Reopen(), 0);
    EXPECT_TRUE(ReadContent() == expected);
    store.reset();
  }
}

TEST_F(StorageFaultTest, TwoZeroSectorsInUnsealedLastBatchAreTornWriteAfterPowerCut) {
  store->Insert(Table::kRecords, "key", std::string(2 * kBlockBytes, 'r'));
  PutDurableBlob("blob", std::string(kBlobChunkBytes + kBlockBytes, 'b'));
  CutPower();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  const std::string& bytes = snapshot.segments.at(0).bytes;
  for (size_t offset = RoundDownToBlock(bytes.find("bbbb")); offset < bytes.rfind("rrrr");
       offset += kSectorBytes) {
    SCOPED_TRACE(offset);
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    disk.GetImage().segments[0].bytes.replace(offset, 2 * kSectorBytes, 2 * kSectorBytes, '\0');
    ASSERT_EQ(Reopen(), 0);
    ASSERT_EQ(Reopen(), 0) << "the other sectors of the torn batch must not remain";
    EXPECT_TRUE(ReadContent() == StoreModel());
    store.reset();
  }
}

TEST_F(StorageFaultTest, ScrubReplacesCorruptLogSegmentWithoutLoss) {
  store->Insert(Table::kRecords, "key", "marker");
  PutDurableBlob("blob", "bytes");
  const StoreModel expected = ReadContent();
  CorruptPattern("marker");
  Sleep(20s);
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == expected);
  EXPECT_FALSE(disk.GetImage().segments.contains(0));
}

TEST_F(StorageFaultTest, ScrubResumesAfterRestart) {
  options.scrub_bytes_per_second = 100'000;
  ASSERT_EQ(Reopen(), 0);
  for (int index = 0; index < 40; ++index) PutDurableBlob(std::to_string(index), MakeBytes(index, 65000));
  Sleep(30s);
  ASSERT_GT(store->GetStatistics().scrubbed_bytes, 1'500'000);
  ASSERT_LT(store->GetStatistics().scrubbed_bytes, 2'200'000);
  ASSERT_EQ(Reopen(), 0);
  Sleep(60s);
  EXPECT_GT(store->GetStatistics().scrubbed_bytes, 0);
  EXPECT_LT(store->GetStatistics().scrubbed_bytes, 1'300'000);
}

TEST_F(StorageFaultTest, ScrubFindsCorruptIndex) {
  ApplyDurableSteps(100);
  Sleep(5s);
  ASSERT_TRUE(disk.CorruptIndex());
  Sleep(20s);
  ASSERT_TRUE(failure);
  EXPECT_EQ(failure->code, EUCLEAN);
  EXPECT_FALSE(simulation.Run(store->WaitUntilDurable(0), 10s));
}

TEST(StorageDamageTest, EachFaultIsReportedOrHarmless) {
  using Fault = bool (SimulatedDisk::*)();
  constexpr std::array<Fault, 4> kFaults{&SimulatedDisk::CorruptBlob, &SimulatedDisk::CorruptLog,
                                         &SimulatedDisk::CorruptIndex, &SimulatedDisk::DeleteFile};
  size_t corrupt_count = 0;
  size_t lost_blob_count = 0;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStore run(seed);
    ASSERT_EQ(run.Reopen(), 0);
    run.ApplyDurableSteps(20 + seed / 2);
    ASSERT_TRUE((run.disk.*kFaults.at(seed % 4))());
    if (seed % 3 != 0) run.Sleep(30s);
    int code = run.failure ? run.failure->code : run.Reopen();
    if (code == 0) run.Sleep(30s);
    if (run.failure) code = run.failure->code;
    if (code != 0) {
      EXPECT_EQ(code, EUCLEAN);
      EXPECT_NE(kFaults.at(seed % 4), &SimulatedDisk::CorruptBlob);
      ++corrupt_count;
      continue;
    }
    // The scrub has reported every lost blob before any read.
    for (const std::string& key : run.lost_blobs) lost_blob_count += run.model.blobs.erase(key);
    EXPECT_TRUE(run.ReadContent() == run.model);
  }
  EXPECT_GT(corrupt_count, 0);
  EXPECT_GT(lost_blob_count, 0);
}

TEST_F(StorageFaultTest, MissingOrTruncatedLastSegmentIsCorruption) {
  ApplyDurableSteps(3);
  store.reset();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  disk.GetImage().segments.erase(0);
  EXPECT_EQ(Reopen(), EUCLEAN);
  disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
  disk.GetImage().segments[0].size = 2 * kBlockBytes;
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_F(StorageFaultTest, CopyIsStaleUnlessAdopted) {
  ApplyDurableSteps(10);
  store.reset();
  disk.RestoreSnapshot(disk.TakeSnapshot(), SimulatedDisk::RestoreMode::kFileCopy);
  EXPECT_EQ(Reopen(), ESTALE);
  options.adopts_copy = true;
  EXPECT_EQ(Reopen(), 0);
  options.adopts_copy = false;
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == model);
}

TEST_F(StorageFaultTest, UnknownFormatVersionIsRefused) {
  std::string& bytes = disk.GetImage().superblock->bytes;
  bytes[8] = 9;
  EXPECT_EQ(Reopen(), EUCLEAN);
  bytes.resize(bytes.size() - sizeof(uint64_t));
  bytes.append(AsBytes(ComputeChecksum(bytes, 0)));
  const auto result = Run(StartOpening());
  ASSERT_TRUE(HasErrorCode(result, ENOTSUP));
  EXPECT_THAT(result.error().message, ::testing::HasSubstr("version 9"));
}

TEST_F(StorageFaultTest, EarlierFormatVersionIsRaised) {
  ApplyDurableSteps(10);
  std::string& bytes = disk.GetImage().superblock->bytes;
  bytes[8] = 1;
  bytes.resize(bytes.size() - sizeof(uint64_t));
  bytes.append(AsBytes(ComputeChecksum(bytes, 0)));
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == model);
  EXPECT_EQ(disk.GetImage().superblock->bytes[8], 3);
}

TEST_F(StorageFaultTest, AnyFlippedBitOfTheSuperblockIsCorrected) {
  ApplyDurableSteps(10);
  for (size_t bit_index = 0; bit_index < 8 * disk.GetImage().superblock->bytes.size(); ++bit_index) {
    disk.GetImage().superblock->bytes[bit_index / 8] ^= static_cast<char>(1U << (bit_index % 8));
    ASSERT_EQ(Reopen(), 0) << bit_index;
  }
  EXPECT_TRUE(ReadContent() == model);
}

TEST_F(StorageFaultTest, CopiedWatermarkIsStaleUnlessAdopted) {
  ++disk.GetImage().watermark_identity.inode_number;
  EXPECT_EQ(Reopen(), ESTALE);
  options.adopts_copy = true;
  EXPECT_EQ(Reopen(), 0);
  options.adopts_copy = false;
  EXPECT_EQ(Reopen(), 0);
}

TEST_F(StorageFaultTest, IndexWithoutTheCheckpointOfAnIngestionIsCorrupt) {
  const auto earlier_index = disk.GetImage().index;
  Run(store->IngestRows({{.table = Table::kRecords, .rows = {{"key", "value"}}}}));
  Sync();
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(store->Get(Table::kRecords, "key"), "value");
  store.reset();
  disk.GetImage().index = earlier_index;
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_F(StorageFaultTest, FailedSyncIsNeverAcknowledged) {
  disk.FailNextSync();
  model.ApplyStep(seed, store.get());
  EXPECT_FALSE(simulation.Run(store->WaitUntilDurable(store->GetPosition()), 10s));
  ASSERT_TRUE(failure);
  EXPECT_EQ(failure->code, EIO);
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(ReadContent() == model);
  EXPECT_TRUE(disk.GetImage().segments[0].abandoned_sectors.empty());
}

TEST_F(StorageFaultTest, SpaceReturnsOnFullDisk) {
  disk.SetCapacity(4U << 20U);
  Sleep(2s);
  const int blob_count = FillDisk(8000 - kSectorBytes);  // Two blocks with the parity sector.
  EXPECT_GT(blob_count, 350);
  for (int index = 0; index < blob_count; index += 2) {
    store->EraseBlob(std::to_string(index));
    Sync();
    Sleep(2ms);
  }
  Sleep(1s);
  EXPECT_FALSE(failure);
  EXPECT_EQ(store->GetSpaceLevel(), SpaceLevel::kAvailable);
  EXPECT_EQ(ReadContent().blobs.size(), blob_count / 2);
}

TEST_F(StorageFaultTest, CompactionReclaimsParityAndPadding) {
  disk.SetCapacity(4U << 20U);
  Sleep(2s);
  int blob_count = FillDisk();
  EXPECT_GE(blob_count, 290) << "a batch of 8,000 bytes takes three blocks with its parity";
  Sleep(2s);
  for (; store->GetSpaceLevel() == SpaceLevel::kAvailable; ++blob_count)
    PutDurableBlob(std::to_string(blob_count), MakeBytes(blob_count, 8000));
  EXPECT_GT(blob_count, 350);
}

TEST_F(StorageFaultTest, SpaceLevelFollowsCapacityOptionAndOtherUsers) {
  disk.SetCapacity(100U << 10U);
  Sleep(2s);
  EXPECT_EQ(store->GetSpaceLevel(), SpaceLevel::kExhausted);
  disk.SetCapacity(1U << 30U);
  options.capacity_bytes = 2U << 20U;
  ASSERT_EQ(Reopen(), 0);
  FillDisk();
  EXPECT_EQ(store->GetSpaceLevel(), SpaceLevel::kFull);
  EXPECT_LT(disk.GetUsedBytes(), options.capacity_bytes);
}

TEST_F(StorageFaultTest, SpaceStaysLevelUnderChurnAndShrinksWhenIdle) {
  Random random(1);
  uint64_t max_used_bytes = 0;
  for (int round = 0; round < 5000; ++round) {
    const uint64_t number = random.DrawBelow(500);
    PutDurableBlob(std::to_string(number), MakeBytes(number, 256));
    Sleep(5ms);
    max_used_bytes = std::max(max_used_bytes, disk.GetUsedBytes());
  }
  EXPECT_LT(max_used_bytes, 1500U << 10U) << "20 MB were written";
  Sleep(10s);
  EXPECT_LT(disk.GetUsedBytes(), 2 * store->GetStatistics().blob_bytes);
  const uint64_t sync_count = store->GetStatistics().sync_count;
  Sleep(10min);
  EXPECT_EQ(store->GetStatistics().sync_count, sync_count) << "an idle store must stop writing";
}

TEST_F(StorageFaultTest, MutationsOfOneTurnShareOneSync) {
  for (int step = 0; step < 10; ++step) model.ApplyStep(seed, store.get());
  Sync();
  EXPECT_EQ(store->GetStatistics().sync_count, 1);
}

}  // namespace
}  // namespace mendfs::storage_fault_test
