// The requests by which a mount keeps the kernel's pages of its open files current.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/content_version.h"
#include "protocol/keys.h"
#include "protocol/version.h"

namespace mendfs {

struct PageLeaseGrant {
  int64_t nanoseconds = 0;  // Zero if the lease is refused.
  ContentVersion version;   // Of the value that the replica has accepted last, which may not be chosen.
  bool was_held = false;    // The grant extends a lease that has not expired.
};

// Asks for a lease on the bytes and the size in each inode. Until it ends, the replica withholds each accept
// that changes them, except a new change by `client_id`. Locks, links and attributes can change meanwhile.
struct PageLeaseRequest {
  using Reply = std::vector<PageLeaseGrant>;
  ProposerId client_id = 0;
  std::vector<Key> keys;  // At most kMaxRenewalCount.
};

struct ReleasePageLeaseRequest {
  using Reply = bool;  // Always true.
  Key key;
};

}  // namespace mendfs
