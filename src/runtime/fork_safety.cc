#include "runtime/fork_safety.h"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"

namespace mendfs {
namespace {

struct ForkState {
  std::atomic<uint64_t> generation = 0;
  std::shared_mutex fork_mutex;
  std::shared_mutex waiting_holders_mutex;
  std::mutex admission_mutex;  // Of the waiting holders.
  std::mutex sockets_mutex;
  // By descriptor. An entry outlives its socket, and the inode number then tells that from a later file.
  std::map<int, ino_t> socket_inodes;
};

ForkState& GetState();

void LockBeforeFork() {
  ForkState& state = GetState();
  state.admission_mutex.lock();
  state.waiting_holders_mutex.lock();
  state.fork_mutex.lock();
}

void UnlockInParent() {
  ForkState& state = GetState();
  state.fork_mutex.unlock();
  state.waiting_holders_mutex.unlock();
  state.admission_mutex.unlock();
}

void ResetInChild() {
  ForkState& state = GetState();
  ++state.generation;
  // glibc's unlock compares the thread id, which fork has changed.
  std::construct_at(&state.fork_mutex);
  std::construct_at(&state.waiting_holders_mutex);
  state.admission_mutex.unlock();
  for (const auto& [descriptor, inode] : state.socket_inodes) {
    if (struct stat status{};
        fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) && status.st_ino == inode) {
      close(descriptor);
    }
  }
}

// Never destroyed, because threads may run during exit.
ForkState& GetState() {
  static ForkState* const kState = [] {
    auto* state = new ForkState;
    MENDFS_CHECK(pthread_atfork(LockBeforeFork, UnlockInParent, ResetInChild) == 0);
    return state;
  }();
  return *kState;
}

}  // namespace

uint64_t GetForkGeneration() { return GetState().generation.load(std::memory_order_relaxed); }

std::shared_lock<std::shared_mutex> DeferFork() { return std::shared_lock(GetState().fork_mutex); }

std::shared_lock<std::shared_mutex> DeferForkAcrossWait() {
  const std::lock_guard admission_lock(GetState().admission_mutex);
  return std::shared_lock(GetState().waiting_holders_mutex);
}

void CloseSocketInChildren(int socket) {
  struct stat status{};
  MENDFS_CHECK(fstat(socket, &status) == 0);
  ForkState& state = GetState();
  const std::lock_guard lock(state.sockets_mutex);
  state.socket_inodes[socket] = status.st_ino;
}

}  // namespace mendfs
