#include "protocol/reply_rules.h"

#include <algorithm>

#include "base/key_order.h"

namespace mendfs {
namespace {

bool IsValidDuration(int64_t nanoseconds) { return nanoseconds >= 0 && nanoseconds <= kMaxReplyNanoseconds; }

bool IsValidShard(const ShardSummary& shard) { return shard.outgoing_count >= 0 && shard.recent.IsValid(); }

bool HasValidClock(const Record& record) { return record.version.ballot.clock <= kMaxClock; }

template <typename Items, typename GetKey>
bool IsSortedBatch(const Items& items, GetKey get_key) {
  return items.size() <= kMaxBatchCount &&
         std::ranges::adjacent_find(items, std::greater_equal(), get_key) == items.end();
}

}  // namespace

bool IsWellFormedReply(std::type_identity<ReadRequest> /*type*/, const ReadReply& reply) {
  return HasValidClock(reply.record) && reply.horizon <= kMaxClock &&
         IsValidDuration(reply.lease_nanoseconds) &&
         (!reply.linked_inode || (HasValidClock(reply.linked_inode->record) &&
                                  IsValidDuration(reply.linked_inode->lease_nanoseconds))) &&
         std::ranges::all_of(reply.unlink_commit_keys, IsValidKey) &&
         std::ranges::is_sorted(reply.unpublished_set_indexes) &&
         std::ranges::all_of(reply.renewed_records, HasValidClock, &RenewedRecord::record) &&
         std::ranges::all_of(reply.renewal_nanoseconds, IsValidDuration) && IsValidShard(reply.shard);
}

bool IsWellFormedReply(std::type_identity<PageLeaseRequest> /*type*/, const PageLeaseRequest::Reply& reply) {
  return std::ranges::all_of(reply, IsValidDuration, &PageLeaseGrant::nanoseconds);
}

bool IsWellFormedReply(std::type_identity<ScanRequest> /*type*/, const ScanReply& reply) {
  const auto is_valid = [](const ScanRow& row) {
    return IsValidKey(row.key) && row.record.version.HasRecord() && HasValidClock(row.record) &&
           row.shard_changes.IsValid();
  };
  return IsSortedBatch(reply.rows, &ScanRow::key) && std::ranges::all_of(reply.rows, is_valid) &&
         (!reply.next_key ||
          (!reply.rows.empty() && *reply.next_key == GetSuccessorKey(reply.rows.back().key)));
}

// A repair thread checks the records.
bool IsWellFormedReply(std::type_identity<ReadRangeRequest> /*type*/, const ReadRangeReply& reply) {
  const auto is_valid = [](const ShardChanges& shard) {
    return IsValidKey(shard.key) && GetKind(shard.key) == KeyKind::kGuard && shard.changes.IsValid();
  };
  return IsSortedBatch(reply.chunks, &RangeChunk::end) && std::ranges::all_of(reply.shards, is_valid) &&
         std::ranges::all_of(reply.lost_keys, IsValidKey, &LostKey::key);
}

bool IsWellFormedReply(std::type_identity<AcceptRequest> /*type*/, const AcceptReply& reply) {
  return reply.observed_clock <= kMaxClock;
}

bool IsWellFormedReply(std::type_identity<ReadShardsRequest> /*type*/,
                       const ReadShardsRequest::Reply& reply) {
  return std::ranges::all_of(reply, IsValidShard);
}

bool IsWellFormedReply(std::type_identity<FetchRequest> /*type*/, const FetchRequest::Reply& reply) {
  return std::ranges::all_of(reply, HasValidClock, &FetchedRecord::record);
}

bool IsWellFormedReply(std::type_identity<ListBlobsRequest> /*type*/, const ListBlobsRequest::Reply& reply) {
  return IsSortedBatch(reply, &BlobPrefix::key) &&
         std::ranges::all_of(reply, IsValidBlobKey, &BlobPrefix::key);
}

bool IsWellFormedReply(std::type_identity<ListBlobWindowRequest> /*type*/, const BlobWindowListing& reply) {
  return reply.read_bytes <= UINT32_MAX && std::ranges::all_of(reply.blobs, &ListedBlob::IsValid);
}

bool IsWellFormedReply(std::type_identity<ListAuditsRequest> /*type*/,
                       const ListAuditsRequest::Reply& reply) {
  return IsSortedBatch(reply, std::identity()) && std::ranges::all_of(reply, IsValidKey);
}

bool IsWellFormedReply(std::type_identity<ListClientsRequest> /*type*/,
                       const ListClientsRequest::Reply& reply) {
  return std::ranges::all_of(reply, IsValidDuration, &ClientSummary::silence_nanoseconds);
}

bool IsWellFormedReply(std::type_identity<FetchOpenFilesRequest> /*type*/,
                       const FetchOpenFilesRequest::Reply& reply) {
  return AreValidBuckets(reply);
}

}  // namespace mendfs
