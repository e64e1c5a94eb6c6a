#include "register/write_leases.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

constexpr size_t kMaxWriteLeaseCount = 16384;

}  // namespace

void WriteLeases::AddNewKey(const Key& key) {
  if (!is_enabled_) return;
  const TimePoint now = cluster_.scheduler.GetTime();
  const Duration duration = cluster_.timing.GetWriteLeaseDuration();
  items_.Evict(now, 3 * duration, kMaxWriteLeaseCount, kEvictionsPerUse);
  items_.Touch(key, now).request_deadline = now + 2 * duration;
}

bool WriteLeases::StartAccept(const AcceptRequest& request, const Value& value) {
  Item* item = items_.Find(request.key);
  if (item == nullptr) return false;
  item->snapshot = nullptr;
  item->accept.reset();
  const TimePoint now = cluster_.scheduler.GetTime();
  const bool is_new_file = value.GetEntry().creation || (value.FindInode() != nullptr && !value.IsOrphan());
  if (!request.predecessor || !is_new_file || now >= item->request_deadline) return false;
  item->accept = {request.record.version, now};
  return true;
}

void WriteLeases::FinishAccept(const Key& key, const Value& value, const AcceptReplies& replies) {
  Item* item = items_.Find(key);
  if (item == nullptr) return;
  const std::optional<PendingAccept> accept = std::exchange(item->accept, std::nullopt);
  const auto has_lease = [](const std::optional<AcceptReply>& reply) { return reply && reply->is_leased; };
  if (!accept || std::cmp_less(std::ranges::count_if(replies, has_lease), kQuorumSize)) return;
  const Duration duration = SubtractLeaseMargin(cluster_.timing.GetWriteLeaseDuration());
  item->snapshot = std::make_shared<Snapshot>(
      Snapshot{.version = accept->version, .value = value, .lease_expiry = accept->start_time + duration});
}

void WriteLeases::HandleRecall(const Key& key) {
  Item* item = items_.Find(key);
  if (item == nullptr || !IsEnabled(SafetyRule::kRecallEndsWriteLease)) return;
  *item = {.request_deadline = TimePoint::min()};
}

SnapshotPointer WriteLeases::FindValue(const Key& key) {
  const Item* item = items_.Find(key);
  const bool is_leased = item != nullptr && item->snapshot != nullptr &&
                         cluster_.scheduler.GetTime() < item->snapshot->lease_expiry;
  return is_leased ? item->snapshot : nullptr;
}

}  // namespace mendfs
