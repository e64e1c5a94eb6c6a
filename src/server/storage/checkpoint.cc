#include "server/storage/checkpoint.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <limits>

namespace mendfs {
namespace {

constexpr TableId kHeaderTableCount = 11;
constexpr uint8_t kHeaderCounterCount = 8;

// Its layout never changes. Records follow: the other totals that are not 0, and the carried overlay entries.
struct CheckpointHeader {
  LogCursor cursor;
  std::array<uint64_t, kHeaderTableCount> row_counts{};
  std::array<int64_t, kHeaderCounterCount> counters{};
  uint64_t blob_bytes = 0;
  SegmentNumber scrub_cursor = 0;
};

std::string EncodeTotals(const LogCursor& cursor, const StoreTotals& totals) {
  CheckpointHeader header{
      .cursor = cursor, .blob_bytes = totals.blob_bytes, .scrub_cursor = totals.scrub_cursor};
  std::copy_n(totals.row_counts.begin(), kHeaderTableCount, header.row_counts.begin());
  std::copy_n(totals.counters.begin(), kHeaderCounterCount, header.counters.begin());
  std::string row(AsBytes(header));
  for (TableId table = kHeaderTableCount; table < kTableIdLimit; ++table) {
    if (const uint64_t count = totals.row_counts[table]; count != 0)
      AppendRecord({RecordType::kSetRowCount, table, {}, AsBytes(count)}, row);
  }
  for (uint8_t index = kHeaderCounterCount; index < kCounterIdLimit; ++index) {
    if (const int64_t sum = totals.counters[index]; sum != 0)
      AppendRecord({RecordType::kAddToCounter, index, {}, AsBytes(sum)}, row);
  }
  return row;
}

// Before disk format 3, a row ends after the live bytes.
SegmentUsage DecodeSegmentUsage(std::string row) {
  row.resize(sizeof(SegmentUsage));
  return FromBytes<SegmentUsage>(row);
}

// Appends the entries of `overlay` to `row`. Returns a sorted copy without the space of its erased entries.
std::shared_ptr<Overlay> CarryOverlay(TableId table, const Overlay& overlay, std::string& row) {
  auto copy = std::make_shared<Overlay>();
  overlay.VisitEntries([&](const Overlay::Entry& entry) {
    AppendRecord({entry.GetRecordType(), table, entry.GetKey(), entry.GetValue()}, row);
    copy->Apply(entry.GetRecordType(), entry.GetKey(), entry.GetValue());
  });
  copy->SortRows(SIZE_MAX);
  return copy;
}

void AppendSortedChanges(TableId table, const Overlay& overlay, std::vector<IndexChange>& changes) {
  // Three words reach into the names, so that the sort seldom loads an entry.
  std::vector<Overlay::SortKey<3>> keys;
  keys.reserve(overlay.GetEntryCount());
  overlay.VisitEntries([&](const Overlay::Entry& entry) { keys.emplace_back(entry.GetKey(), &entry); });
  std::ranges::sort(keys, std::less());
  for (const auto& key : keys) {
    changes.push_back({static_cast<char>(table), key.key});
    if (!key.entry->is_erased) changes.back().value = key.entry->GetValue();
  }
}

// An ingested row replaces the erasure of an earlier one.
std::vector<IndexChange> MergeRuns(std::span<const IndexChange> changes, std::span<const RowRun> runs) {
  size_t row_count = changes.size();
  for (const RowRun& run : runs) row_count += run.rows.size();
  std::vector<IndexChange> merged;
  merged.reserve(row_count);
  auto change = changes.begin();
  for (const RowRun& run : runs) {
    const auto table = static_cast<char>(run.table);
    for (const auto& [key, value] : run.rows) {
      for (; change != changes.end() && std::tie(change->table, change->key) <= std::tie(table, key);
           ++change) {
        const bool is_replaced = change->table == table && change->key == key;
        MENDFS_CHECK(!is_replaced || !change->value);
        if (!is_replaced) merged.push_back(*change);
      }
      merged.push_back({table, key, value});
    }
  }
  merged.insert(merged.end(), change, changes.end());
  return merged;
}

}  // namespace

Checkpoint::Checkpoint(StoreState& state, const LogCursor& cursor, size_t carry_bytes,
                       std::vector<RowRun> runs)
    : runs_(std::move(runs)) {
  std::ranges::sort(runs_, {},
                    [](const RowRun& run) { return std::pair(run.table, run.rows.front().first); });
  for (const RowRun& run : runs_) state.totals.row_counts[static_cast<TableId>(run.table)] += run.rows.size();
  checkpoint_row_ = EncodeTotals(cursor, state.totals);
  for (TableId table = 0; table < kTableIdLimit; ++table) {
    if (!IsRowTable(table)) continue;
    TableLayers& layers = state.tables[table];
    overlays_[table] = layers.frozen = std::exchange(layers.active, std::make_shared<Overlay>());
    is_carried_[table] = IsWorkTable(table) && layers.frozen->GetPayloadBytes() <= carry_bytes;
  }
  const auto& segments = state.segments.GetSegments();
  for (const SegmentNumber number : state.segments.TakeChanged()) {
    segment_rows_.emplace_back(AsBytes(boost::endian::native_to_big(number)), std::nullopt);
    if (segments.contains(number)) segment_rows_.back().second = segments.at(number);
  }
}

Result<> Checkpoint::Commit(Index& index) {
  std::string row = checkpoint_row_;
  for (TableId table = 0; table < kTableIdLimit; ++table) {
    if (is_carried_[table]) carried_overlays_[table] = CarryOverlay(table, *overlays_[table], row);
  }
  std::vector<IndexChange> changes;
  for (TableId table = 0; table < kTableIdLimit; ++table) {
    if (table == kSegmentTable) {
      for (const auto& [key, usage] : segment_rows_) {
        changes.push_back({kSegmentTable, key});
        if (usage) changes.back().value = AsBytes(*usage);
      }
    } else if (table == kCheckpointTable) {
      changes.push_back({kCheckpointTable, {}, row});
    } else if (overlays_[table] && !is_carried_[table]) {
      AppendSortedChanges(table, *overlays_[table], changes);
    }
  }
  return index.Commit(runs_.empty() ? std::move(changes) : MergeRuns(changes, runs_));
}

void Checkpoint::RestoreCarriedOverlays(StoreState& state) {
  for (TableId table = 0; table < kTableIdLimit; ++table) {
    if (!is_carried_[table]) continue;
    TableLayers& layers = state.tables[table];
    Overlay& carried = *carried_overlays_[table];
    layers.active->VisitEntries([&](const Overlay::Entry& entry) {
      carried.Apply(entry.GetRecordType(), entry.GetKey(), entry.GetValue());
    });
    layers = {.active = std::move(carried_overlays_[table])};
  }
}

Result<LogCursor> LoadCheckpoint(Index& index, StoreState& state) {
  ASSIGN_OR_RETURN(const std::optional<std::string> row, index.Get(kCheckpointTable, {}));
  if (!row || row->size() < sizeof(CheckpointHeader))
    return MakeError(EUCLEAN, "the index has no checkpoint");
  const auto header = FromBytes<CheckpointHeader>(*row);
  state.totals = {.blob_bytes = header.blob_bytes, .scrub_cursor = header.scrub_cursor};
  std::ranges::copy(header.row_counts, state.totals.row_counts.begin());
  std::ranges::copy(header.counters, state.totals.counters.begin());
  ASSIGN_OR_RETURN(std::vector<LogRecord> carried,
                   ParseRecords(std::string_view(*row).substr(sizeof(header))));
  // The entries were written in the order of a hash table, on which nothing may depend.
  std::ranges::sort(carried, {}, &LogRecord::key);
  for (const LogRecord& record : carried) {
    if (record.type == RecordType::kSetRowCount || record.type == RecordType::kAddToCounter) {
      state.Apply(record);
    } else {
      state.tables[record.table].active->Apply(record.type, record.key, record.value);
    }
  }
  return header.cursor;
}

Result<> LoadSegments(Index& index, SegmentTable& segments) {
  ASSIGN_OR_RETURN(const IndexPage page,
                   index.Scan(kSegmentTable, {}, std::numeric_limits<size_t>::max(), ScanMode::kUncached));
  for (const Row& row : page.rows) {
    segments.Load(boost::endian::big_to_native(FromBytes<SegmentNumber>(row.key)),
                  DecodeSegmentUsage(row.value));
  }
  return {};
}

Result<> LoadReadableSegments(Index& index, std::span<const SegmentNumber> numbers, SegmentTable& segments) {
  for (const SegmentNumber number : numbers) {
    const auto row = index.Get(kSegmentTable, AsBytes(boost::endian::native_to_big(number)));
    if (HasErrorCode(row, EUCLEAN)) continue;
    RETURN_IF_ERROR(row);
    if (const std::optional<std::string>& value = *row) segments.Load(number, DecodeSegmentUsage(*value));
  }
  return {};
}

}  // namespace mendfs
