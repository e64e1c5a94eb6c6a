// The subcommands of `mendfs server`.
#pragma once

#include "tools/cli/command.h"

namespace mendfs {

// adopt and recover, which change the directory of a stopped server.
void AddDirectorySubcommands(CLI::App& server);
// replace and check-stop, which ask the running servers.
void AddMembershipSubcommands(CLI::App& server);

}  // namespace mendfs
