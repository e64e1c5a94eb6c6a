// A learner's copy of the records of other replicas.
#pragma once

#include <vector>

#include "server/heal/heal_context.h"

namespace mendfs {

// The slots in [begin, end).
struct SlotRange {
  uint32_t begin = 0;
  uint32_t end = kSlotCount;

  KeyRange GetKeyRange() const {
    const auto encode_slot = [](uint32_t slot) {
      return EncodeBigEndian(slot).substr(sizeof(uint64_t) - sizeof(Slot));
    };
    return {encode_slot(begin), encode_slot(end)};
  }
  bool operator==(const SlotRange&) const = default;
};

// A server that answers requests as `replica_index` of `set`. The set must outlive the copy.
struct CopySource {
  ReplicaSet* set = nullptr;
  size_t replica_index = 0;
};

// Installs, for each key in `slots`, a chosen version that is at or above the one on which two sources agree,
// or that a sole source holds. A quorum read of the replica's own set decides the other keys. Retries until
// it succeeds. REQUIRES: one or two sources, which refuse the ballots of earlier epochs and drop no
// tombstone.
Task<> CopyRecords(HealContext& context, std::vector<CopySource> sources, SlotRange slots);
// Makes the next copy start at the first key. Otherwise it resumes the previous one, also after a restart.
void ForgetCopyProgress(Store& store);

// The replica holds every chosen record that a peer held before this clock, or a higher version.
Clock GetCopyClock(const Store& store);

}  // namespace mendfs
