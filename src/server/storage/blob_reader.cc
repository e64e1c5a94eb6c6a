#include "server/storage/blob_reader.h"

#include <algorithm>

#include "base/task_group.h"

namespace mendfs {
namespace {

// The fragments of concurrent writers are far apart, so each is a read of its own.
constexpr size_t kMaxPartsPerJob = 16;
// Joining this much takes about as long as the wake-ups of a job.
constexpr size_t kMaxInlineJoinBytes = size_t{128} << 10U;

}  // namespace

Task<BlobBytes> JoinBlobParts(StoreCore& core, std::vector<BlobBytes> parts) {
  if (parts.size() == 1 || parts.back().GetEnd() - parts.front().GetOffset() <= kMaxInlineJoinBytes)
    co_return BlobBytes::Join(parts);
  auto join = [parts = std::move(parts)] { return BlobBytes::Join(parts); };
  co_return co_await core.tables.RunRead(WorkQueue::kForeground, std::move(join));
}

Task<Result<BlobBytes>> BlobReader::ReadBlob(std::string key, uint32_t offset, uint32_t length) {
  RowPins pins;
  // Repeats only if a fragment was moved or written again during the read.
  for (bool is_moved = true; std::exchange(is_moved, false);) {
    if (!core_.tables.TryLoadRow(kBlobTable, key)) {
      std::vector<RowKey> rows{{Table::kBlobs, key}};
      pins = co_await core_.tables.PinRows(std::move(rows));
    }
    const BlobLayout layout = core_.FindBlob(key);
    if (layout.GetSize() == 0) break;
    if (offset >= layout.GetSize() || length == 0) co_return BlobBytes();
    Parts parts = ListParts(layout, offset, length);
    if (std::ranges::any_of(parts, &Fragment::IsGap, &Part::fragment)) break;
    if (std::ranges::any_of(parts, [](const Part& part) { return part.bytes->GetSize() == 0; }))
      co_await (parts.size() <= kMaxPartsPerJob ? ReadInOneJob(key, parts) : ReadInParallelJobs(key, parts));
    for (Part& part : parts) {
      if (!part.bytes && IsDamage(part.bytes.error())) {
        StoredFragment damaged{part.fragment, key};
        part.bytes = co_await damage_handler_.RestoreOrDiscardFragment(std::move(damaged));
        if (part.bytes) part.bytes = part.bytes->Slice(part.offset, part.length);
        is_moved = HasErrorCode(part.bytes, EAGAIN);
        if (is_moved) break;
      }
      if (!part.bytes) co_return std::move(part.bytes);
    }
    if (is_moved) continue;
    if (parts.size() == 1) co_return std::move(parts.front().bytes);
    std::vector<BlobBytes> ranges;
    for (Part& part : parts) ranges.push_back(std::move(*part.bytes));
    co_return co_await JoinBlobParts(core_, std::move(ranges));
  }
  co_return MakeError(ENOENT);
}

BlobReader::Parts BlobReader::ListParts(const BlobLayout& layout, uint32_t offset, uint32_t length) {
  const uint64_t end = uint64_t{offset} + length;
  Parts parts;
  for (const Fragment& fragment : layout.ListFragments(offset, end)) {
    Part& part =
        parts.emplace_back(Part{.fragment = fragment, .offset = std::max(offset, fragment.blob_offset)});
    part.length = std::min<uint64_t>(end, fragment.GetBlobEnd()) - part.offset;
    if (const BlobBytes* bytes = core_.log.FindUnwrittenFragment(fragment.location)) {
      part.bytes = bytes->Slice(part.offset, part.length);
    } else {
      part.bypasses_cache = part.length == fragment.location.size && RecordWholeRead(fragment.location);
    }
  }
  return parts;
}

// Returns true if the fragment has not been read recently. Only a repeated read should fill the page cache.
bool BlobReader::RecordWholeRead(const FragmentLocation& location) {
  const uint64_t hash = ComputeChecksum(AsBytes(location), 0);
  return std::exchange(recent_read_hashes_[hash % recent_read_hashes_.size()], hash) != hash;
}

Task<> BlobReader::ReadInOneJob(const std::string& key, std::span<Part> parts) {
  auto read = [&volume = core_.volume, fragment = StoredFragment{{}, key},
               parts = Parts(parts.begin(), parts.end())]() mutable {
    for (Part& part : parts) {
      if (part.bytes->GetSize() != 0) continue;
      static_cast<Fragment&>(fragment) = part.fragment;
      part.bytes = part.bypasses_cache ? ReadFragmentOnce(volume, fragment)
                                       : ReadFragmentRange(volume, fragment, part.offset, part.length);
    }
    return std::move(parts);
  };
  std::ranges::move(co_await core_.tables.RunRead(WorkQueue::kForeground, std::move(read)), parts.begin());
}

Task<> BlobReader::ReadInParallelJobs(const std::string& key, std::span<Part> parts) {
  TaskGroup jobs(core_.scheduler);
  for (size_t begin = 0; begin < parts.size(); begin += kMaxPartsPerJob)
    jobs.Spawn(ReadInOneJob(key, parts.subspan(begin, std::min(kMaxPartsPerJob, parts.size() - begin))));
  co_await jobs.WaitForAll();
}

}  // namespace mendfs
