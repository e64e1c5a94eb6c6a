#include "config/config.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <sstream>

#include "cluster/layout.h"
#include "config/failure_domains.h"
#include "config/files.h"
#include "config/toml_table.h"
#include "runtime/address.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxConfigBytes = 16U << 20U;
constexpr int64_t kMinMemoryBytes = 1 << 20;

fs::path GetBaseDirectory(const fs::path& config_path) {
  return fs::absolute(config_path).lexically_normal().parent_path();
}

// Returns the offset after the TOML string whose opening quote is at `offset`.
size_t SkipString(std::string_view text, size_t offset) {
  const char quote = text[offset];
  const std::string triple_quote(3, quote);
  const std::string_view delimiter = text.substr(offset, text.substr(offset, 3) == triple_quote ? 3 : 1);
  offset += delimiter.size();
  while (offset < text.size() && !text.substr(offset).starts_with(delimiter))
    offset += quote == '"' && text[offset] == '\\' ? 2 : 1;
  // The content of a multi-line string may end with quotes.
  return text.find_first_not_of(quote, offset);
}

// The parser limits the nesting of arrays and inline tables, but recurses without a limit for the parts of
// dotted keys. Each of those levels needs a dot outside strings and comments, so their total bounds the
// depth.
Result<> CheckDotCounts(const fs::path& path, std::string_view text) {
  constexpr size_t kMaxDotCount = 10'000;
  size_t dot_count = 0;
  for (size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '"' || character == '\'') {
      offset = SkipString(text, offset);
    } else if (character == '#') {
      offset = text.find('\n', offset);
    } else if (character == '.' && ++dot_count > kMaxDotCount) {
      return MakeError(EINVAL, "{}, line {}: more than {} dots outside strings and comments", path.string(),
                       1 + std::ranges::count(text.substr(0, offset), '\n'), kMaxDotCount);
    } else {
      ++offset;
    }
  }
  return {};
}

class ConfigParser {
 public:
  explicit ConfigParser(fs::path path) : path_(std::move(path)), base_directory_(GetBaseDirectory(path_)) {}

  Result<Config> Parse(std::string_view text) && {
    RETURN_IF_ERROR(CheckDotCounts(path_, text));
    try {
      RETURN_IF_ERROR(ParseRoot(toml::parse(text, path_.string())));
    } catch (const toml::parse_error& error) {
      return MakeSourceError(error.source(), error.description());
    }
    return std::move(config_);
  }

 private:
  Result<> ParseRoot(const toml::table& root) {
    ASSIGN_OR_RETURN(const auto table,
                     TomlTable::Create(root, "the top level",
                                       {"cluster_id", "initial_feature_level", "client_key_file",
                                        "admin_key_file", "second_client_key_file", "second_admin_key_file",
                                        "encryption", "server_polling", "mount_polling",
                                        "replace_after_seconds", "store", "sets", "added_sets", "spares"}));
    RETURN_IF_ERROR(ParseClusterId(table));
    RETURN_IF_ERROR(ParseInitialFeatureLevel(table));
    RETURN_IF_ERROR(ParsePath(table, "client_key_file", config_.client_key_file));
    RETURN_IF_ERROR(ParsePath(table, "admin_key_file", config_.admin_key_file));
    RETURN_IF_ERROR(ParsePath(table, "second_client_key_file", config_.second_client_key_file));
    RETURN_IF_ERROR(ParsePath(table, "second_admin_key_file", config_.second_admin_key_file));
    RETURN_IF_ERROR(table.ReadBoolean("encryption", config_.encryption));
    RETURN_IF_ERROR(table.ReadBoolean("server_polling", config_.server_polling));
    RETURN_IF_ERROR(table.ReadBoolean("mount_polling", config_.mount_polling));
    RETURN_IF_ERROR(ParseReplaceAfter(table));
    if (const toml::node* store = table.Find("store")) RETURN_IF_ERROR(ParseStore(*store));
    ASSIGN_OR_RETURN(const toml::array* sets, table.GetArray("sets"));
    if (sets->empty() || sets->size() > kSlotCount) {
      return table.MakeErrorAt("sets",
                               fmt::format("found {} sets; expected 1 to {}", sets->size(), kSlotCount));
    }
    if (table.Find("spares") != nullptr) {
      ASSIGN_OR_RETURN(spares_, table.GetArray("spares"));
    }
    for (const toml::node& set : *sets) RETURN_IF_ERROR(ParseSet(set));
    if (table.Find("added_sets") != nullptr) {
      ASSIGN_OR_RETURN(const toml::array* added_sets, table.GetArray("added_sets"));
      for (const toml::node& set : *added_sets) RETURN_IF_ERROR(ParseAddedSet(set));
    }
    return ParseSparesBelow(SIZE_MAX);
  }

