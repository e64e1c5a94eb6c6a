#include "rpc/corruption_log.h"

#include <bit>

#include "base/logger.h"
#include "base/network.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// Beyond this count, only powers of two are logged.
constexpr uint64_t kMaxFullyLoggedCount = 64;

}  // namespace

void CorruptionLog::RecordClose(std::string_view remote_address, const Error& error) {
  if (error.code != kCorruptionCode) return;
  CountBranch("corrupt message detected");
  ++count_;
  if (count_ > kMaxFullyLoggedCount && !std::has_single_bit(count_)) return;
  GetLogger().warn("closed the connection with {}: {}; corrupt messages so far: {}", remote_address,
                   error.message, count_);
}

}  // namespace mendfs
