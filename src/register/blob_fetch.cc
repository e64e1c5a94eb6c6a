#include "register/blob_fetch.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"
#include "rpc/redirects.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// Blob reads wait for a disk and move up to megabytes, so they hedge later than register reads.
constexpr int kHedgeFactor = 5;
// Each range may be a seek, and only a complete reply shows that a disk makes progress.
constexpr size_t kMaxRangeCount = 128;
// Repair keeps a deep queue on purpose, and a hedged read would only lengthen it.
constexpr int kRepairHedgeFactor = 100;

// Prefers the replica with the shortest queue, so that a slow one gets fewer reads.
ReplicaOrder OrderByLoad(ReplicaSet& set) {
  Scheduler& scheduler = set.GetCluster().scheduler;
  const TimePoint min_stall_time = scheduler.GetTime() - set.GetTiming().bulk_idle_timeout;
  const ReplicaOrder drawn_order = set.OrderReplicas(scheduler.DrawRandom());
  ReplicaOrder order = drawn_order;
  std::ranges::sort(order, {}, [&](size_t index) {
    const Channel& channel = set.GetChannel(index);
    const BulkConnection& bulk = channel.GetBulkConnection();
    return std::tuple(!channel.IsResponsive(), bulk.GetStallTime() > min_stall_time, channel.IsCatchingUp(),
                      bulk.GetPendingBytes(), std::ranges::find(drawn_order, index));
  });
  return order;
}

GatherPlan MakePlan(ReplicaSet& set, BlobFetchOptions options) {
  GatherPlan plan{.order = OrderByLoad(set),
                  .initial_count = 1,
                  .hedge_delay = options.is_repair ? kRepairHedgeFactor * set.GetTiming().hedge_delay
                                                   : kHedgeFactor * set.GetHedgeDelay(),
                  .reads_blobs = true};
  if (options.excluded_replica) {
    plan.total_count =
        std::ranges::remove(plan.order, *options.excluded_replica).begin() - plan.order.begin();
  }
  return plan;
}

// The members learn the addresses of their set's retired servers from the offers.
Task<ListBlobOffersRequest::Reply> ListBlobOffers(ReplicaSet& set) {
  Call call(set, ListBlobOffersRequest{});
  co_await call.GatherQuorum({.order = set.OrderVoters()});
  ListBlobOffersRequest::Reply offers;
  for (std::optional<ListBlobOffersRequest::Reply>& reply : call.replies) {
    if (reply && reply->size() > offers.size()) offers = std::move(*reply);
  }
  co_return offers;
}

// The leading ranges, as far as one request may have them.
std::span<const BlobRange> GetFirstBatch(std::span<const BlobRange> ranges) {
  size_t count = 1;
  size_t byte_count = ranges[0].length;
  while (count < std::min(ranges.size(), kMaxRangeCount) &&
         (byte_count += ranges[count].length) <= kMaxBatchBytes)
    ++count;
  return ranges.first(count);
}

std::vector<BlobRange> MakeWholeRanges(std::span<const BlobId> blob_ids) {
  std::vector<BlobRange> ranges;
  for (const BlobId& id : blob_ids) ranges.push_back({id, 0, id.size});
  return ranges;
}

bool IsRange(const std::optional<BlobBytes>& bytes, const Key& key, const BlobRange& range) {
  return bytes && bytes->GetSize() == range.length &&
         bytes->StartsAt(MakeBlobKey(key, range.blob), range.offset);
}

