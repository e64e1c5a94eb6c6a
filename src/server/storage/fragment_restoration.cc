#include "server/storage/fragment_restoration.h"

#include <algorithm>

#include "server/storage/batch_parity.h"
#include "server/storage/damage.h"

namespace mendfs {
namespace {

// The stored chunks of a fragment, with their checksums.
class FragmentCopy {
 public:
  FragmentCopy(const StoredFragment& fragment, std::string_view stored)
      : fragment_(fragment), stored_(stored) {}

  // Replaces the part of the fragment that overlaps `bytes`, which start at `offset` of the segment.
  void Overwrite(uint64_t offset, std::string_view bytes) {
    const uint64_t begin = std::max<uint64_t>(offset, fragment_.location.offset);
    const uint64_t end = std::min(offset + bytes.size(), fragment_.location.offset + stored_.size());
    if (begin < end) bytes.copy(&stored_[begin - fragment_.location.offset], end - begin, begin - offset);
  }

  Result<BlobBytes> Decode() const { return DecodeFragment(fragment_, stored_); }

 private:
  const StoredFragment& fragment_;
  std::string stored_;
};

// Returns the last intact header at or before `offset`, or 0.
Result<uint64_t> FindBatchStartBefore(SegmentReader& reader, uint64_t offset) {
  for (uint64_t end = RoundDownToBlock(offset) + kBlockBytes; end > 0;) {
    const uint64_t begin = end - std::min(end, reader.GetWindowBytes());
    ASSIGN_OR_RETURN(const std::optional<uint64_t> start, reader.FindLastBatch(begin, end));
    if (start) return *start;
    end = begin;
  }
  return 0;
}

Result<BlobBytes> RestoreFromParitySector(SegmentReader& reader, uint64_t store_id,
                                          const StoredFragment& fragment, FragmentCopy copy) {
  // The damaged sector may also hold the header of the batch.
  ASSIGN_OR_RETURN(uint64_t start, FindBatchStartBefore(reader, fragment.location.offset));
  std::optional<BatchHeader> header;
  for (;; start += header->GetBatchSize()) {
    ASSIGN_OR_RETURN(header, RestoreBatchHeader(reader, store_id, start));
    if (!header) return MakeError(EUCLEAN, "the batch at offset {} has no header", start);
    if (start + header->GetBatchSize() > fragment.location.offset) break;
  }
  ASSIGN_OR_RETURN(const std::string_view batch, reader.ReadBytes(start, header->GetBatchSize()));
  const uint64_t fragment_offset = fragment.location.offset - start;
  const uint64_t fragment_end = fragment_offset + fragment.GetStoredSize();
  if (header->has_parity == 0 || batch.size() < header->GetBatchSize() || fragment_end > batch.size())
    return MakeError(EUCLEAN, "the batch at offset {} has no parity sector", start);
  const std::vector<ChunkRange> chunks = ListDamagedChunks(fragment, batch.substr(fragment_offset));
  const ChunkRange chunk = chunks.empty() ? ChunkRange() : chunks.front();
  Sector difference{};
  AddToParity(batch, difference);
  const uint64_t chunk_offset = fragment_offset + chunk.offset;
  for (uint64_t begin = chunk_offset - chunk_offset % kSectorBytes; begin < chunk_offset + chunk.size;
       begin += kSectorBytes) {
    Sector sector = difference;
    AddToParity(batch.substr(begin, kSectorBytes), sector);
    copy.Overwrite(start + begin, AsBytes(sector));
    if (Result<BlobBytes> bytes = copy.Decode()) return bytes;
    copy.Overwrite(start + begin, batch.substr(begin, kSectorBytes));
  }
  return MakeError(EUCLEAN, "several sectors of the batch at offset {} are damaged", start);
}

Result<BlobBytes> RestoreFromBlockParity(Volume& volume, SegmentReader& reader, uint64_t store_id,
                                         const StoredFragment& fragment, FragmentCopy copy) {
  for (const ParityGroup& group : DecodeParityGroups(volume.ReadLogParity().value_or(""), store_id)) {
    // A group consists of whole batches.
    if (group.file_id != fragment.location.segment || fragment.location.offset - group.offset >= group.size)
      continue;
    ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadBytes(group.offset, group.size));
    if (const std::optional<RestoredBlock> block = group.RestoreBlock(bytes))
      copy.Overwrite(block->offset, block->bytes);
  }
  return copy.Decode();
}

}  // namespace

Result<BlobBytes> RestoreFragment(Volume& volume, const Superblock& superblock,
                                  const StoredFragment& fragment) {
  SegmentReader reader(volume, superblock, fragment.location.segment);
  ASSIGN_OR_RETURN(const std::string_view stored, reader.ReadStoredChunks(fragment));
  const FragmentCopy copy(fragment, stored);
  // The damage may have been only in the page cache.
  Result<BlobBytes> bytes = copy.Decode();
  if (!bytes) bytes = RestoreFromParitySector(reader, superblock.store_id, fragment, copy);
  if (HasErrorCode(bytes, EUCLEAN) && IsLogSegment(fragment.location.segment))
    bytes = RestoreFromBlockParity(volume, reader, superblock.store_id, fragment, copy);
  return bytes;
}

Result<std::vector<BlobBytes>> ReadIntactChunks(
    const StoredFragment& fragment, absl::FunctionRef<Result<BlobBytes>(const StoredFragment&)> read_chunk) {
  std::vector<BlobBytes> runs;
  std::vector<BlobBytes> chunks;
  const auto end_run = [&] {
    if (!chunks.empty()) runs.push_back(BlobBytes::Join(std::exchange(chunks, {})));
  };
  for (StoredFragment chunk = fragment; chunk.blob_offset < fragment.GetBlobEnd();) {
    chunk.location.size = std::min<uint32_t>(kBlobChunkBytes - chunk.blob_offset % kBlobChunkBytes,
                                             fragment.GetBlobEnd() - chunk.blob_offset);
    if (Result<BlobBytes> bytes = read_chunk(chunk)) {
      chunks.push_back(std::move(*bytes));
    } else if (IsDamage(bytes.error())) {
      end_run();
    } else {
      return tl::unexpected(bytes.error());
    }
    chunk.location.offset = chunk.GetStoredEnd();
    chunk.blob_offset = chunk.GetBlobEnd();
  }
  end_run();
  return runs;
}

}  // namespace mendfs
