#include "server/storage/batch_parity.h"

#include <algorithm>

namespace mendfs {
namespace {

// Ends the search for the end of a batch. A blob has a checksum in every 16 KiB.
constexpr size_t kMaxZeroBlockCount = 32;

struct BatchAddress {
  uint64_t store_id = 0;
  SegmentNumber segment = 0;
  uint64_t offset = 0;

  std::optional<BatchHeader> ParseHeader(std::string_view bytes) const {
    return ParseBatchHeader(bytes, store_id, segment, offset);
  }
};

// Relative to the start of the batch.
struct DamagedRange {
  uint64_t offset = 0;
  uint64_t size = 0;
  bool is_blob = false;
};

// Without its first sector, the XOR of a whole batch is that sector. Returns nothing if no size fits.
Result<std::optional<BatchHeader>> FindHeader(SegmentReader& reader, const BatchAddress& address) {
  Sector parity{};
  size_t zero_block_count = 0;
  for (uint64_t size = kBlockBytes; zero_block_count < kMaxZeroBlockCount; size += kBlockBytes) {
    ASSIGN_OR_RETURN(const std::string_view block,
                     reader.ReadBytes(address.offset + size - kBlockBytes, kBlockBytes));
    if (block.size() < kBlockBytes) break;
    if (const auto header = address.ParseHeader(block)) return header;
    zero_block_count = IsAllZeros(block) ? zero_block_count + 1 : 0;
    AddToParity(block.substr(size == kBlockBytes ? kSectorBytes : 0), parity);
    const auto header = address.ParseHeader({parity.data(), parity.size()});
    if (header && header->GetBatchSize() == size) return header;
  }
  return std::nullopt;
}

// Returns the first header, records or blob chunk of `batch` whose checksum is wrong.
std::optional<DamagedRange> FindDamage(std::string_view batch, const BatchAddress& address) {
  const std::optional<BatchHeader> header = address.ParseHeader(batch);
  if (!header) return DamagedRange{0, sizeof(BatchHeader)};
  const std::string_view record_bytes = batch.substr(header->GetRecordsOffset(), header->record_bytes);
  const bool has_records = ComputeChecksum(record_bytes, address.store_id) == header->records_checksum;
  const Result<std::vector<LogRecord>> records =
      has_records ? ParseRecords(record_bytes) : MakeError(EUCLEAN);
  if (!records) return DamagedRange{header->GetRecordsOffset(), header->record_bytes};
  std::vector<StoredFragment> fragments;
  CollectFragments(*records, fragments);
  for (const StoredFragment& fragment : fragments) {
    const uint64_t offset = fragment.location.offset - address.offset;
    if (fragment.location.segment != address.segment || offset >= batch.size()) continue;
    const std::vector<ChunkRange> chunks = ListDamagedChunks(fragment, batch.substr(offset));
    if (!chunks.empty()) return DamagedRange{offset + chunks.front().offset, chunks.front().size, true};
  }
  return std::nullopt;
}

// Returns nothing unless one flipped bit makes the header at the start of `block` valid.
std::optional<RestoredBlock> CorrectHeaderBit(std::string block, const BatchAddress& address) {
  if (block.size() < kBlockBytes) return std::nullopt;
  for (size_t bit_index = 0; bit_index < 8 * sizeof(BatchHeader); ++bit_index) {
    const auto mask = static_cast<char>(1U << (bit_index % 8));
    block[bit_index / 8] ^= mask;
    if (address.ParseHeader(block)) return RestoredBlock{address.offset, std::move(block)};
    block[bit_index / 8] ^= mask;
  }
  return std::nullopt;
}

}  // namespace

Result<std::optional<BatchHeader>> RestoreBatchHeader(SegmentReader& reader, uint64_t store_id,
                                                      uint64_t offset) {
  return FindHeader(reader, {store_id, reader.GetNumber(), offset});
}

Result<std::optional<RestoredBlock>> RestoreDamagedSector(SegmentReader& reader, uint64_t store_id,
                                                          uint64_t offset) {
  const BatchAddress address{store_id, reader.GetNumber(), offset};
  ASSIGN_OR_RETURN(const std::string_view first_block, reader.ReadBytes(offset, kBlockBytes));
  if (auto block = CorrectHeaderBit(std::string(first_block), address)) return block;
  ASSIGN_OR_RETURN(const std::optional<BatchHeader> header, FindHeader(reader, address));
  if (!header || header->has_parity == 0) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string_view stored, reader.ReadBytes(offset, header->GetBatchSize()));
  if (stored.size() < header->GetBatchSize()) return std::nullopt;
  const std::optional<DamagedRange> damage = FindDamage(stored, address);
  if (!damage) return std::nullopt;
  Sector missing{};
  AddToParity(stored, missing);
  std::string batch(stored);
  // Some of the zeros may be content.
  for (uint64_t begin = damage->offset - damage->offset % kSectorBytes; begin < damage->offset + damage->size;
       begin += kSectorBytes) {
    const bool is_zeroed = IsAllZeros(stored.substr(begin, kSectorBytes));
    if (damage->is_blob && !is_zeroed) continue;
    Sector sector = missing;
    AddToParity(stored.substr(begin, kSectorBytes), sector);
    std::ranges::copy(sector, &batch[begin]);
    if (!FindDamage(batch, address)) {
      return RestoredBlock{offset + RoundDownToBlock(begin),
                           batch.substr(RoundDownToBlock(begin), kBlockBytes)};
    }
    stored.copy(&batch[begin], kSectorBytes, begin);
  }
  return std::nullopt;
}

}  // namespace mendfs
