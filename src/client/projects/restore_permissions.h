// A restore gives nobody access that they lacked.
#pragma once

#include "protocol/value.h"

namespace mendfs {

// Whether nobody may list, enter or change `existing` who could not do so with `removed`.
bool IsAsPrivate(const Inode& existing, const Inode& removed);

}  // namespace mendfs
