#include "server/storage/store_state.h"

namespace mendfs {
namespace {

bool ApplyRowChange(StoreState& state, const LogRecord& record) {
  if (record.type == RecordType::kInsert) ++state.totals.row_counts[record.table];
  if (record.type == RecordType::kErase) --state.totals.row_counts[record.table];
  return state.tables[record.table].active->Apply(record.type, record.key, record.value);
}

void CountFragment(StoreState& state, std::string_view key, const Fragment& fragment, int64_t sign) {
  if (fragment.IsGap()) return;
  state.totals.blob_bytes += sign * fragment.location.size;
  state.segments.CountFragment(key, fragment, sign);
}

bool ApplyBlobRecord(StoreState& state, const LogRecord& record) {
  const std::string_view key = record.key;
  const auto [fragment, previous] = BlobChange::Parse(record).value_or(BlobChange());
  if (fragment.location.size == 0) {
    for (const Fragment& erased : previous.ListFragments()) CountFragment(state, key, erased, -1);
    return ApplyRowChange(state, {RecordType::kErase, kBlobTable, key});
  }
  for (const Fragment& replaced : previous.ListFragments(fragment.blob_offset, fragment.GetBlobEnd()))
    CountFragment(state, key, replaced, -1);
  CountFragment(state, key, fragment, 1);
  if (record.type == RecordType::kAppendFragment)
    return ApplyRowChange(state, {RecordType::kAppend, kBlobTable, key, AsBytes(fragment.location)});
  const RecordType type = previous.GetSize() == 0 ? RecordType::kInsert : RecordType::kReplace;
  return ApplyRowChange(state, {type, kBlobTable, key, previous.ReplaceFragments(fragment).GetRow()});
}

}  // namespace

void SegmentTable::Extend(SegmentNumber number, uint64_t size) {
  total_bytes_ += size - std::exchange(segments_[number].size, size);
  changed_.insert(number);
}

void SegmentTable::CountFragment(std::string_view key, const Fragment& fragment, int64_t sign) {
  SegmentUsage& usage = segments_[fragment.location.segment];
  const uint64_t byte_change = sign * GetFootprint(key, fragment);
  usage.live_bytes += byte_change;
  live_bytes_ += byte_change;
  if (fragment.blob_offset != 0) usage.appended_count += sign;
  changed_.insert(fragment.location.segment);
}

void SegmentTable::Drop(SegmentNumber number) {
  Extend(number, 0);
  segments_.erase(number);
}

void SegmentTable::Load(SegmentNumber number, SegmentUsage usage) {
  segments_.emplace(number, usage);
  total_bytes_ += usage.size;
  live_bytes_ += usage.live_bytes;
}

bool StoreState::Apply(const LogRecord& record) {
  switch (record.type) {
    case RecordType::kInsert:
    case RecordType::kReplace:
    case RecordType::kErase:
    case RecordType::kAppend:
      return ApplyRowChange(*this, record);
    case RecordType::kChangeBlob:
    case RecordType::kAppendFragment:
    case RecordType::kChangeFragments:
      return ApplyBlobRecord(*this, record);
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
