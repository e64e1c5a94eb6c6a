#include "server/storage/table_reader.h"

#include <algorithm>
#include <bitset>

#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/storage/checkpoint.h"

namespace mendfs {
namespace {

// Bounds the rows that a scan handles in one turn.
constexpr size_t kStepRowCount = 2048;
// A short scan costs less than the two wake-ups of a job, so this many rows are read on the calling thread.
constexpr size_t kInlineRowCount = 32;

Task<> SortOverlays(Scheduler& scheduler, const TableLayers& layers) {
  // The step grows, so that it overtakes any rate of insertion.
  for (size_t step = kStepRowCount;; step += kStepRowCount / 16) {
    if ((!layers.frozen || layers.frozen->SortRows(step)) && layers.active->SortRows(step)) co_return;
    co_await scheduler.Yield();
  }
}

// Returns the first `row_limit` rows of `range`, given its visible rows of the index.
std::vector<Row> MergeLayers(const TableLayers& layers, const KeyRange& range, std::vector<Row> rows,
                             size_t row_limit) {
  for (const Overlay* overlay : {layers.frozen.get(), layers.active.get()}) {
    if (overlay == nullptr) continue;
    std::vector<Row> upper_rows;
    overlay->VisitRows(range, [&](const Overlay::Entry& entry) {
      if (rows.size() >= row_limit && entry.GetKey() > rows[row_limit - 1].key) return false;
      if (overlay == layers.active.get() || layers.active->Find(HashedKey(entry.GetKey())) == nullptr) {
        upper_rows.push_back({std::string(entry.GetKey()), std::string(entry.GetValue())});
      }
      return upper_rows.size() < row_limit;
    });
    if (upper_rows.empty()) continue;
    std::vector<Row> merged(rows.size() + upper_rows.size());
    std::merge(std::move_iterator(rows.begin()), std::move_iterator(rows.end()),
               std::move_iterator(upper_rows.begin()), std::move_iterator(upper_rows.end()), merged.begin(),
               [](const Row& left, const Row& right) { return left.key < right.key; });
    rows = std::move(merged);
  }
  rows.resize(std::min(rows.size(), row_limit));
  return rows;
}

Result<std::vector<std::optional<std::string>>> ReadRows(Index& index, std::span<const RowKey> rows) {
  std::vector<std::optional<std::string>> values;
  values.reserve(rows.size());
  for (const RowKey& row : rows) {
    ASSIGN_OR_RETURN(values.emplace_back(), index.Get(static_cast<char>(row.table), row.key));
  }
  return values;
}

}  // namespace

TableReader::TableReader(Scheduler& scheduler, Volume& volume, Index& index, FailureLatch& failure,
                         StoreState& state, std::shared_ptr<PinnedRows> pinned_rows)
    : scheduler_(scheduler),
      volume_(volume),
      index_(index),
      failure_(failure),
      state_(state),
      pinned_rows_(std::move(pinned_rows)) {
  tasks_.Spawn(ReleaseTransientPins());
}

bool TableReader::HasRowsBelowActive(TableId table) const {
  return state_.totals.row_counts[table] != state_.tables[table].active->GetRowCount();
}

std::optional<std::string> TableReader::Get(TableId table, std::string_view key) {
  if (const Overlay::Entry* entry = state_.tables[table].Find(key)) return entry->CopyRow();
  if (!HasRowsBelowActive(table) || !index_.MayContain(static_cast<char>(table), key)) return std::nullopt;
  if (const std::optional<std::string>* copy = pinned_rows_->Find(table, key)) return *copy;
  MENDFS_SLOW_CHECK(!are_blocking_reads_forbidden_);
  if (std::optional<std::string> value; index_.TryGet(static_cast<char>(table), key, value)) return value;
  if (are_blocking_reads_forbidden_) ++blocking_read_count_;
  Result<std::optional<std::string>> value = index_.Get(static_cast<char>(table), key);
  return failure_.Check(value) ? std::move(*value) : std::nullopt;
}

bool TableReader::TryLoadRow(TableId table, std::string_view key) {
  if (!HasRowsBelowActive(table) || !index_.MayContain(static_cast<char>(table), key) ||
      pinned_rows_->Find(table, key) != nullptr)
    return true;
  // An erasure removes the entry of a row that the layers below lack, so that absence needs a copy too.
  const Overlay::Entry* entry = state_.tables[table].Find(key);
  if (entry != nullptr && entry->exists_below) return true;
  std::optional<std::string> value;
  if (entry == nullptr && !index_.TryGet(static_cast<char>(table), key, value)) return false;
  if (transient_pins_.IsEmpty()) transient_pin_added_.NotifyOne();
  transient_pins_.Add(table, std::string(key)).Load(std::move(value));
  return true;
}

Task<> TableReader::ReleaseTransientPins() {
  while (true) {
    co_await transient_pin_added_.Wait();
    transient_pins_.Clear();
  }
}

Task<RowPins> TableReader::PinRows(std::vector<RowKey> rows) {
  auto pins = std::make_shared<PinnedRows::PinList>(pinned_rows_);
  std::vector<PinnedRows::Copy*> unloaded_copies;
  std::vector<RowKey> unloaded_rows;
  for (RowKey& row : rows) {
    const auto table = static_cast<TableId>(row.table);
    if (PinnedRows::IsResident(table)) continue;
    PinnedRows::Copy& copy = pins->Add(table, row.key);
    if (copy.is_loaded) continue;
    // An overlay's entry hides the copy until a checkpoint updates it, or leaves only if the index lacks the
    // row.
    if (!HasRowsBelowActive(table) || !index_.MayContain(static_cast<char>(table), row.key) ||
        state_.tables[table].Find(row.key) != nullptr) {
      copy.Load(std::nullopt);
    } else {
      unloaded_copies.push_back(&copy);
      unloaded_rows.push_back(std::move(row));
    }
  }
  // Thousands of clients may ask for one key at once.
  const auto is_being_read = [&](const PinnedRows::Copy* copy) { return running_reads_.contains(copy); };
  const auto is_loaded = [](const PinnedRows::Copy* copy) { return copy->is_loaded; };
  while (!unloaded_copies.empty() && std::ranges::all_of(unloaded_copies, is_being_read))
    co_await running_reads_.at(unloaded_copies.front())->Wait();
  if (std::ranges::all_of(unloaded_copies, is_loaded)) co_return pins;
  CompletionSignal finished(scheduler_);
  const absl::Cleanup end_read = [&] {
    for (const PinnedRows::Copy* copy : unloaded_copies) {
      const auto read = running_reads_.find(copy);
      if (read != running_reads_.end() && read->second == &finished) running_reads_.erase(read);
    }
  };
  if (scheduler_.GetPriority() == TaskPriority::kForeground) {
    for (const PinnedRows::Copy* copy : unloaded_copies) running_reads_.try_emplace(copy, &finished);
  }
  auto read = [&index = index_, rows = std::move(unloaded_rows)] { return ReadRows(index, rows); };
  Result<std::vector<std::optional<std::string>>> values =
      co_await RunRead(WorkQueue::kIndex, std::move(read));
  failure_.Check(values);
  for (size_t index = 0; index < unloaded_copies.size(); ++index) {
    // A checkpoint may have loaded a newer value meanwhile.
    if (!unloaded_copies[index]->is_loaded)
      unloaded_copies[index]->Load(values ? std::move((*values)[index]) : std::nullopt);
  }
  co_return pins;
}

Task<std::optional<IndexGeneration>> TableReader::RunRepairJob(std::function<void(IndexReader)> job) {
  std::bitset<kTableIdLimit> has_rows;
  for (TableId table = 0; table < kTableIdLimit; ++table) has_rows[table] = HasRowsBelowActive(table);
  auto run = [&index = index_, has_rows, generation = index_generation_, job = std::move(job)] {
    std::optional<IndexGeneration> output = generation;
    job([&](Table table, std::string_view key) -> std::optional<std::string> {
      if (!has_rows[static_cast<TableId>(table)]) return std::nullopt;
      Result<std::optional<std::string>> row = index.Get(static_cast<char>(table), key);
      if (!row) output.reset();
      return std::move(row).value_or(std::nullopt);
    });
    return output;
  };
  return volume_.RunJob(WorkQueue::kRepair, std::move(run));
}

Task<std::vector<Row>> TableReader::Scan(TableId table, KeyRange range, size_t row_limit, size_t byte_limit) {
  std::vector<Row> rows;
  size_t byte_count = 0;
  const bool may_be_short = !IsWorkTable(table) && (!range.end.empty() || row_limit <= kInlineRowCount);
  // The pages of a learner's copy would evict the rows that requests use.
  const ScanMode complete_mode = row_limit > kStepRowCount ? ScanMode::kUncached : ScanMode::kComplete;
  ScanMode mode = may_be_short ? ScanMode::kBounded : complete_mode;
  for (size_t min_page_rows = 1;
       rows.size() < row_limit && byte_count <= byte_limit && !failure_.HasFailed();) {
    // These overlays stay valid, and cover the index, even if checkpoints complete during this step.
    TableLayers layers = state_.tables[table];
    const size_t step_limit = std::min(row_limit - rows.size(), kStepRowCount);
    IndexPage page{.is_last = true};
    if (HasRowsBelowActive(table)) {
      page = co_await ScanIndex(table, layers, range, std::max(step_limit, min_page_rows), mode);
      mode = complete_mode;
      min_page_rows = std::min(8 * min_page_rows, kStepRowCount);
      if (page.rows.empty() && !page.is_last) continue;
    } else {
      layers.frozen = nullptr;
    }
    co_await SortOverlays(scheduler_, layers);
    const KeyRange step_range{range.begin, page.is_last ? range.end : GetSuccessorKey(page.rows.back().key)};
    std::erase_if(page.rows, [&layers](const Row& row) { return layers.Find(row.key) != nullptr; });
    std::vector<Row> merged = MergeLayers(layers, step_range, std::move(page.rows), step_limit);
    const bool is_step_full = merged.size() == step_limit;
    for (const Row& row : merged) byte_count += row.value.size();
    rows.insert(rows.end(), std::make_move_iterator(merged.begin()), std::make_move_iterator(merged.end()));
    if (!is_step_full && page.is_last) break;
    range.begin = is_step_full ? GetSuccessorKey(rows.back().key) : step_range.end;
    if (step_limit == kStepRowCount && rows.size() < row_limit) co_await scheduler_.Yield();
  }
  co_return rows;
}

Task<IndexPage> TableReader::ScanIndex(TableId table, const TableLayers& layers, KeyRange range,
                                       size_t row_limit, ScanMode mode) {
  std::string& floor = index_floors_[table];
  const bool starts_at_floor = range.begin <= floor;
  if (starts_at_floor) range.begin = floor;
  if (!range.end.empty() && range.begin >= range.end) co_return IndexPage{.is_last = true};
  const IndexGeneration generation = index_generation_;
  Result<IndexPage> page;
  if (mode == ScanMode::kBounded) {
    page = index_.Scan(static_cast<char>(table), range, std::min(row_limit, kInlineRowCount), mode);
  } else {
    auto scan = [&index = index_, table, range = std::move(range), row_limit, mode] {
      return index.Scan(static_cast<char>(table), range, row_limit, mode);
    };
    page = co_await RunRead(WorkQueue::kIndex, std::move(scan));
  }
  if (!failure_.Check(page)) co_return IndexPage{.is_last = true};
  if (starts_at_floor && generation == index_generation_ && !page->rows.empty()) {
    const auto visible =
        std::ranges::find_if(page->rows, [&](const Row& row) { return !layers.Find(row.key); });
    floor =
        std::max(floor, visible == page->rows.end() ? GetSuccessorKey(page->rows.back().key) : visible->key);
  }
  co_return std::move(*page);
}

void TableReader::ShowIngestedRows(const RowRun& run) {
  pinned_rows_->ApplyIngestion(run);
  index_floors_[static_cast<TableId>(run.table)].clear();
}

void TableReader::DropFrozenOverlays() {
  ++index_generation_;
  for (size_t table = 0; table < kTableIdLimit; ++table) {
    const std::shared_ptr<Overlay> overlay = std::exchange(state_.tables[table].frozen, nullptr);
    if (!overlay) continue;
    pinned_rows_->ApplyCheckpoint(table, *overlay);
    if (overlay->GetRowCount() > 0) index_floors_[table].clear();
  }
}

}  // namespace mendfs
