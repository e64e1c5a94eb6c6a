#include "server/replica/lock_table.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr Duration kMaxWaitCredit = 1min;
constexpr Duration kMaxExtraDuration = 5s;
// Bounds the pings and renewals of a queue. Any further waiter uses a long poll.
constexpr size_t kMaxActiveWaiterCount = 32;

}  // namespace

Task<LockReply> LockTable::Lock(LockRequest request, absl::FunctionRef<bool()> is_connected) {
  if (locks_.size() >= kMaxFifoLockCount) co_return LockReply{.has_waited = true};
  const auto position = locks_.try_emplace({std::move(request.key), request.scope}).first;
  KeyLock& lock = position->second;
  if (lock.waiters.size() >= kMaxLockWaiterCount) co_return LockReply{.has_waited = true};
  const TimePoint arrival_time = scheduler_.GetTime() - std::clamp(Duration(request.waited_nanoseconds),
                                                                   Duration::zero(), kMaxWaitCredit);
  if (!request.is_long_poll && lock.waiters.size() >= kMaxActiveWaiterCount &&
      std::next(lock.waiters.begin(), kMaxActiveWaiterCount - 1)->arrival_time <= arrival_time)
    co_return LockReply{.has_waited = true, .is_queue_long = true};
  auto successor = lock.waiters.end();
  while (successor != lock.waiters.begin() && std::prev(successor)->arrival_time > arrival_time) --successor;
  const auto turn = lock.waiters.emplace(successor, request.owner, arrival_time, request.batch_client_id,
                                         Signal(scheduler_));
  LockReply reply;
  while (!turn->is_withdrawn && !turn->batch &&
         (turn != lock.waiters.begin() || scheduler_.GetTime() < lock.expiry)) {
    reply.has_waited = true;
    co_await turn->woken.Wait(turn == lock.waiters.begin() ? lock.expiry : kNoDeadline);
  }
  const std::shared_ptr<Batch> batch = turn->batch;
  const uint32_t follower_index = turn->follower_index;
  if (!turn->is_withdrawn && !batch && !request.only_waits && is_connected()) {
    lock.holder = request.owner;
    lock.duration = duration_ + std::clamp(Duration(request.extra_duration_nanoseconds), Duration::zero(),
                                           kMaxExtraDuration);
    lock.expiry = scheduler_.GetTime() + lock.duration;
    lock.batch.reset();
    if (request.batch_client_id) reply.follower_ids = StartBatch(lock);
    // Safety needs this: two holders of one ballot could propose different values for one version.
    reply.transfer = std::exchange(lock.transfer, std::nullopt);
    reply.silent_servers = std::exchange(lock.silent_servers, {});
  }
  lock.waiters.erase(turn);
  if (!lock.waiters.empty()) lock.waiters.front().woken.NotifyAll();
  if (lock.IsUnused(scheduler_.GetTime())) locks_.erase(position);
  if (batch) reply.batch = co_await FollowBatch(batch, follower_index);
  co_return reply;
}

std::vector<ProposerId> LockTable::StartBatch(KeyLock& lock) {
  const auto batch = std::make_shared<Batch>(scheduler_);
  batch->expiry = lock.expiry;
  lock.batch = batch;
  std::vector<ProposerId> follower_ids;
  for (LockWaiter& waiter : lock.waiters) {
    if (&waiter == &lock.waiters.front() || waiter.is_withdrawn || waiter.batch || !waiter.batch_client_id)
      continue;
    if (follower_ids.size() == kMaxFollowerCount) break;
    waiter.batch = batch;
    waiter.follower_index = static_cast<uint32_t>(follower_ids.size());
    waiter.woken.NotifyAll();
    follower_ids.push_back(*waiter.batch_client_id);
  }
  return follower_ids;
}

// The first follower has the only timer.
Task<BatchOutcome> LockTable::FollowBatch(std::shared_ptr<Batch> batch, uint32_t follower_index) {
  while (!batch->is_finished && scheduler_.GetTime() < batch->expiry)
    co_await batch->finished.Wait(follower_index == 0 ? batch->expiry : kNoDeadline);
  batch->is_finished = true;
  batch->finished.NotifyAll();
  co_return BatchOutcome{follower_index, batch->result};
}

void LockTable::Renew(const RenewLockRequest& request) {
  const auto position = locks_.find({request.key, request.scope});
  if (position == locks_.end() || position->second.holder != request.owner) return;
  KeyLock& lock = position->second;
  lock.expiry = scheduler_.GetTime() + lock.duration;
  if (const std::shared_ptr<Batch> batch = lock.batch.lock()) batch->expiry = lock.expiry;
}

void LockTable::Unlock(const UnlockRequest& request) {
  const auto position = locks_.find({request.key, request.scope});
  if (position == locks_.end()) return;
  KeyLock& lock = position->second;
  if (const std::shared_ptr<Batch> batch = lock.batch.lock(); batch && lock.holder == request.owner) {
    batch->is_finished = true;
    batch->result = request.batch_result;
    batch->finished.NotifyAll();
  }
  if (lock.holder != request.owner) {
    for (LockWaiter& waiter : lock.waiters) {
      if (waiter.owner != request.owner) continue;
      waiter.is_withdrawn = true;
      waiter.woken.NotifyAll();
    }
  } else if (lock.waiters.empty()) {
    locks_.erase(position);
  } else {
    lock.holder.reset();
    lock.expiry = TimePoint::min();
    lock.transfer = request.transfer;
    lock.silent_servers = request.silent_servers;
    lock.waiters.front().woken.NotifyAll();
  }
}

void LockTable::WithdrawWaiters(Slot slot) {
  for (auto position = locks_.lower_bound({MakeSlotPrefix(slot), {}});
       position != locks_.end() && GetSlot(position->first.first) == slot; ++position) {
    for (LockWaiter& waiter : position->second.waiters) {
      waiter.is_withdrawn = true;
      waiter.woken.NotifyAll();
    }
  }
}

bool LockTable::IsLocked(const Key& key) const {
  if (locks_.empty()) return false;
  const auto position = locks_.find({key, kRoundLockScope});
  return position != locks_.end() && !position->second.IsUnused(scheduler_.GetTime());
}

void LockTable::EvictExpired() {
  std::erase_if(locks_, [now = scheduler_.GetTime()](const auto& lock) { return lock.second.IsUnused(now); });
}

}  // namespace mendfs
