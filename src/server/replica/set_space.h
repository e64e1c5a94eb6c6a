// Bounds a replica's data by the smallest member of its set. See journal/full-disks.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "cluster/cluster_map.h"
#include "protocol/server_status.h"
#include "server/storage/store.h"

namespace mendfs {

class SetSpace {
 public:
  explicit SetSpace(Store& store);

  // `status` is null if the peer did not answer.
  void ObservePeer(size_t peer_index, const ServerStatus* status);
  // The peers hold these bytes already, so they take none of their free space.
  void CountHealedBytes(uint64_t byte_count);

  // Like Store::GetFreeReservePercent, but below 100 if any member has no space for more data.
  uint8_t GetFreeReservePercent() const;
  // The share of the set's capacity that writes can no longer use, rounded up.
  uint8_t GetUsedPercent() const;
  SpaceReport MakeReport() const;

 private:
  // Durable, so that a peer that is down still bounds the set after a restart. Zeros mean unknown.
  struct PeerSize {
    uint64_t capacity_bytes = 0;
    uint64_t usable_bytes = 0;
  };

  // In local data bytes.
  struct DataLimit {
    uint64_t bytes = 0;
    uint64_t max_bytes = 0;          // Once this replica has all of the peer's data.
    uint64_t reclaimable_bytes = 0;  // By which the peer's compaction will raise `bytes`.
  };

  uint64_t GetPeerAvailableBytes(uint64_t data_bytes, bool includes_garbage = false) const;

  Store& store_;
  std::array<PeerSize, kReplicaCount> sizes_;
  // At which each reachable peer will be full.
  std::array<std::optional<DataLimit>, kReplicaCount> data_limits_;
};

}  // namespace mendfs
