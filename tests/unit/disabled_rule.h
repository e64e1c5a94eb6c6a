// Test hooks for a scripted mutation test.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/test_hooks.h"

namespace mendfs {

// Installs itself for its lifetime.
class DisabledRule final : public TestHooks {
 public:
  DisabledRule() { test_hooks = this; }
  DisabledRule(const DisabledRule&) = delete;
  DisabledRule& operator=(const DisabledRule&) = delete;
  ~DisabledRule() override { test_hooks = nullptr; }

  bool IsDisabled(SafetyRule checked_rule) const override {
    return checked_rule == rule || checked_rule == masking_rule;
  }
  void CountBranch(std::string_view name) override { ++branch_counts[std::string(name)]; }

  std::optional<SafetyRule> rule;
  std::optional<SafetyRule> masking_rule;  // Would keep the scenario from reaching `rule`.
  std::map<std::string, size_t> branch_counts;
};

}  // namespace mendfs
