#include "server/storage/repair_reader.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "server/storage/blob_reader.h"
#include "server/storage/segment_reader.h"
#include "server/storage/store_core.h"

namespace mendfs {

namespace {

// Bound the memory of a window, and the work of the scheduler's thread on it.
constexpr uint64_t kMaxWindowBytes = uint64_t{8} << 20U;
constexpr size_t kMaxWindowBlobCount = 8192;
constexpr unsigned kOffsetBits = 32;

// Takes a failed lookup for an absent blob.
BlobLayout LookUpBlob(Index& index, std::string_view key) {
  return BlobLayout(index.Get(static_cast<char>(kBlobTable), key).value_or(std::nullopt).value_or(""));
}

// Returns the start of the batch that contains the block at `offset`, or of an earlier one.
Task<uint64_t> FindBatchStart(BulkIo& bulk_io, std::shared_ptr<SegmentReader> reader, uint64_t offset) {
  constexpr uint64_t kGrowthFactor = 8;
  for (uint64_t end = offset + kBlockBytes, size = kMaxReadGapBytes; end > 0; size *= kGrowthFactor) {
    size = std::min({size, end, BulkIo::kTransferBytes});
    auto find = [reader, end, size] { return reader->FindLastBatch(end - size, end).value_or(std::nullopt); };
    if (const auto start = co_await bulk_io.RunTransfer(WorkQueue::kRepair, size, std::move(find)))
      co_return *start;
    end -= size;
  }
  co_return 0;
}

// Adjacent fragments of a blob.
struct WindowBlob {
  StoredFragment first;
  uint32_t end = 0;  // In the blob.
  uint64_t footprint = 0;
  bool is_live_in_index = true;  // Also if it has not been looked up.
  std::vector<BlobBytes> parts;  // Empty if one is damaged, or not written yet. The job joins them.
};

struct RawWindow {
  void AddFragment(StoredFragment fragment, Result<BlobBytes> bytes) {
    const auto [entry, is_new_key] = latest_indexes.try_emplace(fragment.key);
    const uint64_t footprint = GetFootprint(fragment.key, fragment);
    const uint32_t end = fragment.GetBlobEnd();
    const bool starts_blob = is_new_key || blobs[entry->second].end != fragment.blob_offset;
    if (starts_blob) {
      entry->second = blobs.size();
      blobs.push_back({std::move(fragment)});
    }
    WindowBlob& blob = blobs[entry->second];
    blob.end = end;
    blob.footprint += footprint;
    if (bytes && (starts_blob || !blob.parts.empty())) {
      blob.parts.push_back(std::move(*bytes));
    } else {
      blob.parts.clear();
    }
  }

  std::vector<WindowBlob> blobs;
  absl::flat_hash_map<std::string, size_t> latest_indexes;  // In `blobs`, by key.
  uint64_t read_bytes = 0;
  uint64_t next_offset = 0;
};

Result<> ReadBatch(SegmentReader& reader, uint64_t offset, const BatchHeader& header, RawWindow& window) {
  if (header.blob_bytes == 0) return {};
  ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadRecords(offset, header));
  ASSIGN_OR_RETURN(const std::vector<LogRecord> records, ParseRecords(bytes));
  std::vector<StoredFragment> fragments;
  CollectFragments(records, fragments);
  for (StoredFragment& fragment : fragments) {
    if (fragment.location.segment != reader.GetNumber()) continue;
    Result<BlobBytes> fragment_bytes = reader.ReadFragment(fragment);
    window.AddFragment(std::move(fragment), std::move(fragment_bytes));
  }
  return {};
}

// Ends with a whole batch, so that the next window continues without a seek. Skips damaged batches.
RawWindow ReadBatches(SegmentReader& reader, uint64_t begin, uint64_t end) {
  RawWindow window{.next_offset = end};
  if (!reader.MoveWindow(begin, end)) return window;
  uint64_t offset = begin;
  while (offset < end && window.blobs.size() < kMaxWindowBlobCount) {
    const Result<BatchHeader> header = reader.ReadHeader(offset);
    if (header) std::ignore = ReadBatch(reader, offset, *header, window);
    offset += header ? header->GetBatchSize() : kBlockBytes;
  }
  for (WindowBlob& blob : window.blobs) {
    if (blob.parts.size() > 1) blob.parts = {BlobBytes::Join(blob.parts)};
  }
  window.latest_indexes.clear();
  window.read_bytes = offset - begin;
  window.next_offset = offset;
  return window;
}

// Each lookup may be a seek, and the receiver skips or frees garbage anyway. So the blobs are looked up only
// if they take a clearly larger share of the window than the live ones take of the segment.
void MarkGarbage(Index& index, const SegmentUsage& usage, RawWindow& window) {
  constexpr double kMinLiveRatio = 0.75;
  double blob_bytes = 0;
  for (const WindowBlob& blob : window.blobs) blob_bytes += blob.footprint;
  if (static_cast<double>(usage.live_bytes) * window.read_bytes >= kMinLiveRatio * blob_bytes * usage.size)
    return;
  for (WindowBlob& blob : window.blobs)
    blob.is_live_in_index = LookUpBlob(index, blob.first.key).Contains(blob.first);
}

}  // namespace

