// The request for the bytes and files that a replica stores for each project.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "cluster/cluster_map.h"
#include "mendfs/types.h"

namespace mendfs {

// A file with several links counts once, and an orphan not at all.
struct UsageCounts {
  uint64_t used_bytes = 0;
  uint64_t file_count = 0;       // Of all types but directories.
  uint64_t directory_count = 0;  // Without the project's root.
  // The files whose links are all in the trash count only here.
  uint64_t trash_bytes = 0;
  uint64_t trash_file_count = 0;

  bool operator==(const UsageCounts&) const = default;
  // `sign` is 1 or -1.
  void Add(const UsageCounts& other, int sign = 1) {
    const auto factor = static_cast<uint64_t>(sign);
    used_bytes += factor * other.used_bytes;
    file_count += factor * other.file_count;
    directory_count += factor * other.directory_count;
    trash_bytes += factor * other.trash_bytes;
    trash_file_count += factor * other.trash_file_count;
  }
};

struct UsageRow {
  FileId project_id = 0;
  uint32_t user_id = 0;  // 0 unless the request lists users.
  UsageCounts counts;
};

struct UsageReply {
  bool is_counted = false;     // Otherwise the replica is still scanning its inodes, and has no rows.
  std::vector<UsageRow> rows;  // Of the slots that the set owns.
  uint64_t slot_checksum = 0;  // The sum of ComputeSlotChecksum over those slots.
  // By replica index: the age of the oldest change that the peer may lack, or UINT32_MAX if it is unknown.
  std::array<uint32_t, kReplicaCount> peer_lag_milliseconds{};
};

struct ReadUsageRequest {
  using Reply = UsageReply;
  FileId project_id = 0;  // 0 for all projects.
  bool lists_users = false;
};

}  // namespace mendfs
