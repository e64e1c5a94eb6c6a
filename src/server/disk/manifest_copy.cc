#include "server/disk/manifest_copy.h"

#include <fcntl.h>

#include "server/disk/rocksdb_manifest.h"

namespace mendfs {
namespace {

constexpr std::string_view kManifestPrefix = "MANIFEST-";

// RocksDB ignores this name.
std::filesystem::path GetCopyPath(std::filesystem::path path) {
  return path.replace_filename("manifest-copy-" + path.filename().native().substr(kManifestPrefix.size()));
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

Result<> DeleteManifestCopy(const std::filesystem::path& manifest_path) {
  return DeleteTree(GetCopyPath(manifest_path));
}

Result<std::string> ReadManifest(const std::filesystem::path& path, bool may_truncate) {
  Result<> copy_result;
  const std::string copy = ReadBlocks(GetCopyPath(path), copy_result).value_or("");
  Result<> block_result;
  ASSIGN_OR_RETURN(std::string manifest, ReadBlocks(path, block_result));
  if (!RepairManifest(manifest, copy, may_truncate)) RETURN_IF_ERROR(block_result);
  return manifest;
}

}  // namespace mendfs
