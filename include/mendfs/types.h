// Value types of the file system interface.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace mendfs {

// Unique in the cluster and never reused. It is also the inode number.
using FileId = uint64_t;

// Nanoseconds since 1970-01-01 UTC.
using WallTime = int64_t;

// Reads, writes and appends up to this size are atomic.
inline constexpr uint32_t kMaxAtomicBytes = 1U << 20U;
inline constexpr uint32_t kMaxNameBytes = 255;
inline constexpr uint32_t kMaxPathBytes = 4095;

struct Attributes {
  FileId file_id = 0;
  uint32_t mode = 0;  // File type and permission bits, as in st_mode.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t link_count = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  uint64_t device = 0;
  WallTime access_time = 0;
  WallTime modification_time = 0;
  WallTime change_time = 0;
  uint64_t acl_hash = 0;  // Of the access ACL and the default ACL. 0 if the file has neither.
};

// As a time in AttributeChanges: the time of the call.
inline constexpr WallTime kCurrentTime = INT64_MIN;

struct AttributeChanges {
  std::optional<uint32_t> mode;  // Permission bits only.
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  std::optional<uint64_t> size;
  std::optional<WallTime> access_time;
  std::optional<WallTime> modification_time;
};

struct DirectoryEntry {
  std::string name;
  FileId file_id = 0;
  uint32_t type = 0;  // The S_IFMT bits of the mode.
};

enum class RenameMode : uint8_t { kReplace, kNoReplace };

enum class LockMode : uint8_t { kUnlocked, kShared, kExclusive };

}  // namespace mendfs
