// What the two ends of a connection must agree on before either delivers a message.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace mendfs {

// Everything that determines which set owns a key.
struct SlotPlacement {
  uint32_t set_count = 0;
};

// The accepting server states its own identity, and the connecting end states the one that it expects.
struct ServerIdentity {
  std::string cluster_id;
  SlotPlacement placement;
  uint32_t server_index = 0;
  // A restarted server waits out the leases that others count on, so this must be equal everywhere.
  int64_t lease_nanoseconds = 0;
  // Whose votes the connection carries. Empty, which matches any, at a server that is no member and at a
  // caller that needs no votes.
  std::optional<uint32_t> member_index;
};

// Fails with kIdentityMismatchCode, and names each field that differs. Fails with ESTALE if the server has
// joined another set, which is no error of the configuration.
Result<> CheckIdentity(const ServerIdentity& expected, const ServerIdentity& found);

}  // namespace mendfs
