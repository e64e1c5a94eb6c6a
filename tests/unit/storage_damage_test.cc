// Unreadable sectors, transient read errors, dead disks and the salvage of an index.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage_fixture.h"
#include "storage_salvage_check.h"

namespace mendfs::storage_damage_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

// The parameter is the errno of a failed read.
class StorageReadErrorTest : public ::testing::TestWithParam<int>, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  void SetUp() override {
    disk.SetReadErrorCode(GetParam());
    ASSERT_EQ(Reopen(), 0);
  }

  // The blob fills whole blocks, so that damage in its middle spares its batch and its neighbors.
  void PutLargeBlob(const std::string& key) {
    const std::string padding(kBlockBytes, 'p');
    PutDurableBlob(key, padding + "marker of " + key + padding);
  }

  void MakeUnreadable(std::string_view pattern) {
    const auto [segment, offset] = FindPattern(pattern);
    segment->unreadable_sectors.insert(offset - offset % kSectorBytes);
  }
};

INSTANTIATE_TEST_SUITE_P(DeviceErrors, StorageReadErrorTest,
                         ::testing::Values(EIO, ENODATA, EILSEQ, EREMOTEIO, EBADMSG));

TEST_P(StorageReadErrorTest, ScrubFindsEveryDamagedBlobOfASegment) {
  for (const char* key : {"first", "intact", "second"}) PutLargeBlob(key);
  MakeUnreadable("marker of first");
  MakeUnreadable("marker of second");
  Sleep(15s);
  EXPECT_THAT(lost_blobs, UnorderedElementsAre("first", "second"));
  EXPECT_TRUE(Run(store->ReadBlob("intact", 0, UINT32_MAX)));
  EXPECT_FALSE(failure);
}

TEST_P(StorageReadErrorTest, ReplayAndReadLoseOnlyTheUnreadableBlob) {
  for (const char* key : {"damaged", "intact"}) PutLargeBlob(key);
  MakeUnreadable("marker of damaged");
  ASSERT_EQ(Reopen(), 0);
  EXPECT_TRUE(HasErrorCode(Run(store->ReadBlob("damaged", 0, UINT32_MAX)), ENOENT));
  EXPECT_THAT(lost_blobs, ElementsAre("damaged"));
  EXPECT_TRUE(Run(store->ReadBlob("intact", 0, UINT32_MAX)));
}

TEST_P(StorageReadErrorTest, CompactionLosesOnlyTheUnreadableBlob) {
  options.scrub_bytes_per_second = 0;
  ASSERT_EQ(Reopen(), 0);
  for (const char* key : {"damaged", "intact"}) PutLargeBlob(key);
  PutDurableBlob("garbage", std::string(options.segment_bytes, 'g'));
  store->EraseBlob("garbage");
  MakeUnreadable("marker of damaged");
  Sleep(15s);
  EXPECT_FALSE(disk.GetImage().segments.contains(0));
  EXPECT_THAT(lost_blobs, ElementsAre("damaged"));
  EXPECT_TRUE(Run(store->ReadBlob("intact", 0, UINT32_MAX)));
  EXPECT_FALSE(failure);
}

TEST_P(StorageReadErrorTest, UnreadableLogRecordOrSuperblockIsDamage) {
  store->Insert(Table::kRecords, "key", "marker");
  Sleep(200ms);
  disk.GetImage().is_superblock_unreadable = true;
  EXPECT_EQ(Reopen(), EUCLEAN);
  disk.GetImage().is_superblock_unreadable = false;
  MakeUnreadable("marker");
  EXPECT_EQ(Reopen(), EUCLEAN);
}

