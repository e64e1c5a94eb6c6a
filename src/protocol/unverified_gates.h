// How a voting server reports that it serves no slot. See server/heal/membership/gate_recovery.h.
#pragma once

#include <string_view>

namespace mendfs {

// The subject of that incident in ServerStatus.
inline constexpr std::string_view kUnverifiedGatesSubject = "the ownership of its slots";

}  // namespace mendfs
