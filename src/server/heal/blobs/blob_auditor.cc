#include "server/heal/blobs/blob_auditor.h"

#include <algorithm>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/blobs/audit_queuer.h"
#include "server/heal/records/record_transfer.h"
#include "server/heal/table_cursor.h"
#include "server/replica/blob_lists.h"

namespace mendfs {
namespace {

constexpr size_t kBatchSize = 256;
constexpr size_t kMaxConcurrentAudits = 256;
constexpr size_t kMaxConcurrentBatches = 8;
constexpr size_t kMaxConcurrentPages = 4;
// The search for single copies pauses for this multiple of its own duration.
constexpr int kPriorityPauseFactor = 4;
constexpr int kMaxAttemptCount = 8;
// A file that keeps changing is audited again after one digest interval for this many of its pages.
constexpr size_t kPagesPerPauseInterval = 10;
// The pause after an audit that found a blob lost doubles from one digest interval up to this many.
constexpr int kMaxBackoffIntervalCount = 256;
constexpr size_t kMaxBackoffCount = 262144;
// After its request, a client reads the inode, its pages and the bytes.
constexpr int kRetentionRoundCount = 4;
constexpr size_t kMaxRetentionCount = 4096;

}  // namespace

BlobAuditor::BlobAuditor(HealContext& context, BlobCopier& copier, BlobStream& stream)
    : context_(context), copier_(copier), stream_(stream) {
  stream_.audit_copied_file = [this](Key key) { return AuditCopiedFile(std::move(key)); };
}

Task<> BlobAuditor::Run() {
  TaskGroup audits(context_.scheduler);
  while (true) {
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval);
    const TimePoint start_time = context_.scheduler.GetTime();
    co_await SweepTable(audits, SweepMode::kBackground);
    if (context_.replica.garbage_sweep_time <= start_time) context_.replica.garbage_sweep_time.reset();
    stream_.GetCopiedPages().EvictExpired();
  }
}

Task<> BlobAuditor::SweepTable(TaskGroup& audits, SweepMode mode) {
  co_await QueueRebuiltFiles(context_.replica);
  TaskGroup batches(context_.scheduler);
  for (TableCursor cursor(context_.replica.store, Table::kAudits, kBatchSize); !cursor.IsAtEnd();) {
    co_await copier_.WaitForPriorityCopies();
    co_await context_.scheduler.YieldIfStepOver();
    batches.Spawn(AuditBatch(co_await cursor.ReadBatch(), audits, mode));
    co_await batches.WaitUntilBelow(kMaxConcurrentBatches);
  }
  co_await batches.WaitForAll();
}

Task<> BlobAuditor::AuditBatch(std::vector<Row> rows, TaskGroup& audits, SweepMode mode) {
  Replica& replica = context_.replica;
  // The garbage of an import waits for its end. The source still has the blobs that a barrier would miss.
  std::erase_if(rows, [&](const Row& row) {
    return IsImporting(row.key) &&
           (mode == SweepMode::kBarrier || replica.records.GetAudits().IsKnownComplete(row.key) ||
            DecodeTrusted<AuditRow>(row.value).file_bytes == 0);
  });
  const RowPins pins = co_await replica.records.PinRows(GetKeys(rows), KeyAccess::kChange);
  if (mode == SweepMode::kBackground) co_await FreeDeletedFiles(rows);
  const bool fetches_small_files = replica.HasSpaceForCopies() && !stream_.IsInUse();
  StateBatch batch(replica.records, GetKeys(rows));
  std::vector<BatchItem> small_files;
  for (size_t index = 0; index < rows.size(); ++index) {
    const Row& row = rows[index];
    const auto audit_row = DecodeTrusted<AuditRow>(row.value);
    const bool is_small = !audit_row.may_have_garbage && audit_row.file_bytes <= kMaxSmallFileBytes;
    if (fetches_small_files && is_small && replica.records.GetAudits().Find(row.key) &&
        !IsBackingOff(row.key, batch.GetState(index).version) && locked_small_files_.insert(row.key).second)
      small_files.push_back({index, batch.GetState(index).version});
  }
  ReplicaOrder order = context_.GetPeers().OrderReplicas(context_.scheduler.DrawRandom());
  const size_t peer_index = order[order[0] == replica.identity.GetReplicaIndex() ? 1 : 0];
  const std::vector<size_t> complete_indexes =
      co_await FetchRecords(context_, peer_index, batch, small_files);
  for (const BatchItem& item : small_files) locked_small_files_.erase(batch.GetKey(item.index));
  for (size_t index = 0; index < rows.size(); ++index) {
    Row& row = rows[index];
    co_await context_.scheduler.YieldIfStepOver();
    replica.records.EvictStates(kEvictionsPerUse);
    if (std::ranges::binary_search(complete_indexes, index))
      replica.records.GetAudits().Clear(row.key, DecodeTrusted<AuditRow>(row.value));
    if (!replica.records.GetAudits().Find(row.key)) continue;
    co_await audits.WaitUntilBelow(kMaxConcurrentAudits);
    audits.Spawn(mode == SweepMode::kBackground ? AuditInBackground(std::move(row.key), CopyMode::kStream)
                                                : CopyUntilComplete(std::move(row.key)));
  }
}

