#include "server/storage/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <map>

#include "base/test_hooks.h"
#include "server/storage/batch_parity.h"
#include "server/storage/block_writes.h"
#include "server/storage/checkpoint.h"
#include "server/storage/segment_reader.h"

namespace mendfs {
namespace {

constexpr uint64_t kMinSegmentBytes = uint64_t{16} << 10U;
constexpr uint64_t kMaxSegmentBytes = uint64_t{1} << 30U;
// The space reserve is counted in segments, so a small disk needs small segments.
constexpr uint64_t kMinSegmentsPerDisk = 128;

uint64_t GetCacheBytes(const StoreOptions& options) { return options.memory_bytes / 2; }

// The superblock comes last and the second log segment after it, so that an interrupted creation differs
// from a store whose superblock was deleted.
Result<> CreateStore(Volume& volume, const StoreOptions& options, uint64_t store_id, RecoveredStore& store) {
  ASSIGN_OR_RETURN(const std::vector<SegmentNumber> segments, volume.ListSegments());
  if (!segments.empty() && segments.back() != 0) return MakeError(EUCLEAN, "the superblock is missing");
  ASSIGN_OR_RETURN(const DiskSpace space, volume.GetSpace());
  const uint64_t capacity = options.capacity_bytes == 0 ? space.total_bytes : options.capacity_bytes;
  const uint64_t segment_bytes = std::min(options.segment_bytes, capacity / kMinSegmentsPerDisk);
  store.superblock = {store_id,
                      RoundUpToBlock(std::clamp(segment_bytes, kMinSegmentBytes, kMaxSegmentBytes))};
  RETURN_IF_ERROR(volume.OpenSegment(0, store.superblock.segment_bytes));
  ASSIGN_OR_RETURN(store.index, volume.OpenIndex(/*is_new=*/true, GetCacheBytes(options)));
  StoreState empty_state;
  RETURN_IF_ERROR(Checkpoint(empty_state, {}, 0).Commit(*store.index));
  RETURN_IF_ERROR(Watermark::Create(volume, store_id));
  return SaveSuperblock(volume, store.superblock);
}

// Creates no store without `new_store_id`.
Result<> OpenOrCreateStore(Volume& volume, const StoreOptions& options, std::optional<uint64_t> new_store_id,
                           RecoveredStore& store) {
  const Result<Superblock> superblock =
      ReadOrDetectDamage(volume, [&] { return LoadSuperblock(volume, options.adopts_copy); });
  if (HasErrorCode(superblock, ENOENT)) {
    return new_store_id ? CreateStore(volume, options, *new_store_id, store)
                        : MakeError(EUCLEAN, "the superblock is missing");
  }
  ASSIGN_OR_RETURN(store.superblock, superblock);
  const auto open_index = [&] { return volume.OpenIndex(/*is_new=*/false, GetCacheBytes(options)); };
  ASSIGN_OR_RETURN(store.index, ReadOrDetectDamage(volume, open_index));
  // Not before the index has opened, because format 2 permits the truncation of its MANIFEST.
  return ReadDiskFormatVersion(volume) == kDiskFormatVersion ? Result<>()
                                                             : SaveSuperblock(volume, store.superblock);
}

// The log is written over zeros, and sectors are atomic. A torn write therefore damages a range only by
// leaving one of its sectors zero or beyond the end of the file.
Result<bool> MayBeTorn(SegmentReader& reader, uint64_t offset, uint64_t size) {
  for (uint64_t begin = offset - offset % kSectorBytes; begin < offset + size; begin += kSectorBytes) {
    ASSIGN_OR_RETURN(const std::string_view sector, reader.ReadBytes(begin, kSectorBytes));
    if (sector.size() < kSectorBytes || IsAllZeros(sector)) return true;
  }
  return false;
}

size_t CountSetBits(std::string_view bytes) {
  size_t bit_count = 0;
  for (const char byte : bytes) bit_count += std::popcount(static_cast<uint8_t>(byte));
  return bit_count;
}

// Returns false for an intact fragment, and for one whose damage no torn write explains.
Result<bool> HasTornChunk(SegmentReader& reader, const StoredFragment& fragment) {
  ASSIGN_OR_RETURN(const std::string_view stored,
                   reader.ReadBytes(fragment.location.offset, fragment.GetStoredSize()));
  for (const ChunkRange& chunk : ListDamagedChunks(fragment, stored)) {
    ASSIGN_OR_RETURN(const bool may_be_torn,
                     MayBeTorn(reader, fragment.location.offset + chunk.offset, chunk.size));
    if (may_be_torn) return true;
  }
  return false;
}

// A batch is written only after its predecessor was synced. So only the last one can be torn, and a valid
// header proves that everything before it was once intact, as does the watermark. See journal/torn-writes.md.
class LogReplayer {
 public:
  LogReplayer(Volume& volume, RecoveredStore& store, const std::vector<SegmentNumber>& files,
              bool discards_corrupt_tail)
      : volume_(volume), store_(store), files_(files), discards_corrupt_tail_(discards_corrupt_tail) {}

