#include "server/storage/blob_layout.h"

#include <algorithm>
#include <cstring>

namespace mendfs {

BlobLayout::BlobLayout(std::string_view row) : locations_(row.size() / sizeof(FragmentLocation)) {
  MENDFS_CHECK(row.size() % sizeof(FragmentLocation) == 0);
  row.copy(reinterpret_cast<char*>(locations_.data()), row.size());
  for (const FragmentLocation& location : locations_) size_ += location.size;
}

std::string_view BlobLayout::GetRow() const {
  return {reinterpret_cast<const char*>(locations_.data()), locations_.size() * sizeof(FragmentLocation)};
}

uint32_t BlobLayout::GetPrefixSize() const {
  uint32_t size = 0;
  for (const FragmentLocation& location : locations_) {
    if (location.segment == kGapSegment) break;
    size += location.size;
  }
  return size;
}

absl::InlinedVector<Fragment, 1> BlobLayout::ListFragments(uint64_t begin, uint64_t end) const {
  absl::InlinedVector<Fragment, 1> fragments;
  uint32_t offset = 0;
  for (const FragmentLocation& location : locations_) {
    if (offset >= end) break;
    if (offset + location.size > begin) fragments.push_back({location, offset});
    offset += location.size;
  }
  return fragments;
}

bool BlobLayout::Contains(const Fragment& fragment) const {
  return std::ranges::find(locations_, fragment.location) != locations_.end();
}

bool BlobLayout::UsesSegment(SegmentNumber number) const {
  return std::ranges::find(locations_, number, &FragmentLocation::segment) != locations_.end();
}

BlobLayout BlobLayout::ReplaceFragments(const Fragment& fragment) const {
  BlobLayout layout;
  for (Fragment earlier : ListFragments(0, fragment.blob_offset)) {
    earlier.location.size = std::min(earlier.GetBlobEnd(), fragment.blob_offset) - earlier.blob_offset;
    layout.AddLocation(earlier.location);
  }
  layout.AddLocation(fragment.location);
  for (Fragment later : ListFragments(fragment.GetBlobEnd())) {
    later.location.size = later.GetBlobEnd() - std::max(later.blob_offset, fragment.GetBlobEnd());
    layout.AddLocation(later.location);
  }
  return layout;
}

void BlobLayout::AddLocation(const FragmentLocation& location) {
  locations_.push_back(location);
  size_ += location.size;
}

}  // namespace mendfs
