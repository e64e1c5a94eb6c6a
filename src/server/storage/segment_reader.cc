#include "server/storage/segment_reader.h"

#include <algorithm>

#include "base/saturating.h"

namespace mendfs {
namespace {

// Smaller blobs share their blocks with other blobs.
constexpr uint32_t kMinUncachedBytes = 64U << 10U;
constexpr uint64_t kMaxSegmentWindowBytes = uint64_t{4} << 20U;

tl::unexpected<Error> MakeTruncationError(const FragmentLocation& location) {
  return MakeError(EUCLEAN, "segment {} ends within the blob at offset {}", location.segment,
                   location.offset);
}

}  // namespace

Result<BlobBytes> ReadFragmentRange(Volume& volume, const StoredFragment& fragment, uint32_t offset,
                                    uint32_t length) {
  const FragmentLocation& location = fragment.location;
  const uint32_t begin = std::max<uint32_t>(offset - offset % kBlobChunkBytes, fragment.blob_offset);
  const uint64_t end = std::min<uint64_t>(((offset + length - 1) / kBlobChunkBytes + 1) * kBlobChunkBytes,
                                          fragment.GetBlobEnd());
  const uint64_t stored_offset =
      location.offset + GetStoredSize(fragment.blob_offset, begin - fragment.blob_offset);
  const uint64_t size = GetStoredSize(begin, end - begin);
  Result<size_t> result;
  ChunkChecksums checksums;
  const Buffer buffer = Buffer::Create(size, [&](char* bytes) {
    result = ReadOrDetectDamage(volume, [&] {
      return volume.ReadSegment(location.segment, stored_offset, {bytes, size}, CacheMode::kCached);
    });
    if (result && *result < size) result = MakeTruncationError(location);
    if (result) result = DecodeBlobChunks(fragment.key, begin, {bytes, size}, bytes, &checksums);
  });
  RETURN_IF_ERROR(result);
  const BlobBytes chunks(ComputeBlobKeyChecksum(fragment.key), begin, buffer.Slice(0, *result),
                         std::move(checksums));
  return chunks.Slice(offset, length);
}

Result<BlobBytes> ReadFragmentOnce(Volume& volume, const StoredFragment& fragment) {
  const FragmentLocation& location = fragment.location;
  if (location.size < kMinUncachedBytes)
    return ReadFragmentRange(volume, fragment, fragment.blob_offset, location.size);
  const uint64_t begin = RoundDownToBlock(location.offset);
  const uint64_t end = fragment.GetStoredEnd();
  const auto storage = std::make_shared<AlignedBuffer>();
  const std::span<char> bytes = storage->Allocate(RoundUpToBlock(end) - begin);
  const auto read = [&] { return volume.ReadSegment(location.segment, begin, bytes, CacheMode::kUncached); };
  ASSIGN_OR_RETURN(const size_t size, ReadOrDetectDamage(volume, read));
  if (size < end - begin) return MakeTruncationError(location);
  const std::string_view stored(&bytes[location.offset - begin], end - location.offset);
  ChunkChecksums checksums;
  RETURN_IF_ERROR(DecodeBlobChunks(fragment.key, fragment.blob_offset, stored, bytes.data(), &checksums));
  return BlobBytes(ComputeBlobKeyChecksum(fragment.key), fragment.blob_offset,
                   Buffer(storage, {bytes.data(), location.size}), std::move(checksums));
}

void CollectFragments(const std::vector<LogRecord>& records, std::vector<StoredFragment>& fragments) {
  for (const LogRecord& record : records) {
    const std::optional<BlobChange> change = BlobChange::Parse(record);
    if (change && change->fragment.location.size != 0 && !change->fragment.IsGap())
      fragments.push_back({change->fragment, std::string(record.key)});
  }
}

std::vector<ChunkRange> ListDamagedChunks(const StoredFragment& fragment, std::string_view stored) {
  std::vector<ChunkRange> damaged_chunks;
  for (uint64_t begin = 0, blob_offset = fragment.blob_offset; blob_offset < fragment.GetBlobEnd();) {
    const uint64_t size = std::min(GetStoredChunkSize(blob_offset), fragment.GetStoredSize() - begin);
    if (begin + size > stored.size() ||
        !DecodeBlobChunks(fragment.key, blob_offset, stored.substr(begin, size), nullptr))
      damaged_chunks.push_back({begin, size});
    begin += size;
    blob_offset += size - sizeof(uint64_t);
  }
  return damaged_chunks;
}

Result<BlobBytes> DecodeFragment(const StoredFragment& fragment, std::string_view stored) {
  Result<size_t> result;
  ChunkChecksums checksums;
  Buffer bytes = Buffer::Create(fragment.location.size, [&](char* output) {
    result = DecodeBlobChunks(fragment.key, fragment.blob_offset, stored, output, &checksums);
  });
  RETURN_IF_ERROR(result);
  return BlobBytes(ComputeBlobKeyChecksum(fragment.key), fragment.blob_offset, std::move(bytes),
                   std::move(checksums));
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

Result<std::string_view> SegmentReader::ReadStoredChunks(const Fragment& fragment) {
  ASSIGN_OR_RETURN(const std::string_view stored,
                   ReadBytes(fragment.location.offset, fragment.GetStoredSize()));
  if (stored.size() < fragment.GetStoredSize()) return MakeTruncationError(fragment.location);
  return stored;
}

Result<> SegmentReader::VerifyFragment(const StoredFragment& fragment) {
  ASSIGN_OR_RETURN(const std::string_view stored, ReadStoredChunks(fragment));
  RETURN_IF_ERROR(DecodeBlobChunks(fragment.key, fragment.blob_offset, stored, nullptr));
  return {};
}

Result<BlobBytes> SegmentReader::ReadFragment(const StoredFragment& fragment) {
  ASSIGN_OR_RETURN(const std::string_view stored, ReadStoredChunks(fragment));
  return DecodeFragment(fragment, stored);
}

Result<SegmentReader::FragmentPage> SegmentReader::ListFragments(uint64_t offset, uint64_t end) {
  FragmentPage page{.next_offset = offset};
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
    CollectFragments(records, page.fragments);
    page.next_offset += header.GetBatchSize();
  }
  std::erase_if(page.fragments,
                [this](const StoredFragment& fragment) { return fragment.location.segment != number_; });
  return page;
}

}  // namespace mendfs
