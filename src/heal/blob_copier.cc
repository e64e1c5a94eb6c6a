#include "heal/blob_copier.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "register/blob_fetch.h"
#include "replica/blob_lists.h"

namespace mendfs {
namespace {

constexpr size_t kMaxRangeBlobCount = 128;
// The bytes in flight bound the share of a disk batch, and of the network, that background repair can take.
constexpr size_t kMaxBytesWhileIdle = size_t{32} << 20U;
constexpr size_t kMaxBytesUnderLoad = size_t{2} << 20U;
constexpr size_t kMaxRequestedCount = 8;

std::vector<std::string> MakeBlobKeys(const Key& key, std::span<const BlobId> blob_ids) {
  std::vector<std::string> blob_keys;
  for (const BlobId& id : blob_ids) blob_keys.push_back(MakeBlobKey(key, id));
  return blob_keys;
}

}  // namespace

bool BlobCopier::TryLock(const Key& key, const BlobId& blob_id) {
  std::string blob_key = MakeBlobKey(key, blob_id);
  if (context_.replica.store.HasBlob(blob_key)) return false;
  if (locked_blob_keys_.insert(std::move(blob_key)).second) return true;
  CountBranch("second healer skips a locked range");
  ++context_.replica.counters.skipped_range_count;
  return false;
}

size_t BlobCopier::GetBackgroundByteLimit() {
  const ReplicaCounters& counters = context_.replica.counters;
  const TimePoint now = context_.scheduler.GetTime();
  const uint64_t request_count = counters.read_count + counters.accept_count;
  if (std::exchange(client_request_count_, request_count) != request_count) client_request_time_ = now;
  const bool is_idle = client_request_time_ < now - context_.replica.timing.hedge_delay;
  return is_idle ? kMaxBytesWhileIdle : kMaxBytesUnderLoad;
}

Task<Result<>> BlobCopier::CopyMissingBlobs(const Key& key, Version referrer,
                                            std::span<const BlobId> blob_ids) {
  Store& store = context_.replica.store;
  const std::vector<std::string> blob_keys = MakeBlobKeys(key, blob_ids);
  const RowPins pins = co_await store.PinRows(Table::kBlobs, blob_keys);
  bool has_lost_blob = false;
  TaskGroup copies(context_.scheduler);
  for (auto next = blob_ids.begin(); next != blob_ids.end();) {
    co_await context_.scheduler.YieldIfStepOver();
    while (background_bytes_ >= GetBackgroundByteLimit()) co_await copy_finished_.Wait();
    std::vector<BlobId> range;
    for (size_t byte_count = 0; next != blob_ids.end() && range.size() < kMaxRangeBlobCount; ++next) {
      if (!range.empty() && byte_count + next->size > kMaxAtomicBytes) break;
      if (!TryLock(key, *next)) continue;
      range.push_back(*next);
      byte_count += next->size;
    }
    if (!range.empty()) copies.Spawn(CopyInBackground(key, referrer, std::move(range), has_lost_blob));
  }
  co_await copies.WaitForAll();
  if (std::ranges::all_of(blob_keys, [&](const std::string& blob_key) { return store.HasBlob(blob_key); }))
    co_return {};
  co_return MakeError(has_lost_blob ? ENOENT : EAGAIN);
}

Task<> BlobCopier::CopyInBackground(const Key& key, Version referrer, std::vector<BlobId> blob_ids,
                                    bool& has_lost_blob) {
  background_bytes_ += SumBlobBytes(blob_ids);
  const bool is_incomplete = HasErrorCode(co_await CopyRange(key, referrer, blob_ids), ENOENT);
  has_lost_blob |= is_incomplete;
  if (is_incomplete && blob_ids.size() > 1) {
    // One overwritten or lost blob must not hold back the others.
    for (const BlobId& id : blob_ids) std::ignore = co_await CopyRange(key, referrer, {&id, 1});
  }
  for (const BlobId& id : blob_ids) locked_blob_keys_.erase(MakeBlobKey(key, id));
  background_bytes_ -= SumBlobBytes(blob_ids);
  copy_finished_.NotifyAll();
}

Task<ReadBlobsRequest::Reply> BlobCopier::HandleRepairRead(const ReadBlobsRequest& request) {
  std::vector<std::string> blob_keys;
  blob_keys.reserve(request.ranges.size());
  for (const BlobRange& range : request.ranges) blob_keys.push_back(MakeBlobKey(request.key, range.blob));
  co_return co_await context_.replica.store.ReadBlobsForRepair(std::move(blob_keys));
}

Task<> BlobCopier::CopyRequestedBlob(Key key, BlobId blob_id) {
  RecordTable& records = context_.replica.records;
  if (requested_count_ >= kMaxRequestedCount || blob_id.size > kMaxAtomicBytes) co_return;
  std::vector<RowKey> rows{{Table::kBlobs, MakeBlobKey(key, blob_id)}};
  RecordTable::ListRows(key, KeyAccess::kChange, rows);
  const RowPins pins = co_await context_.replica.store.PinRows(std::move(rows));
  if (requested_count_ >= kMaxRequestedCount || blob_id.version > records.LoadState(key).version ||
      !records.GetAudits().MayLackBlobs(key) || !TryLock(key, blob_id))
    co_return;
  CountBranch("on-access blob heal");
  ++requested_count_;
  std::ignore = co_await CopyRange(key, {}, {&blob_id, 1});
  --requested_count_;
  locked_blob_keys_.erase(MakeBlobKey(key, blob_id));
}

Task<Result<>> BlobCopier::CopyRange(const Key& key, Version referrer, std::span<const BlobId> blob_ids) {
  Replica& replica = context_.replica;
  if (replica.store.GetSpaceLevel() == SpaceLevel::kExhausted) co_return MakeError(ENOSPC);
  const BlobFetchOptions options{.is_repair = true, .excluded_replica = replica.identity.GetReplicaIndex()};
  Result<std::vector<BlobBytes>> fetched =
      co_await FetchWholeBlobs(context_.GetPeers(), key, blob_ids, options);
  if (!fetched) {
    if (auto retired_blobs = co_await context_.GetRetiredMembers().FetchBlobs(key, blob_ids))
      fetched = std::move(*retired_blobs);
  }
  CO_ASSIGN_OR_RETURN(std::vector<BlobBytes> blobs, std::move(fetched));
  // The other ranges in flight can exceed the reserve of a small disk.
  if (replica.store.GetSpaceLevel() == SpaceLevel::kExhausted) co_return MakeError(ENOSPC);
  const KeyState& state = replica.records.LoadState(key);
  if (state.traits.is_tombstone) co_return {};
  // The file has changed meanwhile, so the blobs may have become garbage.
  if (state.version != referrer) replica.records.GetAudits().Mark(key, state.traits.file_bytes, true);
  for (size_t index = 0; index < blobs.size(); ++index) {
    replica.StoreHealedBlob(MakeBlobKey(key, blob_ids[index]), std::move(blobs[index]));
  }
  co_await replica.WaitUntilDurable();
  co_return {};
}

}  // namespace mendfs
