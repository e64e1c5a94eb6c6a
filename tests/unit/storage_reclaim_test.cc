// A store on a small disk must not fill it with a log that only a checkpoint can release.
#include <gtest/gtest.h>

#include "storage_fixture.h"

namespace mendfs::storage_reclaim_test {
namespace {

constexpr uint64_t kSegmentBytes = uint64_t{256} << 10U;
// The batches of this many overwrites take 16 MiB.
constexpr int kOverwriteCount = 4096;

class StorageReclaimTest : public testing::TestWithParam<uint64_t>, public SimulatedStore {
 protected:
  StorageReclaimTest() : SimulatedStore(GetParam(), {.max_latency = 100us, .counts_allocations = true}) {
    options.segment_bytes = kSegmentBytes;
    EXPECT_EQ(Reopen(), 0);
    store->Insert(Table::kRecords, "key", "0");
    Sync();
  }

  // Like a replica, which changes rows at any level of free space while the log has space.
  Task<> OverwriteRow() {
    while (overwrite_count_ < kOverwriteCount && store->GetLogSpace() < LogSpace::kCritical) {
      store->Replace(Table::kRecords, "key", std::to_string(overwrite_count_ + 1));
      co_await store->WaitUntilDurable(store->GetPosition());
      ++overwrite_count_;
    }
  }

  void ExpectAllOverwritesStored() {
    EXPECT_FALSE(failure) << FormatError(*failure);
    EXPECT_EQ(overwrite_count_, kOverwriteCount);
    writer_.CancelAll();
    ASSERT_EQ(Reopen(), 0);
    EXPECT_EQ(store->Get(Table::kRecords, "key"), std::to_string(kOverwriteCount));
  }

  // Appends one batch that ends beyond the allocation of its segment, and then waits for 10 s.
  void WriteLargeBatch() {
    store->Insert(Table::kRecords, "large", large_value_);
    Sleep(10s);
  }

  void ExpectLargeBatchStored() {
    ASSERT_FALSE(failure) << FormatError(*failure);
    EXPECT_EQ(store->GetDurablePosition(), store->GetPosition());
    ASSERT_EQ(Reopen(), 0);
    EXPECT_EQ(store->Get(Table::kRecords, "large"), large_value_);
  }

