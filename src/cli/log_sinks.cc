#include "cli/log_sinks.h"

#include <spdlog/async.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "cli/terminal.h"

namespace mendfs {
namespace {

// Unlike a queue, it has written each line before a crash.
class DroppingStandardErrorSink final : public spdlog::sinks::dist_sink_mt {
 public:
  DroppingStandardErrorSink() { add_sink(std::make_shared<spdlog::sinks::stderr_color_sink_st>()); }

 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (IsStandardErrorWritable()) dist_sink::sink_it_(message);
  }
};

}  // namespace

void LogToStandardError() {
  spdlog::default_logger()->sinks() = {std::make_shared<DroppingStandardErrorSink>()};
}

void LogToSyslog() {
  const spdlog::level::level_enum level = spdlog::get_level();
  spdlog::set_default_logger(
      spdlog::syslog_logger_mt<spdlog::async_factory_nonblock>("syslog", "mendfs", LOG_PID, LOG_DAEMON));
  spdlog::set_level(level);
}

}  // namespace mendfs
