#include "client/locks/lock_queue.h"

#include <algorithm>

#include "base/codec.h"
#include "client/session.h"

namespace mendfs {
namespace {

// Fractions of Timing::file_lock_timeout.
constexpr int kMinPollDivisor = 10000;
constexpr int kMaxPollDivisor = 100;
constexpr int kQueueLockDivisor = 40;
// Polling prolongs a wait by at most this fraction.
constexpr int kWaitedTimeDivisor = 4;

LockRequest MakeQueueRequest(Session& session, FileId file_id, const FileLockRequest& request) {
  LockRequest queue_request = MakeBatchRequest(
      MakeInodeKey(file_id), MakeFileLockScope(request, LockScopeType::kWait), session.proposer.GetId(),
      session.cluster.timing.file_lock_timeout / kQueueLockDivisor);
  if (request.lock.mode != LockMode::kShared) queue_request.batch_client_id.reset();
  return queue_request;
}

}  // namespace

OperationId MakeFileLockScope(const FileLockRequest& request, LockScopeType type) {
  // The id of an intent or of a holder has a much higher clock.
  return {1 + static_cast<Clock>(type), HashBytes(Encode(FileLockRequest{request.family, request.lock}))};
}

OperationId MakeRenewalScope(OperationId holder_id) {
  return {1 + static_cast<Clock>(LockScopeType::kRenewal), HashBytes(Encode(holder_id))};
}

Duration DrawPollInterval(Session& session, TimePoint wait_start) {
  const Duration timeout = session.cluster.timing.file_lock_timeout;
  return session.scheduler.DrawDuration(
      std::clamp((session.scheduler.GetTime() - wait_start) / kWaitedTimeDivisor, timeout / kMinPollDivisor,
                 timeout / kMaxPollDivisor));
}

LockQueue::LockQueue(Session& session, IntrusiveList<LockQueue>& local_queue, FileId file_id,
                     const FileLockRequest& request)
    : session_(session),
      local_queue_(local_queue),
      file_id_(file_id),
      scope_(MakeFileLockScope(request, LockScopeType::kWait)),
      is_shared_(request.lock.mode == LockMode::kShared),
      lock_(session.cluster, MakeQueueRequest(session, file_id, request)),
      poll_start_(session.scheduler.GetTime()),
      front_reached_(session.scheduler),
      local_front_reached_(session.scheduler) {
  lock_.RemoveHoldLimit();
}

Task<bool> LockQueue::WaitForPoll(bool has_common_conflicts) {
  if (!has_common_conflicts) {
    Leave();
  } else if (!is_behind_others_ && !lock_.IsHeld()) {
    // Without a replica, each acquisition ends at once.
    co_await session_.scheduler.Sleep(DrawPollInterval(session_, poll_start_));
    acquisition_.Spawn(WaitForFront());
    if (!is_behind_others_) co_return true;
  }
  co_await front_reached_.Wait(session_.scheduler.GetTime() + DrawPollInterval(session_, poll_start_));
  co_return !is_behind_others_;
}

Task<> LockQueue::WaitForFront() {
  is_behind_others_ = true;
  if (!is_shared_ && !is_linked()) local_queue_.push_back(*this);
  while (is_linked() && FindLocalFront() != this) co_await local_front_reached_.Wait();
  co_await lock_.Acquire();
  is_behind_others_ = false;
  // The previous request has just got the file lock, and may release it soon.
  if (lock_.IsHeld()) poll_start_ = session_.scheduler.GetTime();
  front_reached_.NotifyAll();
}

void LockQueue::ReportRelease() {
  if (is_shared_) Leave();
}

void LockQueue::Leave() {
  acquisition_.CancelAll();
  is_behind_others_ = false;
  lock_.Release();
  if (!is_linked()) return;
  unlink();
  if (LockQueue* front = FindLocalFront()) front->local_front_reached_.NotifyAll();
}

LockQueue* LockQueue::FindLocalFront() const {
  const auto front = std::ranges::find_if(local_queue_, [this](const LockQueue& each) {
    return each.file_id_ == file_id_ && each.scope_ == scope_;
  });
  return front != local_queue_.end() ? &*front : nullptr;
}

}  // namespace mendfs
