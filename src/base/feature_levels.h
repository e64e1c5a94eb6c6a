// The feature levels of the cluster, as far as one process knows them. Every message carries those of its
// sender, so a process knows a level before it sees data in the formats of that level.
#pragma once

#include <algorithm>
#include <functional>

#include "base/program_info.h"

namespace mendfs {

// Both only rise. They are stored in this encoding.
struct FeatureLevels {
  FeatureLevel required = 0;  // Servers refuse the programs that do not support it.
  FeatureLevel usable = 0;    // Every set has stored it as required, so programs may write its formats.

  bool operator==(const FeatureLevels&) const = default;
};

class FeatureLevelTracker {
 public:
  const FeatureLevels& Get() const { return levels_; }
  bool IsUsable(FeatureLevel level) const { return level <= levels_.usable; }

  // Ignores a level above `max_level`.
  void Merge(const FeatureLevels& reported, FeatureLevel max_level) {
    FeatureLevels merged = levels_;
    if (reported.usable <= max_level) merged.usable = std::max(merged.usable, reported.usable);
    if (reported.required <= max_level) merged.required = std::max(merged.required, reported.required);
    merged.required = std::max(merged.required, merged.usable);
    if (merged == levels_) return;
    levels_ = merged;
    if (handle_rise) handle_rise();
  }

  std::function<void()> handle_rise;

 private:
  FeatureLevels levels_;
};

}  // namespace mendfs
