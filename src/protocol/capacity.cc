#include "protocol/capacity.h"

#include <algorithm>

namespace mendfs {

std::optional<SetCapacity> ComputeSetCapacity(
    std::span<const std::optional<ServerStatus>, kReplicaCount> members) {
  SetCapacity capacity{UINT64_MAX, UINT64_MAX};
  size_t voter_count = 0;
  for (const std::optional<ServerStatus>& status : members) {
    if (!status || status->state != ReplicaState::kVoting) continue;
    ++voter_count;
    capacity.total_bytes = std::min(capacity.total_bytes, status->space.set_capacity_bytes);
    capacity.free_bytes = std::min(capacity.free_bytes, status->space.set_available_bytes);
    capacity.usable_bytes = std::min(capacity.usable_bytes, status->space.usable_bytes);
    capacity.data_bytes = std::max(capacity.data_bytes, status->space.data_bytes);
    capacity.blob_count = std::max(capacity.blob_count, status->blob_count);
  }
  return voter_count < kQuorumSize ? std::nullopt : std::optional(capacity);
}

}  // namespace mendfs
