// Lists the blobs that a file references.
#pragma once

#include <algorithm>
#include <iterator>
#include <span>
#include <vector>

#include "protocol/value.h"

namespace mendfs {

// Returns sorted ids: the longest referenced prefix of each blob.
inline std::vector<BlobId> ListBlobIds(const Extents& extents) {
  std::vector<BlobId> ids;
  for (const Extent& extent : extents) {
    if (extent.blob) ids.push_back(*extent.blob);
  }
  std::ranges::sort(ids, std::greater());
  ids.erase(std::ranges::unique(ids, &BlobId::IsSameBlob).begin(), ids.end());
  std::ranges::reverse(ids);
  return ids;
}

// Returns all blobs of a file without pages, and none for any other value.
inline std::vector<BlobId> ListUnpagedBlobs(const Value& value) {
  const Inode* inode = value.FindInode();
  if (inode == nullptr || !inode->extent_map.pages.empty()) return {};
  return ListBlobIds(ResolveExtents({}, inode->extent_map.edits, {}));
}

// Returns sorted ids.
inline std::vector<BlobId> ListPageIds(const Value& value) {
  std::vector<BlobId> ids;
  if (const Inode* inode = value.FindInode())
    std::ranges::transform(inode->extent_map.pages, std::back_inserter(ids), &Page::blob);
  std::ranges::sort(ids);
  return ids;
}

inline bool HasBlobs(const Value& value) {
  const Inode* inode = value.FindInode();
  return inode != nullptr && !(inode->extent_map.pages.empty() && inode->extent_map.edits.empty());
}

inline size_t SumBlobBytes(std::span<const BlobId> ids) {
  size_t byte_count = 0;
  for (const BlobId& id : ids) byte_count += id.size;
  return byte_count;
}

}  // namespace mendfs
