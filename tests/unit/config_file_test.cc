// Loading and saving the configuration, and key files.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "config/config.h"

namespace mendfs::config_file_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::string_view kValidText = R"(cluster_id = "studio"
encryption = true
[store]
memory_bytes = 1_073_741_824
[[sets]]
servers = [
  { address = "a:7000", failure_domain = "rack1", directory = "data/0" },
  { address = "b:7000", failure_domain = "rack2" },
  { address = "[::1]:7000", directory = "/srv/\"é\"" },
]
)";

class ConfigTest : public testing::Test {
 public:
  ConfigTest() { fs::create_directory(directory); }
  ~ConfigTest() override { fs::remove_all(directory); }

  Result<Config> LoadText(std::string_view text) const {
    std::ofstream(path) << text;
    return LoadConfig(path);
  }

  const fs::path directory = fs::path(testing::TempDir()) / ("mendfs-config-" + GenerateClusterId());
  const fs::path path = directory / "cluster.toml";
};

TEST_F(ConfigTest, KeepsEveryValueThroughSaveAndADirectoryMove) {
  ASSERT_TRUE(SaveConfig(LoadText(kValidText).value(), path));
  fs::create_directory(directory / "moved");
  fs::rename(path, directory / "moved/cluster.toml");
  const Config config = LoadConfig(directory / "moved/cluster.toml").value();
  EXPECT_EQ(config.cluster_map.cluster_id, "studio");
  EXPECT_TRUE(config.encryption);
  EXPECT_EQ(config.store.memory_bytes, 1U << 30U);
  EXPECT_EQ(config.admin_key_file, directory / "moved/admin.key");
  EXPECT_EQ(config.GetServerAddress(2), "[::1]:7000");
  EXPECT_EQ(config.servers[0].directory, directory / "moved/data/0");
  EXPECT_EQ(config.servers[1].directory, "");
  EXPECT_EQ(config.servers[1].failure_domain, "rack2");
  EXPECT_EQ(config.servers[2].directory, "/srv/\"é\"");
}

TEST_F(ConfigTest, NamesTheLineAndTheCauseOfEachError) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {"encryption", "encrypt", "line 2: unknown key \"encrypt\""},
      {"true", "\"true\"", "line 2: encryption has type string; expected boolean"},
      {"true", "yes", "line 2: "},
      {"1_073_741_824", "512", "line 4: memory_bytes is 512; the minimum is"},
      {"cluster_id", "#", "required key cluster_id is missing"},
      {"studio", "my studio", "line 1: cluster_id must have"},
      {"b:7000", "A:7000", "line 8: two servers have address"},
      {"b:7000", "b", "line 8: address \"b\" has no port"},
      {"b:7000", "b:0", "line 8: the port of a server must not be 0"},
      {"rack2", "rack1", "line 8: two servers of one set are in failure_domain \"rack1\""},
      {"b:7000", "7000", "line 8: address \"7000\" has no port"},
      {"{ address = \"b", "# ", "line 6: set 0 has 2 servers; expected 3"},
      {"{ address = \"b", "\"b:7000\", # ", "line 8: a server must be a table"},
      {"[[sets]]", "[sets]", "line 5: sets has type table; expected array"},
  };
  for (const auto& [original, replacement, expected] : cases) {
    const Result<Config> config = LoadText(
        absl::StrReplaceAll(std::string(kValidText), {{std::string(original), std::string(replacement)}}));
    ASSERT_TRUE(HasErrorCode(config, EINVAL)) << expected;
    EXPECT_THAT(config.error().message, testing::AllOf(HasSubstr(path), HasSubstr(expected)));
  }
  EXPECT_TRUE(HasErrorCode(LoadConfig(directory / "absent.toml"), ENOENT));
  EXPECT_TRUE(HasErrorCode(LoadConfig(directory), EISDIR));
}

TEST_F(ConfigTest, SparesTakeTheIndexesAroundAddedSets) {
  const std::string text = std::string(kValidText) + R"([[spares]]
address = "early:1"
[[added_sets]]
first_server_index = 4
removed = true
servers = [{ address = "d:1", removed = true }, { address = "e:1" }, { address = "f:1" }]
[[spares]]
address = "d:1"
)";
  ASSERT_TRUE(SaveConfig(LoadText(text).value(), path));
  const ClusterMap map = LoadConfig(path).value().cluster_map;
  EXPECT_EQ(map.GetServerAddress(3), "early:1");
  EXPECT_EQ(map.GetServerAddress(map.GetInitialServerIndex(4)), "e:1");
  EXPECT_EQ(map.GetServerAddress(7), "d:1");
  EXPECT_THAT(map.ListRemainingSetIndexes(), testing::ElementsAre(0));
  EXPECT_THAT(map.removed_server_indexes, testing::ElementsAre(4));
  EXPECT_THAT(LoadText(absl::StrReplaceAll(text, {{"index = 4", "index = 6"}})).error().message,
              HasSubstr("line 14: set 1 needs first_server_index = 5"));
}

