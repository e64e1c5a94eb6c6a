// Keeps the allocators and the move lock from handing out a number twice after their set has returned to an
// older state. Other sets may still use the numbers of the lost state.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/scheduler.h"
#include "protocol/value.h"

namespace mendfs {

bool IsCounterKey(const Key& key);
std::vector<Key> ListCounterKeys(absl::FunctionRef<bool(Slot)> is_included);

// Returns the value of `record`, which may be absent, with a count above those that may have been lost. Any
// increase is safe, also of a count that is current. REQUIRES: IsCounterKey(key).
Value AddCounterMargin(Scheduler& scheduler, const Key& key, const Record& record);
void AddCounterMargin(Scheduler& scheduler, const Key& key, Counter& counter);

}  // namespace mendfs
