// The requests by which a mount keeps the kernel's pages of its open files current.
#pragma once

#include <cstdint>
#include <type_traits>
#include <vector>

#include "base/unknown_fields.h"
#include "protocol/content_version.h"
#include "protocol/keys.h"
#include "protocol/version.h"

namespace mendfs {

class Decoder;
class Encoder;

struct PageLeaseGrant {
  int64_t nanoseconds = 0;  // Zero if the lease is refused.
  ContentVersion version;   // Of the value that the replica has accepted last, which may not be chosen.
  bool was_held = false;    // The grant extends a lease that has not expired.
};

struct PageLeaseExtension {
  using IsTagged = std::true_type;
  // The holder is dropping the pages. A lease that has not expired is renewed although a change waits.
  bool is_invalidating = false;
  // The time that the holder needs to drop all its pages. Unless the holder releases the lease, a change also
  // waits for this long after the expiry.
  int64_t drop_nanoseconds = 0;
  UnknownFields unknown_fields;
};

// NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
void save(Encoder& encoder, const PageLeaseExtension& extension);
void load(Decoder& decoder, PageLeaseExtension& extension);
// NOLINTEND(readability-identifier-naming)

// Asks for a lease on the bytes and the size in each inode. Until it ends, the replica withholds each accept
// that changes them, except a new change by `client_id`. Locks, links and attributes can change meanwhile.
struct PageLeaseRequest {
  using Reply = std::vector<PageLeaseGrant>;
  ProposerId client_id = 0;
  std::vector<Key> keys;  // At most kMaxRenewalCount.
  PageLeaseExtension extension;
};

struct ReleasePageLeaseRequest {
  using Reply = bool;  // Always true.
  Key key;
};

}  // namespace mendfs
