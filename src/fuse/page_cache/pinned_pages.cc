#include "fuse/page_cache/pinned_pages.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "fuse/page_cache/page_hashes.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

std::string_view MakeIdKey(const uint64_t& id) { return {reinterpret_cast<const char*>(&id), sizeof(id)}; }

bool HasUnchangedPage(const WriterState& writers, uint64_t offset, std::string_view bytes) {
  for (size_t begin = 0; begin < bytes.size(); begin += GetPageBytes()) {
    const uint64_t index = (offset + begin) / GetPageBytes();
    const std::string_view page = GetPage(bytes, begin);
    const auto unsaved = writers.unsaved_pages.find(index);
    if (unsaved != writers.unsaved_pages.end()
            ? unsaved->second.bytes.GetView() == page
            : FindMatchingHash(writers, index, page, page.size()).has_value())
      return true;
  }
  return false;
}

}  // namespace

void PinnedPages::RecordWriteback(const Request& request, NodeId node_id, uint64_t offset,
                                  std::string_view bytes) {
  const TimePoint now = writeback_time_ = request.adapter.scheduler.GetTime();
  // A READ can wait for an outage, and for its retries.
  const Duration lifetime = 10min + request.session.cluster.timing.outage_timeout;
  writeback_times_.Evict(now, lifetime, SIZE_MAX, kEvictionsPerUse);
  writeback_times_.Touch(MakeIdKey(request.GetFileId(node_id)), now) = now;
  if (HasUnchangedPage(*request.GetNode(node_id).writers.lock(), offset, bytes))
    unchanged_writeback_time_ = now;
}

Task<Result<>> PinnedPages::CheckBuffer(Request& request, FileId file_id, uint64_t offset,
                                        uint64_t lock_owner, TimePoint request_time) {
  Adapter& adapter = request.adapter;
  TimePoint pin_time = request_time - kMaxPinDuration;  // A lower bound.
  if (writeback_time_ < pin_time) co_return {};
  const pid_t thread_id = request.GetThreadId();
  const uint64_t reader_id = thread_id != LeaseExport::kUnknownThreadId ? thread_id : lock_owner;
  // Threads without an id can have several reads in flight, so a later reply says nothing about this pin.
  if (const TimePoint* reply_time = reply_times_.Find(MakeIdKey(reader_id));
      reply_time != nullptr && *reply_time <= request_time)
    pin_time = std::max(pin_time, *reply_time);
  bool is_ambiguous = false;
  if (writeback_time_ >= pin_time) {
    CO_ASSIGN_OR_RETURN(const std::optional<std::vector<FileId>> mapped_ids,
                        co_await adapter.call_inspector.FindBufferCandidates(thread_id, adapter.device_number,
                                                                             file_id, offset));
    const auto was_written_back = [&](FileId mapped_id) {
      const TimePoint* time = writeback_times_.Find(MakeIdKey(mapped_id));
      return time != nullptr && *time >= pin_time;
    };
    is_ambiguous = mapped_ids ? std::ranges::any_of(*mapped_ids, was_written_back)
                              : unchanged_writeback_time_ >= pin_time;
  }
  const TimePoint now = adapter.scheduler.GetTime();
  reply_times_.Evict(now, kMaxPinDuration, SIZE_MAX, kEvictionsPerUse);
  reply_times_.Touch(MakeIdKey(reader_id), now) = now;
  if (!is_ambiguous) co_return {};
  const Error error{
      EINTR,
      fmt::format(
          "the buffer of a read of file {} may be a page of a shared mapping that the kernel has dropped",
          file_id)};
  request.LogAmbiguity(error);
  co_return tl::unexpected(error);
}

}  // namespace mendfs::fuse
