// The reads of blobs for repair. A store may hold more or fewer bytes of a growable blob than a request
// names.
#pragma once

#include <optional>
#include <vector>

#include "protocol/messages.h"
#include "server/storage/store.h"

namespace mendfs {

// Each element of a result is empty unless the store has all of the requested bytes.
Task<std::vector<std::optional<BlobBytes>>> ReadBlobPrefixes(Store& store,
                                                             const std::vector<BlobPrefix>& prefixes);
Task<std::optional<BlobBytes>> ReadBlobRange(Store& store, const Key& key, const BlobRange& range);
// Also serves the clients of a server that does not vote. Stored bytes never change, so they are current.
Task<ReadBlobsRequest::Reply> ReadStoredBlobs(Store& store, const ReadBlobsRequest& request);

Task<std::vector<BlobRange>> ListStoredRanges(Store& store, const ListBlobRangesRequest& request);

}  // namespace mendfs