  // Spares take the indexes that no set has, in the order of the file.
  Result<> ParseSparesBelow(size_t end_index) {
    while (spares_ != nullptr && parsed_spare_count_ < spares_->size() &&
           config_.servers.size() < end_index) {
      ClusterMap& map = config_.cluster_map;
      RETURN_IF_ERROR(ParseServer((*spares_)[parsed_spare_count_++],
                                  map.added_addresses.empty() ? map.spare_addresses.emplace_back()
                                                              : map.added_addresses.emplace_back()));
    }
    return {};
  }

  Result<> ParseReplaceAfter(const TomlTable& table) {
    uint64_t seconds = config_.replace_after / 1s;
    RETURN_IF_ERROR(table.ReadInteger("replace_after_seconds", 1, seconds));
    if (seconds > kMaxReplaceAfterSeconds) {
      return table.MakeErrorAt(
          "replace_after_seconds",
          fmt::format("replace_after_seconds must be at most {}", kMaxReplaceAfterSeconds));
    }
    config_.replace_after = std::chrono::seconds(seconds);
    return {};
  }

  Result<> ParseInitialFeatureLevel(const TomlTable& table) {
    uint64_t level = 0;
    RETURN_IF_ERROR(table.ReadInteger("initial_feature_level", 0, level));
    if (!std::in_range<FeatureLevel>(level)) {
      return table.MakeErrorAt(
          "initial_feature_level",
          fmt::format("initial_feature_level must be at most {}", std::numeric_limits<FeatureLevel>::max()));
    }
    config_.initial_feature_level = static_cast<FeatureLevel>(level);
    return {};
  }

  Result<> ParseClusterId(const TomlTable& table) {
    std::string& id = config_.cluster_map.cluster_id;
    ASSIGN_OR_RETURN(id, table.GetString("cluster_id"));
    const auto is_allowed = [](char character) {
      return absl::ascii_isalnum(character) || character == '-' || character == '_' || character == '.';
    };
    if (id.size() <= kMaxClusterIdBytes && std::ranges::all_of(id, is_allowed)) return {};
    return table.MakeErrorAt(
        "cluster_id",
        fmt::format("cluster_id must have at most {} characters from A-Z a-z 0-9 . _ -", kMaxClusterIdBytes));
  }

  Result<> ParsePath(const TomlTable& table, std::string_view key, fs::path& output) {
    std::string text = output;
    RETURN_IF_ERROR(table.ReadString(key, text));
    if (!text.empty()) output = base_directory_ / text;
    if (text.starts_with('/')) config_.absolute_paths.insert(output);
    return {};
  }

  Result<> ParseStore(const toml::node& node) {
    ASSIGN_OR_RETURN(const auto table, TomlTable::Create(node, "store",
                                                         {"memory_bytes", "capacity_bytes",
                                                          "scrub_bytes_per_second", "trust_disk_flushes"}));
    RETURN_IF_ERROR(table.ReadInteger("memory_bytes", kMinMemoryBytes, config_.store.memory_bytes));
    RETURN_IF_ERROR(table.ReadInteger("capacity_bytes", 0, config_.store.capacity_bytes));
    RETURN_IF_ERROR(table.ReadBoolean("trust_disk_flushes", config_.store.trusts_disk_flushes));
    return table.ReadInteger("scrub_bytes_per_second", 0, config_.store.scrub_bytes_per_second);
  }

  // Returns the servers of the next set.
  Result<const toml::array*> ParseSetTable(const TomlTable& table) {
    const size_t set_index = config_.cluster_map.GetSetCount();
    ASSIGN_OR_RETURN(const toml::array* servers, table.GetArray("servers"));
    if (servers->size() != kReplicaCount) {
      return table.MakeErrorAt("servers", fmt::format("set {} has {} servers; expected {}", set_index,
                                                      servers->size(), kReplicaCount));
    }
    bool is_removed = false;
    RETURN_IF_ERROR(table.ReadBoolean("removed", is_removed));
    if (is_removed) config_.cluster_map.removed_set_indexes.push_back(static_cast<uint32_t>(set_index));
    return servers;
  }

