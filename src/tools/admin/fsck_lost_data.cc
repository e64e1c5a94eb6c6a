#include "tools/admin/fsck_lost_data.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>
#include <map>

#include "client/data/pages.h"
#include "protocol/projects.h"
#include "rpc/call.h"
#include "tools/admin/repair_keys.h"

namespace mendfs {
namespace {

// A directory that has no name, or is inside itself, starts the path with its inode number.
std::string FormatEntryPath(Key key, const absl::flat_hash_map<FileId, Key>& directory_keys) {
  std::string path;
  for (absl::flat_hash_set<FileId> visited_ids;;) {
    path.insert(0, fmt::format("/{}", GetName(key)));
    const FileId directory_id = GetFileId(key);
    if (directory_id == kRootId) return path;
    const auto parent = directory_keys.find(directory_id);
    if (parent == directory_keys.end() || !visited_ids.insert(directory_id).second)
      return fmt::format("<directory {}>{}", directory_id, path);
    key = parent->second;
  }
}

// Sorted by offset. They can overlap.
Task<std::vector<BlobRange>> ListRangesOfAllReplicas(Session& session, const Key& inode_key, BlobId blob_id) {
  std::vector<BlobRange> ranges;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    ListBlobRangesRequest request{inode_key, {blob_id}};
    if (const auto reply =
            co_await CallReplica(session.cluster.GetSetOfKey(inode_key), index, std::move(request)))
      std::ranges::copy(*reply, std::back_inserter(ranges));
  }
  std::ranges::sort(ranges, {}, &BlobRange::offset);
  co_return ranges;
}

}  // namespace

Task<std::vector<ByteRange>> ListLostRanges(Session& session, const Key& inode_key, const Inode& inode,
                                            std::function<uint32_t(const BlobId&)> get_blob_size) {
  std::vector<ByteRange> ranges;
  const auto add_range = [&](ByteRange range) {
    range.end = std::min(range.end, inode.size);
    if (range.begin >= range.end) return;
    if (ranges.empty() || ranges.back().end != range.begin) ranges.push_back(range);
    ranges.back().end = range.end;
  };
  const ExtentMap& map = inode.extent_map;
  for (size_t index = 0; index < map.GetPageCount(); ++index) {
    if (!map.pages.empty() && get_blob_size(map.pages[index].blob) == 0) {
      add_range(map.GetPageRange(index));
      continue;
    }
    // The caller reports a page that is unreadable for another reason.
    const Result<Extents> extents = co_await LoadExtents(session, inode_key, map, map.GetPageRange(index));
    for (const Extent& extent : extents.value_or(Extents())) {
      if (!extent.blob) continue;
      const auto get_file_offset = [&](uint32_t blob_offset) {
        return std::min(extent.range.begin + std::max(blob_offset, extent.blob_offset) - extent.blob_offset,
                        extent.range.end);
      };
      uint64_t lost_begin = get_file_offset(get_blob_size(*extent.blob));
      if (lost_begin == extent.range.end) continue;
      for (const BlobRange& stored : co_await ListRangesOfAllReplicas(session, inode_key, *extent.blob)) {
        add_range({lost_begin, get_file_offset(stored.offset)});
        lost_begin = std::max(lost_begin, get_file_offset(stored.offset + stored.length));
      }
      add_range({lost_begin, extent.range.end});
    }
  }
  co_return ranges;
}

Task<Result<>> FindPaths(Session& session, std::span<DamagedFile> files) {
  if (files.empty()) co_return {};
  // With each key, whether the file has had that name and is in the trash.
  std::map<FileId, std::vector<std::pair<Key, bool>>> file_keys;
  for (const DamagedFile& file : files) file_keys.try_emplace(file.file_id);
  absl::flat_hash_map<FileId, Key> directory_keys;
  const auto add_entry = [&](const ScanRow& row, const Value& value, bool is_newest) {
    const std::optional<Link>& link = value.GetEntry().link;
    if (!link || !is_newest) return;
    if (link->IsDirectory()) directory_keys[link->file_id] = row.key;
    const auto file = file_keys.find(link->file_id);
    if (file == file_keys.end()) return;
    const Result<Removal> removal = DecodeRemoval(link->removal);
    file->second.emplace_back(removal ? MakeEntryKey(removal->directory_id, removal->name) : row.key,
                              removal.has_value());
  };
  CO_RETURN_IF_ERROR(co_await ScanAllSets(session, [&](const ScanRowPair& pair) -> Task<Result<>> {
    VisitValues(pair, add_entry);
    co_return {};
  }));
  for (DamagedFile& file : files) {
    for (const auto& [key, is_removed] : file_keys[file.file_id])
      file.paths.push_back(FormatEntryPath(key, directory_keys) + (is_removed ? " (in the trash)" : ""));
    std::ranges::sort(file.paths);
  }
  co_return {};
}

}  // namespace mendfs
