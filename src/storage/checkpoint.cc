#include "storage/checkpoint.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <limits>

namespace mendfs {
namespace {

// The carried overlay entries follow, as records.
struct CheckpointHeader {
  LogCursor cursor;
  StoreTotals totals;
};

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

}  // namespace

Checkpoint::Checkpoint(StoreState& state, const LogCursor& cursor, size_t carry_bytes)
    : checkpoint_row_(AsBytes(CheckpointHeader{cursor, state.totals})) {
  for (TableId table = 0; table < static_cast<TableId>(kRowTableCount); ++table) {
    TableLayers& layers = state.tables[table];
    std::shared_ptr<Overlay> overlay = std::exchange(layers.active, std::make_shared<Overlay>());
    if (IsWorkTable(table) && overlay->GetPayloadBytes() <= carry_bytes) {
      overlay->VisitEntries([&](const Overlay::Entry& entry) {
        AppendRecord({entry.GetRecordType(), table, entry.GetKey(), entry.GetValue()}, checkpoint_row_);
        layers.active->Apply(entry.GetRecordType(), entry.GetKey(), entry.GetValue());
      });
    } else {
      overlays_[table] = layers.frozen = std::move(overlay);
    }
  }
  const auto& segments = state.segments.GetSegments();
  for (const SegmentNumber number : state.segments.TakeChanged()) {
    segment_rows_.emplace_back(AsBytes(boost::endian::native_to_big(number)), std::nullopt);
    if (segments.contains(number)) segment_rows_.back().second = segments.at(number);
  }
}

Result<> Checkpoint::Commit(Index& index) const {
  std::vector<IndexChange> changes;
  for (TableId table = 0; table < static_cast<TableId>(kRowTableCount); ++table) {
    if (overlays_[table]) AppendSortedChanges(table, *overlays_[table], changes);
  }
  for (const auto& [key, usage] : segment_rows_) {
    changes.push_back({kSegmentTable, key});
    if (usage) changes.back().value = AsBytes(*usage);
  }
  changes.push_back({kCheckpointTable, {}, checkpoint_row_});
  return index.Commit(changes);
}

Result<LogCursor> LoadCheckpoint(Index& index, StoreState& state) {
  ASSIGN_OR_RETURN(const std::optional<std::string> row, index.Get(kCheckpointTable, {}));
  if (!row || row->size() < sizeof(CheckpointHeader))
    return MakeError(EUCLEAN, "the index has no checkpoint");
  const auto header = FromBytes<CheckpointHeader>(*row);
  state.totals = header.totals;
  ASSIGN_OR_RETURN(std::vector<LogRecord> carried,
                   ParseRecords(std::string_view(*row).substr(sizeof(header))));
  // The entries were written in the order of a hash table, on which nothing may depend.
  std::ranges::sort(carried, {}, &LogRecord::key);
  for (const LogRecord& record : carried) {
    state.tables[record.table].active->Apply(record.type, record.key, record.value);
  }
  return header.cursor;
}

Result<> LoadSegments(Index& index, SegmentTable& segments) {
  ASSIGN_OR_RETURN(const IndexPage page,
                   index.Scan(kSegmentTable, {}, std::numeric_limits<size_t>::max(), ScanMode::kUncached));
  for (const Row& row : page.rows) {
    segments.Load(boost::endian::big_to_native(FromBytes<SegmentNumber>(row.key)),
                  FromBytes<SegmentUsage>(row.value));
  }
  return {};
}

Result<> LoadReadableSegments(Index& index, std::span<const SegmentNumber> numbers, SegmentTable& segments) {
  for (const SegmentNumber number : numbers) {
    const auto row = index.Get(kSegmentTable, AsBytes(boost::endian::native_to_big(number)));
    if (HasErrorCode(row, EUCLEAN)) continue;
    RETURN_IF_ERROR(row);
    if (const std::optional<std::string>& value = *row)
      segments.Load(number, FromBytes<SegmentUsage>(*value));
  }
  return {};
}

}  // namespace mendfs
