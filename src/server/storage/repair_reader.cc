#include "server/storage/repair_reader.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "server/storage/segment_reader.h"
#include "server/storage/store_core.h"

namespace mendfs {

// Blobs that are close enough for one read.
struct BlobSpan {
  uint64_t GetBegin() const { return blobs.front().location.offset; }
  uint64_t GetEnd() const {
    return blobs.back().location.offset + GetStoredBlobSize(blobs.back().location.size);
  }

  std::vector<StoredBlob> blobs;
  std::vector<size_t> key_indexes;
};

namespace {

// Reading over a gap of this size costs a solid-state disk about as much as another read.
constexpr uint64_t kMaxGapBytes = uint64_t{64} << 10U;
constexpr size_t kMaxReadsPerJob = 16;
// A job whose reads take this long has the disk to itself, so that a request queues behind at most one seek.
constexpr Duration kExclusiveReadLatency = 4ms;
constexpr int kAveragedJobCount = 4;
// Bound the memory of a window, and the work of the scheduler's thread on it.
constexpr uint64_t kMaxWindowBytes = uint64_t{8} << 20U;
constexpr size_t kMaxWindowBlobCount = 8192;
constexpr unsigned kOffsetBits = 32;

// Takes a failed lookup for an absent blob.
BlobLocation LookUpBlob(Index& index, std::string_view key) {
  const std::optional<std::string> row = index.Get(static_cast<char>(kBlobTable), key).value_or(std::nullopt);
  return row ? FromBytes<BlobLocation>(*row) : BlobLocation();
}

std::vector<BlobSpan> MergeIntoSpans(std::vector<StoredBlob> blobs) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (blobs[index].location.size != 0) indexes.push_back(index);
  }
  std::ranges::sort(indexes, {}, [&](size_t index) {
    return std::tuple(blobs[index].location.segment, blobs[index].location.offset, index);
  });
  std::vector<BlobSpan> spans;
  for (const size_t index : indexes) {
    const BlobLocation& location = blobs[index].location;
    if (spans.empty() || spans.back().blobs.back().location.segment != location.segment ||
        location.offset > spans.back().GetEnd() + kMaxGapBytes ||
        location.offset + location.size > spans.back().GetBegin() + BackgroundBudget::kBusyWindowBytes)
      spans.emplace_back();
    spans.back().blobs.push_back(std::move(blobs[index]));
    spans.back().key_indexes.push_back(index);
  }
  return spans;
}

// Appends empty bytes for each blob that it cannot read.
void ReadSpan(Volume& volume, const Superblock& superblock, const BlobSpan& span,
              std::vector<BlobBytes>& output) {
  const StoredBlob& first = span.blobs.front();
  if (span.blobs.size() == 1) {
    output.push_back(ReadBlobOnce(volume, first.key, first.location).value_or(BlobBytes()));
    return;
  }
  SegmentReader reader(volume, superblock, first.location.segment);
  std::ignore = reader.MoveWindow(span.GetBegin(), span.GetEnd());
  for (const StoredBlob& blob : span.blobs) output.push_back(reader.ReadBlob(blob).value_or(BlobBytes()));
}

// Returns the start of the batch that contains the block at `offset`, or of an earlier one.
Task<uint64_t> FindBatchStart(BulkIo& bulk_io, std::shared_ptr<SegmentReader> reader, uint64_t offset) {
  constexpr uint64_t kGrowthFactor = 8;
  for (uint64_t end = offset + kBlockBytes, size = kMaxGapBytes; end > 0; size *= kGrowthFactor) {
    size = std::min({size, end, BulkIo::kTransferBytes});
    auto find = [reader, end, size] { return reader->FindLastBatch(end - size, end).value_or(std::nullopt); };
    if (const auto start = co_await bulk_io.RunTransfer(WorkQueue::kRepair, size, std::move(find)))
      co_return *start;
    end -= size;
  }
  co_return 0;
}

struct WindowBlob {
  StoredBlob stored;
  bool is_live_in_index = true;  // Also if it has not been looked up.
  BlobBytes bytes;               // Empty if they are damaged, or not written yet.
};

struct RawWindow {
  std::vector<WindowBlob> blobs;
  uint64_t read_bytes = 0;
  uint64_t next_offset = 0;
};

Result<> ReadBatch(SegmentReader& reader, uint64_t offset, const BatchHeader& header,
                   std::vector<WindowBlob>& output) {
  if (header.blob_bytes == 0) return {};
  ASSIGN_OR_RETURN(const std::string_view bytes, reader.ReadRecords(offset, header));
  ASSIGN_OR_RETURN(const std::vector<LogRecord> records, ParseRecords(bytes));
  std::vector<StoredBlob> blobs;
  CollectBlobs(records, blobs);
  for (StoredBlob& blob : blobs) {
    if (blob.location.segment != reader.GetNumber()) continue;
    BlobBytes blob_bytes = reader.ReadBlob(blob).value_or(BlobBytes());
    output.push_back({.stored = std::move(blob), .bytes = std::move(blob_bytes)});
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
    if (header) std::ignore = ReadBatch(reader, offset, *header, window.blobs);
    offset += header ? header->GetBatchSize() : kBlockBytes;
  }
  window.read_bytes = offset - begin;
  window.next_offset = offset;
  return window;
}

// Each lookup may be a seek, and the receiver skips or frees garbage anyway. So the blobs are looked up only
// if they take a clearly larger share of the window than the live ones take of the segment.
void MarkGarbage(Index& index, const SegmentUsage& usage, RawWindow& window) {
  constexpr double kMinLiveRatio = 0.75;
  double blob_bytes = 0;
  for (const WindowBlob& blob : window.blobs)
    blob_bytes += GetBlobFootprint(blob.stored.key, blob.stored.location.size);
  if (static_cast<double>(usage.live_bytes) * window.read_bytes >= kMinLiveRatio * blob_bytes * usage.size)
    return;
  for (WindowBlob& blob : window.blobs)
    blob.is_live_in_index = LookUpBlob(index, blob.stored.key) == blob.stored.location;
}

}  // namespace

