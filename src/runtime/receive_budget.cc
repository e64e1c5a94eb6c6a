#include "runtime/receive_budget.h"

#include <algorithm>
#include <utility>

#include "base/network.h"

namespace mendfs {
namespace {

static_assert(kMaxMessageBytes <= kMaxIncompleteMessageBytes);

// Well below the silence after which a client replaces a connection.
constexpr Duration kBudgetCheckInterval = 250ms;
constexpr std::chrono::seconds kStalledHolderTimeout = 2s;
// Senders that never stall for that long could otherwise block all others.
constexpr std::chrono::seconds kBlockedQueueTimeout = 10s;

}  // namespace

bool ReceiveBudget::Reservation::Acquire(size_t byte_count) {
  byte_count_ = byte_count;
  if (budget_.waiters_.empty() && budget_.TryGrant(*this)) return true;
  budget_.waiters_.push_back(*this);
  if (budget_.monitor_.IsEmpty()) budget_.monitor_.Spawn(budget_.MonitorWaiters());
  return false;
}

void ReceiveBudget::Reservation::Release() {
  if (!is_linked()) return;
  unlink();
  if (std::exchange(is_granted_, false)) budget_.reserved_bytes_ -= byte_count_;
  budget_.GrantWaiters();
}

bool ReceiveBudget::TryGrant(Reservation& reservation) {
  if (reserved_bytes_ + reservation.byte_count_ > kMaxIncompleteMessageBytes) return false;
  reserved_bytes_ += reservation.byte_count_;
  blocked_check_count_ = 0;
  reservation.unlink();
  holders_.push_back(reservation);
  reservation.is_granted_ = true;
  reservation.missing_bytes_ = reservation.byte_count_;
  reservation.idle_check_count_ = 0;
  return true;
}

void ReceiveBudget::GrantWaiters() {
  while (!waiters_.empty() && TryGrant(waiters_.front())) holders_.back().receiver_.HandleGrant();
}

Task<> ReceiveBudget::MonitorWaiters() {
  while (true) {
    co_await scheduler_.Sleep(kBudgetCheckInterval);
    if (waiters_.empty()) break;
    ++blocked_check_count_;
    EvictStalledHolders();
    EvictSlowHolders();
    for (const Reservation& waiter : waiters_) waiter.receiver_.SendWaitNotice();
  }
}

void ReceiveBudget::EvictStalledHolders() {
  for (Reservation& holder : holders_) {
    const size_t missing_bytes = holder.receiver_.GetMissingBytes();
    const bool is_idle = std::exchange(holder.missing_bytes_, missing_bytes) == missing_bytes;
    holder.idle_check_count_ = is_idle ? holder.idle_check_count_ + 1 : 0;
  }
  const auto is_stalled = [](const Reservation& holder) {
    return holder.idle_check_count_ * kBudgetCheckInterval >= kStalledHolderTimeout;
  };
  // An eviction changes both lists.
  while (!waiters_.empty()) {
    const auto holder = std::ranges::find_if(holders_, is_stalled);
    if (holder == holders_.end()) return;
    holder->receiver_.HandleEviction(
        MakeError(ETIMEDOUT, "a message of {} bytes has stalled for {} s, while others wait for memory",
                  holder->byte_count_, kStalledHolderTimeout.count())
            .value());
  }
}

// The messages that are closest to their end stay, so that some arrive even on the slowest link.
void ReceiveBudget::EvictSlowHolders() {
  while (!waiters_.empty() && blocked_check_count_ * kBudgetCheckInterval >= kBlockedQueueTimeout) {
    const Reservation& holder = *std::ranges::max_element(holders_, {}, &Reservation::missing_bytes_);
    holder.receiver_.HandleEviction(
        MakeError(ETIMEDOUT, "a message still lacks {} bytes, while others have waited {} s for memory",
                  holder.missing_bytes_, kBlockedQueueTimeout.count())
            .value());
  }
}

}  // namespace mendfs
