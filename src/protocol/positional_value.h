// The values that replica formats 1 and 2 have stored. A record keeps that encoding until its next change.
#pragma once

#include "base/codec.h"
#include "protocol/value.h"

namespace mendfs {

// Fails with EBADMSG.
Result<Value> DecodePositionalValue(Decoder& decoder);

}  // namespace mendfs
