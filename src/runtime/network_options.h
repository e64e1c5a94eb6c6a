// The identity and the keys with which a TcpNetwork authenticates.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/scheduler.h"

namespace mendfs {

// The versions of the framing and of the positional fields that this build speaks. See docs/upgrades.md.
inline constexpr uint32_t kMinWireVersion = 6;
inline constexpr uint32_t kMaxWireVersion = 6;
inline constexpr size_t kMaxClusterIdBytes = 64;

using SecretKey = std::array<uint8_t, 32>;

struct NetworkOptions {
  std::string cluster_id;
  // A listener accepts each key that is present. Connect proves `admin_key` if present, else `client_key`.
  std::optional<SecretKey> client_key;
  std::optional<SecretKey> admin_key;
  // A listener accepts these too, so that a key can change while the cluster runs.
  std::optional<SecretKey> second_client_key;
  std::optional<SecretKey> second_admin_key;
  // A connection stays in TLS after the handshake if either end sets this.
  bool requires_encryption = false;
  // A connection attempt then fails with an error that names DNS, and the lookup continues for the next one.
  Duration resolution_timeout = 500ms;
  // Covers the TCP connection and the handshake.
  Duration setup_timeout = 10s;
  uint32_t min_wire_version = kMinWireVersion;
  uint32_t max_wire_version = kMaxWireVersion;
};

}  // namespace mendfs