  const std::string large_value_ = std::string(2 * kSegmentBytes, 'v');
  int overwrite_count_ = 0;
  TaskScope writer_;
};

TEST_P(StorageReclaimTest, LogDoesNotOutrunDelayedCheckpoint) {
  disk.SetCapacity(32 * kSegmentBytes);
  Sleep(2s);
  disk.SetIndexBacklogged(true);
  writer_.Spawn(OverwriteRow());
  Sleep(10s);
  disk.SetIndexBacklogged(false);
  Sleep(10s);
  ExpectAllOverwritesStored();
}

TEST_P(StorageReclaimTest, LogDoesNotOutrunMeasurementOfFreeSpace) {
  disk.SetMaxLatency(10us);
  Sleep(100ms);
  disk.SetCapacity(disk.GetUsedBytes() + 3 * kSegmentBytes);
  writer_.Spawn(OverwriteRow());
  Sleep(10s);
  ExpectAllOverwritesStored();
}

TEST_P(StorageReclaimTest, LogLeavesReturnedBlocksToCheckpoint) {
  Sleep(2s);
  disk.SetFilledByOtherProgram(true);
  Sleep(2s);
  writer_.Spawn(OverwriteRow());
  Sleep(10s);
  ASSERT_EQ(store->GetLogSpace(), LogSpace::kCritical);
  disk.SetCapacity(disk.GetUsedBytes() + 2 * kSegmentBytes);
  disk.SetFilledByOtherProgram(false);
  Sleep(10s);
  writer_.Spawn(OverwriteRow());
  Sleep(10s);
  ExpectAllOverwritesStored();
}

TEST_P(StorageReclaimTest, LogWaitsForTheBlocksOfAnIndexCompaction) {
  Sleep(2s);
  disk.SetFilledByIndex(true);
  WriteLargeBatch();
  ASSERT_FALSE(failure) << FormatError(*failure);
  EXPECT_LT(store->GetDurablePosition(), store->GetPosition());
  disk.SetFilledByIndex(false);
  Sleep(1s);
  ExpectLargeBatchStored();
}

TEST_P(StorageReclaimTest, LargeBatchTakesTheBlocksOfLaterSegments) {
  Sleep(2s);
  disk.SetCapacity(disk.GetUsedBytes());
  WriteLargeBatch();
  ExpectLargeBatchStored();
}

TEST_P(StorageReclaimTest, StoreFailsIfAnotherProgramTakesTheBlocksOfALargeBatch) {
  Sleep(2s);
  disk.SetFilledByOtherProgram(true);
  WriteLargeBatch();
  ASSERT_TRUE(failure);
  EXPECT_EQ(failure->code, ENOSPC);
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(store->GetLogSpace(), LogSpace::kAmple);
}

TEST_P(StorageReclaimTest, StalledLogAdmitsOnlyWhatItsReserveCanHold) {
  Sleep(2s);
  disk.SetCapacity(disk.GetUsedBytes() + 16 * kSegmentBytes);
  Sleep(2s);
  disk.SetHangMode(SimulatedDisk::HangMode::kWrites);
  int row_count = 0;
  for (; row_count < kOverwriteCount && store->GetLogSpace() < LogSpace::kCritical; ++row_count)
    store->Insert(Table::kRecords, std::to_string(row_count), std::string(kBlockBytes, 'v'));
  ASSERT_LT(row_count, kOverwriteCount);
  // A checkpoint may take as many blocks as the rows have in memory.
  disk.SetCapacity(disk.GetUsedBytes() + 16 * kSegmentBytes - row_count * kBlockBytes);
  disk.SetHangMode(SimulatedDisk::HangMode::kNone);
  Sleep(10s);
  ASSERT_FALSE(failure) << FormatError(*failure);
  EXPECT_EQ(store->GetLogSpace(), LogSpace::kAmple);
  ASSERT_EQ(Reopen(), 0);
  EXPECT_EQ(store->GetRowCount(Table::kRecords), row_count + 1);
}

TEST_P(StorageReclaimTest, RestartsDoNotFillTheDisk) {
  constexpr uint64_t kCapacityBytes = 12 * kSegmentBytes;
  disk.SetCapacity(kCapacityBytes);
  // Each recovery writes one block, and the store writes nothing else.
  for (uint64_t restart_count = 0; restart_count < 2 * kCapacityBytes / kBlockBytes; ++restart_count) {
    ASSERT_EQ(Reopen(), 0) << "after " << restart_count << " restarts";
    Sleep(10ms);
  }
  EXPECT_FALSE(failure) << FormatError(*failure);
  EXPECT_EQ(store->Get(Table::kRecords, "key"), "0");
}

TEST_P(StorageReclaimTest, NewStoreAllocatesLogForThousandsOfBatches) {
  SimulatedStore large(GetParam(), {.max_latency = 100us, .counts_allocations = true});
  large.options.segment_bytes = StoreOptions().segment_bytes;
  large.disk.SetCapacity(uint64_t{8} << 30U);
  ASSERT_EQ(large.Reopen(), 0);
  large.Sleep(2s);
  large.disk.SetFilledByOtherProgram(true);
  large.Sleep(2s);
  for (int index = 0; index < kOverwriteCount; ++index) {
    ASSERT_LT(large.store->GetLogSpace(), LogSpace::kScarce) << index;
    large.store->Insert(Table::kRecords, std::to_string(index), "0");
    large.Sync();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StorageReclaimTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace mendfs::storage_reclaim_test
