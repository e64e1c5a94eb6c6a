// Resolves host names independently of the connection attempts that need them. See
// journal/name-resolution.md.
#pragma once

#include <boost/asio/ip/address.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "runtime/event_loop.h"

namespace mendfs {

using HostAddresses = std::vector<boost::asio::ip::address>;

// Blocks. The result is not empty. Fails with EHOSTUNREACH.
Result<HostAddresses> LookUpHost(const std::string& host);

class HostResolver {
 public:
  explicit HostResolver(EventLoop& loop);
  HostResolver(const HostResolver&) = delete;
  HostResolver& operator=(const HostResolver&) = delete;
  ~HostResolver();

  // Returns the last addresses of `host` at once, and refreshes them in the background. Without any, it waits
  // for at most `timeout` and then fails with EINPROGRESS; the lookup continues for the next call.
  Task<Result<HostAddresses>> Resolve(std::string host, Duration timeout);

 private:
  struct Host {
    explicit Host(Scheduler& scheduler) : lookup_finished(scheduler) {}

    // A failed lookup never replaces addresses. The greeting detects one that has passed to another server.
    Result<HostAddresses> addresses = MakeError(EINPROGRESS);
    bool is_lookup_running = false;
    TimePoint next_lookup_time = TimePoint::min();
    Signal lookup_finished;
  };
  struct Mailbox;

  void StartLookup(const std::string& name, Host& host);
  void FinishLookup(const std::string& name, Result<HostAddresses> addresses);

  EventLoop& loop_;
  std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, Host> hosts_;
  size_t running_count_ = 0;
};

}  // namespace mendfs
