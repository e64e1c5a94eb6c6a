#include "server/heal/blobs/blob_stream.h"

#include <algorithm>
#include <ranges>

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// A smaller backlog is copied by key, all at once. A file counts as at least one seek.
constexpr size_t kMinBacklogBytes = size_t{16} << 20U;
// A read by key is taken to cost twice its bytes, and this much more for its seek.
constexpr int64_t kSeekCostBytes = int64_t{64} << 10U;
constexpr int64_t kCostPerByte = 2;
// A run ends once it has read this much more than reads by key would have cost.
constexpr int64_t kMaxCreditBytes = int64_t{16} << 20U;
// Windows grow, so that a run that finds only its first blob reads little.
constexpr size_t kFirstWindowBytes = size_t{256} << 10U;
constexpr size_t kWindowGrowthFactor = 4;
constexpr size_t kMinTransferBytes = size_t{256} << 10U;
// After consecutive runs that were not worthwhile, a source waits for up to 2^6 - 1 times the last one's
// duration.
constexpr int kMaxBackoffExponent = 6;

TimePoint GetDeadline(BlobSource server) {
  return server.set->GetCluster().scheduler.GetTime() + server.set->GetTiming().operation_timeout;
}

Task<> ListWindow(BlobSource server, ListBlobWindowRequest request, Outcome<BlobWindowListing>& output) {
  output = co_await CallReplica(*server.set, server.replica_index, std::move(request), GetDeadline(server));
}

// Returns how many of the first blobs total at most `byte_limit`, but at least one.
size_t CountLeadingBlobs(const BlobWindowListing& listing, std::span<const uint32_t> indexes,
                         size_t byte_limit) {
  size_t count = 0;
  for (size_t byte_count = 0; count < std::min(indexes.size(), kMaxBatchCount); ++count) {
    byte_count += listing.blobs[indexes[count]].GetSize();
    if (count > 0 && byte_count > byte_limit) break;
  }
  return count;
}

// Fills `output`, which has an element for each requested blob.
Task<Result<>> ReadBlobs(BlobSource server, const BlobWindowListing& listing, ReadBlobWindowRequest request,
                         std::span<BlobBytes> output) {
  auto blobs = co_await CallReplica(*server.set, server.replica_index, request, GetDeadline(server));
  if (!blobs || blobs->size() != output.size()) co_return MakeError(EAGAIN);
  for (size_t rank = 0; rank < output.size(); ++rank) {
    const ListedBlob& blob = listing.blobs[request.blob_indexes[rank]];
    output[rank] = std::move((*blobs)[rank]);
    if (output[rank].GetEnd() != blob.prefix.size ||
        !output[rank].StartsAt(blob.prefix.key, request.offsets[rank]))
      co_return MakeError(EBADMSG);
  }
  co_return {};
}

}  // namespace

BlobStream::BlobStream(HealContext& context, BlobCopier& copier)
    : replica_(context.replica), scheduler_(context.scheduler), copier_(copier) {
  for (const size_t peer_index : replica_.identity.GetPeerIndexes())
    sources_.push_back({{&context.GetPeers(), peer_index}});
}

void BlobStream::SetScope(BlobStreamScope scope) {
  runs_.CancelAll();
  key_filter_ = std::move(scope.key_filter);
  sources_.clear();
  for (const BlobSource& server : scope.sources) sources_.push_back({server});
  for (MissingBlob& blob : missing_blobs_) blob.run_numbers.assign(sources_.size(), 0);
  run_ended_.NotifyAll();
}

bool BlobStream::CanStartRun(const Source& source) const {
  const FileTotals backlog = AuditTable::GetTotals(replica_.store);
  return !source.is_running && scheduler_.GetTime() >= source.backoff_end_time &&
         backlog.file_bytes + (backlog.file_count * kSeekCostBytes) >=
             LimitMinStreamBytes(kMinBacklogBytes) &&
         replica_.HasSpaceForCopies();
}

bool BlobStream::IsMakingProgress(const Source& source) const {
  return source.is_running && source.call_start_time > scheduler_.GetTime() - replica_.timing.round_timeout;
}

bool BlobStream::IsInUse() const {
  return std::ranges::any_of(sources_, [this](const Source& source) {
    return source.failure_count <= 1 && (CanStartRun(source) || IsMakingProgress(source));
  });
}

Task<> BlobStream::WaitForBlobs(const Key& key, std::span<const BlobId> blob_ids) {
  if (key_filter_ && !key_filter_(key)) co_return;
  for (const BlobId& id : blob_ids) {
    co_await scheduler_.YieldIfStepOver();
    const BlobPrefix prefix = MakeBlobPrefix(key, id);
    if (replica_.HasBlob(prefix)) continue;
    MissingBlob blob(prefix, sources_.size());
    missing_blobs_.push_back(blob);
    while (!replica_.HasBlob(prefix) && IsLikelyToArrive(blob)) {
      StartRuns();
      co_await run_ended_.Wait(scheduler_.GetTime() + replica_.timing.digest_interval);
    }
  }
}

