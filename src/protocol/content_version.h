// Identifies the bytes of a file. Unlike the inode's version, it ignores locks and attributes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/test_hooks.h"
#include "protocol/value.h"

namespace mendfs {

// Each change of the bytes appends an edit, extends the last one, removes edits or grows the file, so equal
// versions have equal bytes, and a later version is greater.
struct ContentVersion {
  uint64_t generation = 0;
  uint64_t edit_count = 0;
  uint64_t size = 0;
  uint64_t last_edit_end = 0;

  auto operator<=>(const ContentVersion&) const = default;
};

inline ContentVersion GetContentVersion(const Inode& inode) {
  const ExtentMap& map = inode.extent_map;
  return {map.generation, map.edits.size(), inode.size, map.edits.empty() ? 0 : map.edits.back().range.end};
}

// True proves that `inode` has the same bytes in `range` as it had at `version`.
inline bool IsUnchangedSince(const Inode& inode, ContentVersion version, ByteRange range) {
  const ExtentMap& map = inode.extent_map;
  if (map.generation != version.generation || map.edits.size() < version.edit_count) return false;
  if (version.edit_count > 0 && IsEnabled(SafetyRule::kComparisonSeesAppends)) {
    const ByteRange appended{version.last_edit_end, map.edits[version.edit_count - 1].range.end};
    if (appended.begin < appended.end && appended.Overlaps(range)) return false;
  }
  return std::none_of(map.edits.begin() + static_cast<ptrdiff_t>(version.edit_count), map.edits.end(),
                      [range](const Extent& edit) { return edit.range.Overlaps(range); });
}

}  // namespace mendfs
