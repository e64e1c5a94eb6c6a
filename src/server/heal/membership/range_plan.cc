#include "server/heal/membership/range_plan.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/packed_rows.h"
#include "server/replica/record_store.h"

namespace mendfs {
namespace {

Result<std::vector<RowView>> UnpackRange(const Key& begin, const ReadRangeReply& reply) {
  ASSIGN_OR_RETURN(std::vector<RowView> rows, UnpackRows(reply.packed_records));
  if (std::ranges::adjacent_find(rows, std::greater_equal(), &RowView::key) != rows.end() ||
      (!rows.empty() && rows.front().key < begin))
    return MakeError(EBADMSG, "the rows of a range are out of order");
  return rows;
}

// Removes and returns the first rows, up to `end`.
std::span<const RowView> TakeRows(std::span<const RowView>& rows, std::string_view end) {
  const std::span<const RowView> taken(rows.begin(), std::ranges::lower_bound(rows, end, {}, &RowView::key));
  rows = rows.subspan(taken.size());
  return taken;
}

std::optional<Version> DecodeVersion(std::string_view row_value) {
  const Result<Version> version = Decode<Version>(row_value);
  return version ? std::optional(*version) : std::nullopt;
}

class Planner {
 public:
  explicit Planner(const std::shared_ptr<RangePage>& page) : page_(*page) {
    for (const Table table : kRecordTables) plan_.runs.push_back({.table = table, .owner = page});
  }

  Result<RangePlan> Run(const Key& begin) {
    ASSIGN_OR_RETURN(const std::vector<RowView> first_rows, UnpackRange(begin, page_.first));
    std::vector<RowView> second_rows;
    if (page_.second) {
      ASSIGN_OR_RETURN(second_rows, UnpackRange(begin, *page_.second));
    }
    std::span<const RowView> first(first_rows);
    std::span<const RowView> second(second_rows);
    for (size_t index = 0; index < page_.first.chunks.size(); ++index) {
      const RangeChunk& chunk = page_.first.chunks[index];
      const Key& end = std::min(chunk.end, page_.GetEnd());
      if (!page_.second || (index < page_.second->chunks.size() && page_.second->chunks[index] == chunk)) {
        for (const RowView& row : TakeRows(first, end)) AddKey(row, Agreement::kAgreed);
      } else {
        CompareRows(TakeRows(first, end), TakeRows(second, end));
      }
    }
    AddShardChanges(page_.first);
    if (page_.second) AddShardChanges(*page_.second);
    std::erase_if(plan_.runs, [](const RowRun& run) { return run.rows.empty(); });
    return std::move(plan_);
  }

 private:
  enum class Agreement : uint8_t { kAgreed, kOtherVersion, kOtherLacksKey };

  void CompareRows(std::span<const RowView> first, std::span<const RowView> second) {
    while (!first.empty() || !second.empty()) {
      if (first.empty() || (!second.empty() && second.front().key < first.front().key))
        std::swap(first, second);
      const RowView& row = first.front();
      first = first.subspan(1);
      if (second.empty() || second.front().key != row.key) {
        AddKey(row, Agreement::kOtherLacksKey);
        continue;
      }
      const bool is_agreed = DecodeVersion(row.value) == DecodeVersion(second.front().value);
      second = second.subspan(1);
      AddKey(row, is_agreed ? Agreement::kAgreed : Agreement::kOtherVersion);
    }
  }

  void AddKey(const RowView& row, Agreement agreement) {
    if (GetSlot(row.key) >= kSlotCount || (GetKind(row.key) == KeyKind::kSlotGate && !page_.copies_gates) ||
        std::ranges::binary_search(page_.lost_keys, row.key, std::less(), &LostKey::key))
      return;
    ++plan_.key_count;
    Result<Record> record = Decode<Record>(row.value);
    const bool is_valid = record && record->version.HasRecord() && record->version.ballot.clock <= kMaxClock;
    Result<Value> value = is_valid ? Decode<Value>(record->value) : MakeError(EBADMSG);
    // One source may have dropped a tombstone that the other still holds. No record then says as much as the
    // tombstone, because it stands for any history up to the horizon.
    if (value && agreement == Agreement::kOtherLacksKey && value->IsTombstone() &&
        std::max(record->version.ballot.clock, value->GetMaxClock()) <= page_.horizon) {
      ++plan_.skipped_tombstone_count;
    } else if (!value || agreement != Agreement::kAgreed) {
      plan_.disputed_keys.emplace_back(row.key);
    } else {
      AddChosenRecord(row, std::move(*record), std::move(*value));
    }
  }

  void AddChosenRecord(const RowView& row, Record record, Value value) {
    const auto local_row = std::ranges::lower_bound(page_.local_rows, row.key, std::less(), &Row::key);
    const bool has_local_row = local_row != page_.local_rows.end() && local_row->key == row.key;
    if (has_local_row && DecodeVersion(local_row->value) >= record.version) return;
    const ValueTraits traits = GetTraits(value);
    const KeyKind kind = GetKind(row.key);
    // Whatever follows from an ingested record is stored before it, and so must be harmless without it.
    if (has_local_row || traits.is_unsettled || traits.has_locks || kind == KeyKind::kGuard ||
        kind == KeyKind::kSlotGate) {
      plan_.records.push_back({Key(row.key), std::move(record), std::move(value)});
      return;
    }
    plan_.runs[IsArchivable(row.key, traits) ? 1 : 0].rows.emplace_back(row.key, row.value);
    plan_.max_clock = std::max(plan_.max_clock, record.version.ballot.clock);
    if (traits.is_tombstone) plan_.tombstones.push_back({Key(row.key), record.version});
    if (kind == KeyKind::kInode && traits.has_blobs) {
      ++plan_.files.file_count;
      plan_.files.file_bytes += traits.file_bytes;
    } else if (kind == KeyKind::kEntry && (traits.entry_clock > 0 || traits.entry_time > 0)) {
      plan_.shard_changes[GetGuardKey(row.key)].Add(traits.GetNameChange(row.key));
    }
  }

  void AddShardChanges(const ReadRangeReply& reply) {
    for (const ShardChanges& shard : reply.shards) {
      if (shard.key < page_.GetEnd()) plan_.shard_changes[shard.key].Merge(shard.changes);
    }
  }

  const RangePage& page_;
  RangePlan plan_;
};

}  // namespace

Result<RangePlan> PlanRange(const Key& begin, const std::shared_ptr<RangePage>& page) {
  Result<RangePlan> plan = Planner(page).Run(begin);
  page->local_rows = {};
  return plan;
}

}  // namespace mendfs
