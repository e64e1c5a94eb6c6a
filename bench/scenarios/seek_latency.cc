// An LD_PRELOAD model of one hard disk: reads of segment files are serialized, and each seek takes 5 ms.
#include <dlfcn.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <string>
#include <thread>

namespace {

constexpr off_t kMaxSequentialDistance = off_t{256} << 10U;
constexpr std::chrono::milliseconds kSeekDuration{5};

void DelayRead(int descriptor, size_t byte_count, off_t offset) {
  static std::mutex mutex;
  static std::filesystem::path previous_path;
  static off_t previous_end = 0;
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  if (path.extension() != ".segment") return;
  const std::lock_guard lock(mutex);
  if (path != previous_path || std::abs(offset - previous_end) > kMaxSequentialDistance)
    std::this_thread::sleep_for(kSeekDuration);
  previous_path = path;
  previous_end = offset + static_cast<off_t>(byte_count);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  static const auto kNextFunction = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  DelayRead(descriptor, byte_count, offset);
  return kNextFunction(descriptor, buffer, byte_count, offset);
}
