// Keeps a quorum from combining replies from before and after a replica has lost confirmed writes. See
// journal/admission.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "cluster/cluster_map.h"

namespace mendfs {

// By replica index: the highest count that a server has learned. A replica that cannot prove its log complete
// increments its own before and after it replaces its lost votes.
using RecoveryCounts = std::array<uint32_t, kReplicaCount>;

// By replica index: those of its reply.
using ReplyRecoveryCounts = std::array<RecoveryCounts, kReplicaCount>;

// True if a reply with `counts` precedes a recovery that one with `other_counts` follows, of either of the
// two replicas that have sent them. A recovery of the third replica does not affect their quorum.
inline bool PrecedesRecovery(size_t replica_index, const RecoveryCounts& counts, size_t other_index,
                             const RecoveryCounts& other_counts) {
  return counts[replica_index] < other_counts[replica_index] ||
         counts[other_index] < other_counts[other_index];
}

}  // namespace mendfs
