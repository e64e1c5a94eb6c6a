#include "server/disk/guarded_copy.h"

#include <atomic>
#include <csetjmp>
#include <csignal>
#include <mutex>
#include <tuple>

namespace mendfs {
namespace {

thread_local sigjmp_buf* copy_context = nullptr;  // Of this thread's running copy.
struct sigaction previous_action;

void HandleBusError(int signal_number) {
  if (copy_context != nullptr) siglongjmp(*copy_context, 1);
  sigaction(signal_number, &previous_action, nullptr);
  std::ignore = raise(signal_number);
}

void InstallHandler() {
  struct sigaction action{};
  action.sa_handler = HandleBusError;
  action.sa_flags = SA_NODEFER;  // The jump does not restore the signal mask, which would take a system call.
  sigaction(SIGBUS, &action, &previous_action);
}

}  // namespace

bool CopyToMapping(std::string_view bytes, char* destination) {
  static std::once_flag installation;
  std::call_once(installation, InstallHandler);
  sigjmp_buf context;
  if (sigsetjmp(context, /*savemask=*/0) != 0) {
    copy_context = nullptr;
    return false;
  }
  copy_context = &context;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  bytes.copy(destination, bytes.size());
  std::atomic_signal_fence(std::memory_order_seq_cst);
  copy_context = nullptr;
  return true;
}

}  // namespace mendfs
