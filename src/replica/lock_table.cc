#include "replica/lock_table.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr Duration kMaxWaitCredit = 1min;

}  // namespace

Task<LockReply> LockTable::Lock(LockRequest request, absl::FunctionRef<bool()> is_connected) {
  if (locks_.size() >= kMaxFifoLockCount) co_return LockReply{.has_waited = true};
  const auto position = locks_.try_emplace({std::move(request.key), request.scope}).first;
  KeyLock& lock = position->second;
  if (lock.waiters.size() >= kMaxLockWaiterCount) co_return LockReply{.has_waited = true};
  const TimePoint arrival_time = scheduler_.GetTime() - std::clamp(Duration(request.waited_nanoseconds),
                                                                   Duration::zero(), kMaxWaitCredit);
  auto successor = lock.waiters.end();
  while (successor != lock.waiters.begin() && std::prev(successor)->arrival_time > arrival_time) --successor;
  const auto turn = lock.waiters.emplace(successor, request.owner, arrival_time, Signal(scheduler_));
  LockReply reply;
  while (!turn->is_withdrawn && (turn != lock.waiters.begin() || scheduler_.GetTime() < lock.expiry)) {
    reply.has_waited = true;
    co_await turn->woken.Wait(turn == lock.waiters.begin() ? lock.expiry : kNoDeadline);
  }
  if (!turn->is_withdrawn && !request.only_waits && is_connected()) {
    lock.holder = request.owner;
    lock.expiry = scheduler_.GetTime() + duration_;
    // Safety needs this: two holders of one ballot could propose different values for one version.
    reply.transfer = std::exchange(lock.transfer, std::nullopt);
    reply.silent_servers = std::exchange(lock.silent_servers, {});
  }
  lock.waiters.erase(turn);
  if (!lock.waiters.empty()) lock.waiters.front().woken.NotifyAll();
  if (lock.IsUnused(scheduler_.GetTime())) locks_.erase(position);
  co_return reply;
}

void LockTable::Renew(const RenewLockRequest& request) {
  const auto position = locks_.find({request.key, request.scope});
  if (position != locks_.end() && position->second.holder == request.owner)
    position->second.expiry = scheduler_.GetTime() + duration_;
}

void LockTable::Unlock(const UnlockRequest& request) {
  const auto position = locks_.find({request.key, request.scope});
  if (position == locks_.end()) return;
  KeyLock& lock = position->second;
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

bool LockTable::IsLocked(const Key& key) const {
  if (locks_.empty()) return false;
  const auto position = locks_.find({key, kRoundLockScope});
  return position != locks_.end() && !position->second.IsUnused(scheduler_.GetTime());
}

void LockTable::EvictExpired() {
  std::erase_if(locks_, [now = scheduler_.GetTime()](const auto& lock) { return lock.second.IsUnused(now); });
}

}  // namespace mendfs
