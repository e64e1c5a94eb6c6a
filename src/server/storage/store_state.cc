#include "server/storage/store_state.h"

namespace mendfs {
namespace {

bool ApplyRowChange(StoreState& state, const LogRecord& record) {
  if (record.type == RecordType::kInsert) ++state.totals.row_counts[record.table];
  if (record.type == RecordType::kErase) --state.totals.row_counts[record.table];
  return state.tables[record.table].active->Apply(record.type, record.key, record.value);
}

bool ApplyBlobChange(StoreState& state, std::string_view key, const BlobChange& change) {
  const auto& [current, previous] = change;
  state.totals.blob_bytes += uint64_t{current.size} - previous.size;
  if (previous.size != 0)
    state.segments.AddLiveBytes(previous.segment, -GetBlobFootprint(key, previous.size));
  if (current.size == 0) return ApplyRowChange(state, {RecordType::kErase, kBlobTable, key});
  state.segments.AddLiveBytes(current.segment, GetBlobFootprint(key, current.size));
  const RecordType type = previous.size == 0 ? RecordType::kInsert : RecordType::kReplace;
  return ApplyRowChange(state, {type, kBlobTable, key, AsBytes(current)});
}

}  // namespace

void SegmentTable::Extend(SegmentNumber number, uint64_t size) {
  total_bytes_ += size - std::exchange(segments_[number].size, size);
  changed_.insert(number);
}

void SegmentTable::AddLiveBytes(SegmentNumber number, int64_t delta) {
  segments_[number].live_bytes += delta;
  changed_.insert(number);
}

void SegmentTable::Drop(SegmentNumber number) {
  Extend(number, 0);
  segments_.erase(number);
}

void SegmentTable::Load(SegmentNumber number, SegmentUsage usage) {
  segments_.emplace(number, usage);
  total_bytes_ += usage.size;
}

bool StoreState::Apply(const LogRecord& record) {
  switch (record.type) {
    case RecordType::kInsert:
    case RecordType::kReplace:
    case RecordType::kErase:
    case RecordType::kAppend:
      return ApplyRowChange(*this, record);
    case RecordType::kChangeBlob:
      return ApplyBlobChange(*this, record.key, FromBytes<BlobChange>(record.value));
    case RecordType::kAddToCounter:
      // Unsigned addition wraps around.
      totals.counters[record.table] += FromBytes<uint64_t>(record.value);
      break;
    case RecordType::kSetRowCount:
      totals.row_counts[record.table] = FromBytes<uint64_t>(record.value);
      break;
    case RecordType::kCheckRowCount:
      return totals.row_counts[record.table] == FromBytes<uint64_t>(record.value);
    case RecordType::kExtendSegment: {
      const auto extent = FromBytes<SegmentExtent>(record.value);
      segments.Extend(extent.number, extent.size);
      break;
    }
    case RecordType::kDropSegment:
      segments.Drop(FromBytes<SegmentNumber>(record.value));
      break;
    case RecordType::kSetScrubCursor:
      totals.scrub_cursor = FromBytes<SegmentNumber>(record.value);
      break;
  }
  return true;
}

uint64_t StoreState::GetMemoryBytes() const {
  uint64_t bytes = 0;
  for (const TableLayers& layers : tables) bytes += layers.active->GetMemoryBytes();
  return bytes;
}

}  // namespace mendfs
