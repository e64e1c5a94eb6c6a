// A server's traffic counters for each client host. They outlive the connections, so that short-lived
// processes count too.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/program_info.h"
#include "protocol/host_traffic_messages.h"

namespace mendfs {

class HostTrafficTable {
 public:
  // Beyond this number, all hosts without a connection are forgotten.
  static constexpr size_t kMaxDisconnectedHostCount = 10000;

  // The counters stay valid until the matching call of RemoveConnection.
  HostTraffic& AddConnection(const ProgramInfo& program, const std::string& address);
  void RemoveConnection(const ProgramInfo& program);

  std::string PackTraffic() const;
  std::vector<HostDescription> DescribeHosts(std::span<const HostId> host_ids) const;

 private:
  struct Host {
    HostTraffic traffic;
    HostDescription description;  // Without processes.
    std::map<HostProcess, size_t> connection_counts;
  };

  std::map<HostId, Host> hosts_;
  size_t disconnected_host_count_ = 0;
};

}  // namespace mendfs
