#include "server/heal/moves/slot_importer.h"

#include <algorithm>

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "register/blob_fetch.h"
#include "rpc/call.h"
#include "rpc/retry.h"
#include "server/heal/moves/blob_difference.h"
#include "server/heal/moves/import_accept.h"
#include "server/heal/moves/slot_scan.h"
#include "server/replica/blob_lists.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentImports = 256;
// What a busy server lets background work have in flight.
constexpr size_t kMaxImportBytes = BackgroundBudget::kBusyWindowBytes;
constexpr size_t kMaxImportBlobCount = 512;
// The share of the bulk window that an accept takes in addition to its blobs.
constexpr size_t kImportOverheadBytes = size_t{64} << 10U;

Value DecodeImportedValue(const RecordPointer& record) {
  return record ? DecodeTrusted<Value>(record->value) : Value();
}

}  // namespace

Task<Result<std::vector<Key>>> SlotImporter::ScanReplicas() {
  std::set<Key> keys;
  const auto add_key = [&](ScanRow& row) { keys.insert(std::move(row.key)); };
  ReplicaSet& set = context_.GetSet(set_index_, ImportPriority::kBulk);
  TaskGroup scans(context_.scheduler);
  // The last import of a dead mover may be on one replica only.
  const size_t replica_count = IsEnabled(SafetyRule::kScanCoversThreeReplicas) ? kReplicaCount : kQuorumSize;
  for (size_t index = 0; index < replica_count; ++index)
    scans.Spawn(ScanSlotOfReplica(set, index, move_.slot, {.import_move_id = move_.move_id}, add_key));
  CO_RETURN_IF_ERROR(co_await scans.Join());
  for (const Key& key : keys) imports_[key] = {.is_complete = false, .version = std::nullopt};
  co_return std::vector(keys.begin(), keys.end());
}

bool SlotImporter::IsImported(const Key& key, const RecordPointer& record) const {
  const auto import = imports_.find(key);
  if (import == imports_.end()) return record == nullptr;
  const RecordPointer& imported = import->second.record;
  return import->second.is_complete &&
         (record && imported ? record->version == imported->version : record == imported);
}

std::vector<Key> SlotImporter::InvalidateTombstones() {
  std::vector<Key> keys;
  for (auto& [key, import] : imports_) {
    if (import.record) continue;
    import.is_complete = false;
    keys.push_back(key);
  }
  return keys;
}

bool SlotImporter::HasContent(const Key& key) const {
  const auto import = imports_.find(key);
  return import != imports_.end() && DecodeImportedValue(import->second.record).HasContent();
}

Task<Result<ImportTotals>> SlotImporter::Import(std::vector<ImportItem> items, Clock horizon,
                                                ImportPriority priority) {
  // A replica keeps the stamps of entries only under a guard.
  const auto is_new_guard = [&](const ImportItem& item) {
    return GetKind(item.key) == KeyKind::kGuard && item.record && !HasContent(item.key);
  };
  bool waits_for_guards = std::ranges::any_of(items, is_new_guard);
  ImportTotals totals{.key_count = items.size()};
  TaskGroup imports(context_.scheduler);
  for (auto item = items.begin(); item != items.end() && !imports.HasFailed(); ++item) {
    if (GetKind(item->key) == KeyKind::kEntry && std::exchange(waits_for_guards, false))
      co_await imports.WaitForAll();
    co_await imports.WaitUntilBelow(kMaxConcurrentImports);
    co_await context_.scheduler.YieldIfStepOver();
    imports.Spawn(ImportKey(std::move(*item), horizon, priority, totals));
  }
  CO_RETURN_IF_ERROR(co_await imports.Join());
  co_return totals;
}

Task<Result<>> SlotImporter::ImportKey(ImportItem item, Clock horizon, ImportPriority priority,
                                       ImportTotals& totals) {
  KeyImport& import = imports_[item.key];
  Transfer transfer{item.key, import, priority, totals, {.fence = horizon, .horizon = horizon}};
  if (item.record) {
    CO_ASSIGN_OR_RETURN(transfer.value, DecodeValue(item.key, item.record->value));
    // Versions never decrease across a move, and a blob's id is below the versions that reference it.
    context_.GetCluster().clock.Observe(item.record->version.ballot.clock);
    if (item.record->version.ballot.epoch > context_.GetSet(set_index_).GetEpoch() &&
        IsEnabled(SafetyRule::kEpochFollowsSlot))
      co_return MakeError(ESTALE, "the members of set {} have changed", move_.source_index);
  }
  import.is_complete = false;
  // After a failure, the next import has no base and carries all blobs.
  CO_RETURN_IF_ERROR(co_await AddFileBlobs(transfer, std::exchange(import.record, nullptr)));
  CO_RETURN_IF_ERROR(co_await Flush(transfer));
  CountReplacedBytes(transfer);
  import.record = item.record;
  import.is_complete = import.missing_ids.empty();
  if (!import.is_complete) totals.incomplete_keys.push_back(item.key);
  co_return {};
}

