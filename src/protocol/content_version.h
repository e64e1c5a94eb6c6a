// Identifies the bytes of a file. Unlike the inode's version, it ignores locks and attributes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/test_hooks.h"
#include "protocol/value.h"

namespace mendfs {

inline ContentVersion GetContentVersion(const Inode& inode) {
  const ExtentMap& map = inode.extent_map;
  return {map.generation, map.edits.size(), inode.size, map.edits.empty() ? 0 : map.edits.back().range.end};
}

// Returns the content version that the latest write, hole or resize has produced. Merges and repacks do not
// change it. A writer need not maintain it, so it also counts the writes of earlier releases.
inline ContentVersion GetWriteVersion(const Inode& inode) {
  const ContentVersion version = GetContentVersion(inode);
  const std::optional<LayoutChange>& change = inode.layout_change;
  return change && change->content_version == version ? change->write_version : version;
}

// Applies `change_layout` to the extent map. REQUIRES: it changes no byte of the file.
template <typename Function>
void ChangeLayout(Inode& inode, Function change_layout) {
  const ContentVersion write_version = GetWriteVersion(inode);
  change_layout(inode.extent_map);
  inode.layout_change = {write_version, GetContentVersion(inode)};
}

// For two values of one inode. A merge by an earlier release changes the write version, but not the change
// time. A write changes both.
inline bool HasSameBytes(const Inode& left, const Inode& right) {
  return GetWriteVersion(left) == GetWriteVersion(right) ||
         (left.change_time == right.change_time && left.change_clock == right.change_clock &&
          left.size == right.size);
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
