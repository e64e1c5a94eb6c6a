#include "simulation/page_cache.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "client/operations.h"

namespace mendfs {

PageCache::PageCache(Session& session) : session_(session) {
  session_.on_content_change = std::bind_front(&PageLeases::RecordOwnChange, &leases_);
}

bool PageCache::MayCache(FileId file_id) {
  return session_.reader.UsesLeases() && files_[file_id].unacknowledged_change_count == 0;
}

Task<Result<std::string>> PageCache::Read(FileId file_id, uint64_t offset, uint32_t length) {
  File& file = files_[file_id];
  file.read_time = session_.scheduler.GetTime();
  const auto slice = [&](std::string_view bytes) {
    return std::string(bytes.substr(std::min<size_t>(offset, bytes.size()), length));
  };
  if (file.bytes && file.read_time < file.deadline) {
    CountBranch("kernel answers from its page cache");
    co_return slice(*file.bytes);
  }
  const uint64_t change_count = file.started_change_count;
  Buffer bytes;
  const auto read_pages = [&](const PageLeases::Attempt& attempt) -> Task<Result<ContentVersion>> {
    SnapshotPointer snapshot;
    CO_ASSIGN_OR_RETURN(bytes, co_await attempt.ReadBytes({0, kMaxAtomicBytes}, snapshot));
    const ContentVersion version = GetContentVersion(*snapshot->value.FindInode());
    // A mount may correct the kernel's size first.
    if (session_.scheduler.DrawRandom() % 16 == 0) {
      const PageLeases::RecallDelay recall_delay = attempt.TryDelayRecall(version);
      co_await session_.scheduler.Sleep(session_.cluster.timing.hedge_delay);
    }
    co_return version;
  };
  // As in a mount, a page fault waits on while the changes of other clients end each lease before its read.
  Result<> result = MakeError(EBUSY);
  while (HasErrorCode(result, EBUSY)) result = co_await leases_.ReadUnderLease(file_id, read_pages);
  CO_RETURN_IF_ERROR(result);
  if (bytes.GetSize() == kMaxAtomicBytes) {
    CO_ASSIGN_OR_RETURN(bytes, co_await mendfs::Read(session_, file_id, offset, length));
    co_return std::string(bytes.GetView());
  }
  if (change_count == file.started_change_count) file.bytes = bytes.GetView();
  co_return slice(bytes.GetView());
}

Task<Result<>> PageCache::ApplyOwnChange(FileId file_id, Task<Result<>> change) {
  File& file = files_[file_id];
  file.bytes.reset();
  ++file.started_change_count;
  ++file.unacknowledged_change_count;
  const Result<> result = co_await change;
  if (!HasErrorCode(result, EIO)) --file.unacknowledged_change_count;
  co_return result;
}

bool PageCache::IsOpen(FileId file_id) {
  return files_[file_id].read_time >
         session_.scheduler.GetTime() - 3 * session_.cluster.timing.lease_duration;
}

bool PageCache::SetDeadline(FileId file_id, TimePoint deadline) {
  File& file = files_[file_id];
  if (file.deadline <= session_.scheduler.GetTime()) file.bytes.reset();
  file.deadline = deadline;
  return true;
}

// Some invalidations block until the deadline drops the pages.
Task<bool> PageCache::Invalidate(FileId file_id) {
  Scheduler& scheduler = session_.scheduler;
  const uint64_t choice = scheduler.DrawRandom() % 64;
  if (choice == 0) {
    co_await scheduler.Sleep(session_.cluster.timing.lease_duration);
    co_return false;
  }
  co_await scheduler.Sleep(
      scheduler.DrawDuration(session_.cluster.timing.lease_duration / (choice < 16 ? 20 : 2000)));
  files_[file_id].bytes.reset();
  co_return true;
}

}  // namespace mendfs
