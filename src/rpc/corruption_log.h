// Counts and logs the messages that arrived with a wrong checksum.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace mendfs {

class CorruptionLog {
 public:
  // Ignores a connection that was closed for another reason than kCorruptionCode.
  void RecordClose(std::string_view remote_address, const Error& error);
  uint64_t GetCount() const { return count_; }

 private:
  uint64_t count_ = 0;
};

}  // namespace mendfs
