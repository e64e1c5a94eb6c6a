#include "client/data/page_leases.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/data/pages.h"
#include "register/lease_cache.h"
#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

constexpr ContentVersion kMaxContentVersion{UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX};
// The time for which a recall waits for a read doubles with each attempt, up to this exponent.
constexpr int kMaxReadDelayExponent = 7;
// Of those that nothing waits for. Thousands of leases can end at once, and must not delay a recall.
constexpr size_t kMaxInvalidationCount = 32;

size_t CountGrants(const Call<PageLeaseRequest>& call, size_t key_index) {
  return std::ranges::count_if(call.replies, [key_index](const auto& reply) {
    return reply && key_index < reply->size() && (*reply)[key_index].nanoseconds > 0;
  });
}

}  // namespace

// A later chosen version needs one of any two replicas. If it had been there before the grant, that replica
// would have reported more than `chosen_version`.
TimePoint PageLeases::Lease::GetExpiry(ContentVersion chosen_version) const {
  std::array<TimePoint, kReplicaCount> expiries;
  std::ranges::transform(grants, expiries.begin(), [&](const Grant& grant) {
    const bool is_ahead = grant.version > chosen_version && IsEnabled(SafetyRule::kPageLeaseChecksVersion);
    return is_ahead ? TimePoint::min() : grant.expiry;
  });
  std::ranges::sort(expiries);
  return expiries[kReplicaCount - kQuorumSize];
}

PageLeases::PageLeases(Session& session, LeasedPageCache& cache, size_t max_lease_count)
    : session_(session),
      scheduler_(session.scheduler),
      timing_(session.cluster.timing),
      cache_(cache),
      max_lease_count_(max_lease_count) {
  session_.cluster.handle_page_recall = std::bind_front(&PageLeases::HandleRecall, this);
}

PageLeases::~PageLeases() { session_.cluster.handle_page_recall = nullptr; }

TimePoint PageLeases::GetEndTime(const Lease& lease, ContentVersion version) const {
  const TimePoint expiry = lease.GetExpiry(version);
  return expiry == TimePoint::min() ? expiry : expiry - 3 * timing_.GetPageDeadlineMargin() / 2;
}

bool PageLeases::SetCacheDeadline(const Lease& lease, ContentVersion version) {
  return scheduler_.GetTime() < GetEndTime(lease, version) &&
         cache_.SetDeadline(lease.file_id, lease.GetExpiry(version) - timing_.GetPageDeadlineMargin());
}

SnapshotPointer PageLeases::FindLeasedSnapshot(FileId file_id) const {
  const auto found = leases_.find(file_id);
  if (found == leases_.end() || found->second->snapshot == nullptr) return nullptr;
  const Lease& lease = *found->second;
  const TimePoint end_time = GetEndTime(lease, GetContentVersion(*lease.snapshot->value.FindInode()));
  return lease.is_invalidating || scheduler_.GetTime() >= end_time ? nullptr : lease.snapshot;
}

Task<Result<Buffer>> PageLeases::Attempt::ReadBytes(ByteRange range, SnapshotPointer& read_snapshot) const {
  Session& session = leases_.session_;
  const FileId file_id = lease_->file_id;
  Buffer bytes;
  const uint64_t own_change_count = lease_->own_change_count;
  const auto load_bytes = [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
    read_snapshot = snapshot;
    if (lease_->own_change_count == own_change_count) lease_->snapshot = snapshot;
    const ByteRange data_range{range.begin, std::min(range.end, snapshot->value.FindInode()->size)};
    Task<Result<Buffer>> read = known_parts_ != nullptr && data_range.begin < data_range.end
                                    ? FetchRange(session, file_id, *snapshot, data_range, known_parts_)
                                    : session.read_cache.Read(file_id, snapshot, range);
    CO_ASSIGN_OR_RETURN(bytes, co_await read);
    co_return {};
  };
  const SnapshotPointer snapshot = leases_.FindLeasedSnapshot(file_id);
  if (snapshot != nullptr && co_await load_bytes(snapshot)) {
    CountBranch("page read without a read of the inode");
    co_return bytes;
  }
  CO_RETURN_IF_ERROR(co_await ReadContent(session, file_id, {}, load_bytes));
  co_return bytes;
}

