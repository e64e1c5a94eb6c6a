// Checks that the gates of all sets give each slot exactly one owner.
#pragma once

#include <map>

#include "tools/admin/fsck_findings.h"

namespace mendfs {

class GateChecker {
 public:
  explicit GateChecker(const ClusterMap& map) : map_(map) {}

  // `record` is the newest one of a gate in the set.
  void AddGate(size_t set_index, const Key& key, const Record& record);
  // REQUIRES: AddGate has received the gates of all sets that are not removed.
  void ReportProblems(FsckFindings& findings) const;

 private:
  struct Gates {
    int owner_count = 0;
    bool has_initial_gate = false;  // Without one, the initial set owns the slot.
    uint64_t state_hash = 0;
  };

  const ClusterMap& map_;
  std::map<Slot, Gates> slots_;
};

}  // namespace mendfs
