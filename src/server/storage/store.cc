#include "server/storage/store.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "server/storage/blob_reader.h"
#include "server/storage/checkpointer.h"
#include "server/storage/compactor.h"
#include "server/storage/damage_handler.h"
#include "server/storage/repair_reader.h"
#include "server/storage/scrubber.h"
#include "server/storage/space_monitor.h"
#include "server/storage/store_core.h"

namespace mendfs {
namespace {

bool CanAppend(const BlobLayout& layout, const BlobBytes& bytes) {
  if (layout.HasGap()) return bytes.GetOffset() <= layout.GetPrefixSize();
  return bytes.GetEnd() <= layout.GetSize() ||
         (bytes.GetOffset() <= layout.GetSize() && layout.GetFragmentCount() < kMaxBlobFragmentCount);
}

class LogStore final : public Store {
 public:
  LogStore(Scheduler& scheduler, std::unique_ptr<Volume> volume, const StoreOptions& options,
           StoreCallbacks callbacks, RecoveredStore recovered)
      : volume_(std::move(volume)),
        core_(scheduler, *volume_, options, std::move(callbacks), std::move(recovered)) {}

  Task<Result<>> Start() {
    CO_RETURN_IF_ERROR(core_.recovered.watermark.Advance(core_.log.GetDurablePosition()));
    CO_RETURN_IF_ERROR(co_await space_.Start());
    tasks_.Spawn(space_.Run());
    tasks_.Spawn(checkpointer_.Run());
    tasks_.Spawn(RunMaintenance());
    co_return {};
  }

  std::optional<std::string> Get(Table table, std::string_view key) override {
    return core_.tables.Get(static_cast<TableId>(table), key);
  }
  void Insert(Table table, std::string_view key, std::string_view value) override {
    Mutate({RecordType::kInsert, static_cast<TableId>(table), key, value});
  }
  void Replace(Table table, std::string_view key, std::string_view value) override {
    Mutate({RecordType::kReplace, static_cast<TableId>(table), key, value});
  }
  void Erase(Table table, std::string_view key) override {
    Mutate({RecordType::kErase, static_cast<TableId>(table), key});
  }
  void Append(Table table, std::string_view key, std::string_view bytes) override {
    if (GetLayers(table).active->Find(HashedKey(key)) != nullptr) {
      Mutate({RecordType::kAppend, static_cast<TableId>(table), key, bytes});
    } else {
      Replace(table, key, Get(table, key).value_or("").append(bytes));
    }
  }
  Task<> IngestRows(std::vector<RowRun> runs) override { return checkpointer_.IngestRows(std::move(runs)); }
  uint64_t GetRowCount(Table table) const override {
    return core_.state.totals.row_counts[static_cast<TableId>(table)];
  }
  Task<std::vector<Row>> ScanBytes(Table table, KeyRange range, size_t row_limit,
                                   size_t byte_limit) override {
    return core_.tables.Scan(static_cast<TableId>(table), std::move(range), row_limit, byte_limit);
  }

  bool TryLoadRow(Table table, std::string_view key) override {
    return core_.tables.TryLoadRow(static_cast<TableId>(table), key);
  }
  using Store::PinRows;
  Task<RowPins> PinRows(std::vector<RowKey> rows) override { return core_.tables.PinRows(std::move(rows)); }
  void ForbidBlockingReads() override { core_.tables.ForbidBlockingReads(); }

  Task<std::optional<IndexGeneration>> RunRepairJob(std::function<void(IndexReader)> job) override {
    return core_.tables.RunRepairJob(std::move(job));
  }
  IndexGeneration GetIndexGeneration() const override { return core_.tables.GetIndexGeneration(); }
  bool IsIndexCurrent(IndexGeneration generation, std::span<const Table> tables,
                      const HashedKey& key) const override {
    return generation == GetIndexGeneration() &&
           std::ranges::none_of(tables, [&](Table table) { return GetLayers(table).Find(key) != nullptr; });
  }
  void WarmRows(std::span<const Table> tables, std::span<const HashedKey> keys) const override {
    for (const Table table : tables) {
      GetLayers(table).active->PrefetchSlots(keys);
      if (GetLayers(table).frozen) GetLayers(table).frozen->PrefetchSlots(keys);
    }
  }