bool BlobStream::HasOwnRun(const MissingBlob& blob) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, sources_.size()), [&](size_t index) {
    return IsMakingProgress(sources_[index]) && blob.run_numbers[index] == sources_[index].run_count;
  });
}

bool BlobStream::IsLikelyToArrive(const MissingBlob& blob) const {
  return HasOwnRun(blob) ||
         std::ranges::any_of(std::views::iota(size_t{0}, sources_.size()), [&](size_t index) {
           return blob.run_numbers[index] == 0 &&
                  (IsMakingProgress(sources_[index]) || CanStartRun(sources_[index]));
         });
}

// A large blob is more likely to have a backlog behind it than one of the newest small files.
BlobStream::MissingBlob& BlobStream::DrawBySize(std::span<MissingBlob* const> blobs) {
  uint64_t byte_count = 0;
  for (const MissingBlob* blob : blobs) byte_count += blob->prefix.size;
  uint64_t offset = scheduler_.DrawRandom() % byte_count;
  for (; offset >= blobs.front()->prefix.size; blobs = blobs.subspan(1)) offset -= blobs.front()->prefix.size;
  return *blobs.front();
}

// Audits wait roughly in the order of the disks. The first run starts at the oldest, and a further one at
// a random one, so that the runs do not meet soon.
void BlobStream::StartRuns() {
  const size_t first_index = scheduler_.DrawRandom() % sources_.size();
  for (size_t rank = 0; rank < sources_.size(); ++rank) {
    const size_t index = (first_index + rank) % sources_.size();
    Source& source = sources_[index];
    if (!CanStartRun(source)) continue;
    std::vector<MissingBlob*> candidates;
    for (MissingBlob& blob : missing_blobs_) {
      if (blob.run_numbers[index] == 0 && !HasOwnRun(blob) && !replica_.HasBlob(blob.prefix) &&
          !copier_.IsLocked(blob.prefix.key))
        candidates.push_back(&blob);
    }
    if (candidates.empty()) continue;
    const bool is_first_run = std::ranges::none_of(sources_, &Source::is_running);
    MissingBlob& blob = is_first_run ? *candidates.front() : DrawBySize(candidates);
    source.is_running = true;
    blob.run_numbers[index] = ++source.run_count;
    runs_.Spawn(Run(source, {blob.prefix.key, replica_.store.GetBlobSize(blob.prefix.key)}));
  }
}

Task<> BlobStream::Run(Source& source, BlobPrefix stored_prefix) {
  // The waiter that starts the run must wait before the run can end.
  co_await scheduler_.SwitchPriority(TaskPriority::kRepair);
  CountBranch("blob stream starts a run");
  const TimePoint start_time = scheduler_.GetTime();
  if (co_await CopyWindows(source, std::move(stored_prefix)) > 0) {
    source.failure_count = 0;
  } else {
    const TimePoint now = scheduler_.GetTime();
    const int factor = (1 << std::min(source.failure_count++, kMaxBackoffExponent)) - 1;
    const Duration duration = std::max(now - start_time, replica_.timing.hedge_delay);
    source.backoff_end_time = now + std::min(factor * duration, replica_.timing.operation_timeout);
  }
  source.is_running = false;
  source.call_start_time = kNoDeadline;
  run_ended_.NotifyAll();
}

// The source reads the next window while this replica fetches the blobs of the current one.
Task<int64_t> BlobStream::CopyWindows(Source& source, BlobPrefix stored_prefix) {
  auto window_bytes = static_cast<uint32_t>(LimitWindowBytes(kFirstWindowBytes));
  Outcome<BlobWindowListing> next_listing;
  TaskGroup listings(scheduler_);
  listings.Spawn(ListWindow(source.server, {std::move(stored_prefix.key), stored_prefix.size, window_bytes},
                            next_listing));
  int64_t saved_bytes = 0;
  int64_t credit_bytes = kMaxCreditBytes;
  for (bool has_next = true; has_next;) {
    source.call_start_time = scheduler_.GetTime();
    co_await listings.WaitForAll();
    source.call_start_time = kNoDeadline;
    if (!next_listing) break;
    const BlobWindowListing listing = std::exchange(*next_listing, {});
    WindowInstaller installer(replica_, copier_, pages_);
    const std::vector<uint32_t> indexes = co_await installer.SelectBlobs(listing.blobs, key_filter_);
    // A run that starts among concurrent writers reads the ends of their blobs before it finds beginnings.
    const auto detached_bytes = static_cast<int64_t>(installer.GetDetachedBytes());
    int64_t gain_bytes = detached_bytes - static_cast<int64_t>(listing.read_bytes);
    for (const uint32_t index : indexes)
      gain_bytes += (kCostPerByte * listing.blobs[index].GetSize()) + kSeekCostBytes;
    saved_bytes += gain_bytes;
    credit_bytes = std::min(credit_bytes + gain_bytes, kMaxCreditBytes);
    // A window whose blobs are all present belongs to a part that has been copied.
    has_next = listing.next_address && credit_bytes > 0 &&
               (!indexes.empty() || detached_bytes > 0 || listing.blobs.empty());
    window_bytes = LimitWindowBytes(std::min(kWindowGrowthFactor * window_bytes, kMaxBatchBytes));
    if (has_next) {
      CountBranch("blob stream continues a run");
      listings.Spawn(ListWindow(source.server, {{}, *listing.next_address, window_bytes}, next_listing));
    }
    if (!co_await CopyWindow(source, listing, installer, indexes)) has_next = false;
    for (Key& key : co_await installer.FinishFiles()) co_await audit_copied_file(std::move(key));
  }
  co_return saved_bytes;
}

