#include "config/toml_table.h"

#include <fmt/ostream.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace mendfs {

tl::unexpected<Error> MakeSourceError(const toml::source_region& source, std::string_view cause) {
  return MakeError(EINVAL, "{}, line {}: {}", source.path ? *source.path : "configuration", source.begin.line,
                   cause);
}

Result<TomlTable> TomlTable::Create(const toml::node& node, std::string_view description,
                                    std::initializer_list<std::string_view> known_keys) {
  const toml::table* table = node.as_table();
  if (table == nullptr) {
    return MakeSourceError(node.source(), fmt::format("{} must be a table with keys from: {}", description,
                                                      fmt::join(known_keys, ", ")));
  }
  for (const auto& [key, value] : *table) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    return MakeSourceError(key.source(), fmt::format("unknown key {:?} in {}; expected one of: {}", key.str(),
                                                     description, fmt::join(known_keys, ", ")));
  }
  return TomlTable(*table);
}

tl::unexpected<Error> TomlTable::MakeErrorAt(std::string_view key, std::string_view cause) const {
  const toml::node* node = Find(key);
  return MakeSourceError(node == nullptr ? table_->source() : node->source(), cause);
}

Result<const toml::node*> TomlTable::FindTyped(std::string_view key, toml::node_type expected_type) const {
  const toml::node* node = Find(key);
  if (node == nullptr || node->type() == expected_type) return node;
  return MakeErrorAt(key, fmt::format("{} has type {}; expected {}", key, fmt::streamed(node->type()),
                                      fmt::streamed(expected_type)));
}

Result<> TomlTable::RequireKey(std::string_view key) const {
  if (Find(key) == nullptr) return MakeErrorAt(key, fmt::format("required key {} is missing", key));
  return {};
}

Result<> TomlTable::ReadString(std::string_view key, std::string& output) const {
  ASSIGN_OR_RETURN(const toml::node* node, FindTyped(key, toml::node_type::string));
  if (node == nullptr) return {};
  output = node->as_string()->get();
  if (output.empty()) return MakeErrorAt(key, fmt::format("{} is empty", key));
  if (output.find('\0') != std::string::npos) return MakeErrorAt(key, fmt::format("{} has a NUL byte", key));
  return {};
}

Result<> TomlTable::ReadBoolean(std::string_view key, bool& output) const {
  ASSIGN_OR_RETURN(const toml::node* node, FindTyped(key, toml::node_type::boolean));
  if (node != nullptr) output = node->as_boolean()->get();
  return {};
}

Result<> TomlTable::ReadInteger(std::string_view key, int64_t minimum, uint64_t& output) const {
  ASSIGN_OR_RETURN(const toml::node* node, FindTyped(key, toml::node_type::integer));
  if (node == nullptr) return {};
  const int64_t value = node->as_integer()->get();
  if (value < minimum)
    return MakeErrorAt(key, fmt::format("{} is {}; the minimum is {}", key, value, minimum));
  output = value;
  return {};
}

Result<std::string> TomlTable::GetString(std::string_view key) const {
  RETURN_IF_ERROR(RequireKey(key));
  std::string output;
  RETURN_IF_ERROR(ReadString(key, output));
  return output;
}

Result<const toml::array*> TomlTable::GetArray(std::string_view key) const {
  RETURN_IF_ERROR(RequireKey(key));
  ASSIGN_OR_RETURN(const toml::node* node, FindTyped(key, toml::node_type::array));
  return node->as_array();
}

}  // namespace mendfs
