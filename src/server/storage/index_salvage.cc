#include "server/storage/index_salvage.h"

#include <algorithm>
#include <limits>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/storage/checkpoint.h"
#include "server/storage/recovery.h"

namespace mendfs {
namespace {

constexpr size_t kPageRowCount = 4096;
constexpr size_t kCommitBytes = size_t{64} << 20U;
// Bounds the search for the end of a damaged range. A disk takes seconds for each failed read.
constexpr int kMaxFailedProbeCount = 64;
constexpr size_t kMaxProbeKeyBytes = 64;
// A rebuild is cheaper than the repair of more.
constexpr uint64_t kMaxLostRecordCount = 65536;

constexpr auto kMetadataTable = static_cast<TableId>(Table::kMetadata);
constexpr auto kRecordTable = static_cast<TableId>(Table::kRecords);
constexpr auto kArchiveTable = static_cast<TableId>(Table::kArchivedTombstones);

// Whether the server can restore lost rows of `table`.
constexpr bool IsRepairable(TableId table) {
  return table <= static_cast<TableId>(Table::kLockedFiles) || table == kBlobTable ||
         table == kArchiveTable || table == static_cast<TableId>(Table::kMissedRecords);
}

// Returns a key above `begin` from which a scan succeeds, or an empty one. Bisects one byte after another.
Result<std::string> FindEndOfDamage(Index& index, TableId table, const std::string& begin) {
  std::string end;
  int failed_count = 0;
  for (std::string prefix; prefix.size() < kMaxProbeKeyBytes && failed_count < kMaxFailedProbeCount;) {
    const bool follows_begin = begin.size() > prefix.size() && begin.starts_with(prefix);
    int failing_byte = follows_begin ? static_cast<uint8_t>(begin[prefix.size()]) : 0;
    for (int readable_byte = std::numeric_limits<uint8_t>::max() + 1; failing_byte + 1 < readable_byte;) {
      const int byte = (failing_byte + readable_byte) / 2;
      const std::string key = prefix + static_cast<char>(byte);
      const Result<IndexPage> page = index.Scan(static_cast<char>(table), {key}, 1, ScanMode::kUncached);
      if (HasErrorCode(page, EUCLEAN)) {
        failing_byte = byte;
        ++failed_count;
        continue;
      }
      RETURN_IF_ERROR(page);
      readable_byte = byte;
      end = key;
    }
    prefix += static_cast<char>(failing_byte);
  }
  return end;
}

// Writes the readable rows to `target`, and then the overlays as a checkpoint with recounted totals.
class IndexCopier {
 public:
  IndexCopier(RecoveredStore& store, Index& target, const SalvageHints& hints)
      : store_(store), target_(target), hints_(hints) {}

  Result<uint64_t> Copy() {
    for (TableId table = 0; table < kTableIdLimit; ++table) {
      if (!IsRowTable(table)) continue;
      GetOverlay(table).VisitEntries([&](const Overlay::Entry& entry) {
        if (!entry.is_erased) CountRow(table, {std::string(entry.GetKey()), std::string(entry.GetValue())});
      });
      RETURN_IF_ERROR(CopyTable(table));
    }
    std::vector<std::string> required_keys = hints_.required_metadata_keys;
    required_keys.emplace_back(kLostRangesKey);
    ASSIGN_OR_RETURN(const bool has_required_rows, LookUpRows(kMetadataTable, required_keys));
    std::ranges::sort(named_record_keys_);
    RETURN_IF_ERROR(LookUpRows(kRecordTable, named_record_keys_));
    ASSIGN_OR_RETURN(const uint64_t lost_count, CountLostRows(has_required_rows));
    StoreState& state = store_.state;
    state.totals.row_counts = row_counts_;
    state.totals.blob_bytes = blob_bytes_;
    for (const auto& [number, usage] : state.segments.GetSegments()) ExtendSegment(number, usage.size);
    state.segments = std::move(segments_);
    RETURN_IF_ERROR(AddLostRangesRow());
    RETURN_IF_ERROR(Checkpoint(state, store_.cursor, 0).Commit(target_));
    return lost_count;
  }

 private:
  Overlay& GetOverlay(TableId table) { return *store_.state.tables[table].active; }

  bool IsInLostRange(TableId table, std::string_view key) const {
    return std::ranges::any_of(
        lost_ranges_, [&](const LostRange& lost) { return lost.table == table && lost.range.Contains(key); });
  }

  void CountRow(TableId table, const Row& row) {
    ++row_counts_[table];
    if (table == kBlobTable) {
      for (const Fragment& fragment : BlobLayout(row.value).ListFragments()) {
        if (fragment.IsGap()) continue;
        segments_.CountFragment(row.key, fragment, 1);
        ExtendSegment(fragment.location.segment, RoundUpToBlock(fragment.GetStoredEnd()));
        blob_bytes_ += fragment.location.size;
      }
    } else if (table > kRecordTable) {
      for (std::string& key : hints_.list_record_keys(static_cast<Table>(table), row)) {
        if (IsInLostRange(kRecordTable, key)) named_record_keys_.push_back(std::move(key));
      }
    }
  }

  // A failed page is read again in smaller ones, until the damage begins at the next row.
  Result<> CopyTable(TableId table) {
    std::string begin;
    for (size_t row_limit = kPageRowCount;;) {
      Result<IndexPage> page =
          store_.index->Scan(static_cast<char>(table), {begin}, row_limit, ScanMode::kUncached);
      if (!HasErrorCode(page, EUCLEAN)) {
        RETURN_IF_ERROR(page);
        if (!page->is_last) begin = GetSuccessorKey(page->rows.back().key);
        RETURN_IF_ERROR(AddRows(table, std::move(page->rows)));
        if (page->is_last) return CommitRows(table);
      } else if (row_limit > 1) {
        row_limit /= 8;
      } else {
        ASSIGN_OR_RETURN(const std::string end, FindEndOfDamage(*store_.index, table, begin));
        lost_ranges_.push_back({table, {std::exchange(begin, end), end}});
        if (end.empty()) return CommitRows(table);
        row_limit = kPageRowCount;
      }
    }
  }

