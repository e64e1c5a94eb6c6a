#include "server/heal/blobs/omitted_blobs.h"

#include "base/codec.h"
#include "base/key_order.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/replica/blob_lists.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentFiles = 16;

// The merge of a file's edits needs space too, so no page references an omitted blob.
Task<> CopyEditsAndPages(Replica& replica, BlobCopier& copier, Key key) {
  const RowPins file_pins = co_await replica.records.PinRows({&key, 1}, KeyAccess::kChange);
  const Record record = replica.records.LoadRecord(key);
  if (!record.version.HasRecord()) co_return;
  const auto value = DecodeTrusted<Value>(record.value);
  if (!HasBlobs(value)) co_return;
  CountBranch("learner copies the blobs that a full peer lacks");
  std::vector<BlobId> blob_ids = ListBlobIds(ResolveExtents({}, value.FindInode()->extent_map.edits, {}));
  std::ranges::copy(ListPageIds(value), std::back_inserter(blob_ids));
  const RowPins blob_pins = co_await replica.store.PinRows(Table::kBlobs, MakeBlobKeys(key, blob_ids));
  std::ignore = co_await copier.CopyMissingBlobs(key, record.version, blob_ids);
}

}  // namespace

Task<> CopyOmittedBlobs(HealContext& context, BlobCopier& copier) {
  Replica& replica = context.replica;
  // A peer with a long backlog must not keep the set without its third voter.
  const TimePoint deadline = context.scheduler.GetTime() + replica.timing.operation_timeout;
  TaskGroup copies(context.scheduler);
  for (const size_t peer_index : replica.identity.GetPeerIndexes()) {
    if (context.GetPeers().GetChannel(peer_index).HasSpace(SpaceNeed::kPages)) continue;
    for (ListAuditsRequest request; context.scheduler.GetTime() < deadline;) {
      const Outcome<std::vector<Key>> keys =
          co_await CallReplica(context.GetPeers(), peer_index, request, deadline);
      if (!keys || keys->empty() || keys->back() < request.begin) break;
      request.begin = GetSuccessorKey(keys->back());
      for (const Key& key : *keys) {
        co_await copies.WaitUntilBelow(kMaxConcurrentFiles);
        if (context.scheduler.GetTime() >= deadline) break;
        if (IsValidKey(key)) copies.Spawn(CopyEditsAndPages(replica, copier, key));
      }
    }
  }
  co_await copies.WaitForAll();
}

}  // namespace mendfs
