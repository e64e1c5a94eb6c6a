#include "tools/cli/command.h"

#include <map>
#include <vector>

#include "tools/cli/option_rules.h"

namespace mendfs {
namespace {

std::multimap<std::filesystem::path, AddCommandFunction>& GetRegistry() {
  static std::multimap<std::filesystem::path, AddCommandFunction> registry;
  return registry;
}

}  // namespace

CommandRegistration::CommandRegistration(AddCommandFunction add_command, std::source_location location) {
  GetRegistry().emplace(std::filesystem::path(location.file_name()).filename(), add_command);
}

void AddRegisteredCommands(CLI::App& app) {
  for (const auto& [file_name, add_command] : GetRegistry()) add_command(app);
  AddOptionRules(app);
}

void SetAction(CLI::App& command, std::function<Result<>()> action) {
  command.callback([&command, action = std::move(action)] {
    if (!command.get_subcommands().empty()) return;
    if (const Result<> result = action(); !result) throw std::runtime_error(FormatError(result.error()));
  });
}

void AddConfigOption(CLI::App& command, std::filesystem::path& config_path) {
  command.add_option("--config", config_path, "The cluster's configuration file")
      ->type_name("FILE")
      ->envname("MENDFS_CONFIG")
      ->required();
}

// With allow_extra_args, CLI11 splits "[a,b]" into "a" and "b". Without it, an option takes its minimum count
// of words, which take_all does not enforce.
CLI::Option* AddListArgument(CLI::App& command, std::string name, std::vector<std::string>& values,
                             std::string description) {
  constexpr int kUnlimitedCount = CLI::detail::expected_max_vector_size;
  return command.add_option(std::move(name), values, std::move(description))
      ->expected(kUnlimitedCount, kUnlimitedCount)
      ->allow_extra_args(false)
      ->take_all()
      ->required();
}

void AddJsonFlag(CLI::App& command, bool& prints_json) {
  command.add_flag("--json", prints_json, "Print one line of JSON");
}

}  // namespace mendfs