  Result<> AddRows(TableId table, std::vector<Row> rows) {
    for (Row& row : rows) {
      if (store_.state.tables[table].Find(row.key) != nullptr) continue;
      CountRow(table, row);
      uncommitted_bytes_ += sizeof(row) + row.key.size() + row.value.size();
      uncommitted_rows_.push_back(std::move(row));
    }
    return uncommitted_bytes_ < kCommitBytes ? Result<>() : CommitRows(table);
  }

  Result<> CommitRows(TableId table) {
    const std::vector<Row> rows = std::exchange(uncommitted_rows_, {});
    uncommitted_bytes_ = 0;
    std::vector<IndexChange> changes;
    changes.reserve(rows.size());
    for (const Row& row : rows) changes.push_back({static_cast<char>(table), row.key, row.value});
    return changes.empty() ? Result<>() : target_.Commit(changes);
  }

  // Adds the readable ones among these rows of the lost ranges to the overlay. Returns whether each one was
  // readable or absent.
  Result<bool> LookUpRows(TableId table, const std::vector<std::string>& keys) {
    bool is_complete = true;
    for (const std::string& key : keys) {
      if (!IsInLostRange(table, key) || store_.state.tables[table].Find(key) != nullptr) continue;
      const Result<std::optional<std::string>> value = store_.index->Get(static_cast<char>(table), key);
      if (HasErrorCode(value, EUCLEAN)) {
        is_complete = false;
        continue;
      }
      RETURN_IF_ERROR(value);
      if (const std::optional<std::string>& row = *value) {
        GetOverlay(table).Apply(RecordType::kInsert, key, *row);
        ++row_counts_[table];
      }
    }
    return is_complete;
  }

  // A damaged block may have held only obsolete rows of a table, or none.
  Result<uint64_t> CountLostRows(bool has_required_rows) {
    uint64_t total_count = 0;
    for (TableId table = 0; table < kTableIdLimit; ++table) {
      const uint64_t lost_count = store_.state.totals.row_counts[table] - row_counts_[table];
      if (lost_count == 0) {
        std::erase_if(lost_ranges_, [table](const LostRange& lost) { return lost.table == table; });
      } else if (std::ranges::count(lost_ranges_, table, &LostRange::table) == 0 || !IsRepairable(table) ||
                 (table == kMetadataTable && !has_required_rows) ||
                 ((table == kRecordTable || table == kArchiveTable) && lost_count > kMaxLostRecordCount)) {
        return MakeError(EUCLEAN, "only {} of the {} rows of index table {} are readable", row_counts_[table],
                         store_.state.totals.row_counts[table], table);
      }
      total_count += lost_count;
    }
    return total_count;
  }

  void ExtendSegment(SegmentNumber number, uint64_t size) {
    const auto segment = segments_.GetSegments().find(number);
    if (segment == segments_.GetSegments().end() || segment->second.size < size)
      segments_.Extend(number, size);
  }

  // Keeps the ranges of an earlier salvage whose repair was interrupted.
  Result<> AddLostRangesRow() {
    if (lost_ranges_.empty()) return {};
    ASSIGN_OR_RETURN(std::optional<std::string> previous, target_.Get(kMetadataTable, kLostRangesKey));
    if (const Overlay::Entry* entry = store_.state.tables[kMetadataTable].Find(kLostRangesKey))
      previous = entry->is_erased ? std::nullopt : std::optional<std::string>(entry->GetValue());
    if (previous)
      std::ranges::copy(DecodeTrusted<std::vector<LostRange>>(*previous), std::back_inserter(lost_ranges_));
    const std::string value = Encode(lost_ranges_);
    MENDFS_CHECK(store_.state.Apply(
        {previous ? RecordType::kReplace : RecordType::kInsert, kMetadataTable, kLostRangesKey, value}));
    return {};
  }

  RecoveredStore& store_;
  Index& target_;
  const SalvageHints& hints_;
  std::vector<LostRange> lost_ranges_;
  std::vector<std::string> named_record_keys_;  // Those in the lost ranges.
  std::vector<Row> uncommitted_rows_;
  size_t uncommitted_bytes_ = 0;
  std::array<uint64_t, kTableIdLimit> row_counts_{};
  uint64_t blob_bytes_ = 0;
  SegmentTable segments_;
};

}  // namespace

Task<Result<uint64_t>> SalvageIndex(Disk& disk, StoreOptions options, SalvageHints hints) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Volume> volume, co_await disk.OpenVolume());
  auto salvage = [&volume = *volume, options, hints = std::move(hints)]() -> Result<uint64_t> {
    if (volume.RestoreIndexBlocks() > 0) return 0;
    ASSIGN_OR_RETURN(RecoveredStore store, RecoverDamagedStore(volume, options));
    ASSIGN_OR_RETURN(Index* const target, volume.CreateReplacementIndex(options.memory_bytes / 8));
    ASSIGN_OR_RETURN(const uint64_t lost_count, IndexCopier(store, *target, hints).Copy());
    RETURN_IF_ERROR(volume.ReplaceIndex());
    return lost_count;
  };
  co_return co_await volume->RunJob(WorkQueue::kLog, std::move(salvage));
}

}  // namespace mendfs