Task<> BlobAuditor::FreeDeletedFiles(std::vector<Row>& rows) {
  Replica& replica = context_.replica;
  std::vector<std::pair<Row, std::vector<BlobId>>> files;
  std::vector<std::string> blob_keys;
  std::erase_if(rows, [&](const Row& row) {
    std::vector<BlobId> ids = AuditTable::DecodeDeletedBlobs(row.value);
    if (ids.empty()) return false;
    replica.records.EvictStates(kEvictionsPerUse);
    if (!replica.records.LoadState(row.key).IsChosen() && IsEnabled(SafetyRule::kFreeNeedsChosen))
      return true;
    for (const BlobId& id : ids) blob_keys.push_back(MakeBlobKey(row.key, id));
    files.emplace_back(row, std::move(ids));
    return true;
  });
  const RowPins pins = co_await replica.store.PinRows(Table::kBlobs, std::move(blob_keys));
  co_await context_.VisitInSteps(files, [&](const auto& file) {
    const auto& [row, ids] = file;
    if (!replica.records.GetAudits().Clear(row.key, DecodeTrusted<AuditRow>(row.value))) return;
    CountBranch("deleted file freed without a search");
    for (const BlobId& id : ids) replica.store.EraseBlob(MakeBlobKey(row.key, id));
  });
}

Task<> BlobAuditor::PrioritizeSingleCopies() {
  Replica& replica = context_.replica;
  for (Duration pause{};;) {
    co_await context_.scheduler.Sleep(replica.timing.digest_interval + pause);
    const TimePoint start_time = context_.scheduler.GetTime();
    // A shorter queue is audited all at once.
    if (replica.store.GetRowCount(Table::kAudits) > kMaxConcurrentAudits &&
        replica.store.GetCounter(kAuditBytesCounter) > 0) {
      for (const size_t peer_index : replica.identity.GetPeerIndexes())
        co_await AuditFilesQueuedByPeer(peer_index);
    }
    pause = kPriorityPauseFactor * (context_.scheduler.GetTime() - start_time);
  }
}

Task<std::vector<Key>> BlobAuditor::ListIncompleteFiles(Key begin) {
  Replica& replica = context_.replica;
  std::vector<Key> keys;
  for (TableCursor cursor(replica.store, Table::kAudits, kMaxBatchCount, {std::move(begin)});
       keys.empty() && !cursor.IsAtEnd();) {
    keys = GetKeys(co_await cursor.ReadBatch());
    std::erase_if(keys, [&](const Key& key) { return replica.records.GetAudits().IsKnownComplete(key); });
    co_await context_.scheduler.YieldIfStepOver();
  }
  co_return keys;
}

