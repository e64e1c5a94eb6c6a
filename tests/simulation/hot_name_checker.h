// Checks renames onto one name in quadratic time, where the general search is exponential in the racers.
#pragma once

#include <span>

#include "base/result.h"
#include "simulation/namespace_model.h"

namespace mendfs {

// REQUIRES: each file is created under a name of its own, and is renamed at most once, onto `hot_name`.
// Fails with EILSEQ unless the name is a linearizable register and each source disappears with its rename.
Result<> CheckHotName(std::span<const NamespaceModel::Step> steps, NamespaceModel::Name hot_name);

}  // namespace mendfs
