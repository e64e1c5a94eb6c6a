// The row of ReplicaMetadata: its format version in 4 bytes, which every release reads first, and its fields.
#pragma once

#include <string>
#include <string_view>

#include "server/replica/identity.h"

namespace mendfs {

std::string EncodeMetadata(const ReplicaMetadata& metadata);
// Decodes every format, later ones too. Format 1 has no announced_position. Fails with EBADMSG.
Result<ReplicaMetadata> DecodeMetadata(std::string_view row);

}  // namespace mendfs