Task<> BlobAuditor::AuditFilesQueuedByPeer(size_t peer_index) {
  Replica& replica = context_.replica;
  TaskGroup audits(context_.scheduler);
  for (ListAuditsRequest request;;) {
    const Outcome<std::vector<Key>> keys = co_await CallReplica(context_.GetPeers(), peer_index, request);
    if (!keys || keys->empty() || keys->back() < request.begin) break;
    const KeyRange range{request.begin, GetSuccessorKey(keys->back())};
    request.begin = range.end;
    if (stream_.IsInUse() && co_await AreMostFilesListed(range, *keys)) continue;
    const RowPins pins = co_await replica.store.PinRows(Table::kAudits, *keys);
    for (const Key& key : *keys) {
      co_await context_.scheduler.YieldIfStepOver();
      const std::optional<AuditRow> row = replica.records.GetAudits().Find(key);
      if (!row || row->file_bytes == 0) continue;
      CountBranch("file with one copy is audited first");
      co_await audits.WaitUntilBelow(kMaxConcurrentAudits);
      audits.Spawn(copier_.RunWithPriority(CopyByKey(key)));
    }
  }
  co_await audits.WaitForAll();
}

Task<bool> BlobAuditor::AreMostFilesListed(KeyRange range, std::span<const Key> sorted_keys) {
  const std::vector<Row> rows =
      co_await context_.replica.store.Scan(Table::kAudits, std::move(range), 2 * sorted_keys.size());
  const size_t listed_count = std::ranges::count_if(
      rows, [&](const Row& row) { return std::ranges::binary_search(sorted_keys, row.key); });
  co_return listed_count >= kBatchSize / 2 && 4 * listed_count >= 3 * rows.size();
}

Task<RowPins> BlobAuditor::PinFile(const Key& key) {
  return context_.replica.records.PinRows({&key, 1}, KeyAccess::kChange);
}

bool BlobAuditor::IsImporting(const Key& key) const {
  return context_.replica.gates.GetState(GetSlot(key)) == GateState::kImporting;
}

bool BlobAuditor::MayEraseBlobs(const Key& key, MoveId move_id) const {
  return !IsImporting(key) && context_.replica.gates.Get(GetSlot(key)).move_id == move_id;
}

Task<bool> BlobAuditor::EraseBlobs(const Key& key, MoveId move_id, std::vector<std::string> blob_keys) {
  const RowPins pins = co_await context_.replica.store.PinRows(Table::kBlobs, blob_keys);
  if (!MayEraseBlobs(key, move_id)) co_return false;
  for (const std::string& blob_key : blob_keys) context_.replica.store.EraseBlob(blob_key);
  co_return true;
}

Task<> BlobAuditor::CopyByKey(Key key) {
  const RowPins pins = co_await PinFile(key);
  co_await CopyReferencedBlobs(std::move(key), CopyMode::kByKey);
}

Task<> BlobAuditor::AuditCopiedFile(Key key) {
  CountBranch("stream hands a file to an audit");
  co_await copied_file_audits_.WaitUntilBelow(kMaxConcurrentAudits);
  copied_file_audits_.Spawn(AuditInBackground(std::move(key), CopyMode::kNone));
}

// Each audit of a file under overwrites would otherwise be followed at once by the next.
Task<> BlobAuditor::WaitWhileFileChanges(const Audit& audit) {
  Version version = audit.version;
  for (size_t count = audit.page_count / kPagesPerPauseInterval; count > 0; --count) {
    const Version previous_version =
        std::exchange(version, context_.replica.records.LoadState(audit.key).version);
    if (version == previous_version) co_return;
    co_await context_.scheduler.Sleep(context_.replica.timing.digest_interval);
  }
}

void BlobAuditor::RetainGarbage(const Key& key) {
  const TimePoint now = context_.scheduler.GetTime();
  const Duration duration = kRetentionRoundCount * context_.replica.timing.round_timeout;
  retention_ends_.Evict(now, 2 * duration, kMaxRetentionCount, kEvictionsPerUse);
  if (retention_ends_.Find(key) == nullptr) retention_ends_.Touch(key, now) = now + duration;
}

bool BlobAuditor::MayFreeGarbage(const Key& key) {
  const TimePoint* end_time = retention_ends_.Find(key);
  if (end_time == nullptr) return true;
  if (context_.scheduler.GetTime() < *end_time &&
      context_.replica.store.GetSpaceLevel() == SpaceLevel::kAvailable)
    return false;
  retention_ends_.Erase(key);
  return true;
}

