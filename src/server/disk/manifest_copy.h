// A second file with the synced bytes of RocksDB's MANIFEST. See journal/bugs/damaged-manifest-stops-set.md.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "server/disk/file.h"

namespace mendfs {

bool IsManifestPath(const std::filesystem::path& path);

// Never syncs, and ignores errors, because the reader verifies each record.
class ManifestCopy {
 public:
  // REQUIRES: the copy does not exist.
  explicit ManifestCopy(const std::filesystem::path& manifest_path);

  void Append(std::string_view bytes);

 private:
  Result<File> file_;
  uint64_t size_ = 0;
};

// Returns the ascending names of the MANIFEST files that have content, or a copy with content. An open on a
// full disk leaves an empty one.
std::vector<std::string> ListManifests(const std::filesystem::path& directory);
Result<> DeleteManifestCopy(const std::filesystem::path& manifest_path);
// Returns the result of RepairManifest. Fails for an unreadable block unless the copy has its records.
// With `may_truncate`, the copy also replaces a missing file.
Result<std::string> ReadManifest(const std::filesystem::path& path, bool may_truncate);

}  // namespace mendfs
