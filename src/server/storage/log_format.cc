#include "server/storage/log_format.h"

#include <algorithm>
#include <array>
#include <limits>

namespace mendfs {
namespace {

struct RecordHeader {
  RecordType type;
  TableId table;
  uint16_t key_size;
  uint32_t value_size;
};

bool IsValidChange(const BlobChange& change) {
  return change.current.size <= kMaxBlobBytes && change.previous.size <= kMaxBlobBytes;
}

bool IsWellFormed(const LogRecord& record) {
  switch (record.type) {
    case RecordType::kInsert:
    case RecordType::kReplace:
    case RecordType::kErase:
    case RecordType::kAppend:
      return IsPublicTable(record.table);
    case RecordType::kSetRowCount:
    case RecordType::kCheckRowCount:
      return IsPublicTable(record.table) && record.value.size() == sizeof(uint64_t);
    case RecordType::kAddToCounter:
      return record.table < kCounterIdLimit && record.value.size() == sizeof(int64_t);
    case RecordType::kChangeBlob:
      return record.value.size() == sizeof(BlobChange) && IsValidChange(FromBytes<BlobChange>(record.value));
    case RecordType::kExtendSegment:
      return record.value.size() == sizeof(SegmentExtent);
    case RecordType::kDropSegment:
    case RecordType::kSetScrubCursor:
      return record.value.size() == sizeof(SegmentNumber);
  }
  return false;
}

uint64_t ComputeHeaderChecksum(const BatchHeader& header, uint64_t store_id, SegmentNumber segment,
                               uint64_t offset) {
  const uint64_t seed = ComputeChecksum(AsBytes(std::array{segment, offset}), store_id);
  return ComputeChecksum(AsBytes(header).substr(sizeof(header.checksum)), seed);
}

char* EncodeBlob(const BlobBytes& blob, char* output) {
  for (size_t index = 0; index < blob.GetChecksums().size(); ++index) {
    output = std::ranges::copy(AsBytes(blob.GetChecksums()[index]), output).out;
    output = std::ranges::copy(blob.GetView().substr(index * kBlobChunkBytes, kBlobChunkBytes), output).out;
  }
  return output;
}

}  // namespace

void AppendRecord(const LogRecord& record, std::string& records) {
  MENDFS_CHECK(record.key.size() <= std::numeric_limits<uint16_t>::max());
  const RecordHeader header{record.type, record.table, static_cast<uint16_t>(record.key.size()),
                            static_cast<uint32_t>(record.value.size())};
  records.append(AsBytes(header)).append(record.key).append(record.value);
}

Result<std::vector<LogRecord>> ParseRecords(std::string_view records) {
  std::vector<LogRecord> parsed;
  while (!records.empty()) {
    if (records.size() < sizeof(RecordHeader)) return MakeError(EUCLEAN, "a record header is truncated");
    const auto header = FromBytes<RecordHeader>(records);
    records.remove_prefix(sizeof(header));
    const size_t size = size_t{header.key_size} + header.value_size;
    if (size > records.size()) return MakeError(EUCLEAN, "a record of {} bytes is truncated", size);
    parsed.push_back({header.type, header.table, records.substr(0, header.key_size),
                      records.substr(header.key_size, header.value_size)});
    if (!IsWellFormed(parsed.back())) {
      return MakeError(EUCLEAN, "a record of type {} is malformed", static_cast<int>(header.type));
    }
    records.remove_prefix(size);
  }
  return parsed;
}

void AddToParity(std::string_view sectors, Sector& parity) {
  Sector sum = parity;  // It cannot alias `sectors`, so the compiler vectorizes the loop.
  for (; !sectors.empty(); sectors.remove_prefix(kSectorBytes)) {
    for (size_t index = 0; index < kSectorBytes; ++index) sum[index] ^= sectors[index];
  }
  parity = sum;
}

LogCursor LogCursor::GetSuccessor(const BatchHeader& header) const {
  if (header.ends_segment != 0) return {position + 1, segment + kSegmentNumberStep, 0};
  return {position + 1, segment, offset + header.GetBatchSize()};
}

std::optional<BatchHeader> ParseBatchHeader(std::string_view block, uint64_t store_id, SegmentNumber segment,
                                            uint64_t offset) {
  if (block.size() < sizeof(BatchHeader)) return std::nullopt;
  const auto header = FromBytes<BatchHeader>(block);
  if (header.checksum != ComputeHeaderChecksum(header, store_id, segment, offset)) return std::nullopt;
  return header;
}

BlobLocation Batch::AddBlob(std::string_view key, BlobBytes bytes) {
  const size_t size = bytes.GetSize();
  const uint64_t offset = cursor_.offset + sizeof(BatchHeader) + blob_bytes_;
  MENDFS_CHECK(size > 0 && size <= kMaxBlobBytes);
  MENDFS_CHECK(bytes.StartsAt(key, 0) && bytes.GetChecksums().size() == BlobBytes::CountChunks(0, size));
  MENDFS_CHECK(offset + GetStoredBlobSize(size) <= std::numeric_limits<uint32_t>::max());
  blobs_.push_back({static_cast<uint32_t>(offset), std::move(bytes)});
  blob_bytes_ += GetStoredBlobSize(size);
  return {cursor_.segment, static_cast<uint32_t>(offset), static_cast<uint32_t>(size)};
}

BatchHeader Batch::GetHeader() const {
  MENDFS_CHECK(records_.size() <= std::numeric_limits<uint32_t>::max());
  return {.position = cursor_.position,
          .blob_bytes = static_cast<uint32_t>(blob_bytes_),
          .record_bytes = static_cast<uint32_t>(records_.size()),
          .ends_segment = ends_segment_ ? 1U : 0U,
          .has_parity = cursor_.position != 0 && !IsEmpty() ? 1U : 0U};
}

const BlobBytes* Batch::FindBlob(const BlobLocation& location) const {
  if (location.segment != cursor_.segment) return nullptr;
  const auto blob = std::ranges::lower_bound(blobs_, location.offset, {}, &PendingBlob::offset);
  return blob != blobs_.end() && blob->offset == location.offset ? &blob->bytes : nullptr;
}

std::string_view Batch::Encode(uint64_t store_id, AlignedBuffer& buffer) const {
  BatchHeader header = GetHeader();
  header.records_checksum = ComputeChecksum(records_, store_id);
  header.checksum = ComputeHeaderChecksum(header, store_id, cursor_.segment, cursor_.offset);
  const std::span<char> bytes = buffer.Allocate(header.GetBatchSize());
  char* output = std::ranges::copy(AsBytes(header), bytes.data()).out;
  for (const PendingBlob& blob : blobs_) output = EncodeBlob(blob.bytes, output);
  output = std::ranges::copy(records_, output).out;
  // Recovery takes a sector of zeros for an unwritten one.
  std::fill(output, bytes.data() + bytes.size(), '\xff');
  if (header.has_parity != 0) {
    Sector parity{};
    AddToParity({bytes.data(), bytes.size() - kSectorBytes}, parity);
    std::ranges::copy(parity, bytes.last(kSectorBytes).begin());
  }
  return {bytes.data(), bytes.size()};
}

uint64_t GetBlobFootprint(std::string_view key, uint32_t size) {
  return GetStoredBlobSize(size) + sizeof(RecordHeader) + key.size() + sizeof(BlobChange);
}

Result<size_t> DecodeBlobChunks(std::string_view key, uint64_t first_chunk, std::string_view stored,
                                char* output, ChunkChecksums* checksums) {
  const uint64_t key_checksum = ComputeBlobKeyChecksum(key);
  size_t size = 0;
  for (uint64_t index = first_chunk; !stored.empty(); ++index) {
    const std::string_view chunk = stored.substr(0, kStoredChunkBytes);
    const std::string_view data = chunk.substr(std::min(chunk.size(), sizeof(uint64_t)));
    if (data.empty() ||
        FromBytes<uint64_t>(chunk) != ComputeChunkChecksum(key_checksum, index * kBlobChunkBytes, data)) {
      return MakeError(EUCLEAN, "chunk {} of a blob has a wrong checksum", index);
    }
    if (checksums != nullptr) checksums->push_back(FromBytes<uint64_t>(chunk));
    if (output != nullptr) std::memmove(output + size, data.data(), data.size());
    size += data.size();
    stored.remove_prefix(chunk.size());
  }
  return size;
}

}  // namespace mendfs
