#include "fuse/conversions.h"

#include <algorithm>

#include "base/time_conversion.h"

namespace mendfs::fuse {

struct stat ConvertToStat(const Attributes& attributes) {
  struct stat status = {};
  status.st_ino = attributes.file_id;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.user_id;
  status.st_gid = attributes.group_id;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size);
  // Programs size their buffers by it, and each write is one round to disk.
  status.st_blksize = kMaxAtomicBytes;
  status.st_blocks = static_cast<blkcnt_t>((attributes.allocated_bytes + S_BLKSIZE - 1) / S_BLKSIZE);
  // tar takes a file without blocks for one hole, although a mapping may have unsaved data in it.
  if (S_ISREG(attributes.mode) && attributes.size > 0)
    status.st_blocks = std::max<blkcnt_t>(status.st_blocks, 1);
  status.st_atim = ConvertToTimespec(attributes.access_time);
  status.st_mtim = ConvertToTimespec(attributes.modification_time);
  status.st_ctim = ConvertToTimespec(attributes.change_time);
  return status;
}

fuse_entry_param ConvertToEntry(NodeId node_id, const Attributes& attributes) {
  return {.ino = node_id,
          .generation = GetGeneration(node_id, attributes.file_id),
          .attr = ConvertToStat(attributes)};
}

AttributeChanges ConvertToChanges(const struct stat& status, unsigned field_mask) {
  const auto is_set = [field_mask](unsigned field) { return (field_mask & field) != 0; };
  AttributeChanges changes;
  if (is_set(FUSE_SET_ATTR_MODE)) changes.mode = status.st_mode & ALLPERMS;
  if (is_set(FUSE_SET_ATTR_UID)) changes.user_id = status.st_uid;
  if (is_set(FUSE_SET_ATTR_GID)) changes.group_id = status.st_gid;
  if (is_set(FUSE_SET_ATTR_SIZE)) changes.size = status.st_size;
  if (is_set(FUSE_SET_ATTR_ATIME)) {
    changes.access_time = is_set(FUSE_SET_ATTR_ATIME_NOW) ? kCurrentTime : ConvertToWallTime(status.st_atim);
  }
  // The kernel may add the time to a size change, which sets it anyway and needs no permission to do so.
  if (is_set(FUSE_SET_ATTR_MTIME) && !changes.size) {
    changes.modification_time =
        is_set(FUSE_SET_ATTR_MTIME_NOW) ? kCurrentTime : ConvertToWallTime(status.st_mtim);
  }
  return changes;
}

}  // namespace mendfs::fuse
