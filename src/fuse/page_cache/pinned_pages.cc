#include "fuse/page_cache/pinned_pages.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fuse/page_cache/page_hashes.h"
#include "fuse/page_cache/writeback.h"
#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kPendingReadTimeout = 1s;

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

Task<Buffer> PinnedPages::RetrievePages(Adapter& adapter, NodeId node_id, ByteRange range) {
  std::optional<Buffer> bytes;
  if (fuse_lowlevel_notify_retrieve(adapter.kernel, node_id, range.end - range.begin,
                                    static_cast<off_t>(range.begin), &bytes) != 0)
    co_return Buffer();
  retrievals_.insert(&bytes);
  while (!bytes && !adapter.is_stopping) co_await adapter.node_progress.Wait();
  retrievals_.erase(&bytes);
  co_return bytes.value_or(Buffer());
}

void PinnedPages::RecordRetrievedBytes(void* cookie, std::string_view bytes) {
  if (retrievals_.contains(cookie)) *static_cast<std::optional<Buffer>*>(cookie) = Buffer::Copy(bytes);
}

Task<> PinnedPages::SaveReadBytes(Request& request, NodeId node_id, ByteRange range, uint64_t written_hash) {
  Adapter& adapter = request.adapter;
  const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock();
  ++writers->writeback_count;
  const uint64_t last_read_number = read_count_;
  const auto has_pending_read = [&] {
    const auto number = hidden_read_numbers_.upper_bound(overtaken_read_number_);
    return number != hidden_read_numbers_.end() && *number <= last_read_number;
  };
  // A read can wait for the change of another mount, which waits for an invalidation.
  for (const TimePoint deadline = adapter.scheduler.GetTime() + kPendingReadTimeout;
       has_pending_read() && !adapter.kernel_pages.IsInvalidating(node_id) &&
       adapter.scheduler.GetTime() < deadline;)
    co_await adapter.node_progress.Wait(deadline);
  overtaken_read_number_ = std::max(overtaken_read_number_, last_read_number);
  // Before Linux 6.16 the request has a copy of the pages, which can be older than an earlier reply.
  const Duration copy_age =
      adapter.writes_back_copies ? request.session.cluster.timing.GetKernelTimeoutMargin() : Duration();
  if (hidden_reply_time_ >= request.caller.GetArrivalTime() - copy_age) {
    Buffer bytes = co_await RetrievePages(adapter, node_id, range);
    if (bytes.GetSize() == range.end - range.begin && HashBytes(bytes.GetView()) != written_hash) {
      // Such a kernel may have dropped a page already, and may return its uninitialized successor.
      if (adapter.writes_back_copies) {
        RecordDiscardedPages(adapter, node_id, *writers,
                             {EIO, "a read has changed a page of a shared mapping during its writeback"});
      } else {
        co_await WritePages(adapter, node_id, range.begin, std::move(bytes));
      }
    }
  }
  --writers->writeback_count;
  adapter.node_progress.NotifyAll();
}

PinnedPages::PendingRead::PendingRead(Request& request)
    : request_(request), pages_(request.adapter.pinned_pages), number_(++pages_.read_count_) {
  static const bool kHasOwnProc = IsProcOfOwnNamespace();
  if (request.GetThreadId() == LeaseExport::kUnknownThreadId || !kHasOwnProc)
    pages_.hidden_read_numbers_.insert(number_);
}

PinnedPages::PendingRead::~PendingRead() {
  if (pages_.hidden_read_numbers_.erase(number_) == 0) return;
  pages_.hidden_reply_time_ = request_.adapter.scheduler.GetTime();
  request_.adapter.node_progress.NotifyAll();
}

Task<Result<>> PinnedPages::PendingRead::CheckBuffer(FileId file_id, uint64_t offset, uint64_t lock_owner) {
  Adapter& adapter = request_.adapter;
  const TimePoint request_time = request_.caller.GetArrivalTime();
  TimePoint pin_time = request_time - kMaxPinDuration;  // A lower bound.
  const auto is_overtaken = [this] { return number_ <= pages_.overtaken_read_number_; };
  if (pages_.writeback_time_ < pin_time && !is_overtaken()) co_return {};
  const pid_t thread_id = request_.GetThreadId();
  const bool has_thread_id = thread_id != LeaseExport::kUnknownThreadId;
  // The reply to another thread of the process says nothing about this pin.
  const std::string reader_key =
      has_thread_id ? std::to_string(thread_id) : fmt::format("{} {} {}", lock_owner, file_id, offset);
  if (const TimePoint* reply_time = pages_.reply_times_.Find(reader_key);
      reply_time != nullptr && *reply_time <= request_time)
    pin_time = std::max(pin_time, *reply_time);
  bool is_ambiguous = false;
  if (pages_.writeback_time_ >= pin_time || is_overtaken()) {
    CO_ASSIGN_OR_RETURN(const std::optional<std::vector<FileId>> mapped_ids,
                        co_await adapter.call_inspector.FindBufferCandidates(thread_id, adapter.device_number,
                                                                             file_id, offset));
    const auto was_written_back = [&](FileId mapped_id) {
      const TimePoint* time = pages_.writeback_times_.Find(MakeIdKey(mapped_id));
      return time != nullptr && *time >= pin_time;
    };
    is_ambiguous = mapped_ids ? std::ranges::any_of(*mapped_ids, was_written_back)
                              : pages_.unchanged_writeback_time_ >= pin_time || is_overtaken();
    if (!mapped_ids) pages_.hidden_read_numbers_.insert(number_);
  }
  if (has_thread_id || is_ambiguous) {
    const TimePoint now = adapter.scheduler.GetTime();
    pages_.reply_times_.Evict(now, kMaxPinDuration, SIZE_MAX, kEvictionsPerUse);
    pages_.reply_times_.Touch(reader_key, now) = now;
  }
  if (!is_ambiguous) co_return {};
  const Error error{
      EINTR,
      fmt::format(
          "the buffer of a read of file {} may be a page of a shared mapping that the kernel has dropped",
          file_id)};
  request_.LogAmbiguity(error);
  co_return tl::unexpected(error);
}

}  // namespace mendfs::fuse
