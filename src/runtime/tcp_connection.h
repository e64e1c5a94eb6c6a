// Message transfer on one socket.
#pragma once

#include <memory>
#include <string>

#include "base/network.h"
#include "runtime/connection_setup.h"

namespace mendfs {

std::unique_ptr<Connection> MakeOutgoingConnection(TransportContext& context, const std::string& address,
                                                   const ServerIdentity& expected, ConnectionHandler& handler,
                                                   bool uses_small_packets);

// The connection stops reading while its peer leaves replies unread, or a large message waits for the
// ReceiveBudget. Outgoing connections always read, so two ends never wait for each other.
std::unique_ptr<Connection> MakeAcceptedConnection(TransportContext& context, AuthenticatedSocket socket,
                                                   std::string peer_address);

}  // namespace mendfs
