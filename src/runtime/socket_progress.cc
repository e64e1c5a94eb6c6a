#include "runtime/socket_progress.h"

// The tcp_info of <netinet/tcp.h>, which Asio includes, lacks the byte counters.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace mendfs {
namespace {

tcp_info ReadTcpInfo(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info : tcp_info{};
}

uint64_t ReadQueueBytes(int socket, unsigned request) {
  int byte_count = 0;
  return ioctl(socket, request, &byte_count) == 0 ? byte_count : 0;
}

}  // namespace

ConnectionProgress ReadSocketProgress(int socket) {
  const tcp_info info = ReadTcpInfo(socket);
  const uint64_t undelivered_bytes = ReadQueueBytes(socket, SIOCOUTQ);
  // The packet that opens the connection counts as one byte.
  const bool is_unused = info.tcpi_bytes_acked == 1 && undelivered_bytes == 0;
  return {.transferred_bytes = info.tcpi_bytes_acked + info.tcpi_bytes_received,
          .undelivered_bytes = undelivered_bytes,
          .awaits_acknowledgment = info.tcpi_unacked > 0,
          .awaits_this_process = is_unused || ReadQueueBytes(socket, SIOCINQ) > 0};
}

void DiscardOnCloseIfStalled(int socket) {
  if (ReadTcpInfo(socket).tcpi_retransmits == 0) return;
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

}  // namespace mendfs