  void AddToCounter(size_t index, int64_t delta) override {
    MENDFS_CHECK(index < kCounterIdLimit);
    if (delta == 0) return;
    Mutate(
        {.type = RecordType::kAddToCounter, .table = static_cast<TableId>(index), .value = AsBytes(delta)});
  }
  int64_t GetCounter(size_t index) const override { return core_.state.totals.counters.at(index); }

  void PutBlob(std::string_view key, BlobBytes bytes) override {
    MENDFS_CHECK(bytes.GetOffset() == 0);
    BlobLayout previous = core_.FindBlob(key);
    if (previous.GetSize() > bytes.GetSize()) {
      if (IsEnabled(SafetyRule::kBlobsNeverShrink)) {
        if (previous.HasGap()) FillBlob(key, bytes);
        return;
      }
      ChangeBlob(key, {.previous = std::exchange(previous, {})});
    }
    ChangeBlob(key, {core_.log.AppendFragment(key, std::move(bytes)), std::move(previous)});
  }
  bool CanAppendBlob(std::string_view key, const BlobBytes& bytes) override {
    return bytes.GetOffset() == 0 || CanAppend(core_.FindBlob(key), bytes);
  }
  void AppendBlob(std::string_view key, BlobBytes bytes) override {
    if (bytes.GetOffset() == 0) {
      PutBlob(key, std::move(bytes));
      return;
    }
    BlobLayout previous = core_.FindBlob(key);
    if (previous.HasGap()) {
      FillBlob(key, bytes);
      return;
    }
    // After a failure, a present row may have read as absent.
    if (bytes.GetEnd() <= previous.GetSize() || core_.failure.HasFailed()) return;
    MENDFS_CHECK(CanAppend(previous, bytes));
    if (bytes.GetOffset() < previous.GetSize()) bytes = bytes.Slice(previous.GetSize(), UINT32_MAX);
    ChangeBlob(key, {core_.log.AppendFragment(key, std::move(bytes)), std::move(previous)});
  }
  void FillBlob(std::string_view key, const BlobBytes& bytes) override {
    core_.has_new_user_mutation = true;
    core_.FillBlob(key, bytes);
  }
  uint32_t GetBlobSize(std::string_view key) override { return core_.FindBlob(key).GetPrefixSize(); }
  std::vector<BlobInterval> ListBlobRanges(std::string_view key) override {
    std::vector<BlobInterval> ranges;
    for (const Fragment& fragment : core_.FindBlob(key).ListFragments()) {
      if (fragment.IsGap()) continue;
      if (ranges.empty() || ranges.back().end != fragment.blob_offset)
        ranges.push_back({fragment.blob_offset});
      ranges.back().end = fragment.GetBlobEnd();
    }
    return ranges;
  }
  void EraseBlob(std::string_view key) override {
    BlobLayout previous = core_.FindBlob(key);
    if (previous.GetSize() != 0) ChangeBlob(key, {.previous = std::move(previous)});
  }

  Task<Result<BlobBytes>> ReadBlob(std::string key, uint32_t offset, uint32_t length) override {
    return blob_reader_.ReadBlob(std::move(key), offset, length);
  }
  Task<std::vector<std::optional<BlobBytes>>> ReadBlobsForRepair(std::vector<std::string> keys,
                                                                 std::vector<uint32_t> lengths) override {
    return repair_reader_.ReadBlobs(std::move(keys), std::move(lengths));
  }
  RepairReader& GetRepairReader() override { return repair_reader_; }

  Task<std::vector<std::string>> ListBlobs(KeyRange range, size_t key_limit) override {
    std::vector<Row> rows = co_await core_.tables.Scan(kBlobTable, std::move(range), key_limit);
    std::vector<std::string> keys;
    keys.reserve(rows.size());
    for (Row& row : rows) keys.push_back(std::move(row.key));
    co_return keys;
  }