Task<std::vector<std::optional<BlobBytes>>> RepairReader::ReadBlobs(std::vector<std::string> keys,
                                                                    std::vector<uint32_t> lengths) {
  std::vector<std::optional<BlobBytes>> output(keys.size());
  if (keys.empty()) co_return output;
  // The job looks up the layouts that no overlay has. An outdated one fails the checksum or the read.
  std::vector<BlobLayout> layouts(keys.size());
  std::vector<std::pair<size_t, std::string>> lookups;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (core_.state.tables[kBlobTable].Find(keys[index]) != nullptr) {
      layouts[index] = core_.FindBlob(keys[index]);
    } else {
      lookups.emplace_back(index, keys[index]);
    }
  }
  auto look_up = [&index = core_.index, layouts = std::move(layouts),
                  lookups = std::move(lookups)]() mutable {
    for (const auto& [layout_index, key] : lookups) layouts[layout_index] = LookUpBlob(index, key);
    return std::move(layouts);
  };
  layouts = co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(look_up));
  std::vector<StoredFragment> fragments;
  std::vector<size_t> fragment_counts(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    const auto needed = layouts[index].ListFragments(0, lengths[index]);
    if (needed.empty() || needed.back().GetBlobEnd() > lengths[index] || layouts[index].HasGap()) continue;
    fragment_counts[index] = needed.size();
    for (const Fragment& fragment : needed) fragments.push_back({fragment, keys[index]});
  }
  std::vector<Result<BlobBytes>> results = co_await core_.fragments.ReadFragments(std::move(fragments));
  auto result = results.begin();
  for (size_t index = 0; index < keys.size(); ++index) {
    std::vector<BlobBytes> parts;
    for (const auto end = result + fragment_counts[index]; result != end; ++result) {
      if (*result) parts.push_back(std::move(**result));
    }
    if (parts.empty() || parts.size() != fragment_counts[index]) {
      // ReadBlob handles a blob that is moved or damaged, and a part of a fragment.
      if (Result<BlobBytes> bytes = co_await store_.ReadBlob(keys[index], 0, lengths[index]))
        output[index] = std::move(*bytes);
    } else {
      output[index] = co_await JoinBlobParts(core_, std::move(parts));
    }
  }
  co_return output;
}

Task<BlobWindow> RepairReader::ReadWindowAt(BatchAddress address, uint64_t byte_count) {
  return ReadWindow(address, /*is_batch_start=*/true, byte_count);
}