Task<Result<>> BlobAuditor::AuditInBackground(Key key, CopyMode mode) {
  if (locked_small_files_.contains(key) || !background_keys_.insert(key).second) co_return {};
  const RowPins pins = co_await PinFile(key);
  AuditTable& table = context_.replica.records.GetAudits();
  const std::optional<AuditRow> row = table.Find(key);
  // An audit that begins during an import has a version that the import may replace.
  const MoveId move_id = context_.replica.gates.Get(GetSlot(key)).move_id - (IsImporting(key) ? 1 : 0);
  if (const std::optional<ReplacedPages> pages = table.FindReplacedPages(key); row && pages) {
    // Any later version is a successor, because another one would have marked the file for a full audit.
    if (MayFreeGarbage(key) && (context_.replica.records.LoadState(key).version > pages->version ||
                                co_await WaitUntilChosen(key, pages->version))) {
      CountBranch("replaced pages freed without a full audit");
      if (co_await EraseBlobs(key, move_id, MakeBlobKeys(key, pages->blob_ids))) table.Clear(key, *row);
    }
  } else if (row) {
    Audit audit = co_await CopyReferencedBlobs(key, mode);
    bool has_no_garbage = !row->may_have_garbage;
    if (!has_no_garbage && audit.has_all_pages && MayEraseBlobs(key, move_id) && MayFreeGarbage(key)) {
      has_no_garbage = co_await WaitUntilChosen(key, audit.version);
      co_await (has_no_garbage ? FreeUnreferencedBlobs(audit, move_id)
                               : FreeGarbageOfOvertakenAudit(audit, move_id));
      has_no_garbage &= MayEraseBlobs(key, move_id);
    }
    if (has_no_garbage && audit.has_all_blobs) table.Clear(key, *row);
    co_await WaitWhileFileChanges(audit);
  }
  background_keys_.erase(key);
  co_return {};
}

// A sweep outlives a caller that has left, so all callers that arrive during one share the next.
Task<bool> BlobAuditor::CopyAllMissingBlobs() {
  const uint64_t sweep_number = started_barrier_count_ + 1;
  while (finished_barrier_count_ < sweep_number) {
    if (started_barrier_count_ > finished_barrier_count_) {
      co_await barrier_finished_.Wait();
      continue;
    }
    ++started_barrier_count_;
    barriers_.Spawn(RunBarrierSweep());
  }
  co_return is_last_barrier_complete_;
}

Task<> BlobAuditor::RunBarrierSweep() {
  CountBranch("blob barrier started");
  TaskGroup audits(context_.scheduler);
  co_await SweepTable(audits, SweepMode::kBarrier);
  const Result<> result = co_await audits.Join();
  co_await context_.replica.WaitUntilDurable();
  CountBranch("blob barrier finished");
  is_last_barrier_complete_ = result.has_value();
  ++finished_barrier_count_;
  barrier_finished_.NotifyAll();
}

Task<Result<>> BlobAuditor::CopyUntilComplete(Key key) {
  const RowPins pins = co_await PinFile(key);
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const std::optional<AuditRow> row = context_.replica.records.GetAudits().Find(key);
    if (!row) co_return {};
    if (!locked_small_files_.contains(key)) {
      if (context_.replica.records.LoadState(key).traits.is_in_trash) backoffs_.Erase(key);
      const Audit audit = co_await CopyReferencedBlobs(key, CopyMode::kStream);
      // An overwrite that is never chosen would hide an acknowledged blob from the audit.
      if (audit.IsComplete() && (!row->may_have_garbage || co_await HasChosenBlobs(audit))) co_return {};
    }
    co_await context_.scheduler.Sleep(context_.replica.timing.hedge_delay * (1 << attempt_count) / 4);
  }
  co_return MakeError(EAGAIN);
}

Task<bool> BlobAuditor::HasChosenBlobs(const Audit& audit) {
  RecordTable& records = context_.replica.records;
  if (records.IsKnownChosen(audit.key, audit.version)) co_return true;
  const Result<SnapshotPointer> snapshot = co_await context_.GetOwnRegisters().GetReader().Read(audit.key);
  if (records.IsKnownChosen(audit.key, audit.version)) co_return true;
  co_return snapshot &&
      ((*snapshot)->version == audit.version || (co_await AuditSnapshot(audit, **snapshot)).IsComplete());
}

