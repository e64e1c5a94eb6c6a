#include "library/client_thread.h"

#include <pthread.h>

#include <csignal>
#include <utility>

namespace mendfs {

ClientThread::ClientThread(ClusterMap cluster_map, NetworkOptions options)
    : cluster_map_(std::move(cluster_map)), network_(loop_, std::move(options)) {
  // The thread inherits this signal mask, so that the application's signals go to its own threads.
  sigset_t blocked_signals;
  sigset_t previous_mask;
  sigfillset(&blocked_signals);
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV}) sigdelset(&blocked_signals, fault);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_mask);
  thread_ = std::thread([this] { loop_.Run(); });
  pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  pthread_setname_np(thread_.native_handle(), "mendfs-client");
}

ClientThread::~ClientThread() {
  loop_.Stop();
  thread_.join();
}

}  // namespace mendfs
