#include "library/client_thread.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <boost/system/system_error.hpp>
#include <csignal>
#include <system_error>
#include <utility>

#include "base/logger.h"
#include "runtime/fork_safety.h"
#include "runtime/standard_error_sink.h"
#include "runtime/tls_handshake.h"

namespace mendfs {
namespace {

// The sink has no mutex, which a child of fork could inherit locked: only one thread uses it.
std::shared_ptr<spdlog::logger> MakeLogger() {
  constexpr const char* kLoggerName = "mendfs";
  const auto fork_lock = DeferFork();
  if (auto registered = spdlog::get(kLoggerName)) return registered;
  return std::make_shared<spdlog::logger>(kLoggerName,
                                          std::make_shared<StandardErrorSink<spdlog::details::null_mutex>>());
}

}  // namespace

ClientThread::ClientThread(ClusterMap cluster_map, NetworkOptions options)
    : cluster_map_(std::move(cluster_map)), network_(loop_, std::move(options)) {
  ReleaseTlsThreadState();
  // The thread inherits this signal mask, so that the application's signals go to its own threads.
  sigset_t blocked_signals;
  sigset_t previous_mask;
  sigfillset(&blocked_signals);
  for (const int fault : {SIGBUS, SIGFPE, SIGILL, SIGSEGV}) sigdelset(&blocked_signals, fault);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_mask);
  const absl::Cleanup restore_mask = [&] { pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr); };
  thread_ = std::thread([this, logger = MakeLogger()] {
    thread_logger = logger.get();
    loop_.Run();
    ReleaseTlsThreadState();
  });
  pthread_setname_np(thread_.native_handle(), "mendfs-client");
}

ClientThread::~ClientThread() {
  loop_.Stop();
  thread_.join();
}

Result<std::shared_ptr<ClientThread>> StartClientThread(ClusterMap cluster_map, NetworkOptions options) {
  try {
    return std::make_shared<ClientThread>(std::move(cluster_map), std::move(options));
  } catch (const boost::system::system_error& error) {
    return MakeError(error.code().value(), "cannot create the client's event loop");
  } catch (const std::system_error& error) {
    return MakeError(error.code().value(), "cannot start the client's thread");
  }
}

}  // namespace mendfs
