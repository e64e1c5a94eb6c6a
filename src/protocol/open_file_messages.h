// How clients tell a replica set which of its files they have open, and how its replicas share that.
// A client's files are divided into buckets. Only the client changes one, so the higher version always wins.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/slot_map.h"
#include "mendfs/types.h"
#include "protocol/limits.h"

namespace mendfs {

using ClientId = uint64_t;
// Zero for a bucket that is unknown.
using BucketVersions = std::array<uint64_t, kOpenFileBucketCount>;

// Stands for the reports that a replica has acknowledged on a full disk, and has lost in a restart. No client
// may report it.
inline constexpr FileId kAnyFileId = UINT64_MAX;

struct OpenFileBucket {
  uint8_t index = 0;
  uint64_t version = 0;
  std::vector<FileId> file_ids;  // Strictly ascending.
};

struct KeepOpenReply {
  BucketVersions versions{};
  // The slots of the request's files that the replica knows to have moved away. It protects none of those
  // files that it did not have before.
  std::vector<SlotLocation> moved_slots;
};

// Replaces the given buckets, and shows that the client is alive. The reply is durable.
struct KeepOpenRequest {
  using Reply = KeepOpenReply;
  ClientId client_id = 0;
  uint64_t sequence = 0;  // Rises with each request of the client.
  std::vector<OpenFileBucket> buckets;
};

struct UserCount {
  uint32_t client_count = 0;
  // Further clients may have reported the file only to this set, from which its slot has moved.
  std::optional<uint32_t> previous_set_index;
};

// Counts the clients, apart from `client_id`, that have reported the file.
struct CountOtherUsersRequest {
  using Reply = UserCount;
  ClientId client_id = 0;
  FileId file_id = 0;
  bool asks_previous_set = false;  // The replica answers although it does not serve the slot.
};

struct ClientSummary {
  ClientId client_id = 0;
  uint64_t sequence = 0;            // Zero if the replica has restarted since.
  int64_t silence_nanoseconds = 0;  // On the replica's QuorumClock, since that sequence.
  uint64_t checksum = 0;            // Of the versions of the buckets that have files. Zero without any.
};

// Is answered once the replica's log is durable, so it also shows that the replica can vote.
struct ListClientsRequest {
  using Reply = std::vector<ClientSummary>;
  bool allows_starting = false;  // A replica that is starting answers too.
};

// Returns a batch of the buckets that are newer than `versions`.
struct FetchOpenFilesRequest {
  using Reply = std::vector<OpenFileBucket>;
  ClientId client_id = 0;
  BucketVersions versions{};
  bool allows_starting = false;  // As in ListClientsRequest.
};

// A client puts the file into a later bucket if this one is full.
uint8_t GetBucketIndex(FileId file_id);
bool AreValidBuckets(const std::vector<OpenFileBucket>& buckets);

// Returns the first bucket index, from that of `file_id` on, for which `is_match` is true.
template <typename Predicate>
std::optional<uint8_t> SearchBuckets(FileId file_id, Predicate is_match) {
  const size_t first_index = GetBucketIndex(file_id);
  for (size_t step = 0; step < kOpenFileBucketCount; ++step) {
    const auto index = static_cast<uint8_t>((first_index + step) % kOpenFileBucketCount);
    if (is_match(index)) return index;
  }
  return std::nullopt;
}

// Returns a batch of the `buckets`, each with a `version` and `file_ids`, that are newer than `versions`.
template <typename Bucket>
std::vector<OpenFileBucket> ListNewerBuckets(const std::array<Bucket, kOpenFileBucketCount>& buckets,
                                             const BucketVersions& versions, size_t first_index = 0) {
  std::vector<OpenFileBucket> batch;
  size_t file_count = 0;
  for (size_t step = 0; step < kOpenFileBucketCount && file_count < kOpenFileBatchCount; ++step) {
    const auto index = static_cast<uint8_t>((first_index + step) % kOpenFileBucketCount);
    const auto& [version, file_ids] = buckets[index];
    if (version <= versions[index]) continue;
    batch.push_back({index, version, {file_ids.begin(), file_ids.end()}});
    file_count += file_ids.size();
  }
  return batch;
}

}  // namespace mendfs
