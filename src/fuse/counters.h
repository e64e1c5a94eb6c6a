// The names of a mount's operations, and the report of their counters.
#pragma once

#include <string>
#include <string_view>

#include "fuse/adapter.h"

namespace mendfs::fuse {

// The kernel checks no permission in the "system" namespace, so reading it needs no server.
inline constexpr std::string_view kCountersAttributeName = "system.mendfs.counters";

// REQUIRES: the request is being dispatched, and its handler has not run yet.
std::string_view GetOperationName(const Adapter& adapter);

// Returns one line of JSON.
std::string FormatCounters(const CallTracer& tracer);

}  // namespace mendfs::fuse
