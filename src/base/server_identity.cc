#include "base/server_identity.h"

#include <fmt/ranges.h>

#include <string_view>
#include <vector>

#include "base/test_hooks.h"

namespace mendfs {

Result<> CheckIdentity(const ServerIdentity& expected, const ServerIdentity& found) {
  std::vector<std::string> differences;
  const auto compare = [&](std::string_view name, const auto& expected_value, const auto& found_value) {
    if (expected_value == found_value) return;
    differences.push_back(fmt::format("expected {0} {1}, found {0} {2}", name, expected_value, found_value));
  };
  compare("cluster", expected.cluster_id, found.cluster_id);
  compare("set count", expected.placement.set_count, found.placement.set_count);
  compare("server", expected.server_index, found.server_index);
  compare("lease nanoseconds", expected.lease_nanoseconds, found.lease_nanoseconds);
  if (!IsEnabled(SafetyRule::kVerifyIdentity)) return {};
  if (differences.empty()) {
    if (!expected.member_index || !found.member_index || expected.member_index == found.member_index ||
        !IsEnabled(SafetyRule::kConnectionNamesMember))
      return {};
    return MakeError(ESTALE, "server {} has been replaced, and has joined at another member index",
                     found.server_index);
  }
  return MakeError(kIdentityMismatchCode, "the server does not match the caller's configuration: {}",
                   fmt::join(differences, ", and "));
}

}  // namespace mendfs
