// The ids of tables and counters, which a later release may add to without a change of the format.
#include <gtest/gtest.h>

#include "storage_fixture.h"

namespace mendfs::storage_table_id_test {
namespace {

constexpr Table kFirstNewTable{kCheckpointTable + 1};
constexpr Table kLastNewTable{kTableIdLimit - 1};

TEST(TableIdTest, KeepsTheReleasedIds) {
  TableId expected_id = 0;
  for (const Table table :
       {Table::kMetadata, Table::kRecords, Table::kShards, Table::kPendingNext, Table::kPendingPrevious,
        Table::kAudits, Table::kUnsettled, Table::kTombstones, Table::kLockedFiles, Table::kDeferredKeys})
    EXPECT_EQ(static_cast<TableId>(table), expected_id++);
  for (const TableId id : {kBlobTable, kSegmentTable, kCheckpointTable}) {
    EXPECT_EQ(id, expected_id++);
    EXPECT_FALSE(IsPublicTable(id));
  }
}

TEST(TableIdTest, UnnamedTablesSurviveReplayAndCheckpoints) {
  SimulatedStore fixture;
  ASSERT_EQ(fixture.Reopen(), 0);
  for (int round = 0; round < 4; ++round) {
    for (const Table table : {kFirstNewTable, kLastNewTable}) {
      RowMap& rows = fixture.model.tables[static_cast<TableId>(table)];
      const std::string key = std::to_string(round);
      fixture.store->Insert(table, key, rows[key] = "value");
      if (round == 2 && rows.erase("0") != 0) fixture.store->Erase(table, "0");
    }
    fixture.ApplyDurableSteps(round % 2 == 0 ? 1 : 600);
    ASSERT_EQ(fixture.Reopen(), 0);
    EXPECT_TRUE(fixture.ReadContent() == fixture.model) << round;
  }
  EXPECT_NE(fixture.store->GetCounter(kCounterIdLimit - 1), 0);
  EXPECT_TRUE(
      fixture.disk.GetImage().index.value().contains(std::string{static_cast<char>(kLastNewTable), '1'}));
}

}  // namespace
}  // namespace mendfs::storage_table_id_test
