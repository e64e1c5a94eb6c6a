// Adds servers to a running cluster and to its configuration.
#pragma once

#include "tools/admin/set_changes.h"
#include "tools/cli/command_client.h"

namespace mendfs {

// Returns the index of the first added server. Afterwards `client.config` has every server of the cluster.
// Fails with EEXIST if that had one of the addresses before.
Result<size_t> AddServersToCluster(CommandClient& client, ServerAddition addition);

}  // namespace mendfs
