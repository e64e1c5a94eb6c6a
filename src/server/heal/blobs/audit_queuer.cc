#include "server/heal/blobs/audit_queuer.h"

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

struct FileSize {
  Key key;
  uint64_t file_bytes = 0;
};

// Decodes the records on a repair thread.
Task<std::vector<FileSize>> ListFilesWithBlobs(Store& store, std::vector<Row> rows) {
  auto files = std::make_shared<std::vector<FileSize>>();
  co_await store.RunRepairJob([files, rows = std::move(rows)](IndexReader) {
    for (const Row& row : rows) {
      if (GetKind(row.key) != KeyKind::kInode) continue;
      const ValueTraits traits = GetTraits(DecodeTrusted<Value>(DecodeTrusted<Record>(row.value).value));
      if (traits.has_blobs) files->push_back({row.key, traits.file_bytes});
    }
  });
  co_return std::move(*files);
}

Task<> QueueNextBatch(Replica& replica) {
  AuditTable& audits = replica.records.GetAudits();
  UnqueuedFiles& unqueued = audits.GetUnqueuedFiles();
  const uint64_t change_count = unqueued.GetChangeCount();
  std::vector<Row> rows = co_await replica.store.ScanBytes(Table::kRecords, {unqueued.GetCursor()},
                                                           LimitScanRowCount(kMaxBatchCount), kMaxScanBytes);
  const Key last_key = rows.empty() ? Key() : rows.back().key;
  const std::vector<FileSize> files = co_await ListFilesWithBlobs(replica.store, std::move(rows));
  const RowPins pins = co_await replica.store.PinRows(Table::kAudits, GetKeys(files));
  FileTotals queued;
  for (const FileSize& file : files) {
    co_await replica.scheduler.YieldIfStepOver();
    if (unqueued.GetChangeCount() != change_count) co_return;
    // An existing row may have the size of a later version.
    const uint64_t file_bytes =
        std::max(file.file_bytes, audits.Find(file.key).value_or(AuditRow()).file_bytes);
    audits.Mark(file.key, file_bytes, /*may_have_garbage=*/false);
    queued = {queued.file_count + 1, queued.file_bytes + file.file_bytes};
  }
  if (unqueued.GetChangeCount() != change_count) co_return;
  CountBranch("rebuilt files queued for audit");
  last_key.empty() ? unqueued.Clear() : unqueued.Advance(GetSuccessorKey(last_key), queued);
}

}  // namespace

Task<> QueueRebuiltFiles(Replica& replica) {
  if (!IsEnabled(SafetyRule::kRebuiltFilesAreAudited)) replica.records.GetAudits().GetUnqueuedFiles().Clear();
  while (!UnqueuedFiles::IsEmpty(replica.store)) {
    co_await QueueNextBatch(replica);
    co_await replica.scheduler.YieldIfStepOver();
  }
}

}  // namespace mendfs
