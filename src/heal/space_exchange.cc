#include "heal/space_exchange.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// In digest intervals, while the peer is far from full.
constexpr int kSlowPollInterval = 5;

Task<Outcome<ServerStatus>> FetchPeerStatus(HealContext& context, size_t peer_index) {
  return CallReplica(context.GetPeers(), peer_index, StatusRequest{},
                     context.scheduler.GetTime() + context.replica.timing.round_timeout);
}

// Returns nothing if no peer votes.
Task<std::optional<uint64_t>> FetchSetDataBytes(HealContext& context) {
  std::optional<uint64_t> data_bytes;
  for (const size_t peer_index : context.replica.identity.GetPeerIndexes()) {
    const Outcome<ServerStatus> status = co_await FetchPeerStatus(context, peer_index);
    if (status && status->state == ReplicaState::kVoting)
      data_bytes = std::max(data_bytes.value_or(0), status->space.data_bytes);
  }
  co_return data_bytes;
}

}  // namespace

Task<> PollPeerSpace(HealContext& context, size_t peer_index) {
  while (true) {
    const Outcome<ServerStatus> status = co_await FetchPeerStatus(context, peer_index);
    context.replica.space.ObservePeer(peer_index, status ? &*status : nullptr);
    const bool is_nearly_full = status && status->space.growth_bytes <= status->capacity_bytes / 4;
    co_await context.scheduler.Sleep((is_nearly_full ? 1 : kSlowPollInterval) *
                                     context.replica.timing.digest_interval);
  }
}

Task<> WaitUntilDataFits(HealContext& context) {
  Replica& replica = context.replica;
  while (true) {
    if (const std::optional<uint64_t> data_bytes = co_await FetchSetDataBytes(context)) {
      const StoreSpace space = replica.store.GetSpace();
      // Blob repair may use half of the reserve, so a full set still fits on a disk of the same size.
      const uint64_t required_bytes = *data_bytes + space.reserve_bytes / 2;
      if (required_bytes <= space.capacity_bytes) break;
      if (std::exchange(replica.space.required_capacity_bytes, required_bytes) == 0) {
        CountBranch("replacement disk is too small");
        spdlog::error(
            "this server does not join its set: its disk has {} bytes, and the data of the set needs {} "
            "bytes",
            space.capacity_bytes, required_bytes);
      }
    }
    co_await context.scheduler.Sleep(kSlowPollInterval * replica.timing.digest_interval);
  }
  replica.space.required_capacity_bytes = 0;
}

}  // namespace mendfs
