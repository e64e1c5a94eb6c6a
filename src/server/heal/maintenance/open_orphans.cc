#include "server/heal/maintenance/open_orphans.h"

#include "base/test_hooks.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

// In Table::kMetadata. The file id follows.
constexpr std::string_view kRowPrefix = "parked/";
constexpr size_t kRestoreBatchSize = 256;

std::string MakeRowKey(FileId file_id) { return std::string(kRowPrefix) + EncodeBigEndian(file_id); }

}  // namespace

OpenOrphans::OpenOrphans(HealContext& context) : context_(context) {
  context_.open_files.handle_last_close = [this](FileId file_id) {
    if (parked_file_ids_.contains(file_id)) closed_file_ids_.insert(file_id);
  };
}

Task<> OpenOrphans::Load() {
  TableCursor cursor(context_.replica.store, Table::kMetadata, kRestoreBatchSize,
                     {std::string(kRowPrefix), GetPrefixEnd(kRowPrefix)});
  while (!cursor.IsAtEnd()) {
    co_await context_.scheduler.YieldIfStepOver();
    for (const Row& row : co_await cursor.ReadBatch()) {
      const FileId file_id = DecodeBigEndian(row.key.substr(kRowPrefix.size()));
      parked_file_ids_.insert(file_id);
      if (!context_.open_files.IsOpen(file_id)) closed_file_ids_.insert(file_id);
    }
  }
}

void OpenOrphans::Park(const Key& inode_key) {
  CountBranch("open orphan parked");
  Store& store = context_.replica.store;
  const FileId file_id = GetFileId(inode_key);
  store.Erase(Table::kUnsettled, inode_key);
  if (parked_file_ids_.insert(file_id).second) store.Insert(Table::kMetadata, MakeRowKey(file_id), {});
}

Task<> OpenOrphans::RestoreClosed() {
  RecordTable& records = context_.replica.records;
  while (!closed_file_ids_.empty()) {
    const FileId file_id = closed_file_ids_.extract(closed_file_ids_.begin()).value();
    CountBranch("parked orphan closed");
    const Key key = MakeInodeKey(file_id);
    records.EvictStates(kEvictionsPerUse);
    const RowPins pins = co_await records.LoadRows(key, KeyAccess::kChange);
    closed_file_ids_.erase(file_id);  // It may have been closed again meanwhile.
    parked_file_ids_.erase(file_id);
    context_.replica.store.Erase(Table::kMetadata, MakeRowKey(file_id));
    records.GetWorkTables().RestoreUnsettledRow(key, records.LoadState(key));
    co_await context_.scheduler.YieldIfStepOver();
  }
}

}  // namespace mendfs
