// Compares the content of a salvaged store with what it held before.
#pragma once

#include <gtest/gtest.h>

#include "base/codec.h"
#include "server/storage/index_salvage.h"
#include "storage_model.h"

namespace mendfs {

// `actual` must lack exactly `lost_count` rows of `expected`, all in its lost ranges, and have no other row.
inline void ExpectOnlyReportedLoss(StoreModel expected, StoreModel actual, uint64_t lost_count) {
  size_t missing_count = 0;
  if (const auto row = actual.tables[0].extract(std::string(kLostRangesKey))) {
    for (const LostRange& lost : DecodeTrusted<std::vector<LostRange>>(row.mapped())) {
      const RowMap& actual_rows = lost.table == kBlobTable ? actual.blobs : actual.tables[lost.table];
      missing_count += std::erase_if(
          lost.table == kBlobTable ? expected.blobs : expected.tables[lost.table], [&](const auto& each) {
            return lost.range.Contains(each.first) && !actual_rows.contains(each.first);
          });
    }
  }
  EXPECT_EQ(missing_count, lost_count);
  EXPECT_TRUE(actual == expected);
}

}  // namespace mendfs
