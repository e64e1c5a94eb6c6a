// Decides which part of a saturated server its background work gets. See journal/heal-pacing.md.
#pragma once

#include "server/replica/replica.h"

namespace mendfs {

Task<> UpdateStepLimits(Replica& replica);

}  // namespace mendfs
