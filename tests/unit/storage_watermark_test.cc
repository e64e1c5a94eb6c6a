// What recovery concludes from the watermark.
#include <gtest/gtest.h>

#include "storage_fixture.h"

namespace mendfs::storage_watermark_test {
namespace {

class StorageWatermarkTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  void SetUp() override {
    ASSERT_EQ(Reopen(), 0);
    ApplyDurableSteps(3);
  }

  LogState ReopenAndGetLogState() {
    MENDFS_CHECK(Reopen() == 0);
    return store->GetLogEvidence().state;
  }

  bool ReopenAndCheckLog() { return ReopenAndGetLogState() == LogState::kComplete; }

  void WriteLastBatch() {
    store->Insert(Table::kRecords, "key", "marker");
    Sync();
    store.reset();
  }

  // Zeroes the aligned range of `size` bytes that holds `pattern`.
  void ZeroPattern(std::string_view pattern, size_t size) {
    for (auto& [number, segment] : disk.GetImage().segments) {
      const size_t offset = segment.bytes.find(pattern);
      if (offset != std::string::npos) segment.bytes.replace(offset - offset % size, size, size, '\0');
    }
  }
};

TEST_F(StorageWatermarkTest, LogIsCompleteAfterProcessCrashAtAnyTime) {
  for (Duration delay{}; delay < 1ms; delay += 20us) {
    model.ApplyStep(seed, store.get());
    Sleep(delay);
    TaskScope tasks;
    tasks.Spawn(StartOpening());
    Sleep(delay);
    tasks.CancelAll();
    ASSERT_TRUE(ReopenAndCheckLog());
    model = StoreModel();
    while (model.GetStepCount() < store->GetCounter(0)) model.ApplyStep(seed, nullptr);
  }
}

TEST_F(StorageWatermarkTest, WitnessOutlastsRebootAndCrashesUntilDeclaredComplete) {
  store->SetWitness(2);
  Run(store->SealLog());
  CutPower();
  for (int start_count = 0; start_count < 2; ++start_count) {
    EXPECT_EQ(ReopenAndGetLogState(), LogState::kSealed);
    store->SetWitness(1);
    EXPECT_EQ(store->GetLogEvidence().witness_index, 2);
  }
  CutPower();
  EXPECT_EQ(ReopenAndGetLogState(), LogState::kIncomplete)
      << "the final watermark must not outlast the next start";
}

TEST_F(StorageWatermarkTest, ShutdownWithoutAWitnessProvesNothingAfterAReboot) {
  Run(store->SealLog());
  EXPECT_TRUE(ReopenAndCheckLog());
  Run(store->SealLog());
  CutPower();
  EXPECT_EQ(ReopenAndGetLogState(), LogState::kIncomplete);
}

TEST_F(StorageWatermarkTest, LogStaysIncompleteAfterPowerCutUntilDeclaredComplete) {
  disk.GetImage().durable_watermark = disk.GetImage().watermark;
  store.reset();
  disk.CutPower();
  EXPECT_FALSE(ReopenAndCheckLog());
  EXPECT_FALSE(ReopenAndCheckLog());
  Run(store->SealLog());
  ASSERT_FALSE(ReopenAndCheckLog());
  store->DeclareLogComplete();
  EXPECT_TRUE(ReopenAndCheckLog());
}

TEST_F(StorageWatermarkTest, MissingDamagedOrStaleWatermarkLeavesLogIncomplete) {
  const std::string stale = disk.GetImage().watermark;
  ApplyDurableSteps(2);
  store.reset();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  std::string damaged = snapshot.watermark;
  damaged[1] ^= 1;
  for (const std::string& watermark : {std::string(), damaged, stale}) {
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
    disk.GetImage().watermark = watermark;
    EXPECT_FALSE(ReopenAndCheckLog());
    EXPECT_TRUE(ReadContent() == model);
    store.reset();
  }
}

TEST_F(StorageWatermarkTest, TornBatchAfterWatermarkLeavesLogIncomplete) {
  const std::string previous = disk.GetImage().watermark;
  WriteLastBatch();
  disk.GetImage().watermark = previous;
  disk.DeleteVolatileWatermarks();
  ZeroPattern("marker", kSectorBytes);
  EXPECT_FALSE(ReopenAndCheckLog());
}

TEST_F(StorageWatermarkTest, ZeroedSectorOfADurableBatchIsRestored) {
  store->Insert(Table::kRecords, "earlier", "pattern");
  Sync();
  WriteLastBatch();
  for (const std::string_view pattern : {"pattern", "marker"}) ZeroPattern(pattern, kSectorBytes);
  ASSERT_EQ(Reopen(), 0);
  CutPower();
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(store->Get(Table::kRecords, "earlier"), "pattern");
  EXPECT_EQ(store->Get(Table::kRecords, "key"), "marker");
}

TEST_F(StorageWatermarkTest, ZeroedDurableBatchIsCorruption) {
  WriteLastBatch();
  for (const size_t size : {2 * kSectorBytes, kBlockBytes}) {
    const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
    ZeroPattern("marker", size);
    EXPECT_EQ(Reopen(), EUCLEAN);
    CutPower();
    EXPECT_EQ(Reopen(), EUCLEAN) << "the finding must survive a power cut";
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kBlockLevel);
  }
  ZeroPattern("marker", kBlockBytes);
  options.discards_corrupt_tail = true;
  EXPECT_FALSE(ReopenAndCheckLog());
  EXPECT_TRUE(ReadContent() == model);
}

