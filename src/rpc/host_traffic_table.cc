#include "rpc/host_traffic_table.h"

#include "base/checksum.h"

namespace mendfs {
namespace {

HostId ComputeHostId(const ProgramInfo& program) { return ComputeChecksum(program.host_name, /*seed=*/0); }

}  // namespace

HostTraffic& HostTrafficTable::AddConnection(const ProgramInfo& program, const std::string& address) {
  const HostId host_id = ComputeHostId(program);
  const auto [entry, is_new] = hosts_.try_emplace(host_id);
  Host& host = entry->second;
  if (!is_new && host.connection_counts.empty()) --disconnected_host_count_;
  ++host.connection_counts[{program.process_id, program.release}];
  host.description = {host_id, program.host_name, address, program.release};
  host.traffic.host_id = host_id;
  return host.traffic;
}

void HostTrafficTable::RemoveConnection(const ProgramInfo& program) {
  std::map<HostProcess, size_t>& connection_counts = hosts_.at(ComputeHostId(program)).connection_counts;
  const auto process = connection_counts.find({program.process_id, program.release});
  if (--process->second == 0) connection_counts.erase(process);
  if (!connection_counts.empty() || ++disconnected_host_count_ <= kMaxDisconnectedHostCount) return;
  std::erase_if(hosts_, [](const auto& entry) { return entry.second.connection_counts.empty(); });
  disconnected_host_count_ = 0;
}

std::string HostTrafficTable::PackTraffic() const {
  std::string packed_hosts;
  for (const auto& [host_id, host] : hosts_) {
    if (host.traffic.request_count > 0) AppendPackedHostTraffic(host.traffic, packed_hosts);
  }
  return packed_hosts;
}

std::vector<HostDescription> HostTrafficTable::DescribeHosts(std::span<const HostId> host_ids) const {
  std::vector<HostDescription> descriptions;
  for (const HostId host_id : host_ids) {
    const auto host = hosts_.find(host_id);
    if (host == hosts_.end()) continue;
    std::vector<HostProcess>& processes = descriptions.emplace_back(host->second.description).processes;
    for (const auto& [process, connection_count] : host->second.connection_counts) {
      if (processes.size() == kMaxDescribedProcessCount) break;
      processes.push_back(process);
    }
  }
  return descriptions;
}

}  // namespace mendfs
