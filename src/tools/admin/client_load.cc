#include "tools/admin/client_load.h"

#include <algorithm>

#include "base/task_group.h"
#include "rpc/call.h"
#include "runtime/address.h"
#include "tools/admin/server_statuses.h"

namespace mendfs {
namespace {

double GetSortedRate(const TrafficRates& rates, LoadOrder order) {
  if (order == LoadOrder::kBytes) return rates.sent_bytes + rates.received_bytes;
  return order == LoadOrder::kWrites ? rates.writes : rates.requests;
}

// The counters start again at zero after the server has restarted or forgotten the host.
TrafficRates ComputeTrafficRates(HostTraffic earlier, const HostTraffic& later, double seconds) {
  if (later.request_count < earlier.request_count || later.write_count < earlier.write_count ||
      later.request_bytes < earlier.request_bytes || later.reply_bytes < earlier.reply_bytes)
    earlier = {};
  const auto compute_rate = [&](uint64_t HostTraffic::* counter) {
    return static_cast<double>(later.*counter - earlier.*counter) / seconds;
  };
  return {compute_rate(&HostTraffic::request_count), compute_rate(&HostTraffic::write_count),
          compute_rate(&HostTraffic::request_bytes), compute_rate(&HostTraffic::reply_bytes)};
}

// The member has just answered a status request, so the long timeout rarely expires.
template <typename RequestType>
Task<Outcome<typename RequestType::Reply>> CallSampledMember(Session& session, size_t member_index,
                                                             RequestType request) {
  co_return co_await CallReplica(session.cluster.GetSet(member_index / kReplicaCount),
                                 member_index % kReplicaCount, std::move(request),
                                 session.scheduler.GetTime() + session.cluster.timing.quorum_timeout);
}

}  // namespace

TrafficRates& TrafficRates::operator+=(const TrafficRates& other) {
  requests += other.requests;
  writes += other.writes;
  sent_bytes += other.sent_bytes;
  received_bytes += other.received_bytes;
  return *this;
}

Result<> HostRateSums::AddServer(const HostTrafficReply& earlier, const HostTrafficReply& later) {
  if (later.uptime_nanoseconds <= earlier.uptime_nanoseconds || earlier.uptime_nanoseconds < 0)
    return MakeError(ESTALE, "the server has restarted");
  const double seconds = static_cast<double>(later.uptime_nanoseconds - earlier.uptime_nanoseconds) / 1e9;
  ASSIGN_OR_RETURN(const std::vector<HostTraffic> earlier_hosts, UnpackHostTraffic(earlier.packed_hosts));
  ASSIGN_OR_RETURN(const std::vector<HostTraffic> later_hosts, UnpackHostTraffic(later.packed_hosts));
  auto earlier_host = earlier_hosts.begin();
  for (const HostTraffic& host : later_hosts) {
    while (earlier_host != earlier_hosts.end() && earlier_host->host_id < host.host_id) ++earlier_host;
    const bool is_known = earlier_host != earlier_hosts.end() && earlier_host->host_id == host.host_id;
    rates_[host.host_id] += ComputeTrafficRates(is_known ? *earlier_host : HostTraffic(), host, seconds);
  }
  ++server_count_;
  return {};
}

ClientLoad HostRateSums::SelectBusiestHosts(size_t max_host_count, LoadOrder order) const {
  ClientLoad load{.sampled_server_count = server_count_};
  load.hosts.reserve(rates_.size());
  for (const auto& [host_id, rates] : rates_) {
    load.total_rates += rates;
    load.active_host_count += rates.requests > 0 ? 1 : 0;
    load.hosts.push_back({host_id, rates});
  }
  std::ranges::sort(load.hosts, std::greater(), [order](const HostLoad& host) {
    return std::tuple(GetSortedRate(host.rates, order), host.rates.requests, host.host_id);
  });
  load.hosts.resize(std::min(load.hosts.size(), max_host_count));
  return load;
}

Task<> ClientLoadSampler::SampleMember(size_t member_index, size_t server_index, HostRateSums& sums) {
  Outcome<HostTrafficReply> reply =
      co_await CallSampledMember(session_, member_index, GetHostTrafficRequest{});
  const auto earlier = replies_.extract(server_index);
  if (!reply) co_return;
  // A failure shows in ClientLoad::sampled_server_count.
  if (earlier) std::ignore = sums.AddServer(earlier.mapped(), *reply);
  replies_.emplace(server_index, std::move(*reply));
}

// A process connects only to the servers that it needs, so each server may know others.
Task<> ClientLoadSampler::DescribeHosts(size_t member_index, const DescribeHostsRequest& request,
                                        const absl::flat_hash_map<HostId, HostLoad*>& hosts) {
  const Outcome<DescribeHostsRequest::Reply> reply =
      co_await CallSampledMember(session_, member_index, request);
  if (!reply) co_return;
  const ProgramInfo& own_program = session_.cluster.network.program;
  for (const HostDescription& description : *reply) {
    const auto entry = hosts.find(description.host_id);
    if (entry == hosts.end()) continue;
    HostLoad& host = *entry->second;
    host.host_name = description.host_name;
    if (const Result<Address> address = ParseAddress(description.address)) host.address = address->host;
    for (const HostProcess& process : description.processes) {
      if (host.host_name == own_program.host_name && process.process_id == own_program.process_id) continue;
      host.process_ids.insert(process.process_id);
      host.releases.insert(process.release);
    }
    if (description.processes.empty()) host.releases.insert(description.release);
  }
}

Task<Result<ClientLoad>> ClientLoadSampler::SampleLoad(size_t max_host_count, LoadOrder order) {
  const std::vector<ServerReport> members = co_await GetServerStatuses(session_);
  std::vector<size_t> member_indexes;
  size_t server_count = 0;
  HostRateSums sums;
  TaskGroup calls(session_.scheduler);
  for (size_t index = 0; index < members.size(); ++index) {
    if (session_.cluster.map.IsSetRemoved(index / kReplicaCount)) continue;
    ++server_count;
    if (!members[index].status) {
      replies_.erase(members[index].server_index);
      continue;
    }
    member_indexes.push_back(index);
    calls.Spawn(SampleMember(index, members[index].server_index, sums));
  }
  if (member_indexes.empty()) {
    const Error& error = members.front().status.error();
    co_return MakeError(error.code, "no server answers; {}: {}", members.front().address, error.message);
  }
  co_await calls.WaitForAll();

  ClientLoad load = sums.SelectBusiestHosts(max_host_count, order);
  load.server_count = server_count;
  if (load.hosts.empty()) co_return load;
  DescribeHostsRequest request;
  absl::flat_hash_map<HostId, HostLoad*> hosts;
  for (HostLoad& host : load.hosts) {
    request.host_ids.push_back(host.host_id);
    hosts[host.host_id] = &host;
  }
  for (const size_t index : member_indexes) calls.Spawn(DescribeHosts(index, request, hosts));
  co_await calls.WaitForAll();
  std::erase_if(load.hosts,
                [](const HostLoad& host) { return host.rates.requests == 0 && host.process_ids.empty(); });
  co_return load;
}

}  // namespace mendfs
