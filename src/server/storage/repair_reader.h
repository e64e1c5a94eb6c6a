// Reads blobs for another replica: on repair threads, in the order of the disk, and within the background
// budget. See journal/blob-stream.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "server/storage/bytes.h"

namespace mendfs {

struct StoreCore;

// The segment number in the upper half, and the offset of a batch in the lower half.
using BatchAddress = uint64_t;

// The blobs, or ranges of blobs, in adjacent batches. A few may be garbage.
struct BlobWindow {
  std::vector<std::string> keys;
  std::vector<BlobBytes> blobs;
  uint64_t read_bytes = 0;
  std::optional<BatchAddress> next_address;  // Empty after the last log segment or cold segment.
};

class RepairReader {
 public:
  RepairReader(StoreCore& core, Store& store) : core_(core), store_(store) {}

  // See Store::ReadBlobsForRepair.
  Task<std::vector<std::optional<BlobBytes>>> ReadBlobs(std::vector<std::string> keys,
                                                        std::vector<uint32_t> lengths);

  // Both read the batches that start within about `byte_count`. Any address is valid. The result may omit
  // live blobs, and is empty if the blob `key` has no byte at `blob_offset`.
  Task<BlobWindow> ReadWindowAt(BatchAddress address, uint64_t byte_count);
  Task<BlobWindow> ReadWindowAround(std::string key, uint32_t blob_offset, uint64_t byte_count);
  // Returns the memory that the next window would reuse.
  void FreeBuffer() { window_buffer_ = {}; }

 private:
  // Without `is_batch_start`, the window starts with the batch that contains `address`.
  Task<BlobWindow> ReadWindow(BatchAddress address, bool is_batch_start, uint64_t byte_count);
  std::optional<BatchAddress> FindNextAddress(uint64_t segment_number, uint64_t offset) const;

  StoreCore& core_;
  Store& store_;
  AlignedBuffer window_buffer_;
};

}  // namespace mendfs
