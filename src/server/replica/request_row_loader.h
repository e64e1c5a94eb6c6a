// Loads the rows of the store that a request needs, so that its handler never blocks on the index.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "protocol/messages.h"
#include "server/replica/replica.h"

namespace mendfs {

// The requests for one key stay in the order of their arrival.
class RequestRowLoader {
 public:
  explicit RequestRowLoader(Replica& replica) : replica_(replica) {}

  // Like RecordTable::TryLoadRows. They also fail while an earlier request for the key waits in PinRows.
  bool TryLoadRows(const ReadRequest& request);
  bool TryLoadRows(const AcceptRequest& request);
  bool TryLoadBlobRows(const Key& key, std::span<const BlobId> blob_ids);

  Task<RowPins> PinRows(const ReadRequest& request);
  // Includes the rows of the request's blobs.
  Task<RowPins> PinRows(const AcceptRequest& request);

 private:
  Task<RowPins> PinRowsInOrder(const Key& key, std::vector<RowKey> rows);

  Replica& replica_;
  // For each key, the completion of the last request that waits in PinRows.
  absl::flat_hash_map<Key, std::weak_ptr<CompletionSignal>> last_completions_;
};

}  // namespace mendfs
