// The requests of a copy in the source's disk order. They need the admin key. See
// server/heal/blobs/blob_stream.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/blob_bytes.h"
#include "protocol/keys.h"

namespace mendfs {

// The bytes of `prefix` from `offset` on. Only a growable blob has a nonzero offset.
struct ListedBlob {
  BlobPrefix prefix;
  uint32_t offset = 0;

  uint32_t GetSize() const { return prefix.size - offset; }
  bool IsValid() const {
    return IsValidBlobPrefix(prefix) && offset < (prefix.GetId().IsGrowable() ? prefix.size : 1);
  }
};

struct BlobWindowListing {
  uint64_t window_id = 0;
  std::vector<ListedBlob> blobs;
  uint64_t read_bytes = 0;               // Garbage and records included.
  std::optional<uint64_t> next_address;  // Opaque. Empty if nothing follows on the disk.
};

// Reads adjacent blobs from the disk, and keeps them in memory for ReadBlobWindowRequest.
struct ListBlobWindowRequest {
  using Reply = BlobWindowListing;
  // If not empty, `address` is an offset in this blob, and the window starts near that byte.
  std::string first_blob_key;
  uint64_t address = 0;
  uint32_t byte_count = 0;  // A hint.
};

// Fails with Status::kBusy if the server has dropped the window.
struct ReadBlobWindowRequest {
  using Reply = std::vector<BlobBytes>;
  uint64_t window_id = 0;
  std::vector<uint32_t> blob_indexes;  // At most kMaxBatchCount, and kMaxBatchBytes of blobs.
  bool is_last = false;                // The server may drop the window.
  // Empty, or for each of `blob_indexes` the offset in its blob from which the caller lacks the listed bytes.
  std::vector<uint32_t> offsets;
};

}  // namespace mendfs
