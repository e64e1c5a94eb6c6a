// Logs to the standard error. A reader that has stalled costs log lines, and never blocks an event loop.
#pragma once

#include <poll.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <unistd.h>

#include <memory>

namespace mendfs {

// False for a stopped terminal or a full pipe.
inline bool IsStandardErrorWritable() {
  pollfd output{STDERR_FILENO, POLLOUT};
  return poll(&output, 1, 0) == 1 && output.revents == POLLOUT;
}

// Unlike a queue, it has written each line before a crash.
template <typename Mutex>
class StandardErrorSink final : public spdlog::sinks::dist_sink<Mutex> {
 public:
  StandardErrorSink() { this->add_sink(std::make_shared<spdlog::sinks::stderr_color_sink_st>()); }

 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (IsStandardErrorWritable()) spdlog::sinks::dist_sink<Mutex>::sink_it_(message);
  }
};

}  // namespace mendfs