PageLeases::RecallDelay PageLeases::Attempt::TryDelayRecall(ContentVersion version) const {
  const TimePoint end_time = leases_.GetEndTime(*lease_, version);
  if (lease_->is_invalidating || leases_.scheduler_.GetTime() >= end_time) return nullptr;
  ++lease_->delay_count;
  lease_->delay_deadline = end_time;
  lease_->changed.NotifyAll();
  return {lease_.get(), [lease = lease_](void*) {
            --lease->delay_count;
            lease->changed.NotifyAll();
          }};
}

Task<Result<>> PageLeases::Attempt::WaitWithoutDelayingRecall(Task<Result<>> wait) const {
  --lease_->read_count;
  lease_->changed.NotifyAll();
  const absl::Cleanup resume_read = [this] { ++lease_->read_count; };
  co_return co_await wait;
}

void PageLeases::MarkEnding(Lease& lease) {
  if (!std::exchange(lease.is_ending, true)) read_order_.erase(lease.read_position);
  lease.changed.NotifyAll();
}

Task<bool> PageLeases::WaitUntilJoinable(FileId file_id, TimePoint deadline) {
  while (true) {
    const auto found = leases_.find(file_id);
    Signal* progress = &lease_erased_;
    if (found == leases_.end()) {
      // The margin is for the leases that are ending.
      if (leases_.size() <= max_lease_count_ + max_lease_count_ / 8) co_return true;
    } else {
      Lease& lease = *found->second;
      EndLeaseIfMoved(lease);
      if (!lease.is_ending || (lease.delay_count > 0 && !lease.is_invalidating)) co_return true;
      if (!std::exchange(lease.is_awaited, true)) lease.changed.NotifyAll();
      progress = &lease.changed;  // It is notified before the lease is destroyed.
    }
    if (scheduler_.GetTime() >= deadline) co_return false;
    co_await progress->Wait(deadline);
  }
}

PageLeases::LeasePointer PageLeases::JoinLease(FileId file_id) {
  if (const auto found = leases_.find(file_id); found != leases_.end()) {
    if (!found->second->is_ending)
      read_order_.splice(read_order_.end(), read_order_, found->second->read_position);
    return found->second;
  }
  if (read_order_.size() >= max_lease_count_) {
    CountBranch("page lease ended by the limit");
    EndLease(read_order_.front());
  }
  ReplicaSet& set = GetSet(file_id);
  const LeasePointer lease(new Lease{file_id, set, Signal(scheduler_)});
  leases_[file_id] = lease;
  lease->read_position = read_order_.insert(read_order_.end(), file_id);
  const size_t set_index = set.GetIndex();
  const bool is_renewing = file_ids_by_set_.contains(set_index);
  file_ids_by_set_[set_index].insert(file_id);
  const TraceId trace_id = scheduler_.GetTraceId();
  scheduler_.SetTraceId(kNoTrace);
  tasks_.Spawn(RunLease(lease));
  if (!is_renewing) tasks_.Spawn(RenewLeasesOfSet(set_index));
  scheduler_.SetTraceId(trace_id);
  return lease;
}

