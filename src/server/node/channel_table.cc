#include "server/node/channel_table.h"

#include "base/test_hooks.h"

namespace mendfs {
namespace {

// Keeps the ids of channels apart from those of connections.
constexpr ChannelId kChannelBit = uint64_t{1} << 63U;

}  // namespace

bool ChannelTable::AddConnection(ConnectionId connection_id, const AnnounceChannelRequest& request) {
  if (channel_ids_.contains(connection_id)) return false;
  const ChannelId channel_id = request.channel_id | kChannelBit;
  const auto [item, is_new] = channels_.try_emplace(channel_id);
  ChannelState& channel = item->second;
  if (!is_new) {
    if (request.connection_number <= channel.connection_number) {
      CountBranch("late announcement of a replaced connection");
      rpc_server_.Close(connection_id);
      return false;
    }
    rpc_server_.Close(channel.connection_id);
    channel_ids_.erase(channel.connection_id);
  }
  channel = {.connection_number = request.connection_number, .connection_id = connection_id};
  channel_ids_.emplace(connection_id, channel_id);
  return !is_new;
}

ChannelId ChannelTable::GetChannelId(ConnectionId connection_id) const {
  const auto item = channel_ids_.find(connection_id);
  return item == channel_ids_.end() ? connection_id : item->second;
}

ConnectionId ChannelTable::GetConnection(ChannelId channel_id) const {
  const auto item = channels_.find(channel_id);
  return item == channels_.end() ? channel_id : item->second.connection_id;
}

bool ChannelTable::IsConnected(ChannelId channel_id) const {
  return rpc_server_.IsConnected({.connection_id = GetConnection(channel_id)});
}

void ChannelTable::EvictExpired() {
  const TimePoint now = scheduler_.GetTime();
  absl::erase_if(channels_, [&](auto& item) {
    ChannelState& channel = item.second;
    if (rpc_server_.IsConnected({.connection_id = channel.connection_id})) return false;
    // A request that is still waiting on the closed connection must not extend the channel's leases.
    channel_ids_.erase(channel.connection_id);
    channel.close_time = channel.close_time.value_or(now);
    return now - *channel.close_time > lease_duration_;
  });
}

}  // namespace mendfs
