// Repairs the registers that no path reaches: counters that are invalid or too low, and keys with an invalid
// name or slot.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/scan_merge.h"
#include "tools/admin/repair_tree.h"

namespace mendfs {

// Visits the rows of a quorum, one key at a time, and each once also while slots move.
Task<Result<>> ScanAllSets(Session& session, std::function<Task<Result<>>(const ScanRowPair&)> visit);
// Visits each version of a canonical key once.
void VisitValues(const ScanRowPair& pair,
                 absl::FunctionRef<void(const ScanRow&, const Value&, bool is_newest)> visit);

Task<Result<>> RepairKeys(Session& session, const TreeRepairOptions& options);

}  // namespace mendfs