Task<Result<bool>> PageLeases::TryRead(FileId file_id, ReadState& state, PageReader read_pages) {
  const absl::Cleanup release_turn = [&] { state.turn.reset(); };
  // The invalidation may wait for an own change, and so for the turn.
  const TimePoint deadline = state.turn != nullptr ? scheduler_.GetTime() + timing_.hedge_delay : kNoDeadline;
  if (!co_await WaitUntilJoinable(file_id, deadline)) co_return false;
  const LeasePointer lease = JoinLease(file_id);
  const int attempt_index = state.attempt_count++;
  ++lease->read_count;
  const absl::Cleanup finish_read = [&] {
    --lease->read_count;
    lease->changed.NotifyAll();
  };
  const Duration read_delay = timing_.hedge_delay * (1 << std::min(state.read_count, kMaxReadDelayExponent));
  lease->read_deadline = std::max(lease->read_deadline, scheduler_.GetTime() + read_delay);
  const auto has_grants = [&] { return scheduler_.GetTime() < GetEndTime(*lease, kMaxContentVersion); };
  while (lease->is_requesting && !has_grants()) co_await lease->changed.Wait();
  // After a failed attempt, one of the grants may be for a version that is never chosen.
  if (!lease->is_requesting && !lease->is_invalidating && (!has_grants() || attempt_index > 0))
    co_await RequestGrants(std::vector(1, lease), attempt_index > 1 ? kReplicaCount : kQuorumSize);
  if (!has_grants() || lease->is_invalidating) co_return false;
  const Attempt attempt(*this, lease, state.read_count++ > 0 ? &state.known_parts : nullptr, state.turn);
  CO_ASSIGN_OR_RETURN(const ContentVersion version, co_await read_pages(attempt));
  if (lease->is_invalidating && IsEnabled(SafetyRule::kPageReadChecksRecall)) co_return false;
  const ContentVersion page_version = lease->page_version.value_or(version);
  if (!SetCacheDeadline(*lease, std::min(version, page_version))) co_return false;
  lease->page_version = page_version;
  lease->use_deadline = scheduler_.GetTime() + timing_.GetPageUseDuration();
  co_return true;
}

Task<Result<>> PageLeases::ReadUnderLease(FileId file_id, PageReader read_pages, TurnWaiter wait_for_turn) {
  Retry retry(session_.cluster);
  ReadState state;
  do {
    CO_RETURN_IF_ERROR(co_await session_.cluster.WaitForQuorum(MakeInodeKey(file_id)));
    if (wait_for_turn) {
      co_await WaitUntilJoinable(file_id, kNoDeadline);
      CO_ASSIGN_OR_RETURN(state.turn, co_await wait_for_turn());
    }
    CO_ASSIGN_OR_RETURN(const bool is_leased, co_await TryRead(file_id, state, read_pages));
    if (is_leased) co_return {};
    CountBranch("page read repeated for a new lease");
  } while (co_await retry.BackOff());
  co_return MakeError(EBUSY, "cannot get a lease on the pages of file {}", file_id);
}

void PageLeases::AddGrant(Lease& lease, size_t replica_index, const PageLeaseGrant& reply,
                          TimePoint start_time) {
  Grant& grant = lease.grants[replica_index];
  // Only own changes have passed a replica whose lease has had no gap. Its flag covers a stopped clock, and
  // the expiry covers a grant whose reply was lost.
  const bool is_extended = (reply.was_held && scheduler_.GetTime() < grant.expiry) ||
                           (grant.expiry != TimePoint::min() && !IsEnabled(SafetyRule::kPageLeaseHasNoGap));
  grant = {start_time + SubtractLeaseMargin(Duration(reply.nanoseconds)),
           is_extended ? std::min(grant.version, reply.version) : reply.version};
  lease.release_mask.set(replica_index);
  lease.reported_version = std::max(lease.reported_version, reply.version);
}

