// The logger of the code that also runs in the client library.
#pragma once

#include <spdlog/spdlog.h>

namespace mendfs {

// Set on the library's thread, because spdlog's default logger belongs to the application, and writes to its
// standard output.
inline thread_local spdlog::logger* thread_logger = nullptr;

inline spdlog::logger& GetLogger() {
  return thread_logger != nullptr ? *thread_logger : *spdlog::default_logger_raw();
}

}  // namespace mendfs
