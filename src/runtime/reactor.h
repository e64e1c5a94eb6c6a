// The Asio side of an EventLoop. A turn is: I/O handlers, then ready tasks, then one flush per connection.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <utility>

#include "base/scheduler.h"
#include "runtime/flush_queue.h"
#include "runtime/poll_policy.h"
#include "runtime/turn_monitor.h"

namespace mendfs {

namespace asio = boost::asio;
using boost::system::error_code;

class Reactor {
 public:
  explicit Reactor(Scheduler& scheduler) : scheduler_(scheduler) {}

  asio::io_context& GetContext() { return context_; }
  asio::signal_set& GetSignalSet();

  // Every Asio completion handler must be wrapped, so that the tasks that it notifies are run.
  template <typename Handler>
  auto WrapHandler(Handler handler) {
    return [this, handler = std::move(handler)](auto... arguments) mutable {
      RequestTurn();
      handler(std::move(arguments)...);
    };
  }

  // Thread-safe.
  template <typename Handler>
  void Post(Handler handler) {
    asio::post(context_, WrapHandler(std::move(handler)));
  }

  // Flushes the target once at the end of this turn.
  void RequestFlush(FlushTarget& target) { flush_queue_.Add(target); }

  void MonitorTurns(Duration long_turn_duration) { turn_monitor_.emplace(long_turn_duration); }
  void DisablePolling() { poll_policy_.Disable(); }
  TurnStatistics GetTurnStatistics() const {
    return turn_monitor_ ? turn_monitor_->GetStatistics() : TurnStatistics();
  }

  // Evaluates `is_finished` after each turn.
  void RunUntil(const std::function<bool()>& is_finished);

 private:
  void RequestTurn();
  void RunTurn();
  // Reads the clock only if turns are monitored.
  TimePoint GetPhaseTime() const { return turn_monitor_ ? scheduler_.GetTime() : TimePoint(); }
  void RunHandlers();
  void ArmTimer(TimePoint deadline, TimePoint now);

  Scheduler& scheduler_;
  FlushQueue flush_queue_;
  // Other threads only post, so descriptors need no locks.
  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  asio::steady_timer timer_{context_};
  std::optional<asio::signal_set> signal_set_;
  TimePoint armed_deadline_ = kNoDeadline;
  const std::function<bool()>* is_finished_ = nullptr;
  bool is_turn_requested_ = false;
  TimePoint turn_start_time_;
  PollPolicy poll_policy_;
  std::optional<TurnMonitor> turn_monitor_;
};

}  // namespace mendfs
