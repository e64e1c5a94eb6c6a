// The messages of `mendfs upgrade`.
#pragma once

#include <vector>

#include "base/feature_levels.h"
#include "base/program_info.h"

namespace mendfs {

class Decoder;
class Encoder;

struct ProgramList {
  using IsTagged = std::true_type;
  std::vector<ProgramInfo> programs;
  UnknownFields unknown_fields;
};

// NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
void save(Encoder& encoder, const ProgramList& list);
void load(Decoder& decoder, ProgramList& list);
// NOLINTEND(readability-identifier-naming)

// Lists the connected processes that are older than this release or support less than this level.
struct ListOlderProgramsRequest {
  using Reply = ProgramList;
  std::string release;
  FeatureLevel max_feature_level = 0;

  bool Matches(const ProgramInfo& program) const;
};

// The levels travel in the header, as in every request. The reply has those that are durable.
struct StoreFeatureLevelsRequest {
  using Reply = FeatureLevels;
};

}  // namespace mendfs
