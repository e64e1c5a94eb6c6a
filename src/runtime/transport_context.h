// The state that the connections and listeners of one TcpNetwork share.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <utility>

#include "base/task.h"
#include "runtime/event_loop.h"
#include "runtime/host_resolver.h"
#include "runtime/network_options.h"
#include "runtime/reactor.h"
#include "runtime/receive_budget.h"
#include "runtime/tls_handshake.h"

namespace mendfs {

// Admits a few handshakes per turn, so that a reconnect storm cannot stall established connections.
class HandshakeThrottle {
 public:
  explicit HandshakeThrottle(Scheduler& scheduler) : demand_(scheduler), admission_(scheduler) {
    scope_.Spawn(AdmitWaiters(scheduler));
  }

  Task<> WaitForAdmission(TlsSide side) {
    Entry entry{.side = side};
    entries_.push_back(entry);
    demand_.NotifyOne();
    co_await admission_.Wait();
  }

 private:
  struct Entry : AutoUnlinkHook {
    TlsSide side = TlsSide::kAcceptor;
  };

  // A handshake costs about 0.3 ms.
  static constexpr int kAdmissionsPerTurn = 4;
  // A server closes a connection whose handshake begins late, so a turn also admits this share of the
  // waiting connectors.
  static constexpr int kConnectorShareDivisor = 32;

  Task<> AdmitWaiters(Scheduler& scheduler) {
    while (true) {
      if (entries_.empty()) co_await demand_.Wait();
      const auto connector_count = std::ranges::count(entries_, TlsSide::kConnector, &Entry::side);
      const auto count = std::max<int64_t>(kAdmissionsPerTurn, connector_count / kConnectorShareDivisor);
      for (int64_t index = 0; index < count; ++index) admission_.NotifyOne();
      co_await scheduler.Yield();
    }
  }

  Signal demand_;
  Signal admission_;
  IntrusiveList<Entry> entries_;  // One for each waiting task.
  TaskScope scope_;
};

struct TransportContext {
  TransportContext(EventLoop& loop, NetworkOptions options, ProgramInfo program = GetBuildInfo())
      : loop(loop),
        reactor(loop.GetReactor()),
        options(std::move(options)),
        program(std::move(program)),
        throttle(loop),
        resolver(loop),
        receive_budget(loop) {}

  EventLoop& loop;
  Reactor& reactor;
  const NetworkOptions options;
  const ProgramInfo program;
  TlsContext tls;
  HandshakeThrottle throttle;
  HostResolver resolver;
  ReceiveBudget receive_budget;  // Of the accepted connections.
  // By HOST:PORT: the index of the host's address at which the next connection attempt starts.
  std::map<std::string, size_t> next_address_indexes;
  // Receives for every connection, so that an idle one holds no buffer.
  std::array<char, 64 * 1024> receive_buffer;
};

}  // namespace mendfs