// A replica that gets the accepts of several writers out of order forgets which of its versions were chosen.
Task<BlobAuditor::Audit> BlobAuditor::AuditSnapshot(const Audit& previous, const Snapshot& snapshot) {
  CountBranch("audit repeated with the version of a quorum");
  Audit audit{previous.key, previous.mode, snapshot.version};
  co_await CopyBlobsOfValue(audit, snapshot.value);
  co_return audit;
}

Task<> BlobAuditor::FreeGarbageOfOvertakenAudit(const Audit& overtaken, MoveId move_id) {
  RecordTable& records = context_.replica.records;
  if (records.LoadState(overtaken.key).version == overtaken.version) co_return;
  // A repair of the register would preempt the writers.
  const Result<SnapshotPointer> snapshot = co_await context_.GetOwnRegisters().GetReader().Read(
      overtaken.key, {.is_optional = true, .only_polls = true});
  if (!snapshot) co_return;
  Audit audit = co_await AuditSnapshot(overtaken, **snapshot);
  if (audit.has_all_pages && records.LoadState(audit.key).version >= audit.version)
    co_await FreeUnreferencedBlobs(audit, move_id);
}

Task<Result<Extents>> BlobAuditor::LoadPage(const Audit& audit, const BlobId& page_id) {
  co_await context_.scheduler.YieldIfStepOver();
  std::vector<std::string> blob_keys{MakeBlobKey(audit.key, page_id)};
  if (const std::string* bytes = stream_.GetCopiedPages().Find(blob_keys[0])) co_return DecodePage(*bytes);
  const auto pages = co_await context_.replica.store.ReadBlobsForRepair(std::move(blob_keys));
  co_return pages[0] ? DecodePage(pages[0]->GetView()) : MakeError(ENOENT);
}

Task<BlobAuditor::Audit> BlobAuditor::CopyReferencedBlobs(Key key, CopyMode mode) {
  const TimePoint start_time = context_.scheduler.GetTime();
  const Record record = context_.replica.records.LoadRecord(key);
  Audit audit{std::move(key), mode, record.version};
  if (IsBackingOff(audit.key, audit.version)) {
    audit.has_all_pages = audit.has_all_blobs = false;
    co_return audit;
  }
  Value value = record.version.HasRecord() ? DecodeTrusted<Value>(record.value) : Value{};
  if (value.FindInode() == nullptr) co_return audit;
  co_await CopyBlobsOfValue(audit, std::move(value));
  if (audit.IsComplete()) context_.replica.records.GetAudits().MarkComplete(audit.key, start_time);
  if (audit.has_lost_blob) ExtendBackoff(audit);
  co_return audit;
}

Task<> BlobAuditor::CopyBlobsOfValue(Audit& audit, Value value) {
  auto* inode = std::get_if<Inode>(&value.content);
  if (inode == nullptr) co_return;
  audit.is_in_trash = GetTraits(value).is_in_trash;
  ExtentMap& map = inode->extent_map;
  map.edits = FlattenEdits(map.edits);
  audit.page_count = map.pages.size();
  // Pages come first: a writer soon replaces them, and the peers then free them.
  for (const Page& page : map.pages) audit.referenced_ids.push_back(page.blob);
  audit.has_all_blobs = co_await CopyBlobs(audit, audit.referenced_ids);
  TaskGroup pages(context_.scheduler);
  for (size_t index = 0; index < map.GetPageCount(); ++index) {
    co_await pages.WaitUntilBelow(kMaxConcurrentPages);
    pages.Spawn(CopyBlobsOfPage(audit, map, index));
  }
  co_await pages.WaitForAll();
}

