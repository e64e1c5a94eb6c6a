#include "server/replica/lease_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "base/test_hooks.h"
#include "protocol/limits.h"

namespace mendfs {

LeaseTable::LeaseTable(Scheduler& scheduler, Duration duration,
                       std::function<void(HolderId, const Key&)> send_recall)
    : scheduler_(scheduler),
      duration_(duration),
      send_recall_(std::move(send_recall)),
      released_(scheduler) {}

void LeaseTable::EraseExpired(std::string_view key, Leases& leases) {
  absl::erase_if(leases.expiry_by_holder, [&, now = scheduler_.GetTime()](const auto& lease) {
    if (lease.second > now) return false;
    if (handle_expiry) handle_expiry(key, lease.second);
    return true;
  });
}

void LeaseTable::EvictExpired(size_t max_visit_count) {
  leases_.Evict(scheduler_.GetTime(), duration_, SIZE_MAX, max_visit_count,
                [this](std::string_view key, Leases& leases) {
                  if (leases.waiting_change_count > 0) return false;
                  EraseExpired(key, leases);
                  return leases.expiry_by_holder.empty();
                });
}

Duration LeaseTable::Grant(const Key& key, HolderId holder, Duration max_duration) {
  EvictExpired(kEvictionsPerUse);
  if (leases_.GetSize() >= kMaxLeasedKeyCount || max_duration == Duration::zero()) return {};
  const TimePoint now = scheduler_.GetTime();
  Leases& leases = leases_.Touch(key, now);
  if (leases.waiting_change_count > 0) return {};
  if (leases.write_lease && leases.write_lease->holder == holder) leases.write_lease.reset();
  const Duration duration = std::min(duration_, max_duration);
  const auto [lease, is_new] = leases.expiry_by_holder.try_emplace(holder, now);
  lease->second = std::max(lease->second, now + duration);
  // A key that is always leased, such as the root, would otherwise remember every client that ever read it.
  if (is_new && std::has_single_bit(leases.expiry_by_holder.size())) EraseExpired(key, leases);
  return duration;
}

void LeaseTable::Release(const Key& key, HolderId holder) {
  Leases* leases = leases_.Find(key);
  if (leases == nullptr || leases->expiry_by_holder.erase(holder) == 0) return;
  if (leases->waiting_change_count > 0) released_.NotifyAll();
}

bool LeaseTable::GrantWriteLease(const Key& key, HolderId holder, Duration duration, Version version,
                                 ProposerId author) {
  // Half of the table stays free for the leases that save more requests.
  if (leases_.GetSize() >= kMaxLeasedKeyCount / 2 || IsHeldBy(key, holder) ||
      Grant(key, holder) == Duration::zero())
    return false;
  Leases& leases = *leases_.Find(key);
  leases.expiry_by_holder[holder] = scheduler_.GetTime() + duration;
  leases.write_lease = {holder, version, author};
  return true;
}

void LeaseTable::EndWriteLease(const Key& key, Version version, ProposerId author) {
  Leases* leases = leases_.Find(key);
  if (leases == nullptr || !leases->write_lease || leases->write_lease->version != version) return;
  if (leases->write_lease->author != author && IsEnabled(SafetyRule::kOnlyAuthorEndsWriteLease)) return;
  Release(key, leases->write_lease->holder);
  leases->write_lease.reset();
  if (leases->expiry_by_holder.empty() && leases->waiting_change_count == 0) leases_.Erase(key);
}

bool LeaseTable::HasUnexpiredLeases(const Key& key) {
  const Leases* leases = leases_.Find(key);
  const auto is_unexpired = [now = scheduler_.GetTime()](const auto& lease) { return lease.second > now; };
  return leases != nullptr && std::ranges::any_of(leases->expiry_by_holder, is_unexpired);
}

bool LeaseTable::IsHeldBy(const Key& key, HolderId holder) {
  const Leases* leases = leases_.Find(key);
  if (leases == nullptr) return false;
  const auto lease = leases->expiry_by_holder.find(holder);
  return lease != leases->expiry_by_holder.end() && lease->second > scheduler_.GetTime();
}

void LeaseTable::Prolong(const Key& key, HolderId holder, Duration duration) {
  const TimePoint now = scheduler_.GetTime();
  TimePoint& expiry = leases_.Touch(key, now).expiry_by_holder.at(holder);
  expiry = std::max(expiry, now + duration);
}

std::optional<TimePoint> LeaseTable::FindOtherExpiry(const Key& key, HolderId holder) {
  Leases* leases = leases_.Find(key);
  if (leases == nullptr) return std::nullopt;
  auto& holders = leases->expiry_by_holder;
  for (auto lease = holders.begin(); lease != holders.end();) {
    if (lease->second <= scheduler_.GetTime()) {
      if (handle_expiry) handle_expiry(key, lease->second);
      lease = holders.erase(lease);
    } else if (lease->first == holder) {
      ++lease;
    } else {
      return lease->second;
    }
  }
  return std::nullopt;
}

Task<> LeaseTable::Recall(const Key& key, HolderId exempt_holder, std::optional<Task<>> next_step) {
  Leases& leases = *leases_.Find(key);
  auto& holders = leases.expiry_by_holder;
  EraseExpired(key, leases);
  const TimePoint start_time = scheduler_.GetTime();
  const bool is_first_change = leases.waiting_change_count++ == 0;
  if (is_first_change) {
    leases.exempt_holder = exempt_holder;
    if (!holders.empty()) recalled_keys_.insert(key);
    for (const auto& [holder, expiry] : holders) {
      if (holder != exempt_holder) send_recall_(holder, key);
    }
  } else if (leases.exempt_holder != exempt_holder) {
    const HolderId holder = std::exchange(leases.exempt_holder, kNoHolder);
    if (holders.contains(holder)) send_recall_(holder, key);
  }
  while (const std::optional<TimePoint> expiry = FindOtherExpiry(key, exempt_holder)) {
    if (!co_await released_.Wait(*expiry)) CountBranch("accept waited for a lease to expire");
  }
  // A live holder needs at most the timeout of its kernel's names, which is half of this.
  if (const Duration wait = scheduler_.GetTime() - start_time; is_first_change && wait > duration_ / 10)
    spdlog::info("lease wait: a change of {} waited {} ms for a client's lease", FormatKey(key), wait / 1ms);
  if (next_step) co_await *next_step;
  if (--leases.waiting_change_count > 0) co_return;
  recalled_keys_.erase(key);
  if (holders.empty()) leases_.Erase(key);
}

void LeaseTable::RepeatRecalls(HolderId holder) {
  for (const Key& key : recalled_keys_) {
    if (!leases_.Find(key)->expiry_by_holder.contains(holder)) continue;
    CountBranch("recall repeated on a new connection");
    send_recall_(holder, key);
  }
}

}  // namespace mendfs
