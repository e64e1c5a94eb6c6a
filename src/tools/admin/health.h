// The verdict on a cluster, with its reasons.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/capacity.h"
#include "tools/admin/heal_summary.h"

namespace mendfs {

// From the best to the worst.
enum class Health : uint8_t {
  kHealthy,
  kDegraded,     // Everything works, with less redundancy or space than it should have.
  kFull,         // A set refuses new data.
  kUnavailable,  // Fewer than two members of a set vote, or some client reaches fewer than two that do.
};

std::string_view GetHealthName(Health health);

struct Assessment {
  Health health = Health::kHealthy;
  // Both by set index. A removed set is healthy, and has no capacity.
  std::vector<Health> set_healths;
  std::vector<std::optional<SetCapacity>> set_capacities;
  std::optional<SetCapacity> capacity = SetCapacity{};  // Empty if that of some set is unknown.
  std::vector<std::string> problems;                    // Those of the worst sets come first.
  std::vector<std::string> notes;  // Past faults and missing spares. They do not affect the verdict.
};

Assessment AssessHealth(const HealSummary& summary);

}  // namespace mendfs
