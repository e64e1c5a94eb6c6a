// Blocking, verified reads of segments.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "server/storage/damage.h"
#include "server/storage/log_format.h"
#include "server/storage/superblock.h"

namespace mendfs {

// Reading over a gap of this size costs a solid-state disk about as much as another read.
inline constexpr uint64_t kMaxReadGapBytes = uint64_t{64} << 10U;

// Reads only the chunks that the range of the blob needs. REQUIRES: it is within the fragment and not empty.
Result<BlobBytes> ReadFragmentRange(Volume& volume, const StoredFragment& fragment, uint32_t offset,
                                    uint32_t length);
// For a fragment that is read only once: a large one bypasses the cache.
Result<BlobBytes> ReadFragmentOnce(Volume& volume, const StoredFragment& fragment);

// Appends the fragments that `records` add.
void CollectFragments(const std::vector<LogRecord>& records, std::vector<StoredFragment>& fragments);

struct ChunkRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Returns the chunks of `stored`, the fragment with its checksums, that are wrong or cut off.
std::vector<ChunkRange> ListDamagedChunks(const StoredFragment& fragment, std::string_view stored);

// Verifies `stored`, the whole fragment with its checksums, and copies the data.
Result<BlobBytes> DecodeFragment(const StoredFragment& fragment, std::string_view stored);

// Reads one segment through a window, bypassing the page cache. A returned view lasts until the next call.
// Damage fails with EUCLEAN.
class SegmentReader {
 public:
  struct FragmentPage {
    std::vector<StoredFragment> fragments;
    uint64_t next_offset = 0;
  };

  SegmentReader(Volume& volume, const Superblock& superblock, SegmentNumber number, AlignedBuffer buffer = {})
      : volume_(volume), superblock_(superblock), number_(number), buffer_(std::move(buffer)) {}

  // For the next reader, which then takes no page faults.
  AlignedBuffer TakeBuffer() {
    window_ = {};
    return std::exchange(buffer_, {});
  }

  SegmentNumber GetNumber() const { return number_; }

  uint64_t GetWindowBytes() const;
  // Makes the window cover at least this range, and reads nothing beyond it.
  Result<> MoveWindow(uint64_t begin, uint64_t end);
  // Reads about `byte_count` more bytes of the batches that start in [begin, end). Returns how many are known
  // to be missing then, which is 0 at the end of the file.
  Result<uint64_t> LoadBatches(uint64_t begin, uint64_t end, uint64_t byte_count);

  // The result is short only at the end of the file.
  Result<std::string_view> ReadBytes(uint64_t offset, uint64_t length);
  Result<BatchHeader> ReadHeader(uint64_t offset);
  Result<std::string_view> ReadRecords(uint64_t offset, const BatchHeader& header);
  // Returns the last batch that starts in [begin, end), which are multiples of the block size.
  Result<std::optional<uint64_t>> FindLastBatch(uint64_t begin, uint64_t end);
  Result<std::string_view> ReadStoredChunks(const Fragment& fragment);
  Result<> VerifyFragment(const StoredFragment& fragment);
  Result<BlobBytes> ReadFragment(const StoredFragment& fragment);
  // Lists the fragments, live or not, of about one window of the batches in [offset, end).
  Result<FragmentPage> ListFragments(uint64_t offset, uint64_t end);

 private:
  uint64_t FindEndOfBatches(uint64_t begin, uint64_t end) const;
  bool IsInWindow(uint64_t offset, uint64_t length) const;

  Volume& volume_;
  Superblock superblock_;
  SegmentNumber number_;
  AlignedBuffer buffer_;
  std::string_view window_;
  uint64_t window_offset_ = 0;
};

}  // namespace mendfs
