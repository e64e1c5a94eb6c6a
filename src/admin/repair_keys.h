// Repairs the registers that no path reaches: counters that are invalid or too low, and keys with an invalid
// name or slot.
#pragma once

#include "admin/repair_tree.h"

namespace mendfs {

Task<Result<>> RepairKeys(Session& session, const TreeRepairOptions& options);

}  // namespace mendfs
