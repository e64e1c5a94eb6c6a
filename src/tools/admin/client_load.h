// Finds the client hosts that cause the most load, from two samples of every server's counters. See
// journal/client-load.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "client/session.h"
#include "protocol/host_traffic_messages.h"

namespace mendfs {

// Per second, summed over the servers.
struct TrafficRates {
  double requests = 0;
  double writes = 0;
  double sent_bytes = 0;  // By the clients.
  double received_bytes = 0;

  TrafficRates& operator+=(const TrafficRates& other);
};

enum class LoadOrder : uint8_t { kRequests, kWrites, kBytes };

struct HostLoad {
  HostId host_id = 0;
  TrafficRates rates;
  std::string host_name;  // Empty if no server has described the host.
  std::string address;    // Without a port.
  std::set<std::string> releases;
  std::set<uint32_t> process_ids;  // Of the connected processes.
};

struct ClientLoad {
  size_t server_count = 0;
  size_t sampled_server_count = 0;  // The rates lack the requests to the others.
  size_t active_host_count = 0;
  TrafficRates total_rates;
  std::vector<HostLoad> hosts;  // The busiest first.
};

// The rates of one interval.
class HostRateSums {
 public:
  // Adds the difference between two replies of one server.
  Result<> AddServer(const HostTrafficReply& earlier, const HostTrafficReply& later);
  // Without `server_count` and the descriptions of the hosts.
  ClientLoad SelectBusiestHosts(size_t max_host_count, LoadOrder order) const;

 private:
  absl::flat_hash_map<HostId, TrafficRates> rates_;
  size_t server_count_ = 0;
};

class ClientLoadSampler {
 public:
  explicit ClientLoadSampler(Session& session) : session_(session) {}

  // Covers the time since the previous call, so the first result is empty. Fails if no server answers.
  // REQUIRES: `max_host_count` is at most kMaxDescribedHostCount.
  Task<Result<ClientLoad>> SampleLoad(size_t max_host_count, LoadOrder order);

 private:
  Task<> SampleMember(size_t member_index, size_t server_index, HostRateSums& sums);
  Task<> DescribeHosts(size_t member_index, const DescribeHostsRequest& request,
                       const absl::flat_hash_map<HostId, HostLoad*>& hosts);

  Session& session_;
  std::map<size_t, HostTrafficReply> replies_;  // The latest, by server index.
};

}  // namespace mendfs
