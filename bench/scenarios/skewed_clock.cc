// An LD_PRELOAD library that shifts clocks by the values in the file $CLOCK_SKEW_FILE, which holds one or two
// int64_t. libfaketime cannot serve, because it deadlocks while jemalloc initializes.
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

struct Skew {
  std::atomic<int64_t> wall_seconds;
  // Subtracted from CLOCK_BOOTTIME, which excludes the pauses of a virtual machine.
  std::atomic<int64_t> paused_nanoseconds;
};

// Must not allocate.
const Skew& GetSkew() {
  static const auto* const kSkew = [] {
    const char* path = std::getenv("CLOCK_SKEW_FILE");  // NOLINT(concurrency-mt-unsafe)
    const int descriptor = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void* mapping = mmap(nullptr, sizeof(Skew), PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) std::abort();
    close(descriptor);
    return static_cast<const Skew*>(mapping);
  }();
  return *kSkew;
}

int64_t GetSkewSeconds() { return GetSkew().wall_seconds; }

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += GetSkewSeconds();
  if (clock == CLOCK_BOOTTIME) {
    const int64_t total = time->tv_sec * kNanosecondsPerSecond + time->tv_nsec - GetSkew().paused_nanoseconds;
    *time = {total / kNanosecondsPerSecond, total % kNanosecondsPerSecond};
  }
  return status;
}

extern "C" int gettimeofday(timeval* time, void* time_zone) noexcept {
  const auto status = static_cast<int>(syscall(SYS_gettimeofday, time, time_zone));
  time->tv_sec += GetSkewSeconds();
  return status;
}

extern "C" time_t time(time_t* output) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != nullptr) *output = now.tv_sec;
  return now.tv_sec;
}

// The kernel compares the deadline with the true clock.
extern "C" int pthread_cond_timedwait(pthread_cond_t* condition, pthread_mutex_t* mutex,
                                      const timespec* deadline) {
  const timespec true_deadline{deadline->tv_sec - GetSkewSeconds(), deadline->tv_nsec};
  return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &true_deadline);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
