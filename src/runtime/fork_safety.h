// What fork does to the transport of a program that embeds it. The child has none of the parent's threads.
#pragma once

#include <cstdint>
#include <shared_mutex>

namespace mendfs {

// Differs between a process and each of its descendants. Costs no system call.
uint64_t GetForkGeneration();

// fork waits while any thread holds such a lock. Hold it across calls that take OpenSSL's global locks, which
// would stay locked in the child. REQUIRES: the holder runs no callback of the application, and does not
// wait.
[[nodiscard]] std::shared_lock<std::shared_mutex> DeferFork();

// The same for a holder that waits, for a bounded time. A waiting fork delays the next holder, so that
// overlapping ones cannot starve it.
[[nodiscard]] std::shared_lock<std::shared_mutex> DeferForkAcrossWait();

// Children close their copy of `socket`, which would keep the connection open after this process closes it
// or dies. REQUIRES: DeferFork has been held since before the socket was opened.
void CloseSocketInChildren(int socket);

}  // namespace mendfs
