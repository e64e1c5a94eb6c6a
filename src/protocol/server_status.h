// What a server reports about itself. The encoding is part of the wire format.
#pragma once

#include <array>
#include <cstdint>

#include "cluster/membership.h"
#include "protocol/latency_histogram.h"

namespace mendfs {

enum class ReplicaState : uint8_t {
  kStarting,
  kVoting,
  kRebuilding,
  kDamaged,  // The store is unusable, and is kept until both peers vote.
};

// What a replica holds and a peer is not known to hold.
struct PeerBacklog {
  uint64_t key_count = 0;
  uint64_t file_bytes = 0;  // The whole size of the files among those keys.
  bool is_reachable = false;
};

// Sums since the replica was opened.
struct ReplicaCounters {
  uint64_t read_count = 0;
  uint64_t accept_count = 0;
  uint64_t learned_record_count = 0;
  uint64_t healed_blob_count = 0;
  uint64_t healed_bytes = 0;
  uint64_t skipped_range_count = 0;  // Ranges that a healer skipped because another one had locked them.
  // From the arrival of a request to its reply, with the waits for the disk and for leases.
  LatencyHistogram read_latency;
  LatencyHistogram accept_latency;
};

struct ServerStatus {
  ReplicaState state = ReplicaState::kDamaged;
  Membership membership;
  bool is_sole_survivor = false;  // See Identity::IsSoleSurvivor.
  int64_t uptime_nanoseconds = 0;
  std::array<PeerBacklog, kReplicaCount> backlogs;  // By replica index; the server's own is empty.
  uint64_t record_count = 0;
  uint64_t audit_count = 0;  // Files whose local blobs await repair or deletion.
  uint64_t audit_bytes = 0;  // The whole size of those files.
  uint64_t unsettled_count = 0;
  uint64_t tombstone_count = 0;
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  bool is_full = false;  // The free bytes are within the reserve.
  uint64_t blob_count = 0;
  uint64_t blob_bytes = 0;
  uint64_t damaged_blob_count = 0;
  uint64_t scrubbed_bytes = 0;
  ReplicaCounters counters;
};

struct StatusRequest {
  using Reply = ServerStatus;
};

}  // namespace mendfs
