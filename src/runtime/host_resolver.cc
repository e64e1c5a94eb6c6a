#include "runtime/host_resolver.h"

#include <netdb.h>
#include <resolv.h>

#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <mutex>
#include <system_error>
#include <thread>

#include "base/logger.h"
#include "runtime/fork_safety.h"

namespace mendfs {
namespace {

namespace ip = boost::asio::ip;

// Each lookup blocks a thread. Further names start with a later connection attempt.
constexpr size_t kMaxLookupCount = 256;
constexpr Duration kMinLookupInterval = 1s;
// The smallest timeout that glibc supports. Its default of 5 s equals the quorum timeout.
constexpr int kShortNameserverTimeoutSeconds = 1;

// The first pass moves on from a silent nameserver quickly. The second has the configured timeout, which a
// slow nameserver may need. The resolver's state belongs to the calling thread.
int GetAddressList(const std::string& host, addrinfo** list) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  if (res_init() == 0) {
    const int configured_timeout = std::exchange(_res.retrans, kShortNameserverTimeoutSeconds);
    const int status = getaddrinfo(host.c_str(), nullptr, &hints, list);
    _res.retrans = configured_timeout;
    if (status != EAI_AGAIN) return status;
  }
  return getaddrinfo(host.c_str(), nullptr, &hints, list);
}

// glibc's resolver takes global locks, which would stay locked in a child of fork. So does the exit of a
// thread that still has a resolver state.
Result<HostAddresses> LookUpHostBetweenForks(const std::string& host) {
  const auto fork_lock = DeferForkAcrossWait();
  Result<HostAddresses> addresses = LookUpHost(host);
  if (_res.nscount > 0) res_nclose(&_res);
  _res.nscount = 0;
  return addresses;
}

}  // namespace

Result<HostAddresses> LookUpHost(const std::string& host) {
  addrinfo* list = nullptr;
  if (const int status = GetAddressList(host, &list); status != 0)
    return MakeError(EHOSTUNREACH, "DNS cannot resolve host {}: {}", host, gai_strerror(status));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(list, freeaddrinfo);
  HostAddresses addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), entry->ai_addr, std::min<size_t>(entry->ai_addrlen, endpoint.capacity()));
    addresses.push_back(endpoint.address());
  }
  return addresses;
}

// A lookup cannot be cancelled, so its thread may outlive the resolver and the loop.
struct HostResolver::Mailbox {
  std::mutex mutex;
  HostResolver* resolver = nullptr;  // Only the loop's thread changes it.
};

HostResolver::HostResolver(EventLoop& loop) : loop_(loop), mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::scoped_lock lock(mailbox_->mutex);
  mailbox_->resolver = nullptr;
}

Task<Result<HostAddresses>> HostResolver::Resolve(std::string host, Duration timeout) {
  boost::system::error_code parse_error;
  const ip::address numeric_address = ip::make_address(host, parse_error);
  if (!parse_error) co_return HostAddresses{numeric_address};

  Host& state = hosts_.try_emplace(host, loop_).first->second;
  if (!state.is_lookup_running && loop_.GetTime() >= state.next_lookup_time &&
      running_count_ < kMaxLookupCount)
    StartLookup(host, state);
  if (!state.addresses && state.is_lookup_running)
    co_await state.lookup_finished.Wait(loop_.GetTime() + timeout);
  if (HasErrorCode(state.addresses, EINPROGRESS))
    co_return MakeError(EINPROGRESS, "DNS has not answered for host {}", host);
  co_return state.addresses;
}

void HostResolver::StartLookup(const std::string& name, Host& host) {
  host.is_lookup_running = true;
  ++running_count_;
  const auto look_up = [mailbox = mailbox_, name] {
    Result<HostAddresses> addresses = LookUpHostBetweenForks(name);
    const std::scoped_lock lock(mailbox->mutex);
    if (mailbox->resolver == nullptr) return;
    mailbox->resolver->loop_.Post([mailbox, name, addresses = std::move(addresses)]() mutable {
      if (mailbox->resolver != nullptr) mailbox->resolver->FinishLookup(name, std::move(addresses));
    });
  };
  try {
    std::thread(look_up).detach();
  } catch (const std::system_error& error) {
    FinishLookup(name,
                 MakeError(error.code().value(), "cannot start a thread for the DNS lookup of {}", name));
  }
}

void HostResolver::FinishLookup(const std::string& name, Result<HostAddresses> addresses) {
  Host& host = hosts_.at(name);
  host.is_lookup_running = false;
  --running_count_;
  host.next_lookup_time = loop_.GetTime() + kMinLookupInterval;
  if (addresses || !host.addresses) {
    host.addresses = std::move(addresses);
  } else {
    GetLogger().debug("keeping the last address: {}", addresses.error().message);
  }
  host.lookup_finished.NotifyAll();
}

}  // namespace mendfs
