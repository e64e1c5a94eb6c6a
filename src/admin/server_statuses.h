// Asks every server for its status.
#pragma once

#include <string>
#include <vector>

#include "client/session.h"

namespace mendfs {

struct ServerReport {
  std::string address;
  Result<ServerStatus> status;  // The error says why the server is unreachable.
};

// Returns one report per server, by server index, within about a second.
Task<std::vector<ServerReport>> GetServerStatuses(Session& session);

}  // namespace mendfs
