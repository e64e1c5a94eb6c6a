// A range of a blob with its checksums. The writer computes them, and the same values travel in requests,
// lie in the log, and return to readers and healers. See journal/checksums.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "base/buffer.h"

namespace mendfs {

// Each chunk of a blob has its own checksum.
inline constexpr size_t kBlobChunkBytes = size_t{16} << 10U;

// A blob is written with at most this many writes. Each adds 16 bytes to its row of a store's index.
inline constexpr size_t kMaxBlobFragmentCount = 256;

using ChunkChecksums = absl::InlinedVector<uint64_t, 2>;

uint64_t ComputeBlobKeyChecksum(std::string_view blob_key);
// `bytes` lie within one chunk, at `offset` of the blob. For a whole chunk this is the stored checksum.
uint64_t ComputeChunkChecksum(uint64_t key_checksum, uint64_t offset, std::string_view bytes);

class BlobBytes {
 public:
  BlobBytes() = default;
  // `checksums` has one element for each chunk that the range touches. It is not verified here.
  BlobBytes(uint64_t key_checksum, uint32_t offset, Buffer bytes, ChunkChecksums checksums)
      : key_checksum_(key_checksum),
        offset_(offset),
        bytes_(std::move(bytes)),
        checksums_(std::move(checksums)) {}

  // For the origin of the bytes only. Everyone else passes on the checksums that it has received.
  static BlobBytes ComputeChecksums(std::string_view blob_key, Buffer bytes, uint32_t offset = 0);
  // Copies the bytes, and hashes only the chunks that have a border of the parts.
  // REQUIRES: the parts are adjacent ranges of one blob, at least one and none empty.
  static BlobBytes Join(std::span<const BlobBytes> parts);

  bool HasValidChecksums() const;
  bool StartsAt(std::string_view blob_key, uint32_t offset) const;
  // Hashes only the chunks that it cuts. `offset` counts from the start of the blob.
  // REQUIRES: the range starts within this one. It ends with this one at the latest.
  BlobBytes Slice(uint32_t offset, uint32_t length) const;

  const Buffer& GetBuffer() const { return bytes_; }
  std::string_view GetView() const { return bytes_.GetView(); }
  size_t GetSize() const { return bytes_.GetSize(); }
  uint64_t GetKeyChecksum() const { return key_checksum_; }
  uint32_t GetOffset() const { return offset_; }
  uint32_t GetEnd() const { return offset_ + static_cast<uint32_t>(GetSize()); }
  const ChunkChecksums& GetChecksums() const { return checksums_; }

  static size_t CountChunks(uint64_t offset, uint64_t size) {
    return size == 0 ? 0 : (offset + size - 1) / kBlobChunkBytes - offset / kBlobChunkBytes + 1;
  }

 private:
  // The offset in the blob and the bytes of the part of this range that checksum `index` covers.
  std::pair<uint64_t, std::string_view> GetChunk(size_t index) const;
  uint64_t HashChunk(size_t index) const;

  uint64_t key_checksum_ = 0;
  uint32_t offset_ = 0;
  Buffer bytes_;
  ChunkChecksums checksums_;
};

}  // namespace mendfs
