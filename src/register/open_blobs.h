// The blobs that a proposer may extend: at most one for each file. See journal/growing-blobs.md.
#pragma once

#include <optional>

#include "base/expiring_map.h"
#include "base/scheduler.h"
#include "protocol/keys.h"

namespace mendfs {

// The proposer has created the blob, and has sent no byte beyond `id.size`.
struct OpenBlob {
  BlobId id;
  size_t fragment_count = 1;
};

class OpenBlobs {
 public:
  explicit OpenBlobs(Scheduler& scheduler) : scheduler_(scheduler) {}

  // REQUIRES: the accept that carried the last fragment is chosen.
  void Insert(const Key& key, const OpenBlob& blob);
  // Returns the blob with one more fragment, if it is open at exactly `id` and has room. That closes it: a
  // replica may store the bytes of a failed accept, so no other bytes may ever be sent for their offsets.
  std::optional<OpenBlob> TakeExtended(const Key& key, const BlobId& id, size_t byte_count);

 private:
  Scheduler& scheduler_;
  ExpiringMap<OpenBlob> blobs_;
};

}  // namespace mendfs
