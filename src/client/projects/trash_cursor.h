// Reads trash directories from their oldest item to their newest.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "client/operations.h"
#include "protocol/projects.h"

namespace mendfs {

struct TrashItem {
  Location location;   // In a trash directory.
  FileId file_id = 0;  // Of the removed file, unless that is a directory.
  uint32_t type = 0;   // Of the removed file.
  Removal removal;
  WallTime time = 0;  // Removal::time, which SearchTrash corrects if the remover's wall clock was wrong.
};

// The names of the items with this clock begin with it.
inline std::string FormatTrashNamePrefix(Clock clock) { return fmt::format("{:016x}-", clock); }

class TrashCursor {
 public:
  // `page_size` is the number of items that it reads from a shard at first.
  TrashCursor(Session& session, std::span<const FileId> trash_directory_ids, uint32_t page_size,
              Clock min_clock = 0);

  // Returns nothing at the end.
  Task<Result<std::optional<TrashItem>>> ReadItem();

 private:
  struct Shard {
    Key guard_key;
    std::optional<std::string> next_name;  // Empty at the end.
    uint32_t page_size = 0;
    std::deque<TrashItem> items;
  };

  Task<Result<>> FillShard(size_t shard_index);

  Session& session_;
  std::vector<Shard> shards_;
  bool is_started_ = false;
  std::vector<std::pair<Clock, size_t>> heap_;  // The first clock and the index of each shard with items.
};

// Removes the item for good. Succeeds also if it is gone.
Task<Result<>> EraseTrashItem(Session& session, Location location);

}  // namespace mendfs
