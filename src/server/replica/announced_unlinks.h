// The inodes whose last link a rename is about to remove, in memory only. See AnnounceUnlinkRequest.
#pragma once

#include <optional>

#include "base/expiring_map.h"
#include "server/replica/lease_table.h"
#include "server/replica/replica.h"

namespace mendfs {

class AnnouncedUnlinks {
 public:
  AnnouncedUnlinks(Replica& replica, LeaseTable& leases) : replica_(replica), leases_(leases) {}

  // Returns false if the inode has a lease, a second link or another announcement, or if the table is full.
  Task<bool> TryAdd(const AnnounceUnlinkRequest& request);
  // An announcement stands for Timing::history_lifetime, unless it is erased.
  std::optional<Key> FindCommitKey(const Key& inode_key);
  void Erase(const Key& inode_key) { announcements_.Erase(inode_key); }

 private:
  struct Announcement {
    Key commit_key;
    TimePoint expiry;
  };

  Replica& replica_;
  LeaseTable& leases_;
  ExpiringMap<Announcement> announcements_;
};

}  // namespace mendfs