  // Advances the store's state and cursor to the end of the log, and makes that end durable.
  Result<> Replay() {
    ASSIGN_OR_RETURN(const bool is_last_synced, ReadBatches());
    RETURN_IF_ERROR(CheckNoLaterBatch());
    RETURN_IF_ERROR(CheckReachesWatermark());
    if (!is_last_synced && IsAboveExactWatermark()) RETURN_IF_ERROR(RestoreFirstUnusedBlock());
    if (last_ && !is_last_synced && last_->cursor.position > store_.watermark.GetPosition())
      RETURN_IF_ERROR(SyncOrDiscardLastBatch());
    RETURN_IF_ERROR(ApplyLastBatch());
    RETURN_IF_ERROR(store_.watermark.Reopen(store_.cursor.position - 1,
                                            has_restored_sector_ || !discarded_blocks_.empty()));
    RETURN_IF_ERROR(store_.log_parity.ReplaceFile());
    RETURN_IF_ERROR(ZeroDiscardedBlocks());
    // An empty batch proves that the batch before it is not torn.
    Batch seal(store_.cursor);
    ASSIGN_OR_RETURN(const bool needs_next_segment, NeedsNextSegment());
    if (needs_next_segment) {
      // A batch that ends its segment promises that the next segment exists.
      RETURN_IF_ERROR(volume_.OpenSegment(GetNextSegment(), store_.superblock.segment_bytes));
      seal.EndSegment();
    }
    AlignedBuffer buffer;
    const EncodedBatch encoded_seal = seal.Encode(store_.superblock.store_id, buffer);
    ASSIGN_OR_RETURN(store_.current_file, WriteDurably(store_.cursor, encoded_seal.bytes));
    store_.log_parity.AddBatch(encoded_seal.parity);
    store_.state.segments.Extend(store_.cursor.segment,
                                 store_.cursor.offset + seal.GetHeader().GetBatchSize());
    store_.cursor = store_.cursor.GetSuccessor(seal.GetHeader());
    if (needs_next_segment) {
      ASSIGN_OR_RETURN(store_.current_file,
                       volume_.OpenSegment(store_.cursor.segment, store_.superblock.segment_bytes));
    }
    return {};
  }

 private:
  struct UnappliedBatch {
    LogCursor cursor;
    BatchHeader header;
    std::string records;
    ParityGroup parity;
  };

  SegmentReader& GetReader(SegmentNumber number) {
    if (!reader_ || reader_->GetNumber() != number) reader_.emplace(volume_, store_.superblock, number);
    return *reader_;
  }

