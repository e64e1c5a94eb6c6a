// Identifies the bytes of a file. Unlike the inode's version, it ignores locks and attributes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/value.h"

namespace mendfs {

// Each change of the bytes appends an edit, removes edits or grows the file, so equal versions have equal
// bytes, and a later version is greater.
struct ContentVersion {
  uint64_t generation = 0;
  uint64_t edit_count = 0;
  uint64_t size = 0;

  auto operator<=>(const ContentVersion&) const = default;
};

inline ContentVersion GetContentVersion(const Inode& inode) {
  return {inode.extent_map.generation, inode.extent_map.edits.size(), inode.size};
}

// True proves that `inode` has the same bytes in `range` as it had at `version`.
inline bool IsUnchangedSince(const Inode& inode, ContentVersion version, ByteRange range) {
  const ExtentMap& map = inode.extent_map;
  return map.generation == version.generation && map.edits.size() >= version.edit_count &&
         std::none_of(map.edits.begin() + static_cast<ptrdiff_t>(version.edit_count), map.edits.end(),
                      [range](const Extent& edit) { return edit.range.Overlaps(range); });
}

}  // namespace mendfs
