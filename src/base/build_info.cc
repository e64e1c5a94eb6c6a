// The release and the highest feature level of this build.
#include "base/program_info.h"

namespace mendfs {

// protocol/assigned_numbers.h says when the level rises.
ProgramInfo GetBuildInfo() { return {.release = MENDFS_VERSION, .max_feature_level = 1}; }

}  // namespace mendfs
