#include "server/disk/manifest_copy.h"

#include <fcntl.h>

#include <set>

#include "server/disk/rocksdb_manifest.h"

namespace mendfs {
namespace {

constexpr std::string_view kManifestPrefix = "MANIFEST-";
// RocksDB ignores this name.
constexpr std::string_view kCopyPrefix = "manifest-copy-";

std::filesystem::path GetCopyPath(std::filesystem::path path) {
  return path.replace_filename(std::string(kCopyPrefix) +
                               path.filename().native().substr(kManifestPrefix.size()));
}

// An unreadable block reads as zeros, and sets `block_result`.
Result<std::string> ReadBlocks(const std::filesystem::path& path, Result<>& block_result) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  std::string bytes(size, '\0');
  for (uint64_t offset = 0; offset < size; offset += kBlockBytes) {
    const Result<size_t> count =
        file.ReadBlock(offset, {&bytes[offset], std::min<uint64_t>(kBlockBytes, size - offset)});
    if (!count) block_result = tl::unexpected(count.error());
  }
  return bytes;
}

}  // namespace

bool IsManifestPath(const std::filesystem::path& path) {
  return path.filename().native().starts_with(kManifestPrefix);
}

ManifestCopy::ManifestCopy(const std::filesystem::path& manifest_path)
    : file_(File::Open(GetCopyPath(manifest_path), O_WRONLY | O_CREAT | O_EXCL)) {}

void ManifestCopy::Append(std::string_view bytes) {
  if (file_) std::ignore = file_->Write(size_, bytes);
  size_ += bytes.size();
}

std::vector<std::string> ListManifests(const std::filesystem::path& directory) {
  std::set<std::pair<size_t, std::string>> numbers;  // With their number of digits.
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::error_code size_error;
    for (const std::string_view prefix : {kManifestPrefix, kCopyPrefix}) {
      if (name.starts_with(prefix) && entry->file_size(size_error) != 0)
        numbers.emplace(name.size() - prefix.size(), name.substr(prefix.size()));
    }
  }
  std::vector<std::string> names;
  if (error) return names;
  for (const auto& [digit_count, number] : numbers) names.push_back(std::string(kManifestPrefix) + number);
  return names;
}

Result<> DeleteManifestCopy(const std::filesystem::path& manifest_path) {
  return DeleteTree(GetCopyPath(manifest_path));
}

Result<std::string> ReadManifest(const std::filesystem::path& path, bool may_truncate) {
  Result<> copy_result;
  const std::string copy = ReadBlocks(GetCopyPath(path), copy_result).value_or("");
  Result<> block_result;
  Result<std::string> manifest = ReadBlocks(path, block_result);
  if (HasErrorCode(manifest, ENOENT) && may_truncate && !copy.empty()) manifest = std::string();
  RETURN_IF_ERROR(manifest);
  if (!RepairManifest(*manifest, copy, may_truncate)) RETURN_IF_ERROR(block_result);
  return manifest;
}

}  // namespace mendfs
