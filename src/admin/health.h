// The verdict on a cluster, with its reasons.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "admin/heal_summary.h"

namespace mendfs {

enum class Health : uint8_t {
  kHealthy,
  kDegraded,     // Everything works, with less redundancy or space than it should have.
  kUnavailable,  // Fewer than two members of a set vote.
};

std::string_view GetHealthName(Health health);

struct Assessment {
  Health health = Health::kHealthy;
  std::vector<Health> set_healths;
  std::vector<std::string> problems;  // The unavailable sets come first.
  // Of file data, without the copies: the smallest member limits a set.
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
};

Assessment AssessHealth(const HealSummary& summary);

}  // namespace mendfs