// The blobs of a file's first import may exceed its allocated bytes, and are all in use.
void SlotImporter::CountReplacedBytes(const Transfer& transfer) {
  const Inode* inode = transfer.value.FindInode();
  const uint64_t file_bytes = inode != nullptr ? inode->GetAllocatedBytes() : 0;
  const uint64_t previous_bytes = std::exchange(transfer.import.file_bytes, file_bytes);
  live_bytes_ += file_bytes - previous_bytes;
  if (const uint64_t stored_bytes = previous_bytes + transfer.sent_blob_bytes;
      previous_bytes > 0 && stored_bytes > file_bytes)
    replaced_bytes_ += stored_bytes - file_bytes;
}

// Only the blobs of the last import count as present, because a replica may free those of earlier ones as
// soon as the slot opens.
Task<Result<>> SlotImporter::AddFileBlobs(Transfer& transfer, RecordPointer base_record) {
  std::set<BlobId> missing_ids = std::exchange(transfer.import.missing_ids, {});
  if (!HasBlobs(transfer.value)) co_return {};
  if (base_record && !IsEnabled(SafetyRule::kBlobsFollowLastImport))
    co_return co_await AddBlobs(transfer, transfer.value.new_blobs);
  const auto load_page = [&](BlobId id) -> Task<Extents> {
    std::optional<Extents> page = co_await LoadPage(transfer, id);
    if (!page) transfer.import.missing_ids.insert(id.GetIdentity());
    co_return std::move(page).value_or(Extents());
  };
  const auto load_base_page = [&](BlobId id) -> Task<Extents> {
    co_return (co_await LoadPage(transfer, id)).value_or(Extents());
  };
  BlobDifference difference(transfer.value, DecodeImportedValue(base_record), std::move(missing_ids),
                            std::ref(load_page), std::ref(load_base_page));
  // Pages come first: a writer soon replaces them, and the source then frees them.
  CO_RETURN_IF_ERROR(co_await AddBlobs(transfer, difference.ListAddedPages()));
  for (size_t index = 0; index < difference.GetPageCount(); ++index) {
    co_await context_.scheduler.YieldIfStepOver();
    CO_RETURN_IF_ERROR(co_await AddBlobs(transfer, co_await difference.ListAddedBlobs(index)));
  }
  co_return {};
}

Task<Result<>> SlotImporter::AddBlobs(Transfer& transfer, std::vector<BlobId> ids) {
  std::vector<BlobId>& pending_ids = transfer.pending_ids;
  for (const BlobId& id : ids) {
    // A blob can span two pages.
    const bool is_pending =
        std::ranges::any_of(pending_ids, [&](const BlobId& other) { return other.IsSameBlob(id); });
    if (std::ranges::count(pending_ids, id) > 0) continue;
    if (!pending_ids.empty() && (is_pending || pending_ids.size() == kMaxImportBlobCount ||
                                 transfer.pending_bytes + id.size > LimitImportBytes(kMaxImportBytes))) {
      CountBranch("file imported with several accepts");
      CO_RETURN_IF_ERROR(co_await Flush(transfer));
    }
    pending_ids.push_back(id);
    transfer.pending_bytes += id.size;
  }
  co_return {};
}

// The own disk may be slow, so an urgent read goes to the fastest replica.
Task<std::vector<std::optional<BlobBytes>>> SlotImporter::ReadBlobs(const Transfer& transfer,
                                                                    std::vector<BlobId> ids) {
  std::vector<std::optional<BlobBytes>> blobs(ids.size());
  if (ids.empty()) co_return blobs;
  const bool is_bulk = transfer.priority == ImportPriority::kBulk;
  ReplicaSet& source = context_.GetSet(move_.source_index, transfer.priority);
  const BlobFetchOptions options{.is_repair = is_bulk, .flags = {.is_replication = true}};
  if (is_bulk) {
    blobs = co_await ReadLocalBlobs(context_.heal.replica.store, transfer.key, ids);
  } else if (auto fetched = co_await FetchWholeBlobs(source, transfer.key, ids, options)) {
    std::ranges::move(*fetched, blobs.begin());
  }
  for (size_t index = 0; index < ids.size(); ++index) {
    if (blobs[index]) continue;
    auto fetched = co_await FetchWholeBlobs(source, transfer.key, {&ids[index], 1}, options);
    if (fetched) {
      blobs[index] = std::move(fetched->front());
    } else if (!HasErrorCode(fetched, ENOENT)) {
      break;
    }
  }
  co_return blobs;
}

