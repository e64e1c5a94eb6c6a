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

constexpr size_t kChangeBlobBytes = 2 * sizeof(FragmentLocation);

bool IsValidChange(const LogRecord& record) {
  const std::optional<BlobChange> change = BlobChange::Parse(record);
  return change && uint64_t{change->fragment.blob_offset} + change->fragment.location.size <= kMaxBlobBytes &&
         change->previous.GetSize() <= kMaxBlobBytes;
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
      return record.value.size() == kChangeBlobBytes && IsValidChange(record);
    case RecordType::kAppendFragment:
      return record.value.size() == sizeof(Fragment) && IsValidChange(record);
    case RecordType::kChangeFragments:
      return record.value.size() % sizeof(FragmentLocation) == sizeof(Fragment) % sizeof(FragmentLocation) &&
             record.value.size() >= sizeof(Fragment) && IsValidChange(record);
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

// Adds the blocks to their parity right after their copy, while they are in the processor's cache.
class BatchEncoder {
 public:
  BatchEncoder(std::span<char> bytes, ParityGroup& group) : bytes_(bytes), group_(group) {}

  void AddBytes(std::string_view bytes) {
    size_ += bytes.copy(bytes_.data() + size_, bytes.size());
    // The last block may still get the parity sector.
    while (group_.size + kParityStepBytes <= std::min(size_, bytes_.size() - kBlockBytes))
      group_.AppendBlocks({&bytes_[group_.size], kParityStepBytes});
  }

  void AddFragment(const BlobBytes& fragment) {
    std::string_view rest = fragment.GetView();
    for (const uint64_t& checksum : fragment.GetChecksums()) {
      const std::string_view data =
          rest.substr(0, kBlobChunkBytes - (fragment.GetEnd() - rest.size()) % kBlobChunkBytes);
      AddBytes(AsBytes(checksum));
      AddBytes(data);
      rest.remove_prefix(data.size());
    }
  }

  void Finish(bool has_parity_sector) {
    // Recovery takes a sector of zeros for an unwritten one.
    std::ranges::fill(bytes_.subspan(size_), '\xff');
    const std::string_view bytes(bytes_.data(), bytes_.size());
    const std::string_view last_block = bytes.substr(bytes.size() - kBlockBytes);
    group_.AppendBlocks(bytes.substr(group_.size, bytes.size() - kBlockBytes - group_.size));
    if (has_parity_sector) {
      // The sectors of the blocks' XOR have the XOR of all their sectors.
      Sector parity{};
      AddToParity(AsBytes(group_.parity), parity);
      AddToParity(last_block.substr(0, kBlockBytes - kSectorBytes), parity);
      std::ranges::copy(parity, bytes_.last(kSectorBytes).begin());
    }
    group_.AppendBlocks(last_block);
  }

 private:
  std::span<char> bytes_;
  ParityGroup& group_;
  size_t size_ = 0;
};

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

std::optional<BlobChange> BlobChange::Parse(const LogRecord& record) {
  if (record.type == RecordType::kChangeBlob) {
    const std::string_view previous = record.value.substr(sizeof(FragmentLocation));
    return BlobChange{{FromBytes<FragmentLocation>(record.value)},
                      FromBytes<FragmentLocation>(previous).size == 0 ? BlobLayout() : BlobLayout(previous)};
  }
  if (record.type != RecordType::kAppendFragment && record.type != RecordType::kChangeFragments)
    return std::nullopt;
  return BlobChange{FromBytes<Fragment>(record.value), BlobLayout(record.value.substr(sizeof(Fragment)))};
}

LogRecord MakeBlobRecord(std::string_view key, const BlobChange& change,
                         absl::InlinedVector<char, 64>& buffer) {
  const bool has_appends = change.fragment.blob_offset != 0 || change.previous.GetFragmentCount() > 1;
  const std::string_view head = has_appends ? AsBytes(change.fragment) : AsBytes(change.fragment.location);
  const std::string_view row = change.previous.GetRow();
  buffer.assign(has_appends ? head.size() + row.size() : kChangeBlobBytes, 0);
  std::ranges::copy(row, std::ranges::copy(head, buffer.data()).out);
  return {.type = has_appends ? RecordType::kChangeFragments : RecordType::kChangeBlob,
          .key = key,
          .value = {buffer.data(), buffer.size()}};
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

Fragment Batch::AddFragment(std::string_view key, BlobBytes bytes) {
  const uint64_t offset = cursor_.offset + sizeof(BatchHeader) + blob_bytes_;
  const Fragment fragment{
      {cursor_.segment, static_cast<uint32_t>(offset), static_cast<uint32_t>(bytes.GetSize())},
      bytes.GetOffset()};
  MENDFS_CHECK(bytes.GetSize() > 0 && bytes.GetOffset() + bytes.GetSize() <= kMaxBlobBytes);
  MENDFS_CHECK(bytes.StartsAt(key, fragment.blob_offset) &&
               bytes.GetChecksums().size() == BlobBytes::CountChunks(fragment.blob_offset, bytes.GetSize()));
  MENDFS_CHECK(offset + fragment.GetStoredSize() <= std::numeric_limits<uint32_t>::max());
  blobs_.push_back({fragment.location.offset, std::move(bytes)});
  blob_bytes_ += fragment.GetStoredSize();
  return fragment;
}

BatchHeader Batch::GetHeader() const {
  MENDFS_CHECK(records_.size() <= std::numeric_limits<uint32_t>::max());
  return {.position = cursor_.position,
          .blob_bytes = static_cast<uint32_t>(blob_bytes_),
          .record_bytes = static_cast<uint32_t>(records_.size()),
          .ends_segment = ends_segment_ ? 1U : 0U,
          .has_parity = IsEmpty() ? 0U : 1U};
}

const BlobBytes* Batch::FindFragment(const FragmentLocation& location) const {
  if (location.segment != cursor_.segment) return nullptr;
  const auto blob = std::ranges::lower_bound(blobs_, location.offset, {}, &PendingBlob::offset);
  return blob != blobs_.end() && blob->offset == location.offset ? &blob->bytes : nullptr;
}

EncodedBatch Batch::Encode(uint64_t store_id, AlignedBuffer& buffer) const {
  BatchHeader header = GetHeader();
  header.records_checksum = ComputeChecksum(records_, store_id);
  header.checksum = ComputeHeaderChecksum(header, store_id, cursor_.segment, cursor_.offset);
  const std::span<char> bytes = buffer.Allocate(header.GetBatchSize());
  EncodedBatch encoded{{bytes.data(), bytes.size()}, {.file_id = cursor_.segment, .offset = cursor_.offset}};
  BatchEncoder encoder(bytes, encoded.parity);
  encoder.AddBytes(AsBytes(header));
  for (const PendingBlob& blob : blobs_) encoder.AddFragment(blob.bytes);
  encoder.AddBytes(records_);
  encoder.Finish(header.has_parity != 0);
  return encoded;
}

uint64_t GetFootprint(std::string_view key, const Fragment& fragment) {
  const size_t value_size = fragment.blob_offset == 0 ? kChangeBlobBytes : sizeof(Fragment);
  return fragment.GetStoredSize() + sizeof(RecordHeader) + key.size() + value_size;
}

Result<size_t> DecodeBlobChunks(std::string_view key, uint64_t blob_offset, std::string_view stored,
                                char* output, ChunkChecksums* checksums) {
  const uint64_t key_checksum = ComputeBlobKeyChecksum(key);
  size_t size = 0;
  while (!stored.empty()) {
    const uint64_t offset = blob_offset + size;
    const std::string_view chunk = stored.substr(0, GetStoredChunkSize(offset));
    const std::string_view data = chunk.substr(std::min(chunk.size(), sizeof(uint64_t)));
    if (data.empty() || FromBytes<uint64_t>(chunk) != ComputeChunkChecksum(key_checksum, offset, data))
      return MakeError(EUCLEAN, "chunk {} of a blob has a wrong checksum", offset / kBlobChunkBytes);
    if (checksums != nullptr) checksums->push_back(FromBytes<uint64_t>(chunk));
    if (output != nullptr) std::memmove(output + size, data.data(), data.size());
    size += data.size();
    stored.remove_prefix(chunk.size());
  }
  return size;
}

}  // namespace mendfs
