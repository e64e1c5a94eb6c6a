// Moves batches of records between peers. A small file's blobs travel with its inode.
#pragma once

#include <span>
#include <vector>

#include "server/heal/heal_context.h"

namespace mendfs {

inline constexpr uint64_t kMaxSmallFileBytes = uint64_t{32} << 10U;

// A chosen record from a peer.
struct ReceivedRecord {
  EncodedRecord record;
  ReplicaMask holders;
  std::vector<BlobBytes> blobs;      // Those of `prefixes`, or none.
  std::vector<BlobPrefix> prefixes;  // Of a small file.

  // Ignores `candidates` unless they are exactly the bytes of `prefixes`.
  void SetBlobs(std::vector<BlobBytes> candidates);
};

// Returns nothing if the record is malformed. Any thread may call it.
std::optional<ReceivedRecord> DecodeReceivedRecord(std::string_view key, const Record& record);
// `item` has the key's local version, and gets the later one. Returns true if that then has all its blobs.
bool InstallRecord(Replica& replica, StateBatch& batch, BatchItem& item, ReceivedRecord& received);

Task<Outcome<FetchRequest::Reply>> HandleFetch(HealContext& context, const FetchRequest& request);

// Installs the peer's chosen records that are above the local ones, and the missing blobs of small files.
// Each item has the key's local version, and gets the later one. Returns the indexes of the keys whose local
// version is then known to have all its blobs.
Task<std::vector<size_t>> FetchRecords(HealContext& context, size_t peer_index, StateBatch& batch,
                                       std::span<BatchItem> items);

}  // namespace mendfs