Task<bool> BlobStream::CopyWindow(Source& source, const BlobWindowListing& listing,
                                  WindowInstaller& installer, std::span<const uint32_t> indexes) {
  BackgroundBudget& budget = replica_.store.GetBackgroundBudget();
  size_t stored_count = 0;
  for (std::span<const uint32_t> remaining = indexes; !remaining.empty();) {
    co_await copier_.WaitForPriorityCopies();
    const size_t byte_limit =
        std::clamp<size_t>(source.transfer_bytes, kMinTransferBytes, budget.GetWindowBytes());
    size_t count = CountLeadingBlobs(listing, remaining, LimitWindowBytes(byte_limit));
    // A link that takes a large blob in time gets a second request, which overlaps the latency of the first.
    if (byte_limit >= kMaxAtomicBytes) count = std::min({count + 1, remaining.size(), kMaxBatchCount});
    HealLock lock(copier_);
    std::vector<uint32_t> locked_indexes;
    size_t byte_count = 0;
    for (const uint32_t index : remaining.first(count)) {
      if (!lock.TryAdd(listing.blobs[index].prefix)) continue;
      locked_indexes.push_back(index);
      byte_count += listing.blobs[index].GetSize();
    }
    remaining = remaining.subspan(count);
    if (locked_indexes.empty()) continue;
    auto blobs = co_await FetchBlobs(source, listing, locked_indexes, remaining.empty());
    if (!blobs) co_return false;
    DiskPermit permit = co_await budget.AcquireDisk(byte_count);
    if (!replica_.HasSpaceForCopies()) co_return false;
    co_await installer.StoreBlobs(locked_indexes, std::move(*blobs));
    writes_.Spawn(HoldUntilDurable(std::move(permit)));
    stored_count += locked_indexes.size();
  }
  // Otherwise another run has taken many of the blobs, and both would go on reading the same ones.
  co_return 3 * stored_count >= 2 * indexes.size();
}

// A source has one transfer in flight. Its size bounds the queue that other traffic meets on a slow link.
Task<Result<std::vector<BlobBytes>>> BlobStream::FetchBlobs(Source& source, const BlobWindowListing& listing,
                                                            std::span<const uint32_t> indexes, bool is_last) {
  const TimePoint start_time = source.call_start_time = scheduler_.GetTime();
  std::vector<BlobBytes> blobs(indexes.size());
  TaskGroup reads(scheduler_);
  size_t byte_count = 0;
  // The event loops handle small messages in short steps, and the allocator reuses their memory.
  for (size_t begin = 0; begin < indexes.size();) {
    const size_t count = CountLeadingBlobs(listing, indexes.subspan(begin), kMaxAtomicBytes);
    const std::span<const uint32_t> part = indexes.subspan(begin, count);
    ReadBlobWindowRequest request{
        listing.window_id, {part.begin(), part.end()}, is_last && begin + count == indexes.size()};
    // The windows of two sources end at different offsets of a growable blob.
    for (const uint32_t index : part) {
      const auto& [prefix, offset] = listing.blobs[index];
      request.offsets.push_back(std::max(offset, GetCopyOffset(replica_.store, prefix)));
    }
    reads.Spawn(
        ReadBlobs(source.server, listing, std::move(request), std::span(blobs).subspan(begin, count)));
    begin += count;
  }
  const Result<> result = co_await reads.Join();
  source.call_start_time = kNoDeadline;
  CO_RETURN_IF_ERROR(result);
  for (const BlobBytes& bytes : blobs) byte_count += bytes.GetSize();
  // The duration of a window's short last transfer shows the latency of the link, not its rate.
  if (!is_last || 2 * byte_count >= source.transfer_bytes) {
    const Duration duration = std::max<Duration>(scheduler_.GetTime() - start_time, 1us);
    source.transfer_bytes = std::min<size_t>(byte_count * replica_.timing.blob_transfer_duration / duration,
                                             kWindowGrowthFactor * byte_count);
  }
  co_return blobs;
}

Task<> BlobStream::HoldUntilDurable(DiskPermit permit) {
  co_await replica_.WaitUntilDurable();
  permit.Release();
}

}  // namespace mendfs
