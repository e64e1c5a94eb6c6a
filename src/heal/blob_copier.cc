#include "heal/blob_copier.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "register/blob_fetch.h"

namespace mendfs {
namespace {

constexpr size_t kMaxRangeBlobCount = 128;
// Bounds the share of a disk batch that background repair can take.
constexpr size_t kMaxBackgroundBytes = size_t{8} << 20U;
constexpr size_t kMaxRangesPerFile = 8;
constexpr size_t kMaxRequestedCount = 8;

}  // namespace

bool BlobCopier::TryLock(const Key& key, const BlobId& blob_id) {
  std::string blob_key = MakeBlobKey(key, blob_id);
  if (context_.replica.store.HasBlob(blob_key)) return false;
  if (locked_blob_keys_.insert(std::move(blob_key)).second) return true;
  CountBranch("second healer skips a locked range");
  ++context_.replica.counters.skipped_range_count;
  return false;
}

Task<bool> BlobCopier::CopyMissingBlobs(const Key& key, Version referrer, std::span<const BlobId> blob_ids) {
  TaskGroup copies(context_.scheduler);
  for (auto next = blob_ids.begin(); next != blob_ids.end();) {
    co_await copies.WaitUntilBelow(kMaxRangesPerFile);
    while (background_bytes_ >= kMaxBackgroundBytes) co_await copy_finished_.Wait();
    std::vector<BlobId> range;
    for (size_t byte_count = 0; next != blob_ids.end() && range.size() < kMaxRangeBlobCount; ++next) {
      if (!range.empty() && byte_count + next->size > kMaxAtomicBytes) break;
      if (!TryLock(key, *next)) continue;
      range.push_back(*next);
      byte_count += next->size;
    }
    if (!range.empty()) copies.Spawn(CopyInBackground(key, referrer, std::move(range)));
  }
  co_await copies.WaitUntilBelow(1);
  co_return std::ranges::all_of(
      blob_ids, [&](const BlobId& id) { return context_.replica.store.HasBlob(MakeBlobKey(key, id)); });
}

Task<Result<>> BlobCopier::CopyInBackground(const Key& key, Version referrer, std::vector<BlobId> blob_ids) {
  size_t byte_count = 0;
  for (const BlobId& id : blob_ids) byte_count += id.size;
  background_bytes_ += byte_count;
  const HealContext::Step step = context_.BeginStep();
  Result<> result = co_await CopyRange(key, referrer, blob_ids);
  if (HasErrorCode(result, ENOENT) && blob_ids.size() > 1) {
    // One overwritten or lost blob must not hold back the others.
    for (const BlobId& id : blob_ids) std::ignore = co_await CopyRange(key, referrer, {&id, 1});
  }
  for (const BlobId& id : blob_ids) locked_blob_keys_.erase(MakeBlobKey(key, id));
  co_await context_.FinishStep(step);
  background_bytes_ -= byte_count;
  copy_finished_.NotifyAll();
  co_return result;
}

Task<> BlobCopier::CopyRequestedBlob(Key key, BlobId blob_id) {
  RecordTable& records = context_.replica.records;
  if (requested_count_ >= kMaxRequestedCount || blob_id.size > kMaxAtomicBytes) co_return;
  if (blob_id.version > records.LoadState(key).version || !records.GetAudits().Find(key) ||
      !TryLock(key, blob_id))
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
  CO_ASSIGN_OR_RETURN(std::vector<Buffer> blobs,
                      co_await FetchWholeBlobs(context_.GetPeers(), key, blob_ids, options));
  const KeyState& state = replica.records.LoadState(key);
  if (state.traits.is_tombstone) co_return {};
  // The file has changed meanwhile, so the blobs may have become garbage.
  if (state.version != referrer) replica.records.GetAudits().Mark(key, state.traits.file_bytes, true);
  for (size_t index = 0; index < blobs.size(); ++index) {
    ++replica.counters.healed_blob_count;
    replica.counters.healed_bytes += blobs[index].GetSize();
    replica.store.PutBlob(MakeBlobKey(key, blob_ids[index]), std::move(blobs[index]));
  }
  co_await replica.WaitUntilDurable();
  co_return {};
}

}  // namespace mendfs
