// Turns the HOST:PORT[=DOMAIN] arguments of `format cluster`, `set add` and `spare add` into servers.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/layout.h"
#include "config/config.h"

namespace mendfs {

inline constexpr const char* kServerArgumentHelp =
    "HOST:PORT[=FAILURE_DOMAIN] of each server. The default is that of the host's other servers, or the "
    "host.";

// Returns the servers in the order of `arguments`. `config` has the servers that exist already.
Result<std::vector<AddedServer>> ParseServerArguments(Config config, std::span<const std::string> arguments);

// Reorders `servers` so that each three consecutive ones are in different failure domains.
Result<std::vector<AddedServer>> AssignReplicaSets(std::span<const AddedServer> servers);
// Reorders `servers` so that those of one failure domain are consecutive.
std::vector<AddedServer> OrderByFailureDomain(std::span<const AddedServer> servers);

// Prints the index, the set, the address and the failure domain of these servers.
void PrintServerTable(const Config& config, size_t first_index, size_t end_index);

}  // namespace mendfs
