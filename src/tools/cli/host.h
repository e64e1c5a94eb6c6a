// The mount table and the loopback ports of the local host.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

// In the mount table. See failed_mount.h; mount.mendfs uses the same name.
inline constexpr std::string_view kFailedSourceName = "mendfs-failed";

// Runs fusermount3, and fails only if that cannot be started.
Result<> RunLazyUnmount(const std::filesystem::path& path);

// Whether mendfs or a failed mount is there. Does not access the mount, which may be dead. REQUIRES: `path`
// is canonical.
bool IsMountPoint(const std::filesystem::path& path);

// Detaches a mendfs mount even if it is busy or dead. Leaves any other file system mounted.
Result<> DetachMount(const std::filesystem::path& path);

// Returns free ports below the default ephemeral range, on one random address of 127.0.0.0/8. A separate
// address for each cluster keeps other clusters and outgoing connections off the port of a stopped server.
Result<std::vector<std::string>> AllocateLoopbackAddresses(size_t count);

// Whether the numeric IPv4 HOST:PORT accepts a TCP connection within a second.
bool IsListening(const std::string& address);

}  // namespace mendfs
