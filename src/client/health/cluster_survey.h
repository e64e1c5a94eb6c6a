// The status of every server, whatever its role, and the latest membership of each set that they report.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "rpc/cluster_client.h"
#include "rpc/server_connection.h"

namespace mendfs {

class ClusterSurvey {
 public:
  explicit ClusterSurvey(ClusterClient& cluster) : cluster_(cluster) {
    cluster.history_switch = HistorySwitch::kAfterTimeout;
  }

  // Asks all servers again, and merges their memberships into the sets of the ClusterClient. One caller at a
  // time.
  Task<> Refresh();
  // The same, but in a cluster without spares it asks only the set that names the server, if one does. The
  // other servers then count as unreachable.
  Task<> RefreshForServer(size_t server_index);

  size_t GetMemberCount() const { return cluster_.map.GetMemberCount(); }
  // False for a removed set, and for an added one whose servers have not been started.
  bool IsSetInService(size_t set_index) const;
  std::vector<size_t> ListSetsInService() const;
  const Membership& GetMembership(size_t set_index) const;
  const Member& GetMember(size_t member_index) const;
  // Returns the member index at which some set names the server.
  std::optional<size_t> FindMemberIndex(size_t server_index) const;
  // Returns null if the member's server has not answered.
  const ServerStatus* FindServerStatus(const Member& member) const;
  // Returns null unless the member's server has answered with the member's store.
  const ServerStatus* FindMemberStatus(size_t member_index) const;
  // The round trip of the poll, which may have timed out, and the delay that the member reports.
  Duration GetResponseDelay(size_t member_index) const;
  // The member votes in the latest epoch of its set.
  bool IsVoting(size_t member_index) const;
  size_t CountVoters(size_t set_index) const;
  // A learner at `member_index` would have its sources: both peers, or a sole survivor that precedes it.
  bool HasSources(size_t member_index) const;
  // All members vote, and have no old blobs left to copy.
  bool IsSetComplete(size_t set_index) const;

 private:
  // A server index and an address. Two machines that were started as one spare may have joined two sets.
  using ServerAddress = std::pair<size_t, std::string>;

  struct Server {
    std::optional<ServerConnection> connection;
    std::optional<ServerStatus> status;
    Duration round_trip{};
    bool was_asked = false;
  };

  Task<> AskServers(std::optional<size_t> set_index);
  std::set<ServerAddress> ListAddresses(std::optional<size_t> set_index) const;
  Task<> AskServer(Server& server);

  ClusterClient& cluster_;
  std::map<ServerAddress, Server> servers_;
};

}  // namespace mendfs