TEST_F(ConfigTest, RefusesADeeplyDottedKey) {
  std::string text = "\nkey";
  for (int index = 0; index < 200'000; ++index) text += ".key";
  EXPECT_THAT(LoadText(text + " = 1").error().message, HasSubstr("line 2: more than 10000 dots"));
}

TEST_F(ConfigTest, RefusesDottedKeysThatNestOverSeveralLines) {
  std::string key = "a";
  for (int index = 0; index < 9000; ++index) key += ".a";
  // None of these elements may hide the key that follows it.
  for (const std::string element : {"0", R"("")", R"("#")", R"("\"")", R"("\\")", R"('\')", R"('"')",
                                    R"("""a"b"""")", R"("""\"""")", "'''\n'#'''''", "0 # \"\n"}) {
    std::string text = "key = [\n";
    for (int depth = 0; depth < 100; ++depth) text += fmt::format("{}, {{{} = [\n", element, key);
    for (int depth = 0; depth < 100; ++depth) text += "]}\n";
    const auto line_number = 3 + 2 * std::ranges::count(element, '\n');
    EXPECT_THAT(LoadText(text + "]").error().message,
                HasSubstr(fmt::format("line {}: more than 10000 dots", line_number)))
        << element;
  }
}

TEST_F(ConfigTest, CountsNoDotsInStringsAndComments) {
  const std::string text = fmt::format("# {0}\nsurplus = ['{0}', \"{0}\"]", std::string(20'000, '.'));
  EXPECT_THAT(LoadText(text).error().message, HasSubstr("surplus"));
}

TEST_F(ConfigTest, RefusesTwoSpellingsOfOneAddress) {
  const std::vector<std::array<std::string, 2>> cases = {{"store:7000", "STORE.:07000"},
                                                         {"[::1]:7000", "[0:0::01]:7000"},
                                                         {"127.0.0.2:1", "[::ffff:127.0.0.2]:1"}};
  for (const auto& [first, second] : cases) {
    Config config = LoadText(kValidText).value();
    config.cluster_map.set_addresses[0][0] = first;
    config.cluster_map.set_addresses[0][2] = second;
    const Result<> saved = SaveConfig(config, path);
    ASSERT_FALSE(saved) << second;
    EXPECT_THAT(saved.error().message, HasSubstr('"' + second + "\": servers 0 and 2"));
  }
}

TEST_F(ConfigTest, DoesNotSaveAnInvalidConfiguration) {
  Config config = LoadText(kValidText).value();
  config.servers[1].failure_domain = "rack1";
  EXPECT_FALSE(SaveConfig(config, path));
  EXPECT_TRUE(LoadConfig(path));
}

TEST_F(ConfigTest, GeneratesPrivateKeysOnce) {
  const Config config = LoadText(kValidText).value();
  ASSERT_TRUE(GenerateKeys(config));
  const NetworkOptions options = config.MakeNetworkOptions(Role::kAdmin).value();
  EXPECT_TRUE(options.requires_encryption);
  EXPECT_EQ(fs::status(config.admin_key_file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  ASSERT_TRUE(GenerateKeys(config));
  EXPECT_EQ(config.MakeNetworkOptions(Role::kAdmin).value().admin_key, options.admin_key);
  EXPECT_FALSE(config.MakeNetworkOptions(Role::kClient).value().admin_key);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory), {}), 3);
}

TEST_F(ConfigTest, ExplainsUnusableKeys) {
  const Config config = LoadText(kValidText).value();
  ASSERT_TRUE(GenerateKeys(config));
  const auto get_admin_error = [&] {
    const Result<NetworkOptions> options = config.MakeNetworkOptions(Role::kAdmin);
    return options ? "" : options.error().message;
  };
  fs::remove(config.admin_key_file);
  EXPECT_TRUE(config.MakeNetworkOptions(Role::kClient));
  EXPECT_THAT(get_admin_error(), HasSubstr("administrative commands need the admin key"));
  fs::copy_file(config.client_key_file, config.admin_key_file);
  EXPECT_THAT(get_admin_error(), HasSubstr("hold the same key"));
  std::ofstream(config.admin_key_file) << "abc\n";
  EXPECT_THAT(get_admin_error(), HasSubstr("64 hexadecimal digits"));
  fs::permissions(config.admin_key_file, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(get_admin_error(), HasSubstr("set its mode to 0600"));
}

}  // namespace
}  // namespace mendfs::config_file_test
