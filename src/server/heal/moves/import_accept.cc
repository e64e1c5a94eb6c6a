#include "server/heal/moves/import_accept.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "register/quorum.h"
#include "rpc/call.h"
#include "server/replica/blob_lists.h"
#include "server/replica/blob_reads.h"

namespace mendfs {

Task<Result<>> SendImportAccept(MoveContext& context, ForwardImportRequest import,
                                std::vector<BlobBytes> blobs, ImportPriority priority) {
  ReplicaSet& set = context.GetSet(import.set_index, priority);
  const Ballot ballot = import.record.version.ballot;
  Call call(set,
            AcceptRequest{.key = import.key,
                          .record = std::move(import.record),
                          .predecessor = import.predecessor,
                          .blobs = std::move(blobs),
                          .frees_blobs = import.predecessor != Version(),
                          .space_need = import.is_tombstone ? SpaceNeed::kNone : SpaceNeed::kData,
                          .is_urgent = priority == ImportPriority::kUrgent},
            {.import_move_id = import.move_id});
  const GatherPlan plan{.order = set.OrderVoters(), .initial_count = kReplicaCount};
  if (!co_await GatherAcceptances(call, plan, set.GetCluster(), import.key, ballot)) {
    if (call.CountStatus(Status::kStaleMove) >= kQuorumSize)
      co_return MakeError(ESTALE, "set {} has ended the import", import.set_index);
    if (call.CountStatus(Status::kNoSpace) >= kQuorumSize)
      co_return MakeError(ENOSPC, "set {} is full", import.set_index);
    // An invalid value of an earlier release passes with the next attempt, which has no predecessor.
    co_return MakeError(EAGAIN, "no two replicas of set {} have accepted an import", import.set_index);
  }
  // The slowest disk paces the copy.
  if (priority == ImportPriority::kBulk)
    co_await call.Gather(plan, [&] { return call.CountStatus(Status::kPending) == 0; });
  call.SendLaterToRemainingReplicas();
  co_return {};
}

Task<bool> ForwardImport(MoveContext& context, ForwardImportRequest import, size_t blob_bytes) {
  size_t& pending_bytes = *std::ranges::min_element(context.forwarded_bytes);
  const auto replica_index = static_cast<size_t>(&pending_bytes - context.forwarded_bytes.data());
  pending_bytes += blob_bytes;
  const absl::Cleanup finish_transfer = [&] { pending_bytes -= blob_bytes; };
  const Outcome<bool> is_chosen =
      co_await CallReplica(context.GetSet(context.GetOwnSetIndex(), ImportPriority::kBulk), replica_index,
                           std::move(import), context.scheduler.GetTime() + context.timing.operation_timeout);
  co_return is_chosen.value_or(false);
}

Task<Outcome<bool>> HandleForwardImport(MoveContext& context, ForwardImportRequest import) {
  const Result<Value> value = DecodeValue(import.key, import.record.value);
  if (!value || value->new_blobs.size() > kMaxBatchCount ||
      !std::ranges::all_of(
          value->new_blobs,
          [&](const BlobId& id) { return IsValidBlobPrefix(MakeBlobPrefix(import.key, id)); }) ||
      SumBlobBytes(value->new_blobs) > kMaxBatchBytes)
    co_return tl::unexpected(Status::kMalformed);
  if (import.set_index >= context.GetCluster().GetSetCount()) co_return false;
  std::vector<BlobBytes> blobs;
  for (std::optional<BlobBytes>& bytes :
       co_await ReadLocalBlobs(context.heal.replica.store, import.key, value->new_blobs)) {
    if (!bytes) co_return false;
    blobs.push_back(std::move(*bytes));
  }
  CountBranch("import forwarded");
  co_return (co_await SendImportAccept(context, std::move(import), std::move(blobs), ImportPriority::kBulk))
      .has_value();
}

Task<std::vector<std::optional<BlobBytes>>> ReadLocalBlobs(Store& store, const Key& key,
                                                           const std::vector<BlobId>& ids) {
  std::vector<BlobPrefix> prefixes;
  prefixes.reserve(ids.size());
  for (const BlobId& id : ids) prefixes.push_back(MakeBlobPrefix(key, id));
  co_return co_await ReadBlobPrefixes(store, prefixes);
}

}  // namespace mendfs
