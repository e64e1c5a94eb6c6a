#include "heal/blob_auditor.h"

#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 256;
constexpr size_t kMaxConcurrentAudits = 256;
constexpr int kMaxAttemptCount = 8;
// A large file that keeps changing is audited again only after this many digest intervals per page.
constexpr double kPauseIntervalsPerPage = 0.1;

}  // namespace

Task<> BlobAuditor::Run() {
  TaskGroup audits(context_.scheduler);
  while (true) {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval);
    for (TableCursor cursor(context_.replica.store, Table::kAudits, kBatchSize); !cursor.IsAtEnd();) {
      for (Row& row : co_await cursor.ReadBatch()) {
        co_await audits.WaitUntilBelow(kMaxConcurrentAudits);
        if (background_keys_.insert(row.key).second) audits.Spawn(AuditInBackground(std::move(row.key)));
      }
      context_.replica.records.EvictStates(2 * kBatchSize);
      co_await context_.scheduler.Yield();
    }
  }
}

Task<> BlobAuditor::AuditInBackground(Key key) {
  AuditTable& table = context_.replica.records.GetAudits();
  if (const std::optional<AuditRow> row = table.Find(key)) {
    Audit audit = co_await CopyReferencedBlobs(key);
    const bool has_no_garbage =
        !row->may_have_garbage || (audit.has_all_pages && co_await FreeUnreferencedBlobs(audit));
    if (has_no_garbage && audit.has_all_blobs) table.Clear(key, *row);
    if (audit.page_count > 0) {
      const auto pause = context_.replica.timing.digest_interval *
                         (kPauseIntervalsPerPage * static_cast<double>(audit.page_count));
      co_await context_.scheduler.Sleep(std::chrono::duration_cast<Duration>(pause));
    }
  }
  background_keys_.erase(key);
}

Task<bool> BlobAuditor::CopyAllMissingBlobs() {
  TaskGroup audits(context_.scheduler);
  for (TableCursor cursor(context_.replica.store, Table::kAudits, kBatchSize); !cursor.IsAtEnd();) {
    for (Row& row : co_await cursor.ReadBatch()) {
      co_await audits.WaitUntilBelow(kMaxConcurrentAudits);
      audits.Spawn(CopyUntilComplete(std::move(row.key)));
    }
    co_await context_.scheduler.Yield();
  }
  const Result<> result = co_await audits.Join();
  co_await context_.replica.WaitUntilDurable();
  co_return result.has_value();
}

Task<Result<>> BlobAuditor::CopyUntilComplete(Key key) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (!context_.replica.records.GetAudits().Find(key) || (co_await CopyReferencedBlobs(key)).has_all_blobs)
      co_return {};
    co_await context_.scheduler.Sleep(context_.replica.timing.hedge_delay * (1 << attempt_count) / 4);
  }
  co_return MakeError(EAGAIN);
}

Task<Result<Extents>> BlobAuditor::LoadPage(const Audit& audit, const BlobId& page_id) {
  co_await context_.scheduler.Yield();
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await context_.replica.store.ReadBlob(
                                              MakeBlobKey(audit.key, page_id), 0, page_id.size));
  co_return DecodePage(bytes.GetView());
}

Task<BlobAuditor::Audit> BlobAuditor::CopyReferencedBlobs(Key key) {
  const Record record = context_.replica.records.LoadRecord(key);
  Audit audit{std::move(key), record.version};
  const Value value = record.version.HasRecord() ? DecodeTrusted<Value>(record.value) : Value{};
  const Inode* inode = value.FindInode();
  if (inode == nullptr) co_return audit;
  const ExtentMap& map = inode->extent_map;
  audit.page_count = map.pages.size();
  // Pages come first: a writer soon replaces them, and the peers then free them.
  for (const Page& page : map.pages) audit.referenced_ids.push_back(page.blob);
  co_await copier_.CopyMissingBlobs(audit.key, audit.version, audit.referenced_ids);
  for (size_t index = 0; index < map.GetPageCount(); ++index) {
    Result<Extents> page;
    if (!map.pages.empty()) page = co_await LoadPage(audit, map.pages[index].blob);
    audit.has_all_pages &= page.has_value();
    std::vector<BlobId> blob_ids;
    for (const Extent& extent :
         ResolveExtents(page.value_or(Extents()), map.edits, map.GetPageRange(index))) {
      if (extent.blob) blob_ids.push_back(*extent.blob);
    }
    std::ranges::sort(blob_ids);
    blob_ids.erase(std::ranges::unique(blob_ids).begin(), blob_ids.end());
    audit.has_all_blobs &= co_await copier_.CopyMissingBlobs(audit.key, audit.version, blob_ids) && page;
    std::ranges::copy(blob_ids, std::back_inserter(audit.referenced_ids));
  }
  co_return audit;
}

Task<bool> BlobAuditor::FreeUnreferencedBlobs(Audit& audit) {
  Replica& replica = context_.replica;
  const auto is_chosen = [&] { return replica.records.IsKnownChosen(audit.key, audit.version); };
  if (IsEnabled(SafetyRule::kFreeNeedsChosen) && !is_chosen()) {
    // Under a continuous writer, the next accept brings the proof.
    co_await context_.scheduler.Sleep(replica.timing.hedge_delay);
    if (!is_chosen()) co_return false;
  }
  std::ranges::sort(audit.referenced_ids);
  for (KeyRange range{audit.key, GetPrefixEnd(audit.key)};;) {
    const std::vector<std::string> blob_keys = co_await replica.store.ListBlobs(range, kBatchSize);
    for (const std::string& blob_key : blob_keys) {
      const BlobId id = GetBlobId(blob_key);
      if (id.version <= audit.version && !std::ranges::binary_search(audit.referenced_ids, id))
        replica.store.EraseBlob(blob_key);
    }
    if (blob_keys.size() < kBatchSize) co_return true;
    range.begin = blob_keys.back() + '\0';
    co_await context_.scheduler.Yield();
  }
}

}  // namespace mendfs
