#include "runtime/event_loop.h"

#include <boost/asio/posix/stream_descriptor.hpp>
#include <csignal>
#include <ctime>

#include "runtime/reactor.h"

namespace mendfs {
namespace {

Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::mt19937_64 MakeRandomGenerator() {
  std::random_device device("/dev/urandom");
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

class ReadableWatch final : public DescriptorWatch {
 public:
  ReadableWatch(Reactor& reactor, int descriptor, std::function<void()> callback)
      : state_(std::make_shared<State>(
            reactor, asio::posix::stream_descriptor(reactor.GetContext(), descriptor), std::move(callback))) {
    WaitForInput(state_);
  }
  ~ReadableWatch() override { state_->descriptor.release(); }

 private:
  // Shared with the pending handler, which outlives the watch.
  struct State {
    Reactor& reactor;
    asio::posix::stream_descriptor descriptor;
    std::function<void()> callback;
  };

  static void WaitForInput(const std::shared_ptr<State>& state) {
    auto handler = [state](error_code) {
      if (state->descriptor.is_open()) state->callback();
      if (state->descriptor.is_open()) WaitForInput(state);
    };
    state->descriptor.async_wait(asio::posix::descriptor_base::wait_read,
                                 state->reactor.WrapHandler(std::move(handler)));
  }

  std::shared_ptr<State> state_;
};

}  // namespace

EventLoop::EventLoop()
    : random_generator_(MakeRandomGenerator()), reactor_(std::make_unique<Reactor>(*this)) {}

EventLoop::~EventLoop() = default;

TimePoint EventLoop::GetTime() const { return TimePoint(ReadClock(CLOCK_BOOTTIME)); }

WallTime EventLoop::GetWallTime() const { return ReadClock(CLOCK_REALTIME).count(); }

TurnStatistics EventLoop::GetTurnStatistics() const { return reactor_->GetTurnStatistics(); }

void EventLoop::MonitorTurns(Duration long_turn_duration) { reactor_->MonitorTurns(long_turn_duration); }

void EventLoop::DisablePolling() { reactor_->DisablePolling(); }

void EventLoop::Run() {
  RunUntil([this] { return std::exchange(is_stop_requested_, false); });
}

void EventLoop::RunUntil(const std::function<bool()>& is_finished) { reactor_->RunUntil(is_finished); }

void EventLoop::Stop() {
  reactor_->Post([this] { is_stop_requested_ = true; });
}

void EventLoop::StopOnTerminationSignals() {
  asio::signal_set& signal_set = reactor_->GetSignalSet();
  signal_set.add(SIGTERM);
  signal_set.add(SIGINT);
  signal_set.async_wait([this](error_code error, int) {
    if (error) return;
    Stop();
    StopOnTerminationSignals();
  });
}

void EventLoop::Post(absl::AnyInvocable<void()> function) { reactor_->Post(std::move(function)); }

std::unique_ptr<DescriptorWatch> EventLoop::WatchReadable(int descriptor, std::function<void()> callback) {
  return std::make_unique<ReadableWatch>(*reactor_, descriptor, std::move(callback));
}

}  // namespace mendfs
