#include "server/storage/segment_reader.h"

#include <algorithm>

#include "base/saturating.h"

namespace mendfs {
namespace {

// Smaller blobs share their blocks with other blobs.
constexpr uint32_t kMinUncachedBytes = 64U << 10U;
constexpr uint64_t kMaxSegmentWindowBytes = uint64_t{4} << 20U;

tl::unexpected<Error> MakeTruncationError(const BlobLocation& location) {
  return MakeError(EUCLEAN, "segment {} ends within the blob at offset {}", location.segment,
                   location.offset);
}

}  // namespace

Result<BlobBytes> ReadBlobRange(Volume& volume, std::string_view key, const BlobLocation& location,
                                uint32_t offset, uint32_t length) {
  const uint64_t first_chunk = offset / kBlobChunkBytes;
  const uint64_t end_chunk = (offset + length - 1) / kBlobChunkBytes + 1;
  const uint64_t begin = first_chunk * kStoredChunkBytes;
  const uint64_t size = std::min(end_chunk * kStoredChunkBytes, GetStoredBlobSize(location.size)) - begin;
  Result<size_t> result;
  ChunkChecksums checksums;
  const Buffer buffer = Buffer::Create(size, [&](char* bytes) {
    result = ReadOrDetectDamage(volume, [&] {
      return volume.ReadSegment(location.segment, location.offset + begin, {bytes, size}, CacheMode::kCached);
    });
    if (result && *result < size) result = MakeTruncationError(location);
    if (result) result = DecodeBlobChunks(key, first_chunk, {bytes, size}, bytes, &checksums);
  });
  RETURN_IF_ERROR(result);
  const BlobBytes chunks(ComputeBlobKeyChecksum(key), first_chunk * kBlobChunkBytes, buffer.Slice(0, *result),
                         std::move(checksums));
  return chunks.Slice(offset, length);
}

Result<BlobBytes> ReadBlobOnce(Volume& volume, std::string_view key, const BlobLocation& location) {
  if (location.size < kMinUncachedBytes) return ReadBlobRange(volume, key, location, 0, location.size);
  const uint64_t begin = RoundDownToBlock(location.offset);
  const uint64_t end = location.offset + GetStoredBlobSize(location.size);
  const auto storage = std::make_shared<AlignedBuffer>();
  const std::span<char> bytes = storage->Allocate(RoundUpToBlock(end) - begin);
  const auto read = [&] { return volume.ReadSegment(location.segment, begin, bytes, CacheMode::kUncached); };
  ASSIGN_OR_RETURN(const size_t size, ReadOrDetectDamage(volume, read));
  if (size < end - begin) return MakeTruncationError(location);
  const std::string_view stored(&bytes[location.offset - begin], end - location.offset);
  ChunkChecksums checksums;
  RETURN_IF_ERROR(DecodeBlobChunks(key, 0, stored, bytes.data(), &checksums));
  return BlobBytes(ComputeBlobKeyChecksum(key), 0, Buffer(storage, {bytes.data(), location.size}),
                   std::move(checksums));
}

void CollectBlobs(const std::vector<LogRecord>& records, std::vector<StoredBlob>& blobs) {
  for (const LogRecord& record : records) {
    if (record.type != RecordType::kChangeBlob) continue;
    const BlobLocation location = FromBytes<BlobChange>(record.value).current;
    if (location.size != 0) blobs.push_back({std::string(record.key), location});
  }
}

std::optional<ChunkRange> FindDamagedChunk(const StoredBlob& blob, std::string_view stored) {
  for (uint64_t begin = 0; begin < stored.size(); begin += kStoredChunkBytes) {
    const std::string_view chunk = stored.substr(begin, kStoredChunkBytes);
    if (!DecodeBlobChunks(blob.key, begin / kStoredChunkBytes, chunk, nullptr))
      return ChunkRange{begin, chunk.size()};
  }
  return std::nullopt;
}

Result<BlobBytes> DecodeBlob(const StoredBlob& blob, std::string_view stored) {
  Result<size_t> result;
  ChunkChecksums checksums;
  Buffer bytes = Buffer::Create(blob.location.size, [&](char* output) {
    result = DecodeBlobChunks(blob.key, 0, stored, output, &checksums);
  });
  RETURN_IF_ERROR(result);
  return BlobBytes(ComputeBlobKeyChecksum(blob.key), 0, std::move(bytes), std::move(checksums));
}

uint64_t SegmentReader::GetWindowBytes() const {
  return std::min(kMaxSegmentWindowBytes, superblock_.segment_bytes);
}

bool SegmentReader::IsInWindow(uint64_t offset, uint64_t length) const {
  return offset >= window_offset_ && offset + length <= window_offset_ + window_.size();
}

// Keeps the bytes that both windows have, because a hard disk would seek back to read them again.
Result<> SegmentReader::MoveWindow(uint64_t begin, uint64_t end) {
  begin = RoundDownToBlock(begin);
  end = RoundUpToBlock(end);
  if (IsInWindow(begin, end - begin)) return {};
  std::string_view kept = IsInWindow(begin, 0) ? window_.substr(begin - window_offset_) : std::string_view();
  kept = kept.substr(0, RoundDownToBlock(kept.size()));
  const AlignedBuffer previous_buffer =
      end - begin > buffer_.GetCapacity() ? std::exchange(buffer_, {}) : AlignedBuffer();
  const std::span<char> bytes = buffer_.Allocate(end - begin);
  if (!kept.empty()) std::memmove(bytes.data(), kept.data(), kept.size());
  window_ = {};
  window_offset_ = begin;
  ASSIGN_OR_RETURN(const size_t size, ReadSegmentAroundDamage(volume_, number_, begin + kept.size(),
                                                              bytes.subspan(kept.size())));
  window_ = {bytes.data(), kept.size() + size};
  return {};
}

Result<std::string_view> SegmentReader::ReadBytes(uint64_t offset, uint64_t length) {
  if (!IsInWindow(offset, length))
    RETURN_IF_ERROR(
        MoveWindow(offset, std::max(offset + length, RoundDownToBlock(offset) + GetWindowBytes())));
  return window_.substr(std::min(offset - window_offset_, window_.size()), length);
}

// Skips the blocks of a batch whose header is damaged.
uint64_t SegmentReader::FindEndOfBatches(uint64_t begin, uint64_t end) const {
  while (begin < end && IsInWindow(begin, kBlockBytes)) {
    const auto header =
        ParseBatchHeader(window_.substr(begin - window_offset_), superblock_.store_id, number_, begin);
    begin += header ? header->GetBatchSize() : kBlockBytes;
  }
  return std::max(begin, end);
}

Result<uint64_t> SegmentReader::LoadBatches(uint64_t begin, uint64_t end, uint64_t byte_count) {
  const auto get_loaded_end = [&] { return IsInWindow(begin, 0) ? window_offset_ + window_.size() : begin; };
  const uint64_t read_limit = get_loaded_end() + byte_count;
  // The last batch usually extends a little beyond `end`, which is not worth another call.
  for (const uint64_t limit : {read_limit, read_limit + (byte_count / 4)}) {
    const uint64_t read_end = std::min(FindEndOfBatches(begin, end), limit);
    if (read_end == limit && limit != read_limit) break;
    RETURN_IF_ERROR(MoveWindow(begin, read_end));
    if (get_loaded_end() < read_end) return 0;
  }
  return SubtractSaturating(FindEndOfBatches(begin, end), get_loaded_end());
}

Result<BatchHeader> SegmentReader::ReadHeader(uint64_t offset) {
  ASSIGN_OR_RETURN(const std::string_view block, ReadBytes(offset, kBlockBytes));
  if (const auto header = ParseBatchHeader(block, superblock_.store_id, number_, offset)) return *header;
  return MakeError(EUCLEAN, "segment {} has no valid batch header at offset {}", number_, offset);
}

Result<std::string_view> SegmentReader::ReadRecords(uint64_t offset, const BatchHeader& header) {
  ASSIGN_OR_RETURN(const std::string_view records,
                   ReadBytes(offset + header.GetRecordsOffset(), header.record_bytes));
  if (ComputeChecksum(records, superblock_.store_id) == header.records_checksum) return records;
  return MakeError(EUCLEAN, "the batch at offset {} of segment {} has a wrong checksum", offset, number_);
}

// The checksum of a header covers its address, so no other block parses as one.
Result<std::optional<uint64_t>> SegmentReader::FindLastBatch(uint64_t begin, uint64_t end) {
  RETURN_IF_ERROR(MoveWindow(begin, end));
  for (uint64_t offset = end; offset > begin;) {
    offset -= kBlockBytes;
    if (IsInWindow(offset, kBlockBytes) &&
        ParseBatchHeader(window_.substr(offset - window_offset_), superblock_.store_id, number_, offset))
      return offset;
  }
  return std::nullopt;
}

Result<std::string_view> SegmentReader::ReadStoredChunks(const BlobLocation& location) {
  const uint64_t size = GetStoredBlobSize(location.size);
  ASSIGN_OR_RETURN(const std::string_view stored, ReadBytes(location.offset, size));
  if (stored.size() < size) return MakeTruncationError(location);
  return stored;
}

Result<> SegmentReader::VerifyBlob(const StoredBlob& blob) {
  ASSIGN_OR_RETURN(const std::string_view stored, ReadStoredChunks(blob.location));
  RETURN_IF_ERROR(DecodeBlobChunks(blob.key, 0, stored, nullptr));
  return {};
}

Result<BlobBytes> SegmentReader::ReadBlob(const StoredBlob& blob) {
  ASSIGN_OR_RETURN(const std::string_view stored, ReadStoredChunks(blob.location));
  return DecodeBlob(blob, stored);
}

Result<SegmentReader::BlobPage> SegmentReader::ListBlobs(uint64_t offset, uint64_t end) {
  BlobPage page{.next_offset = offset};
  // Only the first batch moves the window, so that the listed blobs are still in it afterwards.
  while (page.next_offset < end &&
         (page.next_offset == offset || IsInWindow(page.next_offset, kBlockBytes))) {
    ASSIGN_OR_RETURN(const BatchHeader header, ReadHeader(page.next_offset));
    if (!IsInWindow(page.next_offset, header.GetBatchSize())) {
      if (page.next_offset != offset) break;
      RETURN_IF_ERROR(ReadBytes(offset, header.GetBatchSize()));
    }
    ASSIGN_OR_RETURN(const std::string_view bytes, ReadRecords(page.next_offset, header));
    ASSIGN_OR_RETURN(const std::vector<LogRecord> records, ParseRecords(bytes));
    // A batch without blobs can still record that compaction moved blobs to another segment.
    CollectBlobs(records, page.blobs);
    page.next_offset += header.GetBatchSize();
  }
  std::erase_if(page.blobs, [this](const StoredBlob& blob) { return blob.location.segment != number_; });
  return page;
}

}  // namespace mendfs
