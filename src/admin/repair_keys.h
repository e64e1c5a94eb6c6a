// Repairs the invalid registers that no path reaches: allocators, and keys with an invalid name or slot.
#pragma once

#include "admin/repair_tree.h"

namespace mendfs {

Task<Result<>> RepairKeys(Session& session, const TreeRepairOptions& options);

}  // namespace mendfs