TEST_F(StorageWatermarkTest, RollbackInTheSameBootIsStaleUnlessAccepted) {
  for (bool* const option : {&options.adopts_copy, &options.discards_corrupt_tail}) {
    const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
    WriteLastBatch();
    disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kDiskOnly);
    EXPECT_EQ(Reopen(), ESTALE);
    CutPower();
    EXPECT_EQ(Reopen(), ESTALE) << "the finding must survive a power cut";
    *option = true;
    EXPECT_FALSE(ReopenAndCheckLog());
    *option = false;
    ASSERT_EQ(Reopen(), 0);
    EXPECT_TRUE(ReadContent() == model);
  }
}

TEST_F(StorageWatermarkTest, AcceptedRollbackLowersTheVolatileWatermark) {
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  ApplyDurableSteps(10);
  store.reset();
  disk.RestoreSnapshot(snapshot, SimulatedDisk::RestoreMode::kDiskOnly);
  options.adopts_copy = true;
  ASSERT_EQ(Reopen(), 0);
  options.adopts_copy = false;
  EXPECT_EQ(Reopen(), 0);
}

TEST_F(StorageWatermarkTest, CrashNeedsTheVolatileWatermark) {
  WriteLastBatch();
  EXPECT_TRUE(ReopenAndCheckLog());
  store.reset();
  disk.DeleteVolatileWatermarks();
  EXPECT_EQ(ReopenAndGetLogState(), LogState::kDetached);
  CutPower();
  EXPECT_EQ(ReopenAndGetLogState(), LogState::kDetached);
}

TEST_F(StorageWatermarkTest, DetachmentOutlastsAFailedReplay) {
  WriteLastBatch();
  disk.DeleteVolatileWatermarks();
  const SimulatedDisk::Image snapshot = disk.TakeSnapshot();
  ZeroPattern("marker", kBlockBytes);
  ASSERT_EQ(Reopen(), EUCLEAN);
  disk.GetImage().segments = snapshot.segments;
  EXPECT_EQ(ReopenAndGetLogState(), LogState::kDetached);
}

TEST_F(StorageWatermarkTest, CorruptionOutlastsTheUnsyncedBatchThatRevealedIt) {
  store->Insert(Table::kRecords, "acknowledged", "pattern");
  Sync();
  const std::string watermark = disk.GetImage().watermark;
  WriteLastBatch();
  disk.GetImage().watermark = watermark;
  ZeroPattern("pattern", kBlockBytes);
  EXPECT_EQ(Reopen(), EUCLEAN);
  CutPower();
  ZeroPattern("marker", kBlockBytes);
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_F(StorageWatermarkTest, ZeroedSectorsInDurableBlobLoseOnlyThatBlob) {
  const std::string filler(kBlockBytes, 'b');
  store->PutBlob("blob", Buffer::Copy(filler + "pattern" + filler));
  WriteLastBatch();
  ZeroPattern("pattern", 2 * kSectorBytes);
  EXPECT_TRUE(ReopenAndCheckLog());
  EXPECT_EQ(store->Get(Table::kRecords, "key"), "marker");
  EXPECT_TRUE(HasErrorCode(Run(store->ReadBlob("blob", 0, UINT32_MAX)), ENOENT));
}

}  // namespace
}  // namespace mendfs::storage_watermark_test
