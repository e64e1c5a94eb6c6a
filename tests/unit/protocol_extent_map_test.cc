// The resolution of edits, against a model with one cell for each byte.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/extent_map.h"
#include "support/random.h"

namespace mendfs::protocol_extent_map_test {
namespace {

constexpr uint64_t kFileBytes = 64;

// The index of each byte's blob and its offset in that blob.
using Cells = std::vector<std::optional<std::pair<uint16_t, uint64_t>>>;

void ApplyExtents(Cells& cells, const std::vector<Extent>& extents, ByteRange range) {
  for (const auto& [extent_range, blob, blob_offset] : extents) {
    for (uint64_t offset = std::max(range.begin, extent_range.begin);
         offset < std::min(range.end, extent_range.end); ++offset) {
      cells.at(offset) =
          blob ? std::optional(std::pair(blob->index, blob_offset + offset - extent_range.begin))
               : std::nullopt;
    }
  }
}

ByteRange DrawRange(Random& random) {
  const uint64_t begin = random.DrawBelow(kFileBytes);
  return {begin, random.DrawBetween(begin + 1, kFileBytes)};
}

std::vector<Extent> DrawEdits(Random& random, uint16_t& blob_index) {
  std::vector<Extent> edits(random.DrawBelow(12));
  for (Extent& edit : edits) {
    edit.range = DrawRange(random);
    if (random.DrawChance(0.7)) edit.blob = BlobId{.index = blob_index++, .size = kFileBytes};
  }
  return edits;
}

TEST(ExtentMapTest, ResolvesEditsLikeTheModel) {
  Random random(1);
  for (int trial = 0; trial < 10000; ++trial) {
    uint16_t blob_index = 0;
    const std::vector<Extent> old_edits = DrawEdits(random, blob_index);
    const std::vector<Extent> edits = DrawEdits(random, blob_index);
    const ByteRange range = DrawRange(random);
    const Extents extents = ResolveExtents(ResolveExtents({}, old_edits, {}), edits, range);
    ASSERT_TRUE(DecodePage(Encode(extents))) << trial;
    Cells expected(kFileBytes);
    ApplyExtents(expected, old_edits, range);
    ApplyExtents(expected, edits, range);
    Cells actual(kFileBytes);
    ApplyExtents(actual, extents, {});
    ASSERT_EQ(actual, expected) << trial;
  }
}

// An insertion at the front for each edit would move 50 TB, and exceed the timeout of the test.
TEST(ExtentMapTest, ResolvesAMillionEditsInReverseOrder) {
  constexpr uint64_t kEditCount = 1'300'000;
  std::vector<Extent> edits;
  for (uint64_t end = kEditCount; end > 0; --end) edits.push_back({{end - 1, end}, BlobId{.size = 1}});
  EXPECT_EQ(ResolveExtents({}, edits, {}).size(), kEditCount);
}

TEST(ExtentMapTest, AdmitsAFullPageAndNoLargerOne) {
  const auto size = static_cast<uint32_t>(Encode(Extents(kMaxPageExtentCount, {.blob = BlobId{}})).size());
  EXPECT_TRUE((ExtentMap{{{.blob = {.size = size}}}}.CheckPage(0)));
  EXPECT_FALSE((ExtentMap{{{.blob = {.size = size + 1}}}}.CheckPage(0)));
}

}  // namespace
}  // namespace mendfs::protocol_extent_map_test
