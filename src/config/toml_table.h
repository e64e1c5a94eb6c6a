// Typed access to a TOML table, with errors that name the file and the line.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace mendfs {

class TomlTable {
 public:
  // Fails if `node` is not a table or has a key outside `known_keys`. `node` must outlive the result.
  static Result<TomlTable> Create(const toml::node& node, std::string_view description,
                                  std::initializer_list<std::string_view> known_keys);

  // An absent key leaves `output` unchanged. A string must not be empty.
  Result<> ReadString(std::string_view key, std::string& output) const;
  Result<> ReadBoolean(std::string_view key, bool& output) const;
  Result<> ReadInteger(std::string_view key, int64_t minimum, uint64_t& output) const;
  // Fails if the key is absent.
  Result<std::string> GetString(std::string_view key) const;
  Result<const toml::array*> GetArray(std::string_view key) const;

  const toml::node* Find(std::string_view key) const { return table_->get(key); }

  // Returns EINVAL at the line of `key`, or of the table if `key` is absent.
  tl::unexpected<Error> MakeErrorAt(std::string_view key, std::string_view cause) const;

 private:
  explicit TomlTable(const toml::table& table) : table_(&table) {}

  // Returns null if the key is absent.
  Result<const toml::node*> FindTyped(std::string_view key, toml::node_type expected_type) const;
  Result<> RequireKey(std::string_view key) const;

  const toml::table* table_;
};

tl::unexpected<Error> MakeSourceError(const toml::source_region& source, std::string_view cause);

}  // namespace mendfs
