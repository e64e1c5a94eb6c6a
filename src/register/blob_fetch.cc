#include "register/blob_fetch.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"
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
    const BulkLane& lane = channel.GetBulkLane();
    return std::tuple(!channel.IsResponsive(), lane.GetStallTime() > min_stall_time, channel.IsCatchingUp(),
                      lane.GetPendingBytes(), std::ranges::find(drawn_order, index));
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

Task<Result<>> FetchBatch(ReplicaSet& set, const Key& key, std::span<const BlobRange> ranges,
                          BlobFetchOptions options, std::vector<BlobBytes>& output) {
  Call call(set, ReadBlobsRequest{key, {ranges.begin(), ranges.end()}, options.is_repair});
  size_t found_count = 0;
  const auto take_next_blob = [&](const std::optional<ReadBlobsRequest::Reply>& reply) {
    if (!reply || reply->size() != ranges.size()) return false;
    const std::optional<BlobBytes>& bytes = (*reply)[found_count];
    const BlobRange& range = ranges[found_count];
    if (!bytes || bytes->GetSize() != range.length ||
        !bytes->StartsAt(MakeBlobKey(key, range.blob), range.offset))
      return false;
    output.push_back(*bytes);
    return true;
  };
  const GatherPlan plan = MakePlan(set, options);
  const bool is_complete = co_await call.Gather(plan, [&] {
    while (found_count < ranges.size() && std::ranges::any_of(call.replies, take_next_blob)) ++found_count;
    return found_count == ranges.size();
  });
  if (is_complete) co_return {};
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
    size_t count = 1;
    size_t byte_count = ranges[0].length;
    while (count < std::min(ranges.size(), kMaxRangeCount) &&
           (byte_count += ranges[count].length) <= kMaxBatchBytes)
      ++count;
    const size_t previous_count = blobs.size();
    const Result<> result = co_await FetchBatch(set, key, ranges.first(count), options, blobs);
    if (!result && (result.error().code != ETIMEDOUT || !co_await retry.BackOff()))
      co_return tl::unexpected(result.error());
    ranges = ranges.subspan(blobs.size() - previous_count);
  }
  co_return blobs;
}

Task<Result<std::vector<BlobBytes>>> FetchWholeBlobs(ReplicaSet& set, const Key& key,
                                                     std::span<const BlobId> blob_ids,
                                                     BlobFetchOptions options) {
  std::vector<BlobRange> ranges;
  for (const BlobId& id : blob_ids) ranges.push_back({id, 0, id.size});
  co_return co_await FetchBlobs(set, key, ranges, options);
}

}  // namespace mendfs
