#include "runtime/clock_pause.h"

#include <boost/asio/ip/address.hpp>

#include "runtime/address.h"

#if defined(__x86_64__)
#include <cpuid.h>
#endif

namespace mendfs {
namespace {

// Other architectures have no such flag.
bool MayBeGuest() {
#if defined(__x86_64__)
  constexpr unsigned kHypervisorFlag = 1U << 31U;
  unsigned unused = 0;
  unsigned feature_flags = 0;
  __get_cpuid(1, &unused, &unused, &feature_flags, &unused);
  return (feature_flags & kHypervisorFlag) != 0;
#else
  return true;
#endif
}

bool IsLoopback(const Address& address) {
  boost::system::error_code error;
  return address.host == "localhost" || boost::asio::ip::make_address(address.host, error).is_loopback();
}

}  // namespace

bool CanClockPauseAlone(const ClusterMap& cluster_map) {
  for (size_t index = 0; index < cluster_map.GetServerCount(); ++index) {
    if (!ParseAddress(cluster_map.GetServerAddress(index)).map(IsLoopback).value_or(false))
      return MayBeGuest();
  }
  return false;
}

}  // namespace mendfs