Task<std::optional<Extents>> SlotImporter::LoadPage(const Transfer& transfer, BlobId id) {
  std::optional<BlobBytes> bytes = std::move((co_await ReadBlobs(transfer, {id})).front());
  if (!bytes) {
    auto fetched = co_await FetchWholeBlobs(context_.GetSet(set_index_, transfer.priority), transfer.key,
                                            {&id, 1}, {.flags = {.is_replication = true}});
    if (!fetched) co_return std::nullopt;
    CountBranch("replaced page read from the destination");
    bytes = std::move(fetched->front());
  }
  Result<Extents> page = DecodePage(bytes->GetView());
  co_return page ? std::optional(std::move(*page)) : std::nullopt;
}

Task<Result<>> SlotImporter::Flush(Transfer& transfer) {
  Retry retry(context_.GetCluster());
  Result<> result;
  do {
    CapacityLimiter::Permit permit;
    if (transfer.priority == ImportPriority::kBulk) {
      CO_RETURN_IF_ERROR(co_await throttle_());
      permit = co_await context_.bulk_limiter.Acquire(transfer.pending_bytes + kImportOverheadBytes);
    }
    result = co_await SendAccept(transfer);
  } while (HasErrorCode(result, EAGAIN) && co_await retry.BackOff());
  transfer.pending_ids.clear();
  transfer.pending_bytes = 0;
  co_return result;
}

ForwardImportRequest SlotImporter::MakeImport(Transfer& transfer) {
  return {.set_index = static_cast<uint32_t>(set_index_),
          .move_id = move_.move_id,
          .key = transfer.key,
          .record = {{context_.MakeBallot(context_.GetSet(set_index_, transfer.priority)), 1},
                     Encode(transfer.value)},
          .predecessor = std::exchange(transfer.import.version, std::nullopt),
          .is_tombstone = transfer.value.IsTombstone()};
}

void SlotImporter::RecordChosenImport(Transfer& transfer, const Record& record) {
  transfer.import.version = record.version;
  const uint64_t byte_count = record.value.size() + SumBlobBytes(transfer.value.new_blobs);
  transfer.totals.byte_count += byte_count;
  transfer.sent_blob_bytes += byte_count - record.value.size();
  if (set_index_ != move_.source_index) context_.counters.moved_bytes += byte_count;
}

Task<Result<>> SlotImporter::SendAccept(Transfer& transfer) {
  std::vector<BlobId>& new_blobs = transfer.value.new_blobs;
  if (transfer.priority == ImportPriority::kBulk && !transfer.pending_ids.empty()) {
    new_blobs = transfer.pending_ids;
    const ForwardImportRequest import = MakeImport(transfer);
    if (co_await ForwardImport(context_, import, transfer.pending_bytes + kImportOverheadBytes)) {
      RecordChosenImport(transfer, import.record);
      co_return {};
    }
    CountBranch("import sent by the mover itself");
  }
  std::vector<std::optional<BlobBytes>> found_blobs = co_await ReadBlobs(transfer, transfer.pending_ids);
  std::vector<BlobBytes> blobs;
  new_blobs.clear();
  for (size_t index = 0; index < found_blobs.size(); ++index) {
    if (std::optional<BlobBytes>& bytes = found_blobs[index]) {
      new_blobs.push_back(transfer.pending_ids[index]);
      blobs.push_back(std::move(*bytes));
    } else {
      transfer.import.missing_ids.insert(transfer.pending_ids[index].GetIdentity());
    }
  }
  const ForwardImportRequest import = MakeImport(transfer);
  CO_RETURN_IF_ERROR(co_await SendImportAccept(context_, import, std::move(blobs), transfer.priority));
  RecordChosenImport(transfer, import.record);
  co_return {};
}

Task<Result<>> SlotImporter::ImportState(std::vector<ShardChanges> shards,
                                         std::vector<AnnouncedUnlink> unlinks) {
  std::erase_if(shards, [&](const ShardChanges& shard) { return !HasContent(shard.key); });
  const auto take_batch = []<typename Item>(std::vector<Item>& items) {
    const auto begin = items.end() - static_cast<std::ptrdiff_t>(std::min(items.size(), kMaxBatchCount));
    std::vector<Item> batch(begin, items.end());
    items.erase(begin, items.end());
    return batch;
  };
  ReplicaSet& set = context_.GetSet(set_index_);
  while (!shards.empty() || !unlinks.empty()) {
    Call call(set,
              ImportSlotStateRequest{move_.slot, move_.move_id, take_batch(shards), take_batch(unlinks)});
    if (!co_await call.GatherQuorum({.order = set.OrderVoters(), .initial_count = kReplicaCount}))
      co_return MakeError(EAGAIN, "no two replicas of set {} have stored the state of the slot", set_index_);
  }
  co_return {};
}

}  // namespace mendfs
