// The messages of page leases, which cover a kernel's cached pages and size of an open file. Keys are those
// of inodes. See docs/architecture.md.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/keys.h"
#include "protocol/version.h"

namespace mendfs {

struct EmptyReply;

enum class PageLeaseChange : uint8_t { kAdd, kRemove, kRemoveAll };

// Changes the leases of its connection.
struct ChangePageLeasesRequest {
  using Reply = EmptyReply;
  ProposerId client_id = 0;
  PageLeaseChange change = PageLeaseChange::kAdd;
  std::vector<Key> keys;
};

// Returns the XOR of HashBytes over the keys on which its connection has a lease.
struct CheckPageLeasesRequest {
  using Reply = uint64_t;
};

// Is answered once the holders other than `client_id` have confirmed `version`, which is chosen, or after
// Timing::lease_duration. Each of them gets an unsolicited reply with the key and the version.
struct RecallPagesRequest {
  using Reply = EmptyReply;
  ProposerId client_id = 0;
  Key key;
  Version version;
};

// The holder caches nothing older than `version`. It keeps its lease.
struct ConfirmPageRecallRequest {
  using Reply = EmptyReply;
  Key key;
  Version version;
};

}  // namespace mendfs
