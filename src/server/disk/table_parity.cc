#include "server/disk/table_parity.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "server/disk/file.h"
#include "server/disk/file_replacement.h"
#include "server/storage/block_parity.h"
#include "server/storage/bytes.h"
#include "server/storage/damage.h"

namespace mendfs {
namespace {

// RocksDB ignores these names.
constexpr std::string_view kParityPrefix = "table-parity-";

std::filesystem::path GetParityPath(const std::filesystem::path& table_path) {
  return table_path.parent_path() / (std::string(kParityPrefix) + table_path.stem().native());
}

// RocksDB can reuse a file number after a crash.
Result<uint64_t> ComputeSeed(const File& table) {
  return table.GetIdentity().map([](FileIdentity identity) { return ComputeChecksum(AsBytes(identity), 0); });
}

struct RestoredTable {
  std::string bytes;  // The whole file, including `blocks`.
  std::vector<RestoredBlock> blocks;
};

Result<RestoredTable> RestoreTableInMemory(const std::filesystem::path& path) {
  // Also without a parity, because this drops the unreadable folios that a salvage would skip whole.
  RestoredTable table;
  ASSIGN_OR_RETURN(table.bytes, ReadAroundDamage(path, /*skips_damage=*/true));
  ASSIGN_OR_RETURN(const std::string parity, ReadAroundDamage(GetParityPath(path), /*skips_damage=*/true));
  ASSIGN_OR_RETURN(const uint64_t seed, File::Open(path, O_RDONLY).and_then(ComputeSeed));
  for (const ParityGroup& group : DecodeParityGroups(parity, seed)) {
    table.bytes.resize(std::max(table.bytes.size(), group.offset + group.size));
    std::optional<RestoredBlock> block =
        group.RestoreBlock(std::string_view(table.bytes).substr(group.offset, group.size));
    if (!block) continue;
    table.bytes.replace(block->offset, block->bytes.size(), block->bytes);
    table.blocks.push_back(std::move(*block));
  }
  return table;
}

Result<> WriteTableBlock(const File& table, const RestoredBlock& block) {
  ASSIGN_OR_RETURN(const uint64_t table_size, table.GetSize());
  Result<> written = table.Write(block.offset, block.bytes);
  if (!HasDeviceError(written) || block.offset + block.bytes.size() != table_size) return written;
  // The kernel reads a partial last block before it overwrites it, but not before an append. After a crash,
  // the parity restores the truncated block like an unreadable one.
  std::error_code error;
  std::filesystem::resize_file(table.GetPath(), block.offset, error);
  RETURN_IF_ERROR(MakeFileResult("truncate", table.GetPath(), error));
  return table.Write(block.offset, block.bytes);
}

Result<> WriteAndVerifyBlock(const File& table, RestoredBlock block) {
  RETURN_IF_ERROR(WriteTableBlock(table, block));
  RETURN_IF_ERROR(table.SyncData());
  RETURN_IF_ERROR(table.DropCachedPages());
  RETURN_IF_ERROR(table.ReadBlock(block.offset, block.bytes));
  return {};
}

Result<> RestoreTableFile(const std::filesystem::path& path, uint64_t& restored_count) {
  ASSIGN_OR_RETURN(const RestoredTable restored, RestoreTableInMemory(path));
  ASSIGN_OR_RETURN(const File table, File::Open(path, O_RDWR));
  for (const RestoredBlock& block : restored.blocks) {
    const Result<> written = WriteAndVerifyBlock(table, block);
    if (HasDeviceError(written)) {
      RETURN_IF_ERROR(ReplaceFile(path, restored.bytes));
      spdlog::warn("copied {} to a new file, because its block at offset {} stays unreadable", path.native(),
                   block.offset);
      ++restored_count;
      return WriteTableParity(path);
    }
    RETURN_IF_ERROR(written);
    spdlog::warn("restored the block at offset {} of {} from its parity", block.offset, path.native());
    ++restored_count;
  }
  return {};
}

}  // namespace

bool IsTablePath(const std::filesystem::path& path) { return path.extension() == ".sst"; }

bool IsOrphanedTableParity(const std::filesystem::path& path) {
  const std::string name = path.filename();
  std::error_code error;
  return name.starts_with(kParityPrefix) &&
         !exists(path.parent_path() / (name.substr(kParityPrefix.size()) + ".sst"), error) && !error;
}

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

std::optional<std::string> ReadRestoredTable(const std::filesystem::path& table_path) {
  Result<RestoredTable> table = RestoreTableInMemory(table_path);
  if (!table || table->blocks.empty()) return std::nullopt;
  return std::move(table->bytes);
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