  LogPosition GetPosition() const override { return core_.log.GetPosition(); }
  LogPosition GetDurablePosition() const override {
    return core_.failure.HasFailed() ? 0 : core_.log.GetDurablePosition();
  }
  Task<> WaitUntilDurable(LogPosition position) override { return core_.log.WaitUntilDurable(position); }
  void StartSync() override { core_.log.StartSync(); }
  SyncLatency GetSyncLatency() const override { return core_.log.GetSyncLatency(); }
  Duration GetReadStall() const override { return core_.tables.GetReadStall(); }
  Task<> SealLog() override { return core_.log.SealTail(); }
  LogEvidence GetLogEvidence() const override { return core_.recovered.watermark.GetEvidence(); }
  void SetWitness(size_t replica_index) override { core_.recovered.watermark.SetWitness(replica_index); }
  void DeclareLogComplete() override { core_.failure.Check(core_.recovered.watermark.DeclareLogComplete()); }

  BackgroundBudget& GetBackgroundBudget() override { return core_.budget; }

  SpaceLevel GetSpaceLevel() const override { return space_.GetLevel(); }
  uint8_t GetFreeReservePercent() const override { return space_.GetFreeReservePercent(); }
  LogSpace GetLogSpace() const override { return space_.GetLogSpace(); }
  bool FitsInLogAllocation(uint64_t byte_count) const override {
    return space_.FitsInLogAllocation(byte_count);
  }
  StoreSpace GetSpace() const override { return space_.GetSpace(); }
  StoreStatistics GetStatistics() const override {
    return {.capacity_bytes = space_.GetCapacityBytes(),
            .free_bytes = space_.GetFreeBytes(),
            .blob_count = core_.state.totals.row_counts[kBlobTable],
            .blob_bytes = core_.state.totals.blob_bytes,
            .log_bytes = core_.state.segments.GetTotalBytes(),
            .sync_count = core_.log.GetSyncCount(),
            .scrubbed_bytes = scrubber_.GetScrubbedBytes(),
            .damaged_blob_count = damage_handler_.GetDamagedBlobCount(),
            .damaged_segment_count = compactor_.CountDamagedSegments(),
            .blocking_read_count = core_.tables.GetBlockingReadCount()};
  }

 private:
  Task<> RunMaintenance() {
    co_await core_.scheduler.SwitchPriority(TaskPriority::kCleanup);
    scrubber_.Start();
    co_await compactor_.Run();
  }

  const TableLayers& GetLayers(Table table) const { return core_.state.tables[static_cast<TableId>(table)]; }

  void Mutate(const LogRecord& record) {
    core_.has_new_user_mutation = true;
    core_.Mutate(record);
  }
  void ChangeBlob(std::string_view key, const BlobChange& change) {
    core_.has_new_user_mutation = true;
    core_.ChangeBlob(key, change);
  }

  std::unique_ptr<Volume> volume_;
  StoreCore core_;
  RepairReader repair_reader_{core_, *this};
  SpaceMonitor space_{core_};
  Checkpointer checkpointer_{core_, space_};
  DamageHandler damage_handler_{core_, space_};
  BlobReader blob_reader_{core_, damage_handler_};
  Compactor compactor_{core_, space_, damage_handler_};
  Scrubber scrubber_{core_, space_, damage_handler_};
  TaskScope tasks_;
};

}  // namespace

Task<RowPins> Store::PinRows(Table table, std::vector<std::string> keys) {
  std::vector<RowKey> rows;
  rows.reserve(keys.size());
  for (std::string& key : keys) rows.push_back({table, std::move(key)});
  return PinRows(std::move(rows));
}

Task<Result<std::unique_ptr<Store>>> OpenStore(Scheduler& scheduler, Disk& disk, StoreOptions options,
                                               StoreCallbacks callbacks) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Volume> volume, co_await disk.OpenVolume());
  auto recover = [&volume = *volume, options, store_id = scheduler.DrawRandom()] {
    return RecoverStore(volume, options, store_id);
  };
  CO_ASSIGN_OR_RETURN(RecoveredStore recovered, co_await volume->RunJob(WorkQueue::kLog, std::move(recover)));
  auto store = std::make_unique<LogStore>(scheduler, std::move(volume), options, std::move(callbacks),
                                          std::move(recovered));
  CO_RETURN_IF_ERROR(co_await store->Start());
  co_return std::move(store);
}

Task<Result<>> SetStoreAside(Disk& disk) { return disk.SetVolumeAside(); }

Task<Result<>> DeleteSetAsideStores(Disk& disk) { return disk.DeleteSetAsideVolumes(); }

}  // namespace mendfs
