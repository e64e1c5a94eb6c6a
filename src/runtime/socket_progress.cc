#include "runtime/socket_progress.h"

// The tcp_info of <netinet/tcp.h>, which Asio includes, lacks the byte counters.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace mendfs {

ConnectionProgress ReadSocketProgress(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  return {.transferred_bytes = info.tcpi_bytes_acked + info.tcpi_bytes_received,
          .awaits_acknowledgment = info.tcpi_unacked > 0};
}

}  // namespace mendfs
