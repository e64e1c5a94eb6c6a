#include "protocol/extent_map.h"

#include <algorithm>

#include "base/codec.h"

namespace mendfs {
namespace {

// REQUIRES: the extent overlaps `range`.
Extent ClipExtent(Extent extent, ByteRange range) {
  if (range.begin > extent.range.begin) {
    extent.blob_offset += static_cast<uint32_t>(range.begin - extent.range.begin);
    extent.range.begin = range.begin;
  }
  extent.range.end = std::min(extent.range.end, range.end);
  return extent;
}

template <typename Container>
auto FindOverlap(Container& extents, ByteRange range) {
  const auto first = std::ranges::partition_point(
      extents, [range](const Extent& extent) { return extent.range.end <= range.begin; });
  const auto last = std::partition_point(
      first, extents.end(), [range](const Extent& extent) { return extent.range.begin < range.end; });
  return std::ranges::subrange(first, last);
}

void ApplyEdit(Extents& extents, const Extent& edit) {
  const auto overlap = FindOverlap(extents, edit.range);
  Extents replacement;
  if (!overlap.empty() && overlap.front().range.begin < edit.range.begin) {
    replacement.push_back(ClipExtent(overlap.front(), {0, edit.range.begin}));
  }
  if (edit.blob) replacement.push_back(edit);
  if (!overlap.empty() && overlap.back().range.end > edit.range.end) {
    replacement.push_back(ClipExtent(overlap.back(), {edit.range.end, kMaxFileBytes}));
  }
  extents.insert(extents.erase(overlap.begin(), overlap.end()), replacement.begin(), replacement.end());
}

}  // namespace

bool Extent::IsValid() const {
  if (range.begin >= range.end || range.end > kMaxFileBytes) return false;
  return !blob || (blob->size <= kMaxAtomicBytes && blob_offset + (range.end - range.begin) <= blob->size);
}

Result<Extents> DecodePage(std::string_view bytes) {
  ASSIGN_OR_RETURN(Extents extents, Decode<Extents>(bytes));
  uint64_t previous_end = 0;
  for (const Extent& extent : extents) {
    if (!extent.blob || !extent.IsValid() ||
        extent.range.begin < std::exchange(previous_end, extent.range.end)) {
      return MakeError(EBADMSG, "a page has an invalid extent at offset {}", extent.range.begin);
    }
  }
  return extents;
}

ByteRange ExtentMap::GetPageRange(size_t page_index) const {
  return {page_index == 0 ? 0 : pages[page_index].begin,
          page_index + 1 < pages.size() ? pages[page_index + 1].begin : kMaxFileBytes};
}

size_t ExtentMap::FindPage(uint64_t offset) const {
  const auto next_index = std::ranges::upper_bound(pages, offset, {}, &Page::begin) - pages.begin();
  return next_index == 0 ? 0 : next_index - 1;
}

uint64_t ExtentMap::CountDataBytes() const {
  uint64_t byte_count = 0;
  for (const Page& page : pages) byte_count += page.data_bytes;
  for (const Extent& edit : edits) byte_count += edit.blob ? edit.range.end - edit.range.begin : 0;
  return byte_count;
}

Extents ResolveExtents(std::span<const Extent> page, std::span<const Extent> edits, ByteRange range) {
  Extents extents;
  for (const Extent& extent : FindOverlap(page, range)) extents.push_back(ClipExtent(extent, range));
  for (const Extent& edit : edits) {
    if (edit.range.Overlaps(range)) ApplyEdit(extents, ClipExtent(edit, range));
  }
  return extents;
}

}  // namespace mendfs
