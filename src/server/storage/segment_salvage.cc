#include "server/storage/segment_salvage.h"

namespace mendfs {

std::vector<StoredBlob> ListUnverifiedBlobs(std::string_view segment, uint64_t& offset) {
  const uint64_t begin = std::exchange(offset, offset + kBlockBytes);
  const std::string_view rest = segment.substr(begin);
  if (rest.size() < sizeof(BatchHeader)) return {};
  const auto header = FromBytes<BatchHeader>(rest);
  const uint64_t size = header.GetRecordsOffset() + header.record_bytes;
  if (header.record_bytes == 0 || size > rest.size()) return {};
  const auto records = ParseRecords(rest.substr(header.GetRecordsOffset(), header.record_bytes));
  if (!records) return {};
  offset = begin + RoundUpToBlock(size);
  std::vector<StoredBlob> blobs;
  CollectBlobs(*records, blobs);
  std::erase_if(blobs, [&](const StoredBlob& blob) {
    return blob.location.offset < begin || blob.location.offset >= begin + header.GetRecordsOffset();
  });
  return blobs;
}

std::optional<BlobBytes> ExtractBlob(std::string_view segment, const StoredBlob& blob) {
  const uint64_t size = GetStoredBlobSize(blob.location.size);
  if (blob.location.offset + size > segment.size()) return std::nullopt;
  Result<BlobBytes> bytes = DecodeBlob(blob, segment.substr(blob.location.offset, size));
  return bytes ? std::optional(std::move(*bytes)) : std::nullopt;
}

}  // namespace mendfs
