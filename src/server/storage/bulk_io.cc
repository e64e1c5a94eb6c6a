#include "server/storage/bulk_io.h"

#include <algorithm>

namespace mendfs {
namespace {

// A call can afford to wait for a shorter transfer before each of its accesses.
constexpr Duration kMinPausedDuration = 8ms;
// A transfer that hung says nothing about the next one.
constexpr Duration kMaxPause = 200ms;

}  // namespace

Task<> BulkIo::LoadBatches(WorkQueue queue, std::shared_ptr<SegmentReader> reader, uint64_t begin,
                           uint64_t end) {
  for (uint64_t missing_bytes = end - begin; missing_bytes > 0;) {
    const uint64_t byte_count = std::min(missing_bytes, std::max(budget_.GetWindowBytes(), kTransferBytes));
    auto load = [reader, begin, end, byte_count] { return reader->LoadBatches(begin, end, byte_count); };
    missing_bytes = (co_await RunTransfer(queue, byte_count, std::move(load))).value_or(0);
  }
}

// The duration includes the wait behind requests, so the pause grows with their load.
void BulkIo::StartPause(Duration transfer_duration) {
  if (budget_.IsBusy() && transfer_duration >= kMinPausedDuration)
    pause_end_time_ = scheduler_.GetTime() + std::min(transfer_duration / 4, kMaxPause);
}

}  // namespace mendfs