TEST_P(StorageReadErrorTest, TransientErrorOrDeadDiskDestroysNothing) {
  ApplyDurableSteps(100);
  Sleep(5s);
  for (const size_t read_count : {size_t{1}, size_t{2}, size_t{3}, size_t{7}, SIZE_MAX}) {
    SCOPED_TRACE(read_count);
    PutDurableBlob("recent", model.blobs["recent"] = "bytes");
    disk.FailNextReads(read_count);
    EXPECT_FALSE(HasErrorCode(Run(store->ReadBlob("recent", 0, UINT32_MAX)), ENOENT));
    disk.FailNextReads(read_count);
    Sleep(30s);
    EXPECT_NE(failure.value_or(Error{}).code, EUCLEAN);
    disk.FailNextReads(read_count);
    EXPECT_NE(Reopen(), EUCLEAN);
    disk.FailNextReads(0);
    ASSERT_EQ(Reopen(), 0);
  }
  EXPECT_THAT(lost_blobs, IsEmpty());
  EXPECT_TRUE(ReadContent() == model);
}

TEST_P(StorageReadErrorTest, FailedScanAfterTheStartIsReportedWithoutAScrub) {
  options.scrub_bytes_per_second = 0;
  ApplyDurableSteps(100);
  Sleep(5s);
  const std::string key = disk.GetImage().index->lower_bound({static_cast<char>(Table::kRecords)})->first;
  disk.GetImage().index_damage.push_back({key, key, /*is_unreadable=*/true});
  ASSERT_EQ(Reopen(), 0);
  Sleep(2s);
  EXPECT_EQ(failure.value_or(Error{}).code, EUCLEAN);
}

// The store grows twice as fast as the scrub reads under writes, and restarts every 100 s.
TEST(StorageScrubTest, PassEndsDespiteRestartsAndGrowth) {
  SimulatedStore run;
  run.options = {
      .segment_bytes = 64U << 10U, .memory_bytes = 16U << 20U, .scrub_bytes_per_second = 128U << 10U};
  ASSERT_EQ(run.Reopen(), 0);
  run.PutDurableBlob("old", std::string(60000, 'o') + "marker");
  int blob_count = 0;
  for (; blob_count < 50; ++blob_count)
    run.PutDurableBlob(std::to_string(blob_count), std::string(65536, 'x'));
  for (int day = 1; day <= 40 && run.lost_blobs.empty(); ++day) {
    for (int second = 0; second < 100; ++second) {
      run.PutDurableBlob(std::to_string(blob_count++), std::string(65536, 'x'));
      run.Sleep(1s);
    }
    if (day == 3) run.CorruptPattern("marker");
    ASSERT_EQ(run.Reopen(), 0);
  }
  EXPECT_THAT(run.lost_blobs, ElementsAre("old"));
}

TEST(StorageScrubTest, IndexIsReadLongBeforeThePassOverTheSegmentsEnds) {
  SimulatedStore run;
  run.options.scrub_bytes_per_second = 10'000;
  ASSERT_EQ(run.Reopen(), 0);
  for (int index = 0; index < 100; ++index)
    run.PutDurableBlob(std::to_string(index), std::string(65536, 'x'));
  ASSERT_TRUE(run.disk.CorruptInnerIndexRows());
  run.Sleep(200s);
  EXPECT_EQ(run.failure.value_or(Error{}).code, EUCLEAN);
  EXPECT_LT(run.store->GetStatistics().scrubbed_bytes, 100 * 65536 / 2);
}

TEST(StorageSalvageTest, KeepsEveryRowOutsideTheReportedRanges) {
  const SalvageHints hints{.list_record_keys = [](Table, const Row& row) { return std::vector{row.key}; }};
  size_t salvage_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStore run(seed);
    ASSERT_EQ(run.Reopen(), 0);
    run.ApplyDurableSteps(100 + static_cast<int>(seed));
    run.store.reset();
    for (uint64_t count = 0; count <= seed % 3; ++count) ASSERT_TRUE(run.disk.CorruptInnerIndexRows());
    const Result<uint64_t> lost_count = run.Run(SalvageIndex(run.disk, run.options, hints));
    if (HasErrorCode(lost_count, EUCLEAN)) continue;
    ++salvage_count;
    run.disk.CutPower();
    ASSERT_EQ(run.Reopen(), 0);
    run.Sleep(30s);
    ExpectOnlyReportedLoss(run.model, run.ReadContent(), lost_count.value());
    EXPECT_FALSE(run.failure);
  }
  EXPECT_GT(salvage_count, 100);
}

}  // namespace
}  // namespace mendfs::storage_damage_test
