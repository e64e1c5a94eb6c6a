// Keeps ESTALE from calls by name, for callers that have no kernel to repeat them.
#pragma once

#include <string_view>
#include <type_traits>

#include "base/result.h"

namespace mendfs {

// Repeats `attempt`, a coroutine that resolves `path`, while it fails with ESTALE: the name has changed, and
// the file that it named has been deleted.
template <typename Attempt>
std::invoke_result_t<Attempt> RetryWhileStale(std::string_view path, Attempt attempt) {
  // Each further attempt needs another client to change the name between two steps of this one.
  constexpr int kMaxPathAttempts = 64;
  for (int index = 0; index < kMaxPathAttempts; ++index) {
    auto result = co_await attempt();
    if (!HasErrorCode(result, ESTALE)) co_return result;
  }
  co_return MakeError(EAGAIN, "{:?} changed during each of {} attempts", path, kMaxPathAttempts);
}

}  // namespace mendfs