  Result<> ParseSet(const toml::node& node) {
    ASSIGN_OR_RETURN(const auto table, TomlTable::Create(node, "a set", {"servers", "removed"}));
    ASSIGN_OR_RETURN(const toml::array* servers, ParseSetTable(table));
    auto& addresses = config_.cluster_map.set_addresses.emplace_back();
    for (size_t index = 0; index < kReplicaCount; ++index)
      RETURN_IF_ERROR(ParseServer((*servers)[index], addresses[index]));
    return {};
  }

  Result<> ParseAddedSet(const toml::node& node) {
    ASSIGN_OR_RETURN(const auto table,
                     TomlTable::Create(node, "an added set", {"first_server_index", "servers", "removed"}));
    uint64_t first_index = 0;
    RETURN_IF_ERROR(table.ReadInteger("first_server_index", 0, first_index));
    RETURN_IF_ERROR(ParseSparesBelow(first_index));
    ClusterMap& map = config_.cluster_map;
    if (first_index != config_.servers.size()) {
      return table.MakeErrorAt(
          "first_server_index",
          fmt::format("set {} needs first_server_index = {} after the sets and spares of this file; keep the "
                      "entries that `mendfs set add` has written",
                      map.GetSetCount(), config_.servers.size()));
    }
    ASSIGN_OR_RETURN(const toml::array* servers, ParseSetTable(table));
    map.added_set_servers.push_back(static_cast<uint32_t>(first_index));
    for (const toml::node& server : *servers)
      RETURN_IF_ERROR(ParseServer(server, map.added_addresses.emplace_back()));
    return {};
  }

  Result<> ParseServer(const toml::node& node, std::string& address) {
    ServerConfig& server = config_.servers.emplace_back();
    ASSIGN_OR_RETURN(
        const auto table,
        TomlTable::Create(node, "a server", {"address", "failure_domain", "directory", "removed"}));
    ASSIGN_OR_RETURN(address, table.GetString("address"));
    const Result<Address> parsed = ParseAddress(address);
    if (!parsed) return table.MakeErrorAt("address", parsed.error().message);
    if (parsed->port == 0) return table.MakeErrorAt("address", "the port of a server must not be 0");
    const size_t index = config_.servers.size() - 1;
    bool is_removed = false;
    RETURN_IF_ERROR(table.ReadBoolean("removed", is_removed));
    if (is_removed) {
      // Another server may have its address.
      config_.cluster_map.removed_server_indexes.push_back(static_cast<uint32_t>(index));
    } else if (const auto [first, is_new] =
                   server_indexes_.try_emplace({NormalizeHost(parsed->host), parsed->port}, index);
               !is_new) {
      return table.MakeErrorAt("address", fmt::format("two servers have address {:?}: servers {} and {}",
                                                      address, first->second, index));
    }
    RETURN_IF_ERROR(table.ReadString("failure_domain", server.failure_domain));
    if (std::ranges::any_of(server.failure_domain, absl::ascii_iscntrl)) {
      return table.MakeErrorAt("failure_domain", fmt::format("failure_domain {:?} has a control character",
                                                             server.failure_domain));
    }
    // With spares, an entry of `sets` lists only the initial members.
    if (const Result<> result = CheckInitialDomain(config_, index); !result && spares_ == nullptr)
      return table.MakeErrorAt("failure_domain", result.error().message);
    return ParsePath(table, "directory", server.directory);
  }

  const fs::path path_;
  const fs::path base_directory_;
  Config config_;
  absl::flat_hash_map<std::pair<std::string, uint16_t>, size_t> server_indexes_;  // By host and port.
  const toml::array* spares_ = nullptr;
  size_t parsed_spare_count_ = 0;
};

