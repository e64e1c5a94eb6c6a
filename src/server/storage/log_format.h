// The encoding of batches, records and blobs in a segment. See docs/disk-format.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/blob_bytes.h"
#include "server/storage/bytes.h"
#include "server/storage/disk.h"

namespace mendfs {

// A Table, or one of the store's own tables.
using TableId = uint8_t;
inline constexpr TableId kBlobTable = static_cast<TableId>(Table::kBlobs);  // Blob key -> BlobLocation.
inline constexpr TableId kSegmentTable = 11;                                // Segment number -> SegmentUsage.
inline constexpr TableId kCheckpointTable = 12;                             // One row, with an empty key.

constexpr bool IsPublicTable(TableId table) {
  return table < kBlobTable || (table > kCheckpointTable && table < kTableIdLimit);
}
// Whether the rows of `table` pass through the overlays, and are counted.
constexpr bool IsRowTable(TableId table) { return table == kBlobTable || IsPublicTable(table); }

inline constexpr size_t kMaxBlobBytes = size_t{1} << 20U;
inline constexpr size_t kStoredChunkBytes = sizeof(uint64_t) + kBlobChunkBytes;

// Log segments have even numbers. Cold segments, which hold the blobs that compaction moved, have odd ones.
inline constexpr SegmentNumber kSegmentNumberStep = 2;
constexpr bool IsLogSegment(SegmentNumber number) { return number % kSegmentNumberStep == 0; }

struct BlobLocation {
  SegmentNumber segment = 0;
  uint32_t offset = 0;
  uint32_t size = 0;  // Without checksums. 0 means no blob.

  bool operator==(const BlobLocation&) const = default;
};

struct BlobChange {
  BlobLocation current;
  BlobLocation previous;
};

struct SegmentExtent {
  SegmentNumber number = 0;
  uint64_t size = 0;
};

enum class RecordType : uint8_t {
  kInsert = 0,
  kReplace = 1,
  kErase = 2,
  kAddToCounter = 3,    // `table` is the counter's index, and `value` an int64_t.
  kChangeBlob = 4,      // `value` is a BlobChange.
  kExtendSegment = 5,   // `value` is a SegmentExtent.
  kDropSegment = 6,     // `value` is a SegmentNumber.
  kSetScrubCursor = 7,  // `value` is a SegmentNumber.
  kAppend = 8,          // Extends a row that has changed since the latest checkpoint, or that it carried.
  kSetRowCount = 9,     // Only in a checkpoint. `value` is a uint64_t.
  kCheckRowCount = 10,  // The same value. Follows an ingestion, whose rows only the index has.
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

// Collects a batch without touching the bytes of its blobs.
class Batch {
 public:
  explicit Batch(LogCursor cursor) : cursor_(cursor) {}

  void AddRecord(const LogRecord& record) { AppendRecord(record, records_); }
  BlobLocation AddBlob(std::string_view key, BlobBytes bytes);
  void EndSegment() { ends_segment_ = true; }
  void ReserveRecordBytes(size_t size) { records_.reserve(size); }

  bool IsEmpty() const { return records_.empty(); }
  const LogCursor& GetCursor() const { return cursor_; }
  // Without checksums.
  BatchHeader GetHeader() const;
  const BlobBytes* FindBlob(const BlobLocation& location) const;

  // Returns the bytes of the batch, which `buffer` holds.
  std::string_view Encode(uint64_t store_id, AlignedBuffer& buffer) const;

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

constexpr uint64_t GetStoredBlobSize(uint64_t size) {
  return size + (size + kBlobChunkBytes - 1) / kBlobChunkBytes * sizeof(uint64_t);
}

// The bytes that a blob and its record take in a segment.
uint64_t GetBlobFootprint(std::string_view key, uint32_t size);

// Verifies consecutive stored chunks and copies their data to `output`, which may be stored.data(), or null.
// Appends their checksums to `checksums` unless that is null. Returns the data size. Fails with EUCLEAN.
Result<size_t> DecodeBlobChunks(std::string_view key, uint64_t first_chunk, std::string_view stored,
                                char* output, ChunkChecksums* checksums = nullptr);

}  // namespace mendfs
