#include "server/heal/blobs/old_blobs.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr size_t kSweepBatchSize = 256;

// A blob is stored with or after its record, so one above the record's version is from an earlier membership,
// and was deleted or never chosen. An audit decides about the others.
void SweepBlob(Replica& replica, const std::string& blob_key, Key& marked_key) {
  const Key key = GetInodeKeyOfBlob(blob_key);
  if (replica.lost_keys.Contains(key)) return;  // Its restoration does the same.
  replica.records.EvictStates(kEvictionsPerUse);
  const KeyState& state = replica.records.LoadState(key);
  if (GetBlobId(blob_key).version > state.version) {
    CountBranch("old blob without a record erased");
    replica.store.EraseBlob(blob_key);
  } else if (std::exchange(marked_key, key) != key) {
    replica.records.GetAudits().Mark(key, state.traits.file_bytes, /*may_have_garbage=*/true);
  }
}

}  // namespace

Task<> SweepOldBlobs(HealContext& context) {
  Replica& replica = context.replica;
  if (!replica.identity.GetMetadata().has_old_blobs) co_return;
  Key marked_key;
  for (KeyRange range;;) {
    const std::vector<std::string> blob_keys = co_await replica.store.ListBlobs(range, kSweepBatchSize);
    if (blob_keys.empty()) break;
    std::vector<Key> keys(blob_keys.size());
    std::ranges::transform(blob_keys, keys.begin(), GetInodeKeyOfBlob);
    keys.erase(std::ranges::unique(keys).begin(), keys.end());
    const RowPins blob_pins = co_await replica.store.PinRows(Table::kBlobs, blob_keys);
    const RowPins record_pins = co_await replica.records.PinRows(keys, KeyAccess::kChange);
    for (const std::string& blob_key : blob_keys) {
      co_await context.scheduler.YieldIfStepOver();
      SweepBlob(replica, blob_key, marked_key);
    }
    range.begin = GetSuccessorKey(blob_keys.back());
    co_await replica.WaitUntilDurable();
  }
  replica.identity.MarkOldBlobsSwept();
}

}  // namespace mendfs
