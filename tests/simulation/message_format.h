// Renders protocol messages for the trace.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "rpc/envelope.h"

namespace mendfs {

// A version reads epoch:microseconds:proposer#sequence. Structures without a format of their own list their
// fields in declaration order.
class MessageFormatter {
 public:
  std::string operator()(uint64_t connection_number, const Buffer& message, bool is_request);

 private:
  std::map<std::pair<uint64_t, RequestId>, Request> requests_;
};

}  // namespace mendfs