  // Whether the empty batch at the cursor must end its segment.
  Result<bool> NeedsNextSegment() {
    // As in LogWriter. Restarts would otherwise extend the one segment that no checkpoint can release.
    if (store_.cursor.offset + kBlockBytes >= store_.superblock.segment_bytes) return true;
    // On a disk without free blocks, a batch that did not fit in the allocation of its segment may have
    // stopped the store. The next one would too.
    const uint64_t margin_bytes = GetSegmentMarginBytes(store_.superblock);
    ASSIGN_OR_RETURN(const DiskSpace space, volume_.GetSpace());
    if (space.free_bytes >= 2 * margin_bytes) return false;
    ASSIGN_OR_RETURN(const uint64_t end, volume_.AllocateSegment(store_.cursor.segment, 0, false));
    ASSIGN_OR_RETURN(const uint64_t next_end, volume_.AllocateSegment(GetNextSegment(), 0, false));
    return end <= store_.cursor.offset + margin_bytes && next_end > margin_bytes;
  }

  SegmentNumber GetNextSegment() const { return store_.cursor.segment + kSegmentNumberStep; }

  // Applies all valid batches but the last. Returns whether a valid header follows the last.
  Result<bool> ReadBatches() {
    for (LogCursor& cursor = store_.cursor;; cursor = cursor.GetSuccessor(last_->header)) {
      if (!std::ranges::binary_search(files_, cursor.segment)) {
        if (cursor.offset > 0 || !IsAboveExactWatermark())
          return MakeError(EUCLEAN, "log segment {} is missing", cursor.segment);
        RETURN_IF_ERROR(volume_.OpenSegment(cursor.segment, store_.superblock.segment_bytes));
      }
      RETURN_IF_ERROR(RestoreParityGroup(cursor));
      if (!IsReadable(cursor)) RETURN_IF_ERROR(RestoreBatch(cursor));
      SegmentReader& reader = GetReader(cursor.segment);
      const Result<BatchHeader> header = reader.ReadHeader(cursor.offset);
      if (HasErrorCode(header, EUCLEAN)) {
        if (!IsAboveExactWatermark()) RETURN_IF_ERROR(CheckHeaderIsUnwritten());
        return false;
      }
      RETURN_IF_ERROR(header);
      if (header->position != cursor.position) {
        return MakeError(EUCLEAN, "the log has batch {} instead of {}", header->position, cursor.position);
      }
      const Result<std::string_view> records = reader.ReadRecords(cursor.offset, *header);
      if (HasErrorCode(records, EUCLEAN)) {
        RETURN_IF_ERROR(
            CheckIsTorn(reader, cursor.offset + header->GetRecordsOffset(), header->record_bytes));
        return true;
      }
      RETURN_IF_ERROR(records);
      RETURN_IF_ERROR(ApplyLastBatch());
      last_ = {cursor, *header, std::string(*records), {}};
      ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadBytes(cursor.offset, header->GetBatchSize()));
      last_->parity = ParityGroup::Compute(cursor.segment, cursor.offset, bytes);
    }
  }

  bool IsReadable(const LogCursor& cursor) {
    SegmentReader& reader = GetReader(cursor.segment);
    const Result<BatchHeader> header = reader.ReadHeader(cursor.offset);
    // The parity needs the whole batch, so one read puts it in the window.
    return header && reader.ReadBytes(cursor.offset, header->GetBatchSize()) &&
           reader.ReadRecords(cursor.offset, *header);
  }

  // A batch with one sector of zeros may be torn, or acknowledged and then damaged.
  Result<> RestoreBatch(const LogCursor& cursor) {
    ASSIGN_OR_RETURN(
        const std::optional<RestoredBlock> block,
        RestoreDamagedSector(GetReader(cursor.segment), store_.superblock.store_id, cursor.offset));
    if (!block) return {};
    CountBranch("recovery restores a sector from its parity");
    return WriteRestoredBlock(cursor.segment, *block);
  }

  Result<> RestoreParityGroup(const LogCursor& cursor) {
    ASSIGN_OR_RETURN(const std::optional<RestoredBlock> block,
                     store_.log_parity.RestoreBlock(GetReader(cursor.segment), cursor.offset));
    if (!block) return {};
    spdlog::warn("restoring the block at offset {} of log segment {} from its parity", block->offset,
                 cursor.segment);
    return WriteRestoredBlock(cursor.segment, *block);
  }

