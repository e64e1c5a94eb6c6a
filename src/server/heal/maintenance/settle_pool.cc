#include "server/heal/maintenance/settle_pool.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr size_t kMaxActiveCount = 256;
constexpr size_t kMaxRunningCount = 16384;
// Fractions of Timing::server_settle_delay.
constexpr int kSweepIntervalDivisor = 4;
constexpr int kStallTimeDivisor = 16;

}  // namespace

Task<> SettlePool::WaitForNextSweep() {
  co_await context_.scheduler.Sleep(context_.replica.timing.server_settle_delay / kSweepIntervalDivisor);
  MarkTasksStalled();
}

void SettlePool::MarkTasksStalled() {
  ++generation_;
  active_count_ = 0;
}

Task<> SettlePool::StartTask(Key key, Task<Result<>> task) {
  if (running_keys_.contains(key)) co_return;
  const Duration stall_time = context_.replica.timing.server_settle_delay / kStallTimeDivisor;
  while (active_count_ >= kMaxActiveCount || running_keys_.size() >= kMaxRunningCount) {
    if (!co_await task_finished_.Wait(context_.scheduler.GetTime() + stall_time)) MarkTasksStalled();
  }
  tasks_.Spawn(RunTask(std::move(key), std::move(task)));
}

Task<> SettlePool::RunTask(Key key, Task<Result<>> task) {
  const uint64_t generation = generation_;
  ++active_count_;
  running_keys_.insert(key);
  std::ignore = co_await task;  // The next sweep retries the key.
  running_keys_.erase(key);
  if (generation == generation_) --active_count_;
  task_finished_.NotifyAll();
}

bool IsBehindPeer(HealContext& context) {
  const auto is_current = [&](size_t peer_index) {
    const Channel& channel = context.GetPeers().GetChannel(peer_index);
    return !channel.GetFailureTime() && !channel.HasReportedCatchingUp();
  };
  return context.replica.IsCatchingUp() &&
         std::ranges::any_of(context.replica.identity.GetPeerIndexes(), is_current);
}

// A slow client is not dead. It defers its own settling by one extension, and needs half another to finish
// it.
Duration GetSettleDelay(const HealContext& context) {
  const Timing& timing = context.replica.timing;
  return std::max(timing.server_settle_delay,
                  ExtendTimeout(timing.GetCreationSettleDelay(), context.GetClientDelay() * 3 / 2, timing));
}

Duration GetTurnDelay(const Replica& replica, const Key& key) {
  const auto turn =
      static_cast<int>((HashBytes(key) % kReplicaCount + replica.identity.GetReplicaIndex()) % kReplicaCount);
  return turn * replica.timing.server_settle_delay;
}

}  // namespace mendfs
