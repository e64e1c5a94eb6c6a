// What a process states about itself when a connection starts.
#pragma once

#include <cstdint>
#include <string>

#include "base/unknown_fields.h"

namespace mendfs {

// Names a set of message and storage formats, and includes those of all lower levels. See docs/upgrades.md.
using FeatureLevel = uint32_t;

struct ProgramInfo {
  std::string release;  // Such as "0.3.0".
  FeatureLevel max_feature_level = 0;
  std::string host_name;
  uint32_t process_id = 0;
  UnknownFields unknown_fields;
};

// Returns the release and the highest feature level of this build, without a host name and a process id.
ProgramInfo GetBuildInfo();

}  // namespace mendfs
