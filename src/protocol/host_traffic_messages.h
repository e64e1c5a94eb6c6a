// The messages of `mendfs top`: the traffic that a server has exchanged with each client host.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

// The checksum of a host name. With 4,000 hosts on each of 240 servers, the names would dominate a sample.
using HostId = uint64_t;

// Sums over all connections of one host.
struct HostTraffic {
  HostId host_id = 0;
  uint64_t request_count = 0;
  uint64_t write_count = 0;  // The accepts among the requests.
  uint64_t request_bytes = 0;
  uint64_t reply_bytes = 0;

  bool operator==(const HostTraffic&) const = default;
};

void AppendPackedHostTraffic(const HostTraffic& traffic, std::string& output);
Result<std::vector<HostTraffic>> UnpackHostTraffic(std::string_view packed_hosts);

struct HostTrafficReply {
  int64_t uptime_nanoseconds = 0;
  std::string packed_hosts;  // In rising order of their ids.
};

// Covers the connections that have proved the client key. A server may forget a host without connections.
struct GetHostTrafficRequest {
  using Reply = HostTrafficReply;
};

struct HostProcess {
  uint32_t process_id = 0;
  std::string release;

  auto operator<=>(const HostProcess&) const = default;
};

struct HostDescription {
  HostId host_id = 0;
  std::string host_name;
  std::string address;                 // Of its latest connection.
  std::string release;                 // The same.
  std::vector<HostProcess> processes;  // Connected ones, at most kMaxDescribedProcessCount.
};

inline constexpr size_t kMaxDescribedHostCount = 1000;
inline constexpr size_t kMaxDescribedProcessCount = 16;

struct DescribeHostsRequest {
  using Reply = std::vector<HostDescription>;  // Without the hosts that the server does not know.
  std::vector<HostId> host_ids;
};

}  // namespace mendfs
