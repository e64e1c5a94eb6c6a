#include "client/update_limiter.h"

namespace mendfs {

UpdateLimiter::Permit::~Permit() {
  if (!is_granted_) return;
  const auto position = limiter_.states_.find(key_);
  KeyState& state = position->second;
  if (!state.waiters.empty()) {
    Permit& successor = state.waiters.front();
    successor.unlink();
    successor.is_granted_ = true;
    successor.granted_.NotifyOne();
  } else if (--state.granted_count == 0) {
    limiter_.states_.erase(position);
  }
}

Task<Result<>> UpdateLimiter::Permit::Acquire(size_t limit) {
  ClusterClient& cluster = limiter_.cluster_;
  KeyState& state = limiter_.states_[key_];
  is_granted_ = state.granted_count < limit;
  if (is_granted_) {
    ++state.granted_count;
  } else {
    state.waiters.push_back(*this);
  }
  while (!is_granted_) {
    co_await granted_.Wait(cluster.scheduler.GetTime() + cluster.timing.round_timeout);
    CO_RETURN_IF_ERROR(co_await cluster.WaitForQuorum(key_));
  }
  co_return {};
}

}  // namespace mendfs