Task<> PageLeases::RequestGrants(std::vector<LeasePointer> leases, size_t min_grant_count) {
  const bool is_invalidating = leases.front()->is_invalidating;
  PageLeaseRequest request{.client_id = session_.proposer.GetId(),
                           .extension = {.is_invalidating = is_invalidating,
                                         .drop_nanoseconds = cache_.EstimateDropDuration().count()}};
  const auto needs_grants = [&](const Lease& lease) { return !lease.is_ending || is_invalidating; };
  for (const LeasePointer& lease : leases) {
    request.keys.push_back(MakeInodeKey(lease->file_id));
    lease->is_requesting = true;
  }
  const absl::Cleanup finish_request = [&] {
    for (const LeasePointer& lease : leases) {
      lease->is_requesting = false;
      lease->changed.NotifyAll();
    }
  };
  ReplicaSet& set = leases.front()->set;
  const TimePoint start_time = scheduler_.GetTime();
  Call call(set, std::move(request));
  // A client keeps its two replicas, so that their leases have no gap.
  const GatherPlan plan{.order = set.OrderReplicas(session_.proposer.GetId()),
                        .initial_count = min_grant_count,
                        .limits_wait_for_third = is_invalidating};
  co_await call.Gather(plan, [&] {
    for (size_t index = 0; index < leases.size(); ++index) {
      if (CountGrants(call, index) < kQuorumSize && needs_grants(*leases[index])) return false;
    }
    return call.CountStatus(Status::kOk) >= kQuorumSize;
  });
  for (size_t index = 0; index < leases.size(); ++index) {
    Lease& lease = *leases[index];
    // An own change whose outcome was unknown has taken effect, so the cache has not followed it.
    if (std::exchange(lease.reported_version, {}) > lease.page_version.value_or(kMaxContentVersion))
      MarkEnding(lease);
    for (size_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
      const auto& reply = call.replies[replica_index];
      if (reply && index < reply->size() && (*reply)[index].nanoseconds > 0)
        AddGrant(lease, replica_index, (*reply)[index], start_time);
    }
    if (lease.page_version && needs_grants(lease) && !SetCacheDeadline(lease, *lease.page_version))
      MarkEnding(lease);
    EndLeaseIfMoved(lease);
  }
}

void PageLeases::EndLeaseIfMoved(Lease& lease) {
  if (lease.is_ending || &lease.set == &GetSet(lease.file_id)) return;
  CountBranch("page lease ended by a move");
  MarkEnding(lease);
}

Task<> PageLeases::RenewLeasesOfSet(size_t set_index) {
  std::set<FileId>& file_ids = file_ids_by_set_.at(set_index);
  for (TimePoint start_time = scheduler_.GetTime(); !file_ids.empty();) {
    co_await scheduler_.SleepUntil(start_time + timing_.GetPageRenewalInterval());
    start_time = scheduler_.GetTime();
    std::erase_if(file_ids, [&](FileId file_id) {
      return !leases_.contains(file_id) || leases_.at(file_id)->set.GetIndex() != set_index;
    });
    std::vector<LeasePointer> leases;
    for (const FileId file_id : file_ids) {
      const LeasePointer& lease = leases.emplace_back(leases_.at(file_id));
      if (lease->read_count == 0 && !(lease->page_version && cache_.IsOpen(file_id))) EndLease(file_id);
    }
    // A replica refuses a renewal while a change waits, which may be an own one.
    const auto needs_no_request = [&](const LeasePointer& lease) {
      return lease->is_ending || lease->is_requesting ||
             lease->GetExpiry(kMaxContentVersion) >= start_time + SubtractLeaseMargin(timing_.lease_duration);
    };
    for (std::erase_if(leases, needs_no_request); !leases.empty(); std::erase_if(leases, needs_no_request)) {
      TaskGroup requests(scheduler_);
      for (auto begin = leases.begin(); begin != leases.end();) {
        const auto end = begin + std::min<ptrdiff_t>(kMaxRenewalCount, leases.end() - begin);
        requests.Spawn(RequestGrants({std::exchange(begin, end), end}, kQuorumSize));
      }
      co_await requests.WaitForAll();
      if (scheduler_.GetTime() >= start_time + timing_.GetPageRenewalInterval()) break;
      if (!std::ranges::all_of(leases, needs_no_request))
        co_await scheduler_.Sleep(timing_.GetPageRenewalInterval() / 8);
    }
  }
  file_ids_by_set_.erase(set_index);
}

Task<> PageLeases::ExtendLease(LeasePointer lease) {
  const Duration interval = timing_.GetPageRenewalInterval();
  // Most invalidations end before the first check. No program can use the pages of a closed file.
  for (co_await scheduler_.Sleep(interval / 32);; co_await scheduler_.Sleep(interval / 8)) {
    if (!lease->is_requesting && cache_.IsOpen(lease->file_id) &&
        lease->GetExpiry(*lease->page_version) < scheduler_.GetTime() + timing_.lease_duration - interval)
      co_await RequestGrants(std::vector(1, lease), kReplicaCount);
  }
}

