// The requests of a copy in the source's disk order. They need the admin key. See
// server/heal/blobs/blob_stream.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/blob_bytes.h"

namespace mendfs {

struct BlobWindowListing {
  uint64_t window_id = 0;
  std::vector<std::string> blob_keys;
  uint64_t read_bytes = 0;               // Garbage and records included.
  std::optional<uint64_t> next_address;  // Opaque. Empty if nothing follows on the disk.
};

// Reads adjacent blobs from the disk, and keeps them in memory for ReadBlobWindowRequest.
struct ListBlobWindowRequest {
  using Reply = BlobWindowListing;
  std::string first_blob_key;  // If not empty, the window starts near this blob instead of at `address`.
  uint64_t address = 0;
  uint32_t byte_count = 0;  // A hint.
};

// Fails with Status::kBusy if the server has dropped the window.
struct ReadBlobWindowRequest {
  using Reply = std::vector<BlobBytes>;
  uint64_t window_id = 0;
  std::vector<uint32_t> blob_indexes;  // At most kMaxBatchCount, and kMaxBatchBytes of blobs.
  bool is_last = false;                // The server may drop the window.
};

}  // namespace mendfs
