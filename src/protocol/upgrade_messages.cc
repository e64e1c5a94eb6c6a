#include "protocol/upgrade_messages.h"

#include <cstring>

#include "base/program_info_encoding.h"

namespace mendfs {

template <>
inline constexpr auto kFields<ProgramList> = std::tuple{Field{1, &ProgramList::programs}};

void save(Encoder& encoder, const ProgramList& list) { SaveTagged(encoder, list); }
void load(Decoder& decoder, ProgramList& list) { LoadTagged(decoder, list); }

bool ListOlderProgramsRequest::Matches(const ProgramInfo& program) const {
  return program.max_feature_level < max_feature_level ||
         strverscmp(program.release.c_str(), release.c_str()) < 0;
}

}  // namespace mendfs
