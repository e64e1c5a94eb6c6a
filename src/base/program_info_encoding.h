// The tagged encoding of ProgramInfo, in the greeting and in messages.
#pragma once

#include "base/program_info.h"
#include "base/tagged_codec.h"

namespace mendfs {

template <>
inline constexpr auto kFields<ProgramInfo> = std::tuple{
    Field{1, &ProgramInfo::release},
    Field{2, &ProgramInfo::max_feature_level},
    Field{3, &ProgramInfo::host_name},
    Field{4, &ProgramInfo::process_id},
};

}  // namespace mendfs
