#include "config/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>

namespace mendfs {
namespace {

Result<> WriteAll(int descriptor, std::string_view bytes, std::string_view description) {
  while (!bytes.empty()) {
    const ssize_t byte_count = write(descriptor, bytes.data(), bytes.size());
    if (byte_count < 0) return MakeError(errno, "cannot write {}", description);
    bytes.remove_prefix(byte_count);
  }
  return {};
}

}  // namespace

Result<std::string> ReadSmallFile(const std::filesystem::path& path, size_t max_bytes, struct stat* status) {
  const auto make_error = [&] { return MakeError(errno, "cannot read {}", path.native()); };
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file || (status != nullptr && fstat(fileno(file.get()), status) != 0)) return make_error();
  std::string content;
  std::array<char, 4096> chunk{};
  while (std::feof(file.get()) == 0) {
    content.append(chunk.data(), std::fread(chunk.data(), 1, chunk.size(), file.get()));
    if (std::ferror(file.get()) != 0) return make_error();
    if (content.size() > max_bytes) return MakeError(EFBIG, "{} exceeds {} bytes", path.string(), max_bytes);
  }
  return content;
}

Result<> WriteFileAtomically(const std::filesystem::path& path, std::string_view content, mode_t permissions,
                             RenameMode mode) {
  const auto make_error = [&] { return MakeError(errno, "cannot write {}", path.native()); };
  const int directory = open(std::filesystem::absolute(path).parent_path().c_str(), O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return make_error();
  const absl::Cleanup close_directory = [&] { close(directory); };

  std::string temporary_path = path.string() + ".XXXXXX";
  const int file = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (file < 0) return make_error();
  const absl::Cleanup remove_temporary_file = [&] {
    close(file);
    unlink(temporary_path.c_str());
  };
  RETURN_IF_ERROR(WriteAll(file, content, path.native()));
  const auto install = mode == RenameMode::kReplace ? std::rename : link;
  if (fchmod(file, permissions) != 0 || fsync(file) != 0 ||
      install(temporary_path.c_str(), path.c_str()) != 0 || fsync(directory) != 0) {
    return make_error();
  }
  return {};
}

}  // namespace mendfs
