// Makes I/O conditional on the locks under which it was issued.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/scheduler.h"
#include "protocol/value.h"

namespace mendfs {

// What a session knows about one of its entries in Inode::lock_holders.
struct LockGrant {
  enum class State : uint8_t {
    kRequested,
    kHeld,
    kReleased,  // Set before the accept that removes the entry is sent.
    kLost,      // Evicted, or unknown after a failed downgrade that also added bytes. Final.
  };

  OperationId holder_id;
  State state = State::kRequested;
  // Set until the outcome of a change is known. It moves the locks to this id if the holder has been joined.
  std::optional<OperationId> next_holder_id;
  // The inode has the grant or its latest renewal since a later time.
  TimePoint renewal_time = TimePoint::min();
};

// A grant on which its owner may rely for changes to other files.
struct LockGuard {
  FileId file_id = 0;
  std::shared_ptr<LockGrant> grant;
  bool is_shared = false;
  bool is_mapping = false;
};

// The default fence has no grants and admits everything. UpdateInode and ReadContent check it.
struct LockFence {
  // Fails with EIO if a grant is known to be lost.
  Result<> CheckKnownState() const;
  // Returns the held grants that `inode` lacks. It changes nothing, so a mutator may call it.
  LockFence FindEvictedGrants(const Inode& inode) const;
  // REQUIRES: a value that lacks the grants was current at some time after they were granted. The input of a
  // mutator is known to be such a value only once the update has returned the result of that mutator.
  void MarkGrantsLost() const;

  std::vector<std::shared_ptr<LockGrant>> grants;
};

}  // namespace mendfs