std::string QuoteString(const std::string& text) {
  const toml::value<std::string> value(text);
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string QuotePath(const Config& config, const fs::path& path, const fs::path& base_directory) {
  if (config.absolute_paths.contains(path)) return QuoteString(path);
  const fs::path relative_path = path.lexically_relative(base_directory);
  return QuoteString(relative_path.empty() ? path : relative_path);
}

std::string FormatServerFields(const Config& config, size_t index, const fs::path& base_directory,
                               const std::string& separator) {
  const ServerConfig& server = config.servers[index];
  std::string text = "address = " + QuoteString(config.GetServerAddress(index));
  if (!server.failure_domain.empty())
    text += separator + "failure_domain = " + QuoteString(server.failure_domain);
  if (!server.directory.empty())
    text += separator + "directory = " + QuotePath(config, server.directory, base_directory);
  if (config.cluster_map.IsServerRemoved(index)) text += separator + "removed = true";
  return text;
}

std::string FormatSetTable(const Config& config, size_t set_index, const fs::path& base_directory) {
  const ClusterMap& map = config.cluster_map;
  const size_t first_index = map.GetInitialServerIndex(set_index * kReplicaCount);
  std::string text =
      set_index < map.GetInitialSetCount()
          ? fmt::format("\n[[sets]]  # set {}\n", set_index)
          : fmt::format("\n[[added_sets]]  # set {}\nfirst_server_index = {}\n", set_index, first_index);
  text += map.IsSetRemoved(set_index) ? "removed = true\nservers = [\n" : "servers = [\n";
  for (size_t index = first_index; index < first_index + kReplicaCount; ++index) {
    text += fmt::format("  {{ {} }},  # server {}\n", FormatServerFields(config, index, base_directory, ", "),
                        index);
  }
  return text + "]\n";
}

// toml++ would sort the keys and cannot write the comments that number the servers.
std::string FormatConfig(const Config& config, const fs::path& base_directory) {
  // Releases without spares refuse the key.
  const std::string replace_after =
      !config.cluster_map.HasSpares() && config.replace_after == Timing().replace_after
          ? ""
          : fmt::format("replace_after_seconds = {}\n", config.replace_after / 1s);
  const auto format_optional_path = [&](std::string_view key, const fs::path& path) {
    return path.empty() ? "" : fmt::format("{} = {}\n", key, QuotePath(config, path, base_directory));
  };
  // Releases without a level above 0 refuse the key.
  const std::string initial_level =
      config.initial_feature_level == 0
          ? ""
          : fmt::format("initial_feature_level = {}\n", config.initial_feature_level);
  std::string text = fmt::format(
      "cluster_id = {}\n{}client_key_file = {}\nadmin_key_file = {}\n{}{}encryption = {}\n{}{}{}\n"
      "[store]\nmemory_bytes = {}\ncapacity_bytes = {}\nscrub_bytes_per_second = {}\n",
      QuoteString(config.cluster_map.cluster_id), initial_level,
      QuotePath(config, config.client_key_file, base_directory),
      QuotePath(config, config.admin_key_file, base_directory),
      format_optional_path("second_client_key_file", config.second_client_key_file),
      format_optional_path("second_admin_key_file", config.second_admin_key_file), config.encryption,
      config.server_polling ? "" : "server_polling = false\n",
      config.mount_polling ? "" : "mount_polling = false\n", replace_after, config.store.memory_bytes,
      config.store.capacity_bytes, config.store.scrub_bytes_per_second);
  if (config.store.trusts_disk_flushes) text += "trust_disk_flushes = true\n";
  for (size_t set_index = 0; set_index < config.cluster_map.GetSetCount(); ++set_index)
    text += FormatSetTable(config, set_index, base_directory);
  for (size_t index = 0; index < config.servers.size(); ++index) {
    if (config.cluster_map.FindInitialMemberIndex(index)) continue;
    text += fmt::format("\n[[spares]]  # server {}\n{}\n", index,
                        FormatServerFields(config, index, base_directory, "\n"));
  }
  return text;
}

}  // namespace

Result<Config> LoadConfig(const fs::path& path) {
  ASSIGN_OR_RETURN(const std::string text, ReadSmallFile(path, kMaxConfigBytes));
  return ConfigParser(path).Parse(text);
}

Result<> ApplyLayout(Config& config, std::string_view encoded_layout) {
  ClusterMap& map = config.cluster_map;
  RETURN_IF_ERROR(ApplyLayout(map, encoded_layout));
  for (size_t index = config.servers.size(); index < map.GetServerCount(); ++index) {
    config.servers.push_back(
        {map.GetLayout().added_servers[index - map.GetInitialMemberCount()].failure_domain});
  }
  return {};
}

Result<> CheckConfig(const Config& config) {
  const Result<Config> parsed = ConfigParser("configuration").Parse(FormatConfig(config, "/"));
  if (parsed) return {};
  // The line is of no file.
  const std::string& message = parsed.error().message;
  return MakeError(EINVAL, "{}", message.substr(message.find(": ") + 2));
}

Result<> SaveConfig(const Config& config, const fs::path& path, RenameMode mode) {
  MENDFS_CHECK(config.servers.size() == config.cluster_map.GetServerCount());
  const std::string text = FormatConfig(config, GetBaseDirectory(path));
  RETURN_IF_ERROR(ConfigParser(path).Parse(text));
  // A symbolic link stays, because the file may be managed at its target.
  return WriteFileAtomically(fs::is_symlink(path) ? fs::weakly_canonical(path) : path, text, 0644, mode);
}

}  // namespace mendfs
