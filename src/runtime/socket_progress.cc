#include "runtime/socket_progress.h"

// The tcp_info of <netinet/tcp.h>, which Asio includes, lacks the byte counters.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace mendfs {
namespace {

tcp_info ReadTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

}  // namespace

ConnectionProgress ReadSocketProgress(int socket) {
  const tcp_info info = ReadTcpInfo(socket);
  return {.transferred_bytes = info.tcpi_bytes_acked + info.tcpi_bytes_received,
          .awaits_acknowledgment = info.tcpi_unacked > 0};
}

void DiscardOnCloseIfStalled(int socket) {
  if (ReadTcpInfo(socket).tcpi_retransmits == 0) return;
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

}  // namespace mendfs
