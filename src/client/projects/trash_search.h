// Finds the items of the trash that were at or below a path. An item names only its directory's id, so its
// path follows from the records of removed directories, and from the current names of the others.
#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/projects/trash_cursor.h"

namespace mendfs {

// A directory on the searched path or below it.
struct TrashParent {
  FileId parent_id = 0;  // 0 for the root.
  std::string name;
  std::string path;  // Empty for the root.
  size_t depth = 0;
  Inode inode;  // Its current one, or that at its removal.
  bool is_removed = false;
  std::optional<size_t> item_index;  // Of its record. A removed directory lacks one if that has expired.
  bool is_readable = false;  // The caller could list it and, from the searched path on, its ancestors.
  size_t item_count = 0;     // Of all items that were removed from it, whether or not they match.
};

struct TrashMatch {
  size_t item_index = 0;
  std::vector<size_t> duplicate_indexes;  // Of earlier attempts of the same removal.
  uint64_t size = 0;
  uint32_t owner_id = 0;
  // Not for a directory.
  uint64_t allocated_bytes = 0;
  bool has_name = false;
  FileId project_id = 0;
  WallTime modification_time = 0;
  Clock change_clock = 0;
};

struct TrashQuery {
  std::string path;
  std::optional<WallTime> min_time;  // Of TrashItem::time.
  std::optional<WallTime> max_time;
};

struct TrashSearch {
  std::vector<TrashItem> items;     // Of all trash directories that were read, the oldest first.
  std::vector<TrashMatch> matches;  // In the same order.
  absl::node_hash_map<FileId, TrashParent> directories;
  size_t depth = 0;  // The number of names in the searched path.

  bool has_min_time = false;

  const TrashItem& GetItem(const TrashMatch& match) const { return items[match.item_index]; }
  // Otherwise it is below the searched path.
  bool IsAtPath(const TrashMatch& match) const {
    return directories.at(GetItem(match).removal.directory_id).depth < depth;
  }
  std::string GetPath(const TrashMatch& match) const;
};

// Omits the items whose names the caller could not have listed, and those whose removal has not committed.
// Time and memory grow with the trash of the projects that the path touches.
Task<Result<TrashSearch>> SearchTrash(Session& session, const Credentials& credentials, TrashQuery query);

}  // namespace mendfs
