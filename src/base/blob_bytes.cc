#include "base/blob_bytes.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/result.h"

namespace mendfs {

uint64_t ComputeBlobKeyChecksum(std::string_view blob_key) { return ComputeChecksum(blob_key, 0); }

uint64_t ComputeChunkChecksum(uint64_t key_checksum, uint64_t offset, std::string_view bytes) {
  return ComputeChecksum(bytes, key_checksum + offset / kBlobChunkBytes + (offset % kBlobChunkBytes << 32U));
}

BlobBytes BlobBytes::ComputeChecksums(std::string_view blob_key, Buffer bytes, uint32_t offset) {
  const size_t chunk_count = CountChunks(offset, bytes.GetSize());
  BlobBytes blob(ComputeBlobKeyChecksum(blob_key), offset, std::move(bytes), ChunkChecksums(chunk_count));
  for (size_t index = 0; index < chunk_count; ++index) blob.checksums_[index] = blob.HashChunk(index);
  return blob;
}

BlobBytes BlobBytes::Join(std::span<const BlobBytes> parts) {
  const BlobBytes& first = parts.front();
  if (parts.size() == 1) return first;
  const size_t size = parts.back().GetEnd() - first.offset_;
  uint32_t offset = first.offset_;
  for (const BlobBytes& part : parts) {
    MENDFS_CHECK(part.key_checksum_ == first.key_checksum_ && part.offset_ == offset);
    offset = part.GetEnd();
  }
  const auto copy_parts = [parts](char* output) {
    for (const BlobBytes& part : parts) output = std::ranges::copy(part.GetView(), output).out;
  };
  BlobBytes joined(first.key_checksum_, first.offset_, Buffer::Create(size, copy_parts),
                   ChunkChecksums(CountChunks(first.offset_, size)));
  for (const BlobBytes& part : parts) {
    for (size_t part_index = 0; part_index < part.checksums_.size(); ++part_index) {
      const auto [begin, bytes] = part.GetChunk(part_index);
      const size_t index = begin / kBlobChunkBytes - first.offset_ / kBlobChunkBytes;
      const auto [chunk_begin, chunk] = joined.GetChunk(index);
      const uint64_t part_checksum = part.checksums_[part_index];
      if (bytes.size() == chunk.size()) {
        joined.checksums_[index] = part_checksum;
        continue;
      }
      if (begin == chunk_begin) joined.checksums_[index] = joined.HashChunk(index);
      // The new checksum must not vouch for bytes that have changed in memory.
      const std::string_view copy = chunk.substr(begin - chunk_begin, bytes.size());
      if (ComputeChunkChecksum(first.key_checksum_, begin, copy) != part_checksum) ++joined.checksums_[index];
    }
  }
  return joined;
}

bool BlobBytes::HasValidChecksums() const {
  if (checksums_.size() != CountChunks(offset_, GetSize())) return false;
  for (size_t index = 0; index < checksums_.size(); ++index) {
    if (checksums_[index] != HashChunk(index)) return false;
  }
  return true;
}

bool BlobBytes::StartsAt(std::string_view blob_key, uint32_t offset) const {
  return offset_ == offset && key_checksum_ == ComputeBlobKeyChecksum(blob_key);
}

BlobBytes BlobBytes::Slice(uint32_t offset, uint32_t length) const {
  MENDFS_CHECK(offset >= offset_ && offset - offset_ <= GetSize());
  BlobBytes slice(key_checksum_, offset, bytes_.Slice(offset - offset_, length), {});
  slice.checksums_.resize(CountChunks(offset, slice.GetSize()));
  const size_t first_index = offset / kBlobChunkBytes - offset_ / kBlobChunkBytes;
  for (size_t index = 0; index < slice.checksums_.size(); ++index) {
    const size_t source_index = first_index + index;
    slice.checksums_[index] = checksums_[source_index];
    if (slice.GetChunk(index).second.size() == GetChunk(source_index).second.size()) continue;
    // The new checksum must not vouch for bytes that have changed in memory.
    const uint64_t checksum = slice.HashChunk(index);
    if (HashChunk(source_index) == checksums_[source_index]) slice.checksums_[index] = checksum;
  }
  return slice;
}

std::pair<uint64_t, std::string_view> BlobBytes::GetChunk(size_t index) const {
  const uint64_t chunk_begin = (offset_ / kBlobChunkBytes + index) * kBlobChunkBytes;
  const uint64_t begin = std::max<uint64_t>(chunk_begin, offset_);
  return {begin, GetView().substr(begin - offset_, chunk_begin + kBlobChunkBytes - begin)};
}

uint64_t BlobBytes::HashChunk(size_t index) const {
  const auto [offset, bytes] = GetChunk(index);
  return ComputeChunkChecksum(key_checksum_, offset, bytes);
}

}  // namespace mendfs
