// Maps control connections to the clients' channels. Leases and reachability reports belong to a channel, so
// they outlast the replacement of its connection.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/scheduler.h"
#include "rpc/rpc_server.h"

namespace mendfs {

using ChannelId = uint64_t;

class ChannelTable {
 public:
  ChannelTable(Scheduler& scheduler, Duration lease_duration, RpcServer& rpc_server)
      : scheduler_(scheduler), lease_duration_(lease_duration), rpc_server_(rpc_server) {}

  // Closes the older one of the channel's two connections, because a late release on it would erase a later
  // grant. Returns true if `connection_id` has replaced another connection.
  bool AddConnection(ConnectionId connection_id, const AnnounceChannelRequest& request);
  // A connection without an announcement is a channel by itself.
  ChannelId GetChannelId(ConnectionId connection_id) const;
  // The connection may have closed.
  ConnectionId GetConnection(ChannelId channel_id) const;
  bool IsConnected(ChannelId channel_id) const;
  // Forgets the channels that have had no connection for the duration of a lease.
  void EvictExpired();

 private:
  struct ChannelState {
    uint64_t connection_number = 0;
    ConnectionId connection_id = 0;
    std::optional<TimePoint> close_time;
  };

  Scheduler& scheduler_;
  Duration lease_duration_;
  RpcServer& rpc_server_;
  absl::flat_hash_map<ChannelId, ChannelState> channels_;
  absl::flat_hash_map<ConnectionId, ChannelId> channel_ids_;
};

}  // namespace mendfs