  Result<> WriteRestoredBlock(SegmentNumber number, const RestoredBlock& block) {
    has_restored_sector_ = true;
    reader_.reset();
    return WriteRestoredBlockDurably(volume_, store_.superblock, number, block);
  }

  // Fails with EUCLEAN unless a torn write explains the damage to this range of the batch at the cursor.
  Result<> CheckIsTorn(SegmentReader& reader, uint64_t offset, uint64_t size) const {
    ASSIGN_OR_RETURN(const bool may_be_torn, MayBeTorn(reader, offset, size));
    if (may_be_torn || discards_corrupt_tail_) return {};
    return MakeError(EUCLEAN, "batch {} in log segment {} is corrupt, and is not a torn write",
                     store_.cursor.position, store_.cursor.segment);
  }

  Result<> CheckHeaderIsUnwritten() {
    SegmentReader& reader = GetReader(store_.cursor.segment);
    ASSIGN_OR_RETURN(const std::string_view sector, reader.ReadBytes(store_.cursor.offset, kSectorBytes));
    // A bit may have flipped in the zeros after the end of the log.
    if (CountSetBits(sector) <= 1) return {};
    return CheckIsTorn(reader, store_.cursor.offset, sizeof(BatchHeader));
  }

  // Whether a shutdown, or the machine's memory after a crash, proves that the batch at the cursor was never
  // acknowledged.
  bool IsAboveExactWatermark() const {
    const Watermark& watermark = store_.watermark;
    return (watermark.IsFinal() && store_.cursor.position == watermark.GetPosition() + 1) ||
           watermark.IsAboveVolatileWatermark(store_.cursor.position);
  }

  // Precedes Watermark::Reopen, so that the watermark is still final after a crash.
  Result<> RestoreFirstUnusedBlock() {
    if (Result<> checked = CheckHeaderIsUnwritten(); !HasErrorCode(checked, EUCLEAN)) return checked;
    RETURN_IF_ERROR(
        WriteRestoredBlock(store_.cursor.segment, {store_.cursor.offset, std::string(kBlockBytes, '\0')}));
    // The log cannot continue in a sector that stays unreadable on a full disk.
    return CheckHeaderIsUnwritten();
  }

  Result<> CheckReachesWatermark() {
    if (store_.cursor.position > store_.watermark.GetPosition() || discards_corrupt_tail_) return {};
    CountBranch("the watermark reveals a lost batch");
    return MakeError(EUCLEAN, "batch {} in log segment {} is corrupt, and batch {} was durable",
                     store_.cursor.position, store_.cursor.segment, store_.watermark.GetPosition());
  }

  Result<> ApplyLastBatch() {
    if (!last_) return {};
    ASSIGN_OR_RETURN(const std::vector<LogRecord> records, ParseRecords(last_->records));
    for (const LogRecord& record : records) {
      if (!store_.state.Apply(record)) {
        return MakeError(EUCLEAN, "batch {} contradicts the index or the batches before it",
                         last_->cursor.position);
      }
    }
    store_.log_parity.AddBatch(last_->parity);
    store_.state.segments.Extend(last_->cursor.segment, last_->cursor.offset + last_->header.GetBatchSize());
    return {};
  }

  Result<> CheckNoLaterBatch() {
    const LogCursor& cursor = store_.cursor;
    const uint64_t last_block = store_.superblock.segment_bytes - kBlockBytes;
    ASSIGN_OR_RETURN(const auto block, GetReader(cursor.segment).ReadBytes(last_block, kBlockBytes));
    if (block.size() < kBlockBytes) return MakeError(EUCLEAN, "log segment {} is truncated", cursor.segment);
    for (const SegmentNumber number : files_) {
      if (!IsLogSegment(number) || number < cursor.segment) continue;
      RETURN_IF_ERROR(CheckNoBatchFrom(number, number == cursor.segment ? cursor.offset : 0));
    }
    return {};
  }

