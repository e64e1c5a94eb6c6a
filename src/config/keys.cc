// Key files: 64 hexadecimal digits, which only root or the user of this process can change.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/rand.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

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

// Whoever can write a key file chooses the key.
Result<> CheckKeyAccess(const fs::path& path, const struct stat& status) {
  if (status.st_uid != 0 && status.st_uid != geteuid()) {
    return MakeError(EACCES, "key file {} belongs to user {}; its owner must be root or this user ({})",
                     path.string(), status.st_uid, geteuid());
  }
  if ((status.st_mode & S_IRWXO) != 0)
    return MakeError(EACCES, "key file {} is accessible to all users; set its mode to 0600", path.string());
  if ((status.st_mode & S_IWGRP) != 0)
    return MakeError(EACCES, "key file {} is writable by its group; set its mode to 0640", path.string());
  return {};
}

Result<SecretKey> ReadKey(const fs::path& path, std::string_view missing_file_advice) {
  struct stat status{};
  Result<std::string> content = ReadSmallFile(path, kMaxKeyFileBytes, &status);
  if (HasErrorCode(content, ENOENT)) {
    return MakeError(ENOENT, "key file {} is missing; {}", path.string(), missing_file_advice);
  }
  if (!content) return tl::unexpected(content.error());
  RETURN_IF_ERROR(CheckKeyAccess(path, status));
  absl::StripAsciiWhitespace(&*content);
  SecretKey key{};
  if (content->size() != 2 * key.size() || !std::ranges::all_of(*content, absl::ascii_isxdigit)) {
    return MakeError(EINVAL, "key file {} must hold {} hexadecimal digits", path.string(), 2 * key.size());
  }
  std::ranges::copy(absl::HexStringToBytes(*content), key.begin());
  return key;
}

tl::unexpected<Error> MakeSharedKeyError(const fs::path& client_path, const fs::path& admin_path) {
  return MakeError(EINVAL, "key files {} and {} hold the same key, which would make every client an admin",
                   client_path.string(), admin_path.string());
}

}  // namespace

Result<NetworkOptions> Config::MakeNetworkOptions(Role role) const {
  NetworkOptions options{.cluster_id = cluster_map.cluster_id, .requires_encryption = encryption};
  const char* override_path = secure_getenv("MENDFS_CLIENT_KEY_FILE");
  const fs::path client_key_path = override_path != nullptr ? override_path : client_key_file;
  ASSIGN_OR_RETURN(options.client_key, ReadKey(client_key_path, "copy it from a machine of the cluster"));
  if (role == Role::kClient) return options;
  ASSIGN_OR_RETURN(options.admin_key,
                   ReadKey(admin_key_file, "servers and administrative commands need the admin key"));
  if (options.admin_key == options.client_key) return MakeSharedKeyError(client_key_path, admin_key_file);
  return options;
}

Result<NetworkOptions> Config::MakeServerNetworkOptions() const {
  constexpr std::string_view kAdvice = "copy it to this server, or remove its line from the configuration";
  ASSIGN_OR_RETURN(NetworkOptions options, MakeNetworkOptions(Role::kAdmin));
  if (!second_client_key_file.empty()) {
    ASSIGN_OR_RETURN(options.second_client_key, ReadKey(second_client_key_file, kAdvice));
    if (options.second_client_key == options.admin_key)
      return MakeSharedKeyError(second_client_key_file, admin_key_file);
  }
  if (second_admin_key_file.empty()) return options;
  ASSIGN_OR_RETURN(options.second_admin_key, ReadKey(second_admin_key_file, kAdvice));
  if (options.second_admin_key == options.client_key)
    return MakeSharedKeyError(client_key_file, second_admin_key_file);
  if (options.second_admin_key == options.second_client_key)
    return MakeSharedKeyError(second_client_key_file, second_admin_key_file);
  return options;
}

Result<> GenerateKeys(const Config& config) {
  for (const fs::path& path : {config.client_key_file, config.admin_key_file}) {
    if (std::error_code error; !fs::exists(path, error)) {
      const Result<> written = WriteFileAtomically(path, GenerateHexadecimal(sizeof(SecretKey)) + "\n", 0600,
                                                   RenameMode::kNoReplace);
      if (!HasErrorCode(written, EEXIST)) RETURN_IF_ERROR(written);
    }
    RETURN_IF_ERROR(ReadKey(path, "it is a dangling symbolic link"));
  }
  return {};
}

std::string GenerateClusterId() { return GenerateHexadecimal(kClusterIdRandomBytes); }

}  // namespace mendfs