Task<std::vector<std::optional<BlobBytes>>> RepairReader::ReadBlobs(std::vector<std::string> keys) {
  std::vector<std::optional<BlobBytes>> output(keys.size());
  if (keys.empty()) co_return output;
  // The job looks up the locations that no overlay has. An outdated one fails the checksum or the read.
  std::vector<StoredBlob> blobs;
  std::vector<size_t> lookup_indexes;
  for (const std::string& key : keys) {
    const bool is_in_overlay = core_.state.tables[kBlobTable].Find(key) != nullptr;
    if (!is_in_overlay) lookup_indexes.push_back(blobs.size());
    BlobLocation& location =
        blobs.emplace_back(key, is_in_overlay ? core_.FindBlob(key) : BlobLocation()).location;
    if (is_in_overlay && core_.log.FindUnwrittenBlob(location) != nullptr) location = {};
  }
  auto locate = [&index = core_.index, blobs = std::move(blobs),
                 indexes = std::move(lookup_indexes)]() mutable {
    for (const size_t each : indexes) blobs[each].location = LookUpBlob(index, blobs[each].key);
    return MergeIntoSpans(std::move(blobs));
  };
  std::vector<BlobSpan> spans = co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(locate));
  TaskGroup jobs(core_.scheduler);
  for (auto next = spans.begin(); next != spans.end();) {
    std::vector<BlobSpan> job_spans;
    for (uint64_t byte_count = 0; next != spans.end() && job_spans.size() < kMaxReadsPerJob; ++next) {
      byte_count += next->GetEnd() - next->GetBegin();
      if (!job_spans.empty() && byte_count > BackgroundBudget::kBusyWindowBytes) break;
      job_spans.push_back(std::move(*next));
    }
    jobs.Spawn(ReadInOneJob(std::move(job_spans), output));
  }
  co_await jobs.WaitForAll();
  for (size_t index = 0; index < keys.size(); ++index) {
    if (output[index]) continue;
    // ReadBlob handles a blob that is unwritten, moved or damaged.
    if (Result<BlobBytes> bytes = co_await store_.ReadBlob(keys[index], 0, UINT32_MAX))
      output[index] = std::move(*bytes);
  }
  co_return output;
}

Task<> RepairReader::ReadInOneJob(std::vector<BlobSpan> spans,
                                  std::vector<std::optional<BlobBytes>>& output) {
  uint64_t byte_count = 0;
  std::vector<size_t> key_indexes;
  for (const BlobSpan& span : spans) {
    byte_count += span.GetEnd() - span.GetBegin();
    std::ranges::copy(span.key_indexes, std::back_inserter(key_indexes));
  }
  const uint64_t seek_bytes = core_.budget.GetWindowBytes() *
                              std::min(average_read_latency_, kExclusiveReadLatency) / kExclusiveReadLatency;
  const DiskPermit permit = co_await core_.budget.AcquireDisk(std::max(byte_count, seek_bytes));
  const TimePoint start_time = core_.scheduler.GetTime();
  const auto read_count = static_cast<int>(spans.size());
  auto read = [&volume = core_.volume, superblock = core_.superblock, spans = std::move(spans)] {
    std::vector<BlobBytes> blobs;
    for (const BlobSpan& span : spans) ReadSpan(volume, superblock, span, blobs);
    return blobs;
  };
  std::vector<BlobBytes> blobs = co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(read));
  const Duration read_latency = (core_.scheduler.GetTime() - start_time) / read_count;
  average_read_latency_ += (read_latency - average_read_latency_) / kAveragedJobCount;
  for (size_t index = 0; index < blobs.size(); ++index) {
    if (blobs[index].GetSize() != 0) output[key_indexes[index]] = std::move(blobs[index]);
  }
}

Task<BlobWindow> RepairReader::ReadWindowAt(BatchAddress address, uint64_t byte_count) {
  return ReadWindow(address, /*is_batch_start=*/true, byte_count);
}

Task<BlobWindow> RepairReader::ReadWindowAround(std::string key, uint64_t byte_count) {
  std::vector<std::string> keys{key};
  const RowPins pins = co_await store_.PinRows(Table::kBlobs, std::move(keys));
  const BlobLocation location = core_.FindBlob(key);
  if (location.size == 0 || core_.log.FindUnwrittenBlob(location) != nullptr) co_return {};
  co_return co_await ReadWindow((location.segment << kOffsetBits) + location.offset, /*is_batch_start=*/false,
                                byte_count);
}

Task<BlobWindow> RepairReader::ReadWindow(BatchAddress address, bool is_batch_start, uint64_t byte_count) {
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
    const std::string& key = blob.stored.key;
    // After a checkpoint during the job, a garbage blob is the smaller error: the receiver frees it.
    const bool is_live = core_.state.tables[kBlobTable].Find(key) != nullptr
                             ? core_.FindBlob(key) == blob.stored.location
                             : blob.is_live_in_index || generation != core_.tables.GetIndexGeneration();
    if (!is_live) continue;
    if (blob.bytes.GetSize() == 0) {
      CountBranch("stream meets an unreadable blob");
      // ReadBlob handles a blob that is unwritten, moved or damaged.
      blob.bytes = (co_await store_.ReadBlob(key, 0, UINT32_MAX)).value_or(BlobBytes());
      if (blob.bytes.GetSize() == 0) continue;
    }
    window.keys.push_back(std::move(blob.stored.key));
    window.blobs.push_back(std::move(blob.bytes));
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
