// How inodes and slots contribute to the usage of projects.
#pragma once

#include "protocol/keys.h"
#include "protocol/usage_messages.h"

namespace mendfs {

// The properties of a linked inode, or one that awaits its first link, that its project's usage depends on.
struct CountedInode {
  bool is_project_root = false;
  bool is_directory = false;
  bool is_in_trash = false;
  uint64_t file_bytes = 0;

  UsageCounts GetCounts() const {
    if (is_directory) return {.directory_count = is_project_root ? 0U : 1U};
    if (is_in_trash) return {.trash_bytes = file_bytes, .trash_file_count = 1};
    return {.used_bytes = file_bytes, .file_count = 1};
  }
};

// The sum over all sets shows whether their replies have covered each slot exactly once.
inline uint64_t ComputeSlotChecksum(uint32_t slot) { return HashBytes(EncodeBigEndian(slot)); }

}  // namespace mendfs
