// Refuses the option values that CLI11 would misread.
#pragma once

#include <CLI/CLI.hpp>

namespace mendfs {

// Applies to all options of `command` and its subcommands. CLI11 takes an empty value for 0 or for an absent
// option, 010 for 8, and -1 for the highest unsigned number.
void AddOptionRules(CLI::App& command);

}  // namespace mendfs
