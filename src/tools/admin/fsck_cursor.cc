#include "tools/admin/fsck_cursor.h"

#include <algorithm>
#include <iterator>

#include "base/key_order.h"
#include "rpc/retry.h"

namespace mendfs {

uint32_t ReplicaContent::GetBlobSize(const BlobId& id) const {
  const auto stored = std::ranges::lower_bound(blob_ids, id.GetIdentity());
  return stored != blob_ids.end() && stored->IsSameBlob(id) ? stored->size : 0;
}

template <typename RequestType>
Task<Result<typename RequestType::Reply>> ReplicaCursor::AskReplica(RequestType request) {
  Retry retry(set_.GetCluster(), timeout_);
  do {
    auto reply = co_await CallReplica(set_, replica_index_, request);
    if (reply) co_return std::move(*reply);
    if (reply.error() == Status::kForbidden) co_return MakeError(EACCES, "fsck needs the admin key");
    if (reply.error() == Status::kBusy && std::is_same_v<RequestType, FetchOpenFilesRequest>)
      co_return MakeError(EBUSY);
    // Only the other members can report that a spare has replaced this one.
    for (const size_t index : GetPeerServerIndexes(replica_index_))
      set_.GetChannel(index).Probe(/*pings_healthy_replica=*/true);
  } while (!set_.GetCluster().map.IsSetRemoved(set_.GetIndex()) && co_await retry.BackOff());
  const Channel& channel = set_.GetChannel(replica_index_);
  co_return MakeError(EAGAIN, "cannot scan the server at {}: {}", channel.GetAddress(),
                      FormatError(channel.GetLastError()));
}

Task<Result<>> ReplicaCursor::CollectOpenFiles(std::set<FileId>& file_ids) {
  std::set<ClientId> collected_ids;
  Retry retry(set_.GetCluster());
  do {
    bool is_complete = true;
    CO_ASSIGN_OR_RETURN(const auto summaries, co_await AskReplica(ListClientsRequest{}));
    for (const ClientSummary& summary : summaries) {
      if (!collected_ids.insert(summary.client_id).second) continue;
      FetchOpenFilesRequest request{summary.client_id};
      for (bool has_more = summary.checksum != 0; has_more;) {
        const auto buckets = co_await AskReplica(request);
        // The files may have moved to an aggregate, which the next list has.
        if (HasErrorCode(buckets, EBUSY)) {
          collected_ids.erase(summary.client_id);
          is_complete = false;
          break;
        }
        CO_RETURN_IF_ERROR(buckets);
        has_more = !buckets->empty();
        for (const OpenFileBucket& bucket : *buckets) {
          request.versions[bucket.index] = UINT64_MAX;
          file_ids.insert(bucket.file_ids.begin(), bucket.file_ids.end());
        }
      }
    }
    if (is_complete) co_return {};
  } while (co_await retry.BackOff());
  co_return MakeError(EAGAIN, "the server at {} is too busy to list its open files",
                      set_.GetChannel(replica_index_).GetAddress());
}

Task<Result<>> ReplicaCursor::Refill() {
  if (rows_.empty() && next_row_key_) {
    CO_ASSIGN_OR_RETURN(ScanReply reply, co_await AskReplica(ScanRequest{.begin = *next_row_key_}));
    std::ranges::move(reply.rows, std::back_inserter(rows_));
    next_row_key_ = std::move(reply.next_key);
    ++page_count_;
  }
  if (blobs_.empty() && next_blob_key_) {
    CO_ASSIGN_OR_RETURN(auto blobs, co_await AskReplica(ListBlobsRequest{*next_blob_key_}));
    next_blob_key_ =
        blobs.size() < kMaxBatchCount ? std::nullopt : std::optional(GetSuccessorKey(blobs.back().key));
    std::ranges::move(blobs, std::back_inserter(blobs_));
    ++page_count_;
  }
  co_return {};
}

void ReplicaCursor::SkipTo(const Key& key) {
  while (!rows_.empty() && rows_.front().key < key) rows_.pop_front();
  while (!blobs_.empty() && GetInodeKeyOfBlob(blobs_.front().key) < key) blobs_.pop_front();
  // The key of a blob starts with that of its inode.
  for (std::optional<Key>* next_key : {&next_row_key_, &next_blob_key_}) {
    if (*next_key) *next_key = std::max(**next_key, key);
  }
}

Task<Result<std::optional<Key>>> ReplicaCursor::PeekKey() {
  CO_RETURN_IF_ERROR(co_await Refill());
  std::optional<Key> key;
  if (!blobs_.empty()) key = GetInodeKeyOfBlob(blobs_.front().key);
  if (!rows_.empty() && (!key || rows_.front().key < *key)) key = rows_.front().key;
  co_return key;
}

Task<Result<ReplicaContent>> ReplicaCursor::TakeContent(const Key& key) {
  ReplicaContent content;
  if (!rows_.empty() && rows_.front().key == key) {
    content.record = std::move(rows_.front().record);
    rows_.pop_front();
  }
  while (!blobs_.empty() && GetInodeKeyOfBlob(blobs_.front().key) == key) {
    if (blobs_.front().size > 0) content.blob_ids.push_back(blobs_.front().GetId());
    blobs_.pop_front();
    if (blobs_.empty()) CO_RETURN_IF_ERROR(co_await Refill());
  }
  std::ranges::sort(content.blob_ids);
  co_return content;
}

}  // namespace mendfs
