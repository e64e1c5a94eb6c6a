#include "server/node/request_queue.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// The replies of one visit to a connection share a system call.
constexpr size_t kMaxVisitRequestCount = 8;

template <typename... RequestTypes>
bool HoldsAnyOf(const Request& request) {
  return (std::holds_alternative<RequestTypes>(request) || ...);
}

// A timer at one of the two ends runs until such a request is handled, and a client sends few of them.
// Every waiter of a FIFO lock would also wait in this queue once for each turn ahead of it.
// ReleaseLeasesRequest is not among them, because it must follow the grant that it ends.
bool IsUrgent(const Request& request) {
  return HoldsAnyOf<PingRequest, StatusRequest, ProbeRequest, ReachabilityReport, LockRequest, UnlockRequest,
                    RenewLockRequest, KeepOpenRequest, CancelRequest, AnnounceChannelRequest,
                    PageLeaseRequest, ReleasePageLeaseRequest>(request);
}

}  // namespace

RequestQueue::RequestQueue(Scheduler& scheduler, const Timing& timing, PeakDelay& peak_delay,
                           Dispatcher dispatch)
    : scheduler_(scheduler), timing_(timing), peak_delay_(peak_delay), dispatch_(std::move(dispatch)) {
  tasks_.Spawn(RunTurns());
}

void RequestQueue::Add(const Caller& caller, Request& request) {
  if (IsUrgent(request)) {
    dispatch_(caller, request);
    return;
  }
  // The share of one client among thousands would stop repair, which the background budget paces instead.
  if (caller.role == Role::kAdmin) {
    Dispatch(caller, request);
    return;
  }
  const TimePoint now = scheduler_.GetTime();
  if (connection_order_.empty() && !step_end_) {
    step_end_ = now + timing_.request_step;
    turn_started_.NotifyOne();
  }
  if (connection_order_.empty() && now < step_end_) {
    Dispatch(caller, request);
    return;
  }
  CountBranch("request queued");
  const auto [item, is_new] = requests_by_connection_.try_emplace(caller.connection_id);
  if (is_new) connection_order_.push_back(caller.connection_id);
  item->second.emplace_back(caller, std::move(request), AdvanceRunningTime(now));
}

Duration RequestQueue::GetDelay(const Caller& caller) const {
  if (connection_order_.empty()) return caller.queue_delay;
  const auto item = requests_by_connection_.find(caller.connection_id);
  if (item == requests_by_connection_.end()) return caller.queue_delay;
  return std::max(caller.queue_delay,
                  GetRunningTime(scheduler_.GetTime()) - item->second.front().arrival_time);
}

// While requests wait, each turn of the event loop advances the running time, so a longer gap is a pause.
Duration RequestQueue::GetRunningTime(TimePoint now) const {
  return running_time_ + std::min(now - advance_time_, timing_.failure_silence);
}

Duration RequestQueue::AdvanceRunningTime(TimePoint now) {
  running_time_ = GetRunningTime(now);
  advance_time_ = now;
  return running_time_;
}

void RequestQueue::Dispatch(const Caller& caller, Request& request) {
  if (test_hooks != nullptr) test_hooks->RecordDispatch();
  dispatch_(caller, request);
}

// Runs after the messages of a turn have been delivered.
Task<> RequestQueue::RunTurns() {
  while (true) {
    co_await turn_started_.Wait();
    step_end_.reset();
    while (!connection_order_.empty()) {
      const TimePoint yield_time = scheduler_.GetTime();
      co_await scheduler_.Yield();
      TimePoint now = scheduler_.GetTime();
      // The requests keep a third of the time if the rest of a turn is long, as on a contended processor.
      const TimePoint step_end =
          now + std::max(timing_.request_step, std::min(now - yield_time, timing_.reconnect_interval) / 2);
      for (; !connection_order_.empty() && now < step_end; now = scheduler_.GetTime())
        ServeFirstConnection(now);
    }
  }
}

void RequestQueue::ServeFirstConnection(TimePoint now) {
  const ConnectionId connection_id = connection_order_.front();
  const auto item = requests_by_connection_.find(connection_id);
  std::list<WaitingRequest>& waiting = item->second;
  const size_t visit_count = std::min(waiting.size(), kMaxVisitRequestCount);
  std::list<WaitingRequest> visited;
  visited.splice(visited.end(), waiting, waiting.begin(),
                 std::next(waiting.begin(), static_cast<ptrdiff_t>(visit_count)));
  connection_order_.pop_front();
  if (waiting.empty()) {
    requests_by_connection_.erase(item);
  } else {
    connection_order_.push_back(connection_id);
  }
  const Duration running_time = AdvanceRunningTime(now);
  peak_delay_.Record(running_time - visited.front().arrival_time);
  for (WaitingRequest& each : visited) {
    each.caller.queue_delay = running_time - each.arrival_time;
    Dispatch(each.caller, each.request);
  }
}

}  // namespace mendfs
