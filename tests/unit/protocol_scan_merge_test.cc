// The alignment of two replicas' scans.
#include <gtest/gtest.h>

#include "protocol/scan_merge.h"

namespace mendfs::protocol_scan_merge_test {
namespace {

ScanRow MakeRow(Key key, uint32_t sequence) { return {std::move(key), {.version = {.sequence = sequence}}}; }

TEST(MergeScansTest, AgreesOnlyOnTheSameVersion) {
  const ScanReply first{.rows = {MakeRow("a", 1), MakeRow("b", 1), MakeRow("d", 1)}};
  const ScanReply second{.rows = {MakeRow("a", 1), MakeRow("b", 2), MakeRow("c", 1)}};
  const MergedScan merged = MergeScans(first, second);
  std::string keys;
  for (const ScanRowPair& pair : merged.pairs) {
    keys += pair.GetKey();
    EXPECT_EQ(pair.IsAgreed(), pair.GetKey() == "a") << pair.GetKey();
  }
  EXPECT_EQ(keys, "abcd");
  EXPECT_EQ(merged.next_key, std::nullopt);
}

TEST(MergeScansTest, EndsWithTheShorterReply) {
  const ScanReply shorter{.rows = {MakeRow("a", 1)}, .next_key = "b"};
  for (const std::optional<Key>& next_key : {std::optional<Key>(), std::optional<Key>("c")}) {
    const ScanReply longer{.rows = {MakeRow("a", 1), MakeRow("b", 1)}, .next_key = next_key};
    for (const MergedScan& merged : {MergeScans(shorter, longer), MergeScans(longer, shorter)}) {
      EXPECT_EQ(merged.pairs.size(), 1U);
      EXPECT_EQ(merged.next_key, "b");
    }
  }
}

}  // namespace
}  // namespace mendfs::protocol_scan_merge_test
