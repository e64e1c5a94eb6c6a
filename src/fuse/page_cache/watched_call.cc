#include "fuse/page_cache/watched_call.h"

#include <atomic>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <utility>

namespace mendfs::fuse {

struct WatchedCall::State {
  std::filesystem::path stat_path;  // Valid once `has_started` is set.
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
};

WatchedCall::WatchedCall(ThreadPool& threads, std::function<void()> function)
    : state_(std::make_shared<State>()) {
  std::ignore = threads.Run([state = state_, function = std::move(function)] {
    std::error_code error;
    state->stat_path = "/proc" / std::filesystem::read_symlink("/proc/thread-self", error) / "stat";
    state->has_started = true;
    function();
    state->has_finished = true;
  });
}

WatchedCall::Status WatchedCall::GetStatus() const {
  if (!state_->has_started) return Status::kRunning;
  std::string line;
  if (!state_->has_finished) std::getline(std::ifstream(state_->stat_path), line);
  if (state_->has_finished) return Status::kFinished;
  return line.find(") R ") != std::string::npos ? Status::kRunning : Status::kBlocked;
}

bool WatchedCall::HasFinished() const { return state_->has_finished; }

void WatchedCall::WaitWhileRunning() const {
  while (GetStatus() == Status::kRunning) SleepForPollInterval();
}

void WatchedCall::SleepForPollInterval() { std::this_thread::sleep_for(std::chrono::microseconds(50)); }

}  // namespace mendfs::fuse