  Result<> CheckNoBatchFrom(SegmentNumber number, uint64_t offset) {
    for (;; offset += kBlockBytes) {
      ASSIGN_OR_RETURN(const std::string_view block, GetReader(number).ReadBytes(offset, kBlockBytes));
      if (block.empty()) return {};
      if (IsAllZeros(block)) continue;
      discarded_blocks_[number].push_back(offset);
      const auto header = ParseBatchHeader(block, store_.superblock.store_id, number, offset);
      if (header && (number != store_.cursor.segment || offset != store_.cursor.offset)) {
        return MakeError(EUCLEAN, "batch {} in log segment {} is corrupt, and batch {} follows it",
                         store_.cursor.position, store_.cursor.segment, header->position);
      }
    }
  }

  Result<> SyncOrDiscardLastBatch() {
    RETURN_IF_ERROR(RestoreBatch(last_->cursor));
    SegmentReader& reader = GetReader(last_->cursor.segment);
    ASSIGN_OR_RETURN(const std::vector<LogRecord> records, ParseRecords(last_->records));
    std::vector<StoredFragment> fragments;
    CollectFragments(records, fragments);
    for (const StoredFragment& fragment : fragments) {
      if (fragment.location.segment != reader.GetNumber()) continue;
      // Any other damage loses only the blob, when it is next read or scrubbed.
      ASSIGN_OR_RETURN(const bool is_torn, HasTornChunk(reader, fragment));
      if (is_torn) return DiscardLastBatch();
    }
    // After a failed sync, a later sync covers only what is written again.
    const uint64_t size = last_->header.GetBatchSize();
    ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadBytes(last_->cursor.offset, size));
    if (bytes.size() < size) return DiscardLastBatch();
    last_->parity = ParityGroup::Compute(last_->cursor.segment, last_->cursor.offset, bytes);
    ASSIGN_OR_RETURN(const auto file,
                     volume_.OpenSegment(last_->cursor.segment, store_.superblock.segment_bytes));
    RETURN_IF_ERROR(file->Overwrite(last_->cursor.offset, bytes));
    return file->Sync();
  }

  Result<> DiscardLastBatch() {
    CountBranch("recovery discards a batch with a torn blob");
    store_.cursor = last_->cursor;
    for (uint64_t offset = 0; offset < last_->header.GetBatchSize(); offset += kBlockBytes)
      discarded_blocks_[store_.cursor.segment].push_back(store_.cursor.offset + offset);
    last_.reset();
    return {};
  }

  // Restores the zeros that MayBeTorn relies on. An interruption leaves the batch torn.
  Result<> ZeroDiscardedBlocks() {
    for (const auto& [number, offsets] : discarded_blocks_) {
      CountBranch("recovery zeroes a torn batch");
      ASSIGN_OR_RETURN(const auto file, volume_.OpenSegment(number, store_.superblock.segment_bytes));
      std::map<uint64_t, std::string> blocks;
      for (const uint64_t offset : offsets) {
        ASSIGN_OR_RETURN(blocks[offset], GetReader(number).ReadBytes(offset, kBlockBytes));
      }
      for (const uint64_t offset : offsets) RETURN_IF_ERROR(WriteBlock(*file, offset, {}));
      Result<> synced = file->Sync();
      if (synced) continue;
      // The zeros may be only in the cache, where they would hide the blocks from the next recovery.
      for (const auto& [offset, bytes] : blocks) RETURN_IF_ERROR(WriteBlock(*file, offset, bytes));
      return synced;
    }
    return {};
  }

  Result<std::shared_ptr<SegmentFile>> WriteDurably(const LogCursor& cursor, std::string_view bytes) {
    ASSIGN_OR_RETURN(auto file, volume_.OpenSegment(cursor.segment, store_.superblock.segment_bytes));
    RETURN_IF_ERROR(file->Write(cursor.offset, bytes));
    RETURN_IF_ERROR(file->Sync());
    return file;
  }

