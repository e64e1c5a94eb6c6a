// Aligns the scans of one key range by two replicas.
#pragma once

#include <optional>
#include <vector>

#include "protocol/messages.h"

namespace mendfs {

// The rows of one key. A pointer is null if that replica has no record, which holds for at most one.
struct ScanRowPair {
  const ScanRow* first = nullptr;
  const ScanRow* second = nullptr;

  const Key& GetKey() const { return (first != nullptr ? first : second)->key; }
  // Both replicas hold the same version, which is therefore chosen.
  bool IsAgreed() const {
    return first != nullptr && second != nullptr && first->record.version == second->record.version;
  }
};

struct MergedScan {
  std::vector<ScanRowPair> pairs;  // In key order, up to the end of the shorter reply.
  std::optional<Key> next_key;     // Where both scans continue. Empty at the end of the range.
};

// The result points into the replies. REQUIRES: both scans began at the same key.
MergedScan MergeScans(const ScanReply& first, const ScanReply& second);

}  // namespace mendfs
