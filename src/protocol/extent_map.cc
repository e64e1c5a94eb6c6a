#include "protocol/extent_map.h"

#include <algorithm>

#include "base/codec.h"

namespace mendfs {
namespace {

// Of an encoded page: the count, and each extent with its blob id.
constexpr uint64_t kPageHeaderBytes = 4;
constexpr uint64_t kExtentBytes = 51;

// REQUIRES: the extent overlaps `range`.
Extent ClipExtent(Extent extent, ByteRange range) {
  if (range.begin > extent.range.begin) {
    extent.blob_offset += static_cast<uint32_t>(range.begin - extent.range.begin);
    extent.range.begin = range.begin;
  }
  extent.range.end = std::min(extent.range.end, range.end);
  return extent;
}

// REQUIRES: both arguments are sorted and disjoint. So is the result, which keeps the holes.
std::vector<Extent> OverlayExtents(std::span<const Extent> lower, std::span<const Extent> upper) {
  std::vector<Extent> extents;
  extents.reserve(lower.size() + upper.size());
  uint64_t gap_begin = 0;
  const auto fill_gap = [&](uint64_t gap_end) {
    const ByteRange gap{gap_begin, gap_end};
    for (const Extent& extent : FindOverlap(lower, gap)) extents.push_back(ClipExtent(extent, gap));
  };
  for (const Extent& extent : upper) {
    fill_gap(extent.range.begin);
    extents.push_back(extent);
    gap_begin = extent.range.end;
  }
  fill_gap(kMaxFileBytes);
  return extents;
}

bool AreSortedAndDisjoint(std::span<const Extent> extents) {
  return std::ranges::adjacent_find(extents, [](const Extent& left, const Extent& right) {
           return left.range.end > right.range.begin;
         }) == extents.end();
}

std::vector<Extent> ClipExtents(std::span<const Extent> extents, ByteRange range) {
  std::vector<Extent> clipped;
  for (const Extent& extent : extents) {
    if (extent.range.Overlaps(range)) clipped.push_back(ClipExtent(extent, range));
  }
  return clipped;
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

size_t Page::CountExtents() const { return (blob.size - kPageHeaderBytes) / kExtentBytes; }

ByteRange ExtentMap::GetPageRange(size_t page_index) const {
  return {page_index == 0 ? 0 : pages[page_index].begin,
          page_index + 1 < pages.size() ? pages[page_index + 1].begin : kMaxFileBytes};
}

size_t ExtentMap::FindPage(uint64_t offset) const {
  const auto next_index = std::ranges::upper_bound(pages, offset, {}, &Page::begin) - pages.begin();
  return next_index == 0 ? 0 : next_index - 1;
}

Result<> ExtentMap::CheckPage(size_t page_index) const {
  const Page& page = pages[page_index];
  const ByteRange range = GetPageRange(page_index);
  const uint64_t length = range.end - std::min(range.end, page.begin);
  const uint64_t max_extent_count = std::min<uint64_t>(length, kMaxPageExtentCount);
  if (page.blob.size > kPageHeaderBytes &&
      page.blob.size <= kPageHeaderBytes + (max_extent_count * kExtentBytes) &&
      page.data_bytes <= std::min(length, max_extent_count * kMaxAtomicBytes))
    return {};
  return MakeError(EBADMSG, "the page for the range {} to {} has a size of {} bytes and maps {} bytes",
                   page.begin, range.end, page.blob.size, page.data_bytes);
}

uint64_t ExtentMap::CountDataBytes() const {
  uint64_t byte_count = 0;
  for (const Page& page : pages) byte_count += page.data_bytes;
  for (const Extent& edit : edits) byte_count += edit.blob ? edit.range.end - edit.range.begin : 0;
  return byte_count;
}

uint64_t ExtentMap::CountAllocatedBytes(uint64_t size) const {
  const std::vector<Extent> flat_edits = FlattenEdits(edits);
  uint64_t byte_count = 0;
  for (size_t index = 0; index < GetPageCount() && GetPageRange(index).begin < size; ++index) {
    ByteRange range = GetPageRange(index);
    range.end = std::min(range.end, size);
    uint64_t unedited_bytes = range.end - range.begin;
    for (const Extent& edit : FindOverlap(flat_edits, range)) {
      const uint64_t length = std::min(edit.range.end, range.end) - std::max(edit.range.begin, range.begin);
      unedited_bytes -= length;
      if (edit.blob) byte_count += length;
    }
    if (!pages.empty()) byte_count += std::min(unedited_bytes, pages[index].data_bytes);
  }
  return byte_count;
}

// NOLINTNEXTLINE(misc-no-recursion): the depth is the logarithm of the count.
std::vector<Extent> FlattenEdits(std::span<const Extent> edits) {
  if (AreSortedAndDisjoint(edits)) return {edits.begin(), edits.end()};
  const size_t older_count = edits.size() / 2;
  return OverlayExtents(FlattenEdits(edits.first(older_count)), FlattenEdits(edits.subspan(older_count)));
}

std::span<const Extent> FindOverlap(std::span<const Extent> extents, ByteRange range) {
  if (range.begin >= range.end) return {};
  const auto first = std::ranges::partition_point(
      extents, [range](const Extent& extent) { return extent.range.end <= range.begin; });
  const auto last = std::partition_point(
      first, extents.end(), [range](const Extent& extent) { return extent.range.begin < range.end; });
  return {first, last};
}

Extents ResolveExtents(std::span<const Extent> page, std::span<const Extent> edits, ByteRange range) {
  if (range.begin >= range.end) return {};
  Extents extents = ClipExtents(edits, range);
  if (!AreSortedAndDisjoint(extents)) extents = FlattenEdits(extents);
  if (!page.empty()) extents = OverlayExtents(ClipExtents(FindOverlap(page, range), range), extents);
  std::erase_if(extents, [](const Extent& extent) { return !extent.blob; });
  return extents;
}

}  // namespace mendfs