Task<BlobWindow> RepairReader::ReadWindowAround(std::string key, uint32_t blob_offset, uint64_t byte_count) {
  std::vector<std::string> keys{key};
  const RowPins pins = co_await store_.PinRows(Table::kBlobs, std::move(keys));
  const auto fragments = core_.FindBlob(key).ListFragments(blob_offset, uint64_t{blob_offset} + 1);
  if (fragments.empty() || fragments.front().IsGap() ||
      core_.log.FindUnwrittenFragment(fragments.front().location) != nullptr)
    co_return {};
  const FragmentLocation location = fragments.front().location;
  co_return co_await ReadWindow((location.segment << kOffsetBits) + location.offset, /*is_batch_start=*/false,
                                byte_count);
}

Task<BlobWindow> RepairReader::ReadWindow(BatchAddress address, bool is_batch_start, uint64_t byte_count) {
  core_.window_read_time = core_.scheduler.GetTime();
  const uint64_t max_bytes =
      std::clamp(core_.budget.GetWindowBytes(), BulkIo::kTransferBytes, kMaxWindowBytes);
  byte_count = RoundUpToBlock(std::clamp<uint64_t>(byte_count, 1, max_bytes));
  const SegmentNumber number = address >> kOffsetBits;
  const uint64_t offset = RoundDownToBlock(static_cast<uint32_t>(address));
  const auto& segments = core_.state.segments.GetSegments();
  const auto segment = segments.find(number);
  if (segment == segments.end() || offset >= segment->second.size)
    co_return {.next_address = FindNextAddress(number, offset)};
  const SegmentUsage usage = segment->second;
  const uint64_t end = std::min(offset + byte_count, usage.size);
  auto reader = std::make_shared<SegmentReader>(core_.volume, core_.superblock, number,
                                                std::exchange(window_buffer_, {}));
  uint64_t begin = offset;
  if (!is_batch_start) begin = co_await FindBatchStart(core_.bulk_io, reader, offset);
  co_await core_.bulk_io.LoadBatches(WorkQueue::kRepair, reader, begin, end);
  auto read = [&index = core_.index, reader, begin, end, usage] {
    RawWindow window = ReadBatches(*reader, begin, end);
    MarkGarbage(index, usage, window);
    return window;
  };
  const IndexGeneration generation = core_.tables.GetIndexGeneration();
  RawWindow raw = co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(read));
  window_buffer_ = reader->TakeBuffer();
  BlobWindow window{.read_bytes = raw.read_bytes, .next_address = FindNextAddress(number, raw.next_offset)};
  for (WindowBlob& blob : raw.blobs) {
    const std::string& key = blob.first.key;
    // After a checkpoint during the job, a garbage blob is the smaller error: the receiver frees it.
    const bool is_live = core_.state.tables[kBlobTable].Find(key) != nullptr
                             ? core_.FindBlob(key).Contains(blob.first)
                             : blob.is_live_in_index || generation != core_.tables.GetIndexGeneration();
    if (!is_live) continue;
    if (blob.parts.empty()) {
      CountBranch("stream meets an unreadable blob");
      // ReadBlob handles a blob that is unwritten, moved or damaged.
      const uint32_t blob_offset = blob.first.blob_offset;
      blob.parts.push_back(
          (co_await store_.ReadBlob(key, blob_offset, blob.end - blob_offset)).value_or(BlobBytes()));
      if (blob.parts.front().GetSize() == 0) continue;
    }
    window.keys.push_back(std::move(blob.first.key));
    window.blobs.push_back(std::move(blob.parts.front()));
  }
  co_return window;
}

// Log segments and cold segments are two separate sequences.
std::optional<BatchAddress> RepairReader::FindNextAddress(SegmentNumber number, uint64_t offset) const {
  const auto& segments = core_.state.segments.GetSegments();
  for (auto segment = segments.lower_bound(number); segment != segments.end(); ++segment) {
    const uint64_t begin = segment->first == number ? offset : 0;
    if (IsLogSegment(segment->first) == IsLogSegment(number) && segment->second.live_bytes != 0 &&
        begin < segment->second.size)
      return (segment->first << kOffsetBits) + begin;
  }
  return std::nullopt;
}

}  // namespace mendfs
