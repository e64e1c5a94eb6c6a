// A second file with the synced bytes of RocksDB's MANIFEST. See journal/bug-damaged-manifest-stops-set.md.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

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

Result<> DeleteManifestCopy(const std::filesystem::path& manifest_path);
// Returns the result of RepairManifest. Fails for an unreadable block unless the copy has its records.
Result<std::string> ReadManifest(const std::filesystem::path& path, bool may_truncate);

}  // namespace mendfs
