// The encoding of batches, records and blobs in a segment. See docs/disk-format.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/blob_bytes.h"
#include "server/storage/blob_layout.h"
#include "server/storage/block_parity.h"
#include "server/storage/bytes.h"
#include "server/storage/disk.h"

namespace mendfs {

// A Table, or one of the store's own tables.
using TableId = uint8_t;
inline constexpr TableId kBlobTable = static_cast<TableId>(Table::kBlobs);  // Blob key -> BlobLayout.
inline constexpr TableId kSegmentTable = 11;                                // Segment number -> SegmentUsage.
inline constexpr TableId kCheckpointTable = 12;                             // One row, with an empty key.

constexpr bool IsPublicTable(TableId table) {
  return table < kBlobTable || (table > kCheckpointTable && table < kTableIdLimit);
}
// Whether the rows of `table` pass through the overlays, and are counted.
constexpr bool IsRowTable(TableId table) { return table == kBlobTable || IsPublicTable(table); }

// Log segments have even numbers. Cold segments, which hold the blobs that compaction moved, have odd ones.
inline constexpr SegmentNumber kSegmentNumberStep = 2;
constexpr bool IsLogSegment(SegmentNumber number) { return number % kSegmentNumberStep == 0; }

struct SegmentExtent {
  SegmentNumber number = 0;
  uint64_t size = 0;
};

enum class RecordType : uint8_t {
  kInsert = 0,
  kReplace = 1,
  kErase = 2,
  kAddToCounter = 3,      // `table` is the counter's index, and `value` an int64_t.
  kChangeBlob = 4,        // `value` is the new and the previous FragmentLocation of a blob without appends.
  kExtendSegment = 5,     // `value` is a SegmentExtent.
  kDropSegment = 6,       // `value` is a SegmentNumber.
  kSetScrubCursor = 7,    // `value` is a SegmentNumber.
  kAppend = 8,            // Extends a row that has changed since the latest checkpoint, or that it carried.
  kSetRowCount = 9,       // Only in a checkpoint. `value` is a uint64_t.
  kCheckRowCount = 10,    // The same value. Follows an ingestion, whose rows only the index has.
  kAppendFragment = 11,   // `value` is a Fragment. The condition of kAppend holds for the row of its blob.
  kChangeFragments = 12,  // `value` is a Fragment and the previous row. See BlobChange.
};

struct LogRecord {
  RecordType type = RecordType::kInsert;
  TableId table = 0;
  std::string_view key;
  std::string_view value;
};

// REQUIRES: the key is shorter than 64 KiB.
void AppendRecord(const LogRecord& record, std::string& records);
// The result refers to `records`. Fails with EUCLEAN if a record is malformed.
Result<std::vector<LogRecord>> ParseRecords(std::string_view records);

// Replay does not read the index, so a change has the previous row.
struct BlobChange {
  // Returns nothing for a record of another kind. `previous` is empty for RecordType::kAppendFragment.
  static std::optional<BlobChange> Parse(const LogRecord& record);

  Fragment fragment;  // See BlobLayout::ReplaceFragments. Size 0 erases the blob.
  BlobLayout previous;
};

// Returns the record of `change`, whose value `buffer` holds.
LogRecord MakeBlobRecord(std::string_view key, const BlobChange& change,
                         absl::InlinedVector<char, 64>& buffer);

// A batch is this header, the blobs, the records, and padding up to the end of a block.
struct BatchHeader {
  uint64_t checksum = 0;
  LogPosition position = 0;  // 0 in a cold segment.
  uint64_t records_checksum = 0;
  uint32_t blob_bytes = 0;
  uint32_t record_bytes = 0;
  uint32_t ends_segment = 0;  // 1 if the log continues in the next log segment.
  uint32_t has_parity = 0;    // 1 if the padding ends with the XOR of all other sectors of the batch.

  uint64_t GetRecordsOffset() const { return sizeof(BatchHeader) + blob_bytes; }
  uint64_t GetBatchSize() const {
    return RoundUpToBlock(GetRecordsOffset() + record_bytes + has_parity * kSectorBytes);
  }
};

using Sector = std::array<char, kSectorBytes>;
// XORs each sector of `sectors` into `parity`.
void AddToParity(std::string_view sectors, Sector& parity);

// REQUIRES: `bytes` is not empty.
inline bool IsAllZeros(std::string_view bytes) {
  return bytes.front() == 0 && bytes.starts_with(bytes.substr(1));
}

// Where a batch starts.
struct LogCursor {
  LogPosition position = 1;
  SegmentNumber segment = 0;
  uint64_t offset = 0;

  LogCursor GetSuccessor(const BatchHeader& header) const;
};

// Returns nothing unless `block` starts with a header that store `store_id` wrote at this address.
std::optional<BatchHeader> ParseBatchHeader(std::string_view block, uint64_t store_id, SegmentNumber segment,
                                            uint64_t offset);

struct EncodedBatch {
  std::string_view bytes;
  ParityGroup parity;
};

// Collects a batch without touching the bytes of its blobs.
class Batch {
 public:
  explicit Batch(LogCursor cursor) : cursor_(cursor) {}

  void AddRecord(const LogRecord& record) { AppendRecord(record, records_); }
  Fragment AddFragment(std::string_view key, BlobBytes bytes);
  void EndSegment() { ends_segment_ = true; }
  void ReserveRecordBytes(size_t size) { records_.reserve(size); }

  bool IsEmpty() const { return records_.empty(); }
  const LogCursor& GetCursor() const { return cursor_; }
  // Without checksums.
  BatchHeader GetHeader() const;
  const BlobBytes* FindFragment(const FragmentLocation& location) const;

  // `buffer` holds the bytes of the result.
  EncodedBatch Encode(uint64_t store_id, AlignedBuffer& buffer) const;

 private:
  struct PendingBlob {
    uint32_t offset;
    BlobBytes bytes;
  };

  LogCursor cursor_;
  std::vector<PendingBlob> blobs_;
  uint64_t blob_bytes_ = 0;
  std::string records_;
  bool ends_segment_ = false;
};

// The bytes that a fragment and its record take in a segment.
uint64_t GetFootprint(std::string_view key, const Fragment& fragment);

// Verifies the stored chunks from `blob_offset` on, and copies their data to `output`, which may be
// stored.data(), or null. Appends their checksums to `checksums` unless that is null. Returns the data size.
// Fails with EUCLEAN. REQUIRES: a fragment or a chunk starts at `blob_offset`.
Result<size_t> DecodeBlobChunks(std::string_view key, uint64_t blob_offset, std::string_view stored,
                                char* output, ChunkChecksums* checksums = nullptr);
// The stored size of the chunk that starts at `blob_offset`, unless its fragment ends earlier.
constexpr uint64_t GetStoredChunkSize(uint64_t blob_offset) {
  return sizeof(uint64_t) + kBlobChunkBytes - blob_offset % kBlobChunkBytes;
}

}  // namespace mendfs
