// The state that the connections and listeners of one TcpNetwork share.
#pragma once

#include <array>
#include <map>
#include <string>
#include <utility>

#include "base/task.h"
#include "runtime/event_loop.h"
#include "runtime/host_resolver.h"
#include "runtime/network_options.h"
#include "runtime/reactor.h"
#include "runtime/tls_stream.h"

namespace mendfs {

// Admits a few handshakes per turn, so that a reconnect storm cannot stall established connections.
class HandshakeThrottle {
 public:
  explicit HandshakeThrottle(Scheduler& scheduler) : demand_(scheduler), admission_(scheduler) {
    scope_.Spawn(AdmitWaiters(scheduler));
  }

  Task<> WaitForAdmission() {
    is_active_ = true;
    demand_.NotifyOne();
    co_await admission_.Wait();
    is_active_ = true;
  }

 private:
  // A handshake costs about 0.3 ms.
  static constexpr int kAdmissionsPerTurn = 4;

  Task<> AdmitWaiters(Scheduler& scheduler) {
    while (true) {
      if (!is_active_) co_await demand_.Wait();
      is_active_ = false;
      for (int index = 0; index < kAdmissionsPerTurn; ++index) admission_.NotifyOne();
      co_await scheduler.Yield();
    }
  }

  Signal demand_;
  Signal admission_;
  bool is_active_ = false;
  TaskScope scope_;
};

struct TransportContext {
  TransportContext(EventLoop& loop, NetworkOptions options)
      : loop(loop), reactor(loop.GetReactor()), options(std::move(options)), throttle(loop), resolver(loop) {}

  EventLoop& loop;
  Reactor& reactor;
  const NetworkOptions options;
  TlsContext tls;
  HandshakeThrottle throttle;
  HostResolver resolver;
  // By HOST:PORT: the index of the host's address at which the next connection attempt starts.
  std::map<std::string, size_t> next_address_indexes;
  // Receives for every connection, so that an idle one holds no buffer.
  std::array<char, 64 * 1024> receive_buffer;
};

}  // namespace mendfs
