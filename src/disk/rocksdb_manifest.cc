#include "disk/rocksdb_manifest.h"

#include <fcntl.h>

#include "disk/file.h"
#include "storage/log_format.h"

namespace mendfs {
namespace {

// A record is a checksum (4), a length (2), a type (1) and the payload, and lies within one block.
constexpr size_t kRecordHeaderBytes = 7;
constexpr size_t kLengthOffset = 4;
constexpr size_t kManifestBlockBytes = size_t{32} << 10U;

// Returns the size of `manifest` if no sector is unwritten.
size_t FindUnwrittenBytes(std::string_view manifest) {
  const auto is_unwritten = [&](size_t offset) {
    return IsAllZeros(manifest.substr(offset, kSectorBytes - offset % kSectorBytes));
  };
  size_t end = 0;
  while (end < manifest.size() && !is_unwritten(end)) end += kSectorBytes;
  end = std::min(end, manifest.size());
  // The first sector of an append keeps the records before it.
  for (size_t offset = 0; offset + kRecordHeaderBytes <= end;) {
    if (is_unwritten(offset)) return offset;
    offset += kRecordHeaderBytes + FromBytes<uint16_t>(manifest.substr(offset + kLengthOffset));
    const size_t padding_bytes = kManifestBlockBytes - offset % kManifestBlockBytes;
    if (padding_bytes < kRecordHeaderBytes) offset += padding_bytes;
  }
  return end;
}

Result<std::string> ReadWholeFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size, file.GetSize());
  std::string bytes(size, '\0');
  RETURN_IF_ERROR(file.Read(0, bytes));
  return bytes;
}

}  // namespace

Result<bool> TruncateTornManifest(const std::filesystem::path& directory) {
  const std::string current = ReadWholeFile(directory / "CURRENT").value_or("");
  const std::string name = current.substr(0, current.find('\n'));
  if (!name.starts_with("MANIFEST-") || name.find('/') != std::string::npos) return false;
  const std::string manifest = ReadWholeFile(directory / name).value_or("");
  const size_t size = FindUnwrittenBytes(manifest);
  if (size == manifest.size()) return false;
  std::error_code error;
  std::filesystem::resize_file(directory / name, size, error);
  RETURN_IF_ERROR(MakeFileResult("truncate", directory / name, error));
  return true;
}

}  // namespace mendfs
