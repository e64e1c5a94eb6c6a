// The store's reads on threads.
#include <gtest/gtest.h>

#include "storage_fixture.h"

namespace mendfs::storage_pinned_rows_test {
namespace {

class StoragePinnedRowsTest : public ::testing::Test, public SimulatedStore {
 public:
  using SimulatedStore::Run;

  void SetUp() override { ASSERT_EQ(Reopen(), 0); }

  // Writes enough for a checkpoint, which moves the earlier rows to the index.
  void FlushRows() {
    for (int index = 0; index < 200; ++index) {
      const RowPins pins = Run(store->PinRows(Table::kBlobs, {"filler"}));
      store->PutBlob("filler", Buffer::Copy(MakeBytes(index, 8000)));
      Sync();
    }
    Sleep(5s);
  }

  std::vector<std::string> ReadForRepair(std::vector<std::string> keys) {
    std::vector<std::string> contents;
    for (const auto& blob : Run(store->ReadBlobsForRepair(std::move(keys))))
      contents.emplace_back(blob ? blob->GetView() : "none");
    return contents;
  }
};

TEST_F(StoragePinnedRowsTest, PinnedRowsNeverHideLaterChanges) {
  for (const char* key : {"erased", "kept", "replaced"}) store->Insert(Table::kRecords, key, "old");
  FlushRows();
  const RowPins handle = Run(store->PinRows(Table::kRecords, {"added", "erased", "kept", "replaced"}));
  store->ForbidBlockingReads();
  store->Insert(Table::kRecords, "added", "new");
  store->Erase(Table::kRecords, "erased");
  store->Replace(Table::kRecords, "replaced", "new");
  for (int flush_count = 0; flush_count < 2; ++flush_count, FlushRows()) {
    EXPECT_EQ(store->Get(Table::kRecords, "added"), "new");
    EXPECT_EQ(store->Get(Table::kRecords, "erased"), std::nullopt);
    EXPECT_EQ(store->Get(Table::kRecords, "kept"), "old");
    EXPECT_EQ(store->Get(Table::kRecords, "replaced"), "new");
  }
  EXPECT_EQ(store->GetStatistics().blocking_read_count, 0);
}

TEST_F(StoragePinnedRowsTest, OnlyARowThatIsNotLoadedBlocks) {
  for (const char* key : {"loaded", "cold"}) store->Insert(Table::kRecords, key, "value");
  for (const char* key : {"erased", "resident"}) store->Insert(Table::kMetadata, key, "value");
  FlushRows();
  ASSERT_EQ(Reopen(), 0);
  store->Erase(Table::kMetadata, "erased");
  FlushRows();
  store->ForbidBlockingReads();
  EXPECT_EQ(store->Get(Table::kMetadata, "resident"), "value");
  EXPECT_EQ(store->Get(Table::kMetadata, "erased"), std::nullopt);
  EXPECT_FALSE(store->TryLoadRow(Table::kRecords, "loaded"));
  Run(store->PinRows(Table::kRecords, {"loaded"}));
  EXPECT_TRUE(store->TryLoadRow(Table::kRecords, "loaded"));
  EXPECT_EQ(store->Get(Table::kRecords, "loaded"), "value");
  EXPECT_EQ(store->GetStatistics().blocking_read_count, 0);
  EXPECT_EQ(store->Get(Table::kRecords, "cold"), "value");
  EXPECT_EQ(store->GetStatistics().blocking_read_count, 1);
}

TEST_F(StoragePinnedRowsTest, IndexIsCurrentOnlyForUnchangedKeysOfItsGeneration) {
  for (const char* key : {"erased", "kept", "marked", "replaced"}) store->Insert(Table::kRecords, key, "old");
  FlushRows();
  const auto row = std::make_shared<std::optional<std::string>>();
  const std::optional<IndexGeneration> generation =
      Run(store->RunRepairJob([row](IndexReader get_row) { *row = get_row(Table::kRecords, "kept"); }));
  ASSERT_EQ(generation, store->GetIndexGeneration());
  EXPECT_EQ(*row, "old");
  store->Insert(Table::kRecords, "added", "new");
  store->Erase(Table::kRecords, "erased");
  store->Insert(Table::kPendingNext, "marked", "");
  store->Replace(Table::kRecords, "replaced", "new");
  const auto list_current_keys = [&, job_generation = store->GetIndexGeneration()] {
    std::vector<std::string> keys{"absent", "added", "erased", "kept", "marked", "replaced"};
    std::erase_if(keys, [&](const std::string& key) {
      return !store->IsIndexCurrent(job_generation, std::array{Table::kRecords, Table::kPendingNext},
                                    HashedKey(key));
    });
    return keys;
  };
  EXPECT_EQ(list_current_keys(), (std::vector<std::string>{"absent", "kept"}));
  FlushRows();
  EXPECT_TRUE(list_current_keys().empty());
}

TEST_F(StoragePinnedRowsTest, RepairReadsFollowChangesThatTheIndexLacks) {
  for (const char* key : {"erased", "kept", "rewritten"}) store->PutBlob(key, Buffer::Copy(key));
  FlushRows();
  store->EraseBlob("erased");
  store->PutBlob("rewritten", Buffer::Copy("rewritten"));
  EXPECT_EQ(ReadForRepair({"erased", "kept", "rewritten"}),
            (std::vector<std::string>{"none", "kept", "rewritten"}));
}

TEST_F(StoragePinnedRowsTest, RepairReadsReturnOnlyVerifiedBlobs) {
  const std::string large = MakeBytes(1, 100'000);
  store->PutBlob("damaged", Buffer::Copy("marker" + large));
  store->PutBlob("large", Buffer::Copy(large));
  store->PutBlob("small", Buffer::Copy("bytes"));
  Sync();
  CorruptPattern("marker");
  store->PutBlob("unwritten", Buffer::Copy("fresh"));
  EXPECT_EQ(ReadForRepair({"absent", "damaged", "large", "small", "unwritten"}),
            (std::vector<std::string>{"none", "none", large, "bytes", "fresh"}));
  EXPECT_EQ(lost_blobs, std::vector<std::string>{"damaged"});
}

}  // namespace
}  // namespace mendfs::storage_pinned_rows_test
