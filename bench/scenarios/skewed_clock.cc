// An LD_PRELOAD library: the wall clock is ahead by the seconds in the file $CLOCK_SKEW_FILE, which holds one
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

// Must not allocate.
int64_t GetSkewSeconds() {
  static const auto* const kSkew = [] {
    const char* path = std::getenv("CLOCK_SKEW_FILE");  // NOLINT(concurrency-mt-unsafe)
    const int descriptor = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    void* mapping = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) std::abort();
    close(descriptor);
    return static_cast<const std::atomic<int64_t>*>(mapping);
  }();
  return *kSkew;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library uses reserved names.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += GetSkewSeconds();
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
