// The thread with which jemalloc returns freed memory while the process is idle.
#pragma once

#include <jemalloc/jemalloc.h>

// The sanitizer builds have no jemalloc.
#pragma weak mallctl

namespace mendfs {

// fork disables the thread in the child.
inline void RestartAllocatorThread() {
  bool is_enabled = true;
  if (&mallctl != nullptr) mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
}

}  // namespace mendfs
