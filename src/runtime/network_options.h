// The identity and the keys with which a TcpNetwork authenticates.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/scheduler.h"

namespace mendfs {

// Increment it on any incompatible change of the framing or of a message.
inline constexpr uint32_t kWireVersion = 6;
inline constexpr size_t kMaxClusterIdBytes = 64;

using SecretKey = std::array<uint8_t, 32>;

struct NetworkOptions {
  std::string cluster_id;
  // A listener accepts each key that is present. Connect proves `admin_key` if present, else `client_key`.
  std::optional<SecretKey> client_key;
  std::optional<SecretKey> admin_key;
  // A connection stays in TLS after the handshake if either end sets this.
  bool requires_encryption = false;
  // A connection attempt then fails with an error that names DNS, and the lookup continues for the next one.
  Duration resolution_timeout = 500ms;
  // Covers the TCP connection and the handshake.
  Duration setup_timeout = 10s;
  uint32_t wire_version = kWireVersion;
};

}  // namespace mendfs
