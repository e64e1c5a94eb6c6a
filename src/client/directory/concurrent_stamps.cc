#include "client/directory/concurrent_stamps.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {

StampedChange::StampedChange(ConcurrentStamps& stamps, const Key& entry_key)
    : stamps_(stamps), set_(stamps.cluster_.GetSetOfKey(entry_key)) {
  if (set_.GetQueuedHedgeDelay() == Duration()) return;
  const std::pair id(GetFileId(entry_key), stamps.cluster_.map.GetSetIndex(GetSlot(entry_key)));
  group_ = stamps.groups_.try_emplace(id, stamps.cluster_.scheduler).first;
  ++(*group_)->second.member_count;
  SetRunning(true);
}

StampedChange::~StampedChange() {
  if (!group_) return;
  SetRunning(false);
  ConcurrentStamps::Group& group = (*group_)->second;
  if (--group.member_count == 0) {
    stamps_.groups_.erase(*group_);
  } else if (group.running_count == 0) {
    group.changed.NotifyAll();
  }
}

void StampedChange::SetRunning(bool is_running) {
  if (std::exchange(is_running_, is_running) == is_running) return;
  size_t& running_count = (*group_)->second.running_count;
  running_count = is_running ? running_count + 1 : running_count - 1;
}

void StampedChange::RecordStamp() {
  if (group_) preceding_wait_count_ = (*group_)->second.started_wait_count;
}

void StampedChange::RecordChosen() {
  if (!group_ || preceding_wait_count_ <= (*group_)->second.covered_wait_count) return;
  (*group_)->second.covered_wait_count = preceding_wait_count_;
  (*group_)->second.changed.NotifyAll();
}

Task<bool> StampedChange::WaitForLaterStamp() {
  if (!group_) co_return false;
  ConcurrentStamps::Group& group = (*group_)->second;
  const uint64_t wait_number = ++group.started_wait_count;
  const TimePoint deadline = stamps_.cluster_.scheduler.GetTime() + set_.GetQueuedHedgeDelay();
  SetRunning(false);
  while (group.covered_wait_count < wait_number && group.running_count > 0 &&
         co_await group.changed.Wait(deadline)) {
  }
  if (group.covered_wait_count >= wait_number) {
    CountBranch("overtaken change covered by a later one");
    co_return true;
  }
  SetRunning(true);
  co_return false;
}

bool StampedChange::HasWaiters() const {
  return group_ && (*group_)->second.member_count > (*group_)->second.running_count;
}

}  // namespace mendfs
