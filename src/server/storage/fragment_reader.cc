#include "server/storage/fragment_reader.h"

#include <algorithm>

#include "base/task_group.h"
#include "server/storage/segment_reader.h"
#include "server/storage/store_core.h"

namespace mendfs {

// Fragments that are close enough for one read.
struct FragmentSpan {
  uint64_t GetBegin() const { return fragments.front().location.offset; }
  uint64_t GetEnd() const { return fragments.back().GetStoredEnd(); }

  std::vector<StoredFragment> fragments;
  std::vector<size_t> output_indexes;
};

namespace {

constexpr size_t kMaxReadsPerJob = 16;
// A job whose reads take this long has the disk to itself, so that a request queues behind at most one seek.
constexpr Duration kExclusiveReadLatency = 4ms;
constexpr int kAveragedJobCount = 4;

std::vector<FragmentSpan> MergeIntoSpans(std::vector<StoredFragment> fragments, std::vector<size_t> indexes) {
  std::ranges::sort(indexes, {}, [&](size_t index) {
    return std::tuple(fragments[index].location.segment, fragments[index].location.offset, index);
  });
  std::vector<FragmentSpan> spans;
  for (const size_t index : indexes) {
    const FragmentLocation& location = fragments[index].location;
    if (spans.empty() || spans.back().fragments.back().location.segment != location.segment ||
        location.offset > spans.back().GetEnd() + kMaxReadGapBytes ||
        location.offset + location.size > spans.back().GetBegin() + BackgroundBudget::kBusyWindowBytes)
      spans.emplace_back();
    spans.back().fragments.push_back(std::move(fragments[index]));
    spans.back().output_indexes.push_back(index);
  }
  return spans;
}

void ReadSpan(Volume& volume, const Superblock& superblock, const FragmentSpan& span,
              std::vector<Result<BlobBytes>>& output) {
  const StoredFragment& first = span.fragments.front();
  if (span.fragments.size() == 1) {
    output.push_back(ReadFragmentOnce(volume, first));
    return;
  }
  SegmentReader reader(volume, superblock, first.location.segment);
  std::ignore = reader.MoveWindow(span.GetBegin(), span.GetEnd());
  for (const StoredFragment& fragment : span.fragments) output.push_back(reader.ReadFragment(fragment));
}

}  // namespace

Task<std::vector<Result<BlobBytes>>> FragmentReader::ReadFragments(std::vector<StoredFragment> fragments) {
  std::vector<Result<BlobBytes>> output(fragments.size());
  std::vector<size_t> written_indexes;
  for (size_t index = 0; index < fragments.size(); ++index) {
    if (const BlobBytes* bytes = core_.log.FindUnwrittenFragment(fragments[index].location)) {
      output[index] = *bytes;
    } else {
      written_indexes.push_back(index);
    }
  }
  std::vector<FragmentSpan> spans = MergeIntoSpans(std::move(fragments), std::move(written_indexes));
  TaskGroup jobs(core_.scheduler);
  for (auto next = spans.begin(); next != spans.end();) {
    std::vector<FragmentSpan> job_spans;
    for (uint64_t byte_count = 0; next != spans.end() && job_spans.size() < kMaxReadsPerJob; ++next) {
      byte_count += next->GetEnd() - next->GetBegin();
      if (!job_spans.empty() && byte_count > BackgroundBudget::kBusyWindowBytes) break;
      job_spans.push_back(std::move(*next));
    }
    jobs.Spawn(ReadInOneJob(std::move(job_spans), output));
  }
  co_await jobs.WaitForAll();
  co_return output;
}

Task<> FragmentReader::ReadInOneJob(std::vector<FragmentSpan> spans, std::vector<Result<BlobBytes>>& output) {
  uint64_t byte_count = 0;
  std::vector<size_t> output_indexes;
  for (const FragmentSpan& span : spans) {
    byte_count += span.GetEnd() - span.GetBegin();
    std::ranges::copy(span.output_indexes, std::back_inserter(output_indexes));
  }
  const uint64_t seek_bytes = core_.budget.GetWindowBytes() *
                              std::min(average_read_latency_, kExclusiveReadLatency) / kExclusiveReadLatency;
  const DiskPermit permit = co_await core_.budget.AcquireDisk(std::max(byte_count, seek_bytes));
  const TimePoint start_time = core_.scheduler.GetTime();
  const auto read_count = static_cast<int>(spans.size());
  auto read = [&volume = core_.volume, superblock = core_.superblock, spans = std::move(spans)] {
    std::vector<Result<BlobBytes>> results;
    for (const FragmentSpan& span : spans) ReadSpan(volume, superblock, span, results);
    return results;
  };
  std::vector<Result<BlobBytes>> results = co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(read));
  const Duration read_latency = (core_.scheduler.GetTime() - start_time) / read_count;
  average_read_latency_ += (read_latency - average_read_latency_) / kAveragedJobCount;
  for (size_t index = 0; index < results.size(); ++index)
    output[output_indexes[index]] = std::move(results[index]);
}

}  // namespace mendfs
