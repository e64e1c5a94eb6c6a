// Finds the files whose entries and inode may disagree, in memory that does not grow with the file count.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/codec.h"
#include "protocol/value.h"

namespace mendfs {

// Files share buckets. Each link is added by its entry and subtracted by its inode, in any order.
class LinkBalance {
 public:
  void AddEntry(const Link& link) { Add(link.file_id, HashLink(link)); }
  void AddInode(FileId file_id, const Inode& inode) {
    if (file_id == kRootId) return;
    for (const OperationId& id : inode.link_ids) Add(file_id, -HashLink({file_id, id, inode.mode & S_IFMT}));
  }

  bool IsBalanced() const { return sums_.empty(); }
  bool IsSuspect(FileId file_id) const { return sums_.contains(GetBucket(file_id)); }

  // The link of a directory changes its id at each rename, and its inode does not follow.
  static uint64_t HashLink(const Link& link) {
    return HashBytes(Encode(Link{link.file_id, link.IsDirectory() ? OperationId() : link.id, link.type}));
  }
  // Changes with each rename, link and unlink, and with a write, but not with the summary of a directory.
  static uint64_t HashLinkState(const Inode& inode) {
    return HashBytes(Encode(inode.link_ids) + Encode(inode.change_clock) + Encode(inode.change_time) +
                     Encode(inode.move_sequence));
  }

 private:
  static constexpr uint32_t kBucketCount = 1U << 22U;

  static uint32_t GetBucket(FileId file_id) { return HashBytes(Encode(file_id)) % kBucketCount; }
  void Add(FileId file_id, uint64_t hash) {
    const auto bucket = sums_.try_emplace(GetBucket(file_id)).first;
    bucket->second += hash;
    if (bucket->second == 0) sums_.erase(bucket);
  }

  absl::flat_hash_map<uint32_t, uint64_t> sums_;  // Only those that are not 0.
};

}  // namespace mendfs
