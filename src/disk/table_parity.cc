#include "disk/table_parity.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "disk/file.h"
#include "storage/block_parity.h"
#include "storage/bytes.h"

namespace mendfs {
namespace {

// RocksDB ignores this name.
std::filesystem::path GetParityPath(const std::filesystem::path& table_path) {
  return table_path.parent_path() / ("table-parity-" + table_path.stem().native());
}

// RocksDB can reuse a file number after a crash.
Result<uint64_t> ComputeSeed(const File& table) {
  return table.GetIdentity().map([](FileIdentity identity) { return ComputeChecksum(AsBytes(identity), 0); });
}

Result<> RestoreTableFile(const std::filesystem::path& path, uint64_t& restored_count) {
  ASSIGN_OR_RETURN(const std::string parity, ReadAroundDamage(GetParityPath(path), /*skips_damage=*/true));
  ASSIGN_OR_RETURN(const std::string bytes, ReadAroundDamage(path, /*skips_damage=*/true));
  ASSIGN_OR_RETURN(const File table, File::Open(path, O_RDWR));
  ASSIGN_OR_RETURN(const uint64_t seed, ComputeSeed(table));
  for (const ParityGroup& group : DecodeParityGroups(parity, seed)) {
    std::string content = bytes.substr(std::min(group.offset, bytes.size()), group.size);
    content.resize(group.size);
    const std::optional<RestoredBlock> block = group.RestoreBlock(content);
    if (!block) continue;
    RETURN_IF_ERROR(table.Write(block->offset, block->bytes));
    RETURN_IF_ERROR(table.SyncData());
    // A sector that stays unreadable needs a salvage.
    RETURN_IF_ERROR(table.Read(group.offset, content));
    spdlog::warn("restored the block at offset {} of {} from its parity", block->offset, path.native());
    ++restored_count;
  }
  return {};
}

}  // namespace

bool IsTablePath(const std::filesystem::path& path) { return path.extension() == ".sst"; }

Result<> WriteTableParity(const std::filesystem::path& table_path) {
  ASSIGN_OR_RETURN(const File table, File::Open(table_path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t seed, ComputeSeed(table));
  ASSIGN_OR_RETURN(const uint64_t table_size, table.GetSize());
  std::string buffer(std::min(table_size, kParityGroupBytes), '\0');
  std::string parity;
  for (uint64_t offset = 0; offset < table_size; offset += buffer.size()) {
    ASSIGN_OR_RETURN(const size_t size, table.Read(offset, buffer));
    parity += EncodeParityGroup(ParityGroup::Compute(0, offset, {buffer.data(), size}), seed);
  }
  ASSIGN_OR_RETURN(const File file, File::Open(GetParityPath(table_path), O_WRONLY | O_CREAT | O_TRUNC));
  return file.Write(0, parity);
}

Result<> DeleteTableParity(const std::filesystem::path& table_path) {
  return DeleteTree(GetParityPath(table_path));
}

uint64_t RestoreTableBlocks(const std::filesystem::path& index_directory) {
  uint64_t restored_count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(index_directory, error); entry != end(entry);
       entry.increment(error)) {
    if (!IsTablePath(entry->path())) continue;
    const Result<> result = RestoreTableFile(entry->path(), restored_count);
    if (!result && !HasErrorCode(result, ENOENT))
      spdlog::warn("cannot check a table file against its parity: {}", FormatError(result.error()));
  }
  return restored_count;
}

}  // namespace mendfs