Task<Result<>> FetchBatch(ReplicaSet& set, const Key& key, std::span<const BlobRange> ranges,
                          BlobFetchOptions options, std::vector<BlobBytes>& output) {
  const auto make_request = [&] {
    return ReadBlobsRequest{key, {ranges.begin(), ranges.end()}, options.is_repair};
  };
  Call call(set, make_request(), options.flags);
  std::vector<std::optional<ReadBlobsRequest::Reply>> retired_replies;
  size_t found_count = 0;
  const auto take_next_blob = [&](const std::optional<ReadBlobsRequest::Reply>& reply) {
    if (!reply || reply->size() != ranges.size() || !IsRange((*reply)[found_count], key, ranges[found_count]))
      return false;
    output.push_back(*(*reply)[found_count]);
    return true;
  };
  const auto take_blobs = [&] {
    while (found_count < ranges.size() && (std::ranges::any_of(call.replies, take_next_blob) ||
                                           std::ranges::any_of(retired_replies, take_next_blob)))
      ++found_count;
    return found_count == ranges.size();
  };
  const GatherPlan plan = MakePlan(set, options);
  if (co_await call.Gather(plan, take_blobs)) co_return {};
  if (call.IsWrongSet()) co_return MakeRedirectError(set, key);
  // A healer has the offers itself. Only a set whose members have changed has retired servers.
  if (!options.is_repair && set.GetEpoch() > 0 && call.CountStatus(Status::kOk) > 0) {
    for (const OfferBlobsRequest& offer : co_await ListBlobOffers(set)) {
      ServerConnection server(set.GetCluster(), offer.server_index, offer.address);
      if (auto reply = co_await server.Call(make_request(), set.GetTiming().quorum_timeout))
        retired_replies.emplace_back(std::move(*reply));
      if (!take_blobs()) continue;
      CountBranch("blobs read from a retired member");
      co_return {};
    }
  }
  if (call.HasStalled()) co_return MakeError(ETIMEDOUT, "transfers of the blobs of {} stall", FormatKey(key));
  CountBranch("blob not found");
  const size_t reply_count = call.CountStatus(Status::kOk);
  const int code = reply_count == plan.total_count ? ENOENT : EAGAIN;
  if (reply_count < kQuorumSize)
    co_return MakeError(code, "no reachable replica has a blob of {}", FormatKey(key));
  co_return MakeError(code, "no reachable replica has blob {:x} of {}",
                      HashBytes(MakeBlobKey(key, ranges[found_count].blob)), FormatKey(key));
}

}  // namespace

Task<Result<std::vector<BlobBytes>>> FetchBlobs(ReplicaSet& set, const Key& key,
                                                std::span<const BlobRange> ranges, BlobFetchOptions options) {
  std::vector<BlobBytes> blobs;
  Retry retry(set.GetCluster(), set.GetTiming().quorum_timeout);
  while (!ranges.empty()) {
    const size_t previous_count = blobs.size();
    const Result<> result = co_await FetchBatch(set, key, GetFirstBatch(ranges), options, blobs);
    if (!result && (result.error().code != ETIMEDOUT || !co_await retry.BackOff()))
      co_return tl::unexpected(result.error());
    ranges = ranges.subspan(blobs.size() - previous_count);
  }
  co_return blobs;
}

Task<Result<std::vector<BlobBytes>>> FetchWholeBlobs(ReplicaSet& set, const Key& key,
                                                     std::span<const BlobId> blob_ids,
                                                     BlobFetchOptions options) {
  const std::vector<BlobRange> ranges = MakeWholeRanges(blob_ids);
  co_return co_await FetchBlobs(set, key, ranges, options);
}

Task<Result<std::vector<BlobBytes>>> FetchBlobs(ClusterClient& cluster, const Key& key,
                                                std::span<const BlobRange> ranges) {
  return FollowRedirects(cluster, GetSlot(key),
                         [&key, ranges](ReplicaSet& set) { return FetchBlobs(set, key, ranges); });
}

Task<Result<std::vector<BlobBytes>>> FetchWholeBlobs(ClusterClient& cluster, const Key& key,
                                                     std::span<const BlobId> blob_ids) {
  return FollowRedirects(cluster, GetSlot(key),
                         [&key, blob_ids](ReplicaSet& set) { return FetchWholeBlobs(set, key, blob_ids); });
}

Task<Result<std::vector<BlobBytes>>> FetchRetiredBlobs(ServerConnection& server, const Key& key,
                                                       std::span<const BlobId> blob_ids, Duration timeout) {
  const std::vector<BlobRange> ranges = MakeWholeRanges(blob_ids);
  std::vector<BlobBytes> blobs;
  while (blobs.size() < ranges.size()) {
    const std::span<const BlobRange> batch = GetFirstBatch(std::span(ranges).subspan(blobs.size()));
    const ReadBlobsRequest request{key, {batch.begin(), batch.end()}, /*is_repair=*/true};
    Result<ReadBlobsRequest::Reply> reply = co_await server.Call(request, timeout);
    if (!reply || reply->size() != batch.size()) co_return MakeError(EAGAIN);
    for (std::optional<BlobBytes>& bytes : *reply) {
      if (!bytes || !IsRange(bytes, key, ranges[blobs.size()])) co_return MakeError(ENOENT);
      blobs.push_back(std::move(*bytes));
    }
  }
  co_return blobs;
}

}  // namespace mendfs
