// Key files: 64 hexadecimal digits, readable only by their owner.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/rand.h>

#include <algorithm>

#include "config/config.h"
#include "config/files.h"

namespace mendfs {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxKeyFileBytes = 1024;
constexpr size_t kClusterIdRandomBytes = 8;

std::string GenerateHexadecimal(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  MENDFS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1);
  return absl::BytesToHexString(bytes);
}

Result<SecretKey> ReadKey(const fs::path& path, std::string_view missing_file_advice) {
  Result<std::string> content = ReadSmallFile(path, kMaxKeyFileBytes);
  if (HasErrorCode(content, ENOENT)) {
    return MakeError(ENOENT, "key file {} is missing; {}", path.string(), missing_file_advice);
  }
  if (!content) return tl::unexpected(content.error());
  std::error_code error;
  if ((fs::status(path, error).permissions() & fs::perms::others_all) != fs::perms::none) {
    return MakeError(EACCES, "key file {} is accessible to all users; set its mode to 0600", path.string());
  }
  absl::StripAsciiWhitespace(&*content);
  SecretKey key{};
  if (content->size() != 2 * key.size() || !std::ranges::all_of(*content, absl::ascii_isxdigit)) {
    return MakeError(EINVAL, "key file {} must hold {} hexadecimal digits", path.string(), 2 * key.size());
  }
  std::ranges::copy(absl::HexStringToBytes(*content), key.begin());
  return key;
}

}  // namespace

Result<NetworkOptions> Config::MakeNetworkOptions(Role role) const {
  NetworkOptions options{.cluster_id = cluster_map.cluster_id, .requires_encryption = encryption};
  ASSIGN_OR_RETURN(options.client_key, ReadKey(client_key_file, "copy it from a machine of the cluster"));
  if (role == Role::kClient) return options;
  ASSIGN_OR_RETURN(options.admin_key,
                   ReadKey(admin_key_file, "servers and administrative commands need the admin key"));
  if (options.admin_key == options.client_key) {
    return MakeError(EINVAL, "key files {} and {} hold the same key, which would make every client an admin",
                     client_key_file.string(), admin_key_file.string());
  }
  return options;
}

Result<> GenerateKeys(const Config& config) {
  for (const fs::path& path : {config.client_key_file, config.admin_key_file}) {
    std::error_code error;
    if (fs::exists(path, error)) continue;
    Result<> result = WriteFileAtomically(path, GenerateHexadecimal(sizeof(SecretKey)) + "\n", 0600,
                                          RenameMode::kNoReplace);
    if (!result && result.error().code != EEXIST) return result;
  }
  return {};
}

std::string GenerateClusterId() { return GenerateHexadecimal(kClusterIdRandomBytes); }

}  // namespace mendfs