void PageLeases::StartInvalidation(Lease& lease) {
  if (std::exchange(lease.has_started_invalidation, true)) return;
  ++invalidation_count_;
  lease.changed.NotifyAll();
}

Task<bool> PageLeases::InvalidatePages(LeasePointer lease) {
  if (invalidation_count_ >= kMaxInvalidationCount && !lease->is_awaited) {
    queued_invalidations_.push_back(lease);
    while (!lease->has_started_invalidation && !lease->is_awaited) co_await lease->changed.Wait();
  }
  StartInvalidation(*lease);
  CountBranch("leased pages invalidated");
  TaskScope extension;
  if (IsEnabled(SafetyRule::kInvalidationExtendsPageLease)) extension.Spawn(ExtendLease(lease));
  const bool is_invalidated = co_await cache_.Invalidate(lease->file_id);
  for (--invalidation_count_; invalidation_count_ < kMaxInvalidationCount && !queued_invalidations_.empty();
       queued_invalidations_.pop_front())
    StartInvalidation(*queued_invalidations_.front());
  co_return is_invalidated;
}

Task<> PageLeases::RunLease(LeasePointer lease) {
  const auto get_end_time = [&] {
    return lease->page_version ? GetEndTime(*lease, *lease->page_version) : kNoDeadline;
  };
  while (!lease->is_ending && scheduler_.GetTime() < get_end_time())
    co_await lease->changed.Wait(get_end_time());
  MarkEnding(*lease);
  // Without these delays, a continuous writer would starve the readers.
  const auto get_start_time = [&] {
    const TimePoint read_deadline = lease->read_count > 0 ? lease->read_deadline : TimePoint::min();
    const TimePoint delay_deadline = lease->delay_count > 0 ? lease->delay_deadline : TimePoint::min();
    return std::min(std::max({read_deadline, delay_deadline, lease->use_deadline}), get_end_time());
  };
  while (scheduler_.GetTime() < get_start_time()) co_await lease->changed.Wait(get_start_time());
  lease->is_invalidating = true;
  bool is_invalidated = true;
  if (lease->page_version) is_invalidated = co_await InvalidatePages(lease);
  // The release of the file's next lease would also end this one, whose deadline has to drop the pages.
  if (!is_invalidated)
    co_await scheduler_.SleepUntil(std::max(lease->GetExpiry(*lease->page_version), scheduler_.GetTime()));
  const ReleasePageLeaseRequest release{MakeInodeKey(lease->file_id)};
  for (size_t index = 0; index < kReplicaCount && is_invalidated; ++index) {
    if (lease->release_mask[index]) lease->set.GetChannel(index).SendOneWay(release);
  }
  leases_.erase(lease->file_id);
  lease_erased_.NotifyAll();
  lease->changed.NotifyAll();
}

void PageLeases::HandleRecall(const Key& key, size_t replica_index) {
  const auto found = leases_.find(GetFileId(key));
  if (found == leases_.end() || !IsEnabled(SafetyRule::kRecallWaitsForPages))
    session_.cluster.GetSetOfKey(key).GetChannel(replica_index).SendOneWay(ReleasePageLeaseRequest{key});
  if (found == leases_.end()) return;
  found->second->release_mask.set(replica_index);
  found->second->is_awaited = true;
  EndLease(found->first);
}

void PageLeases::RecordOwnChange(FileId file_id, ContentVersion old_version, ContentVersion new_version) {
  const auto found = leases_.find(file_id);
  if (found == leases_.end()) return;
  Lease& lease = *found->second;
  if (lease.page_version == old_version) lease.page_version = new_version;
  if (IsEnabled(SafetyRule::kOwnChangeDropsLeasedInode)) lease.snapshot = nullptr;
  ++lease.own_change_count;
}

void PageLeases::EndLease(FileId file_id) {
  const auto found = leases_.find(file_id);
  if (found != leases_.end()) MarkEnding(*found->second);
}

}  // namespace mendfs
