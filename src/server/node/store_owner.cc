#include "server/node/store_owner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "server/replica/metadata_encoding.h"
#include "server/storage/offline_read.h"

namespace mendfs {
namespace {

std::string FormatOwner(std::string_view cluster_id, size_t server_index) {
  return fmt::format("server {} of cluster {}", server_index, cluster_id);
}

std::string FormatOwner(const NodeOptions& options) {
  return FormatOwner(options.cluster_map.cluster_id, options.server_index);
}

// Two lines of text: the owner, and its checksum.
std::string EncodeLabel(std::string_view owner) {
  return fmt::format("{}\n{:016x}\n", owner, ComputeChecksum(owner, 0));
}

// Returns nothing if neither the log nor the index has a readable row that names the owner.
Task<std::optional<std::string>> FindOwnerInClosedStore(Disk& disk) {
  const Result<std::unique_ptr<Volume>> volume = co_await disk.OpenVolume();
  if (!volume) co_return std::nullopt;
  const std::optional<std::string> row = co_await (*volume)->RunJob(WorkQueue::kLog, [&volume = **volume] {
    return FindRowInClosedStore(volume, Table::kMetadata, kMetadataKey);
  });
  const Result<ReplicaMetadata> metadata = DecodeMetadata(row.value_or(""));
  if (!metadata) co_return std::nullopt;
  co_return FormatOwner(metadata->cluster_id, metadata->server_index);
}

Result<> CheckOwner(std::string_view owner, const NodeOptions& options) {
  if (owner == FormatOwner(options)) return {};
  return MakeError(EINVAL, "the directory holds {}, not {}", owner, FormatOwner(options));
}

}  // namespace

Task<Result<>> CheckOwnerLabels(Disk& disk, const NodeOptions& options) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> labels, co_await disk.ReadOwnerLabels());
  for (const std::string& label : labels) {
    const std::string owner = label.substr(0, label.find('\n'));
    if (label == EncodeLabel(owner)) CO_RETURN_IF_ERROR(CheckOwner(owner, options));
  }
  co_return {};
}

Task<Result<>> CheckOwnerOfUnusableStore(Disk& disk, const NodeOptions& options) {
  const std::optional<std::string> owner = co_await FindOwnerInClosedStore(disk);
  co_return owner ? CheckOwner(*owner, options) : Result<>();
}

Task<bool> IsProvenOwner(Disk& disk, const NodeOptions& options) {
  const Result<std::vector<std::string>> labels = co_await disk.ReadOwnerLabels();
  if (labels && labels->front() == EncodeLabel(FormatOwner(options))) co_return true;
  co_return co_await FindOwnerInClosedStore(disk) == FormatOwner(options);
}

Task<> SaveOwnerLabel(Disk& disk, const NodeOptions& options) {
  if (const Result<> result = co_await disk.WriteOwnerLabel(EncodeLabel(FormatOwner(options))); !result)
    spdlog::warn("cannot write the owner label of the store: {}", FormatError(result.error()));
}

}  // namespace mendfs
