// Shares a saturated server's time equally between the connections of its clients. See journal/overload.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/peak_delay.h"
#include "rpc/rpc_server.h"

namespace mendfs {

// A turn of the event loop starts requests for a bounded time, so the server keeps reading its sockets, and
// answers pings, however many requests wait. The requests of a connection start in their order of arrival,
// except for those that show whether either end is alive, which never wait.
class RequestQueue {
 public:
  using Dispatcher = std::function<void(const Caller& caller, Request& request)>;

  // Records each wait in `peak_delay`.
  RequestQueue(Scheduler& scheduler, const Timing& timing, PeakDelay& peak_delay, Dispatcher dispatch);

  // Dispatches the request at once, unless others wait or the step of this turn is over.
  void Add(const Caller& caller, Request& request);
  // How long the request of `caller` has waited, or its connection's oldest waiting one if that is longer.
  Duration GetDelay(const Caller& caller) const;

 private:
  struct WaitingRequest {
    Caller caller;
    Request request;
    Duration arrival_time;  // See GetRunningTime.
  };

  // Excludes the pauses of this process, which are no sign of load and would extend timeouts for hours.
  Duration GetRunningTime(TimePoint now) const;
  Duration AdvanceRunningTime(TimePoint now);
  void Dispatch(const Caller& caller, Request& request);
  Task<> RunTurns();
  void ServeFirstConnection(TimePoint now);

  Scheduler& scheduler_;
  const Timing& timing_;
  PeakDelay& peak_delay_;
  Dispatcher dispatch_;
  TimePoint advance_time_ = scheduler_.GetTime();
  Duration running_time_{};            // At `advance_time_`.
  std::optional<TimePoint> step_end_;  // Set by the first request of a turn.
  absl::flat_hash_map<ConnectionId, std::list<WaitingRequest>> requests_by_connection_;
  std::deque<ConnectionId> connection_order_;  // The keys of requests_by_connection_.
  Signal turn_started_{scheduler_};
  TaskScope tasks_;
};

}  // namespace mendfs
