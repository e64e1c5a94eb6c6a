// How a command joins the executable: its file defines one CommandRegistration.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <source_location>
#include <string>
#include <vector>

#include "base/result.h"

namespace mendfs {

using AddCommandFunction = void (*)(CLI::App& app);

struct CommandRegistration {
  explicit CommandRegistration(AddCommandFunction add_command,
                               std::source_location location = std::source_location::current());
};

// Adds the commands in the order of their file names.
void AddRegisteredCommands(CLI::App& app);

// `action` runs after parsing if `command` is the innermost one given. An error exits with status 1. To exit
// with a status and no message, it throws CLI::RuntimeError.
void SetAction(CLI::App& command, std::function<Result<>()> action);

// REQUIRES: no other command uses `config_path`. CLI11 applies MENDFS_CONFIG to the commands not chosen too.
void AddConfigOption(CLI::App& command, std::filesystem::path& config_path);
// Adds a required positional argument that takes all remaining words, each as it was typed.
CLI::Option* AddListArgument(CLI::App& command, std::string name, std::vector<std::string>& values,
                             std::string description);

void AddJsonFlag(CLI::App& command, bool& prints_json);

}  // namespace mendfs
