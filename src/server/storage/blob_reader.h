// Reads a range of one blob, from the disk and from the batches that are not written yet.
#pragma once

#include <array>
#include <span>

#include "server/storage/damage_handler.h"

namespace mendfs {

// BlobBytes::Join, in a job unless the result is small.
Task<BlobBytes> JoinBlobParts(StoreCore& core, std::vector<BlobBytes> parts);

class BlobReader {
 public:
  BlobReader(StoreCore& core, DamageHandler& damage_handler) : core_(core), damage_handler_(damage_handler) {}

  // See Store::ReadBlob.
  Task<Result<BlobBytes>> ReadBlob(std::string key, uint32_t offset, uint32_t length);

 private:
  // The part of a fragment that a read needs.
  struct Part {
    Fragment fragment;
    uint32_t offset = 0;  // In the blob.
    uint32_t length = 0;
    bool bypasses_cache = false;
    Result<BlobBytes> bytes;  // Empty until it has been read.
  };
  using Parts = absl::InlinedVector<Part, 1>;

  Parts ListParts(const BlobLayout& layout, uint32_t offset, uint32_t length);
  bool RecordWholeRead(const FragmentLocation& location);
  Task<> ReadInOneJob(const std::string& key, std::span<Part> parts);
  Task<> ReadInParallelJobs(const std::string& key, std::span<Part> parts);

  StoreCore& core_;
  DamageHandler& damage_handler_;
  std::array<uint64_t, 4096> recent_read_hashes_{};
};

}  // namespace mendfs