Task<bool> BlobAuditor::CopyBlobs(Audit& audit, std::span<const BlobId> blob_ids) {
  Store& store = context_.replica.store;
  const std::vector<std::string> blob_keys = MakeBlobKeys(audit.key, blob_ids);
  const RowPins pins = co_await store.PinRows(Table::kBlobs, blob_keys);
  const auto has_all_blobs = [&] {
    return std::ranges::all_of(
        blob_ids, [&](const BlobId& id) { return context_.replica.HasBlob(MakeBlobPrefix(audit.key, id)); });
  };
  if (has_all_blobs()) co_return true;
  if (audit.mode == CopyMode::kNone) {
    audit.has_remaining_blobs = false;
    co_return false;
  }
  if (audit.mode == CopyMode::kStream) co_await stream_.WaitForBlobs(audit.key, blob_ids);
  const Result<> result = co_await copier_.CopyMissingBlobs(audit.key, audit.version, blob_ids);
  audit.has_lost_blob |= !result;
  for (const BlobId& id : blob_ids) {
    if (!audit.is_in_trash || !audit.has_remaining_blobs) break;
    if (!context_.replica.HasBlob(MakeBlobPrefix(audit.key, id)) && !co_await IsLost(audit, id))
      audit.has_remaining_blobs = false;
  }
  co_return has_all_blobs();
}

Task<bool> BlobAuditor::IsLost(const Audit& audit, BlobId blob_id) {
  co_return HasErrorCode(co_await copier_.CopyMissingBlobs(audit.key, audit.version, {&blob_id, 1}), ENOENT);
}

bool BlobAuditor::IsBackingOff(const Key& key, Version version) {
  const Backoff* backoff = backoffs_.Find(key);
  return backoff != nullptr && backoff->version == version &&
         context_.scheduler.GetTime() < backoff->end_time;
}

void BlobAuditor::ExtendBackoff(const Audit& audit) {
  const TimePoint now = context_.scheduler.GetTime();
  const Duration interval = context_.replica.timing.digest_interval;
  const Duration max_pause = kMaxBackoffIntervalCount * interval;
  backoffs_.Evict(now, 2 * max_pause, kMaxBackoffCount, kEvictionsPerUse);
  Backoff& backoff = backoffs_.Touch(audit.key, now);
  const Duration pause = backoff.version == audit.version ? std::min(2 * backoff.pause, max_pause) : interval;
  backoff = {audit.version, pause, now + pause};
}

Task<> BlobAuditor::CopyBlobsOfPage(Audit& audit, const ExtentMap& map, size_t page_index) {
  Result<Extents> page;
  if (!map.pages.empty()) page = co_await LoadPage(audit, map.pages[page_index].blob);
  const ByteRange range = map.GetPageRange(page_index);
  const std::vector<BlobId> blob_ids =
      ListBlobIds(ResolveExtents(page.value_or(Extents()), FindOverlap(map.edits, range), range));
  const bool has_all_blobs = co_await CopyBlobs(audit, blob_ids);
  audit.has_all_pages &= page.has_value();
  audit.has_all_blobs &= has_all_blobs && page;
  std::ranges::copy(blob_ids, std::back_inserter(audit.referenced_ids));
}

Task<bool> BlobAuditor::WaitUntilChosen(const Key& key, Version version) {
  Replica& replica = context_.replica;
  if (!IsEnabled(SafetyRule::kFreeNeedsChosen) || replica.records.IsKnownChosen(key, version)) co_return true;
  // Under a continuous writer, the next accept brings the proof.
  co_await context_.scheduler.Sleep(replica.timing.hedge_delay);
  co_return replica.records.IsKnownChosen(key, version);
}

Task<> BlobAuditor::FreeUnreferencedBlobs(Audit& audit, MoveId move_id) {
  Replica& replica = context_.replica;
  std::ranges::sort(audit.referenced_ids);
  for (KeyRange range{audit.key, GetPrefixEnd(audit.key)};;) {
    const std::vector<std::string> blob_keys = co_await replica.store.ListBlobs(range, kBatchSize);
    std::vector<std::string> garbage_keys;
    std::ranges::copy_if(blob_keys, std::back_inserter(garbage_keys), [&](const std::string& blob_key) {
      const BlobId id = GetBlobId(blob_key);
      return id.version <= audit.version &&
             !std::ranges::binary_search(audit.referenced_ids, id, {}, &BlobId::GetIdentity);
    });
    if (!co_await EraseBlobs(audit.key, move_id, std::move(garbage_keys)) || blob_keys.size() < kBatchSize)
      co_return;
    range.begin = GetSuccessorKey(blob_keys.back());
    co_await context_.scheduler.YieldIfStepOver();
  }
}

}  // namespace mendfs
