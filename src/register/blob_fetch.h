// Reads blobs from whichever servers have them. Blobs are immutable, so one answer is enough.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/task.h"
#include "protocol/messages.h"
#include "rpc/replica_set.h"
#include "rpc/server_connection.h"

namespace mendfs {

struct BlobFetchOptions {
  bool is_repair = false;
  std::optional<size_t> excluded_replica;
  RequestFlags flags;
};

// Fails with ENOENT if every replica lacks some blob, and with EAGAIN if those that answered do. If a
// quorum lacks the blob, the message identifies it. Fails with ETIMEDOUT if large transfers have stalled
// for Timing::quorum_timeout, and with kIsRedirected if the set does not serve the slot.
Task<Result<std::vector<BlobBytes>>> FetchBlobs(ReplicaSet& set, const Key& key,
                                                std::span<const BlobRange> ranges,
                                                BlobFetchOptions options = {});
Task<Result<std::vector<BlobBytes>>> FetchWholeBlobs(ReplicaSet& set, const Key& key,
                                                     std::span<const BlobId> blob_ids,
                                                     BlobFetchOptions options = {});
// The same from the set that serves the slot of `key`.
Task<Result<std::vector<BlobBytes>>> FetchBlobs(ClusterClient& cluster, const Key& key,
                                                std::span<const BlobRange> ranges);
Task<Result<std::vector<BlobBytes>>> FetchWholeBlobs(ClusterClient& cluster, const Key& key,
                                                     std::span<const BlobId> blob_ids);
// Returns the whole blobs. Fails with ENOENT if `server` lacks one, and with EAGAIN if it does not answer.
Task<Result<std::vector<BlobBytes>>> FetchRetiredBlobs(ServerConnection& server, const Key& key,
                                                       std::span<const BlobId> blob_ids, Duration timeout);

}  // namespace mendfs
