// Measures the sets, and writes the planned target of each slot to the layout.
#pragma once

#include "client/layout/layout_register.h"

namespace mendfs {

// Applies `change` as ChangeLayout does, and in the same version gives each set that is neither draining nor
// removed its share of the data. Joining sets with three voters become active. Fails with ENOSPC if `change`
// drains a set whose data would not fit, with EAGAIN if it activates a set without three voters, and with
// EROFS if a set with slots has no quorum.
Task<Result<>> ChangeLayoutAndPlan(Session& session, std::function<Result<>(Layout&)> change);

}  // namespace mendfs
