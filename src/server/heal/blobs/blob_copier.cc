#include "server/heal/blobs/blob_copier.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "register/blob_fetch.h"
#include "rpc/call.h"
#include "server/replica/blob_lists.h"

namespace mendfs {
namespace {

constexpr size_t kMaxRangeBlobCount = 128;
constexpr size_t kMaxRequestedCount = 8;

}  // namespace

uint32_t GetCopyOffset(Store& store, const BlobPrefix& prefix) {
  const uint32_t size = store.GetBlobSize(prefix.key);
  return size < prefix.size && store.CanAppendBlob(prefix.key, BlobBytes(0, size, {}, {})) ? size : 0;
}

bool HasBlobRange(Store& store, const Key& key, const BlobRange& range) {
  return std::ranges::any_of(
      store.ListBlobRanges(MakeBlobKey(key, range.blob)), [&](const BlobInterval& stored) {
        return stored.begin <= range.offset && range.offset + range.length <= stored.end;
      });
}

HealLock::~HealLock() {
  for (const std::string& blob_key : blob_keys_) copier_.locked_blob_keys_.erase(blob_key);
}

bool HealLock::TryAdd(const BlobPrefix& prefix) {
  Replica& replica = copier_.context_.replica;
  if (replica.HasBlob(prefix)) return false;
  if (copier_.locked_blob_keys_.insert(prefix.key).second) {
    blob_keys_.push_back(prefix.key);
    return true;
  }
  CountBranch("second healer skips a locked range");
  ++replica.counters.skipped_range_count;
  return false;
}

std::vector<std::string> MakeBlobKeys(const Key& key, std::span<const BlobId> blob_ids) {
  std::vector<std::string> blob_keys;
  for (const BlobId& id : blob_ids) blob_keys.push_back(MakeBlobKey(key, id));
  return blob_keys;
}

Task<Result<>> BlobCopier::CopyMissingBlobs(const Key& key, Version referrer,
                                            std::span<const BlobId> blob_ids) {
  const BackgroundBudget& budget = context_.replica.store.GetBackgroundBudget();
  TaskGroup copies(context_.scheduler);
  for (auto next = blob_ids.begin(); next != blob_ids.end();) {
    co_await context_.scheduler.YieldIfStepOver();
    // More than the disk may take would only wait in memory.
    while (background_bytes_ >= budget.GetWindowBytes()) co_await copy_finished_.Wait();
    HealLock lock(*this);
    std::vector<BlobId> range;
    for (size_t byte_count = 0; next != blob_ids.end() && range.size() < kMaxRangeBlobCount; ++next) {
      if (!range.empty() && byte_count + next->size > kMaxAtomicBytes) break;
      if (!lock.TryAdd(MakeBlobPrefix(key, *next))) continue;
      range.push_back(*next);
      byte_count += next->size;
    }
    if (!range.empty()) copies.Spawn(CopyInBackground(key, referrer, std::move(range), std::move(lock)));
  }
  co_return co_await copies.Join();
}

Task<Result<>> BlobCopier::CopyInBackground(const Key& key, Version referrer, std::vector<BlobId> blob_ids,
                                            HealLock /*lock*/) {
  background_bytes_ += SumBlobBytes(blob_ids);
  const Result<> result = co_await CopyRange(key, referrer, blob_ids);
  const bool has_lost_blob = HasErrorCode(result, ENOENT);
  if (has_lost_blob && blob_ids.size() > 1) {
    // One overwritten or lost blob must not hold back the others.
    for (const BlobId& id : blob_ids) std::ignore = co_await CopyRange(key, referrer, {&id, 1});
  }
  if ((has_lost_blob || HasErrorCode(result, EAGAIN)) && IsEnabled(SafetyRule::kHealJoinsPartialBlobs))
    co_await CopyAvailableRanges(key, referrer, blob_ids);
  background_bytes_ -= SumBlobBytes(blob_ids);
  copy_finished_.NotifyAll();
  co_return has_lost_blob ? MakeError(ENOENT) : Result<>();
}

Task<> BlobCopier::CopyAvailableRanges(const Key& key, Version referrer, std::vector<BlobId> blob_ids) {
  Replica& replica = context_.replica;
  ReplicaSet& peers = context_.GetPeers();
  const BlobFetchOptions options{.is_repair = true, .excluded_replica = replica.identity.GetReplicaIndex()};
  for (const size_t peer_index : replica.identity.GetPeerIndexes()) {
    std::erase_if(blob_ids, [&](const BlobId& id) {
      return (!id.IsGrowable() && id.size <= kBlobChunkBytes) || replica.HasBlob(MakeBlobPrefix(key, id));
    });
    if (blob_ids.empty()) co_return;
    if (!peers.GetChannel(peer_index).IsResponsive()) continue;
    ListBlobRangesRequest request{key, blob_ids};
    const Outcome<std::vector<BlobRange>> listed =
        co_await CallReplica(peers, peer_index, std::move(request));
    std::vector<BlobRange> ranges = listed.value_or(std::vector<BlobRange>());
    std::erase_if(ranges, [&](const BlobRange& range) {
      return std::ranges::count(blob_ids, range.blob) == 0 || HasBlobRange(replica.store, key, range);
    });
    if (ranges.empty()) continue;
    const Result<std::vector<BlobBytes>> parts = co_await FetchBlobs(peers, key, ranges, options);
    if (!parts || !replica.HasSpaceForCopies() || !AdmitBlobs(key, referrer)) continue;
    CountBranch("heal copies the available ranges of a blob");
    for (size_t index = 0; index < ranges.size(); ++index)
      replica.store.FillBlob(MakeBlobKey(key, ranges[index].blob), (*parts)[index]);
    co_await replica.WaitUntilDurable();
  }
}

Task<> BlobCopier::RunWithPriority(Task<> copy) {
  ++priority_count_;
  co_await copy;
  if (--priority_count_ == 0) priority_ended_.NotifyAll();
}

Task<> BlobCopier::WaitForPriorityCopies() {
  while (priority_count_ > 0) co_await priority_ended_.Wait();
}

bool BlobCopier::AdmitBlobs(const Key& key, Version referrer) {
  RecordTable& records = context_.replica.records;
  const KeyState& state = records.LoadState(key);
  if (state.traits.is_tombstone) return false;
  if (state.version != referrer) {
    records.GetAudits().Mark(key, state.traits.file_bytes, /*may_have_garbage=*/true, {},
                             /*may_lack_blobs=*/false);
  }
  return true;
}

Task<> BlobCopier::CopyRequestedBlob(Key key, BlobId blob_id) {
  RecordTable& records = context_.replica.records;
  if (requested_count_ >= kMaxRequestedCount || blob_id.size > kMaxAtomicBytes) co_return;
  std::vector<RowKey> rows{{Table::kBlobs, MakeBlobKey(key, blob_id)}};
  RecordTable::ListRows(key, KeyAccess::kChange, rows);
  const RowPins pins = co_await context_.replica.store.PinRows(std::move(rows));
  HealLock lock(*this);
  if (requested_count_ >= kMaxRequestedCount || blob_id.version > records.LoadState(key).version ||
      !records.GetAudits().MayLackBlobs(key) || !lock.TryAdd(MakeBlobPrefix(key, blob_id)))
    co_return;
  CountBranch("on-access blob heal");
  ++requested_count_;
  std::ignore = co_await CopyRange(key, {}, {&blob_id, 1});
  --requested_count_;
}

Task<Result<>> BlobCopier::CopyRange(const Key& key, Version referrer, std::span<const BlobId> blob_ids) {
  Replica& replica = context_.replica;
  if (!replica.HasSpaceForCopies()) co_return MakeError(ENOSPC);
  const BlobFetchOptions options{.is_repair = true, .excluded_replica = replica.identity.GetReplicaIndex()};
  // A blob that keeps growing would otherwise be copied whole after each write.
  std::vector<BlobRange> ranges;
  for (const BlobId& id : blob_ids) {
    const uint32_t offset = GetCopyOffset(replica.store, MakeBlobPrefix(key, id));
    ranges.push_back({id, offset, id.size - offset});
  }
  Result<std::vector<BlobBytes>> fetched = co_await FetchBlobs(context_.GetPeers(), key, ranges, options);
  if (!fetched) {
    if (auto retired_blobs = co_await context_.GetRetiredMembers().FetchBlobs(key, blob_ids))
      fetched = std::move(*retired_blobs);
  }
  CO_ASSIGN_OR_RETURN(std::vector<BlobBytes> blobs, std::move(fetched));
  const DiskPermit permit = co_await replica.store.GetBackgroundBudget().AcquireDisk(SumBlobBytes(blob_ids));
  // The other ranges in flight can exceed the reserve of a small disk.
  if (!replica.HasSpaceForCopies()) co_return MakeError(ENOSPC);
  if (!AdmitBlobs(key, referrer)) co_return {};
  for (size_t index = 0; index < blobs.size(); ++index) {
    const std::string blob_key = MakeBlobKey(key, blob_ids[index]);
    // A read may have discarded the prefix meanwhile, which has queued another audit.
    if (replica.store.CanAppendBlob(blob_key, blobs[index]))
      replica.StoreHealedBlob(blob_key, std::move(blobs[index]));
  }
  co_await replica.WaitUntilDurable();
  co_return {};
}

}  // namespace mendfs
