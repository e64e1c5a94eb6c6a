// Makes I/O conditional on the locks under which it was issued.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/result.h"
#include "protocol/value.h"

namespace mendfs {

// What a session knows about one of its entries in Inode::lock_holders.
struct LockGrant {
  enum class State : uint8_t {
    kRequested,
    kHeld,
    kReleased,  // Set before the accept that removes the entry is sent.
    kLost,      // Evicted, or unknown after a failed change. Final.
  };

  OperationId holder_id;
  State state = State::kRequested;
};

// The default fence has no grants and admits everything.
struct LockFence {
  // Fails with EIO if a grant is lost. A write calls it in its mutator, which makes the check atomic.
  // REQUIRES: `inode` was read after the fence was made.
  Result<> Check(const Inode& inode) const;
  // The same, from local state alone.
  Result<> CheckKnownState() const;

  std::vector<std::shared_ptr<LockGrant>> grants;
};

}  // namespace mendfs