  Volume& volume_;
  RecoveredStore& store_;
  const std::vector<SegmentNumber>& files_;
  bool discards_corrupt_tail_;
  bool has_restored_sector_ = false;
  std::optional<SegmentReader> reader_;
  std::optional<UnappliedBatch> last_;
  // By segment, the offsets of the blocks after the end of the log that may not be zero.
  std::map<SegmentNumber, std::vector<uint64_t>> discarded_blocks_;
};

// Deletes the files that a crash left behind, and notes the segments that have no file.
Result<> ReconcileSegments(Volume& volume, const std::vector<SegmentNumber>& files, RecoveredStore& store) {
  const auto& segments = store.state.segments.GetSegments();
  for (const SegmentNumber number : files) {
    const bool is_prepared = IsLogSegment(number) && number >= store.cursor.segment;
    if (!is_prepared && !segments.contains(number)) RETURN_IF_ERROR(volume.DeleteSegment(number));
  }
  for (const auto& [number, usage] : segments) {
    if (!std::ranges::binary_search(files, number)) store.missing_segments.insert(number);
  }
  return {};
}

Result<> ReplayLog(Volume& volume, const StoreOptions& options, const std::vector<SegmentNumber>& files,
                   RecoveredStore& store) {
  ASSIGN_OR_RETURN(store.watermark, Watermark::Load(volume, store.superblock.store_id, options));
  store.log_parity = LogParity(volume, store.superblock);
  store.checkpoint_segment = store.cursor.segment;
  Result<> replayed = LogReplayer(volume, store, files, options.discards_corrupt_tail).Replay();
  // The store stays in place until both peers vote, and must still be corrupt after a power cut. That can
  // revert both the watermark and an unsynced batch whose header revealed the damage.
  if (HasErrorCode(replayed, EUCLEAN) && store.watermark.GetPosition() > 0)
    RETURN_IF_ERROR(store.watermark.Save());
  return replayed;
}

}  // namespace

uint64_t GetSegmentMarginBytes(const Superblock& superblock) {
  constexpr uint64_t kMaxMarginBytes = uint64_t{512} << 10U;
  return std::clamp(RoundUpToBlock(superblock.segment_bytes / 16), 2 * kBlockBytes, kMaxMarginBytes);
}

Result<RecoveredStore> RecoverStore(Volume& volume, const StoreOptions& options, uint64_t new_store_id) {
  RecoveredStore store;
  RETURN_IF_ERROR(OpenOrCreateStore(volume, options, new_store_id, store));
  ASSIGN_OR_RETURN(store.cursor, LoadCheckpoint(*store.index, store.state));
  RETURN_IF_ERROR(LoadSegments(*store.index, store.state.segments));
  RETURN_IF_ERROR(store.pinned_rows->LoadResidentTables(*store.index));
  ASSIGN_OR_RETURN(const std::vector<SegmentNumber> files, volume.ListSegments());
  RETURN_IF_ERROR(ReplayLog(volume, options, files, store));
  RETURN_IF_ERROR(ReconcileSegments(volume, files, store));
  ASSIGN_OR_RETURN(store.next_file, volume.OpenSegment(store.cursor.segment + kSegmentNumberStep,
                                                       store.superblock.segment_bytes));
  return store;
}

Result<RecoveredStore> RecoverDamagedStore(Volume& volume, const StoreOptions& options) {
  RecoveredStore store;
  RETURN_IF_ERROR(OpenOrCreateStore(volume, options, std::nullopt, store));
  ASSIGN_OR_RETURN(store.cursor, LoadCheckpoint(*store.index, store.state));
  ASSIGN_OR_RETURN(const std::vector<SegmentNumber> files, volume.ListSegments());
  RETURN_IF_ERROR(LoadReadableSegments(*store.index, files, store.state.segments));
  RETURN_IF_ERROR(ReplayLog(volume, options, files, store));
  return store;
}

}  // namespace mendfs
