#include "tools/cli/option_rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

namespace mendfs {
namespace {

// The option's own conversion checks the characters after the first digit, which may be a unit.
std::string NormalizeNumber(std::string& value) {
  if (value.find_first_of("0123456789.") != 0 || absl::StartsWithIgnoreCase(value, "0x"))
    return fmt::format("{:?} is not a decimal number of at least 0", value);
  while (value.size() > 1 && value[0] == '0' && absl::ascii_isdigit(value[1])) value.erase(0, 1);
  return {};
}

std::string CheckNotEmpty(const std::string& value) { return value.empty() ? "the value is empty" : ""; }

}  // namespace

void AddOptionRules(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_min() == 0) continue;
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT") || type.starts_with("INT") || type.starts_with("FLOAT")) {
      option->transform(CLI::Validator(NormalizeNumber, ""));
    } else if (!option->get_lnames().empty()) {
      option->check(CheckNotEmpty);
    }
  }
  for (CLI::App* subcommand : command.get_subcommands({})) AddOptionRules(*subcommand);
}

}  // namespace mendfs
