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
// A thread without an entry in reply_times_ may have pinned its buffer at any time since its start.
constexpr Duration kReplyTimeLifetime = 1h;
constexpr size_t kMaxReplyTimeCount = 65536;

bool HasMappedNode(Adapter& adapter) {
  auto& nodes = adapter.mapped_nodes;
  while (!nodes.empty() && nodes.begin()->second.expired()) nodes.erase(nodes.begin());
  return !nodes.empty();
}

std::vector<NodeId> ListWritableNodes(Adapter& adapter, const std::vector<FileId>& file_ids) {
  std::vector<NodeId> node_ids;
  for (const FileId file_id : file_ids) {
    for (const NodeId node_id : adapter.nodes.GetNodeIds(file_id)) {
      if (!adapter.nodes.GetState(node_id).writers.expired()) node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

// Must directly precede the reply to a read whose buffer may be in a mapping of the node.
Task<> TrackOvertakenWritebacks(Adapter& adapter, NodeId node_id) {
  const NodeReference reference(adapter.nodes, node_id);
  const std::weak_ptr<WriterState> weak_writers = adapter.nodes.GetState(node_id).writers;
  ++weak_writers.lock()->unlocated_read_count;
  co_await adapter.scheduler.Yield();
  co_await WaitForQueuedRequests(adapter, node_id);
  if (const std::shared_ptr<WriterState> writers = weak_writers.lock()) {
    --writers->unlocated_read_count;
    writers->unlocated_read_time = adapter.scheduler.GetTime();
  }
}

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
  const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock();
  writers->writeback_time = writeback_time_ = request.adapter.scheduler.GetTime();
  if (HasUnchangedPage(*writers, offset, bytes)) unchanged_writeback_time_ = writeback_time_;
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
  const TimePoint min_copy_time = request.caller.GetArrivalTime() - copy_age;
  const bool may_precede_read =
      writers->unlocated_read_count > 0 || writers->unlocated_read_time >= min_copy_time;
  if (may_precede_read || hidden_reply_time_ >= min_copy_time) {
    Buffer bytes = co_await RetrievePages(adapter, node_id, range);
    const bool is_complete = bytes.GetSize() == range.end - range.begin;
    if (is_complete ? HashBytes(bytes.GetView()) != written_hash : may_precede_read) {
      // Such a kernel may have dropped a page already, and may return its uninitialized successor.
      if (adapter.writes_back_copies) {
        RecordDiscardedPages(
            adapter, node_id, *writers,
            {EIO, "a read may have changed a page of a shared mapping during its writeback"});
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
  if (request.GetThreadId() == LeaseExport::kUnknownThreadId || !HasMappedNode(request.adapter)) return;
  if (const TimePoint* reply_time = pages_.reply_times_.Find(std::to_string(request.GetThreadId())))
    min_pin_time_ = *reply_time;
}

PinnedPages::PendingRead::~PendingRead() {
  if (pages_.hidden_read_numbers_.erase(number_) == 0) return;
  pages_.hidden_reply_time_ = request_.adapter.scheduler.GetTime();
  request_.adapter.node_progress.NotifyAll();
}

// A kernel that writes back copies may have made one whose request has not arrived.
bool PinnedPages::PendingRead::MayMeetWriteback() const {
  Adapter& adapter = request_.adapter;
  return HasMappedNode(adapter) && (adapter.writes_back_copies || pages_.writeback_time_ >= min_pin_time_ ||
                                    number_ <= pages_.overtaken_read_number_);
}

Task<Result<bool>> PinnedPages::PendingRead::InspectBuffer(FileId file_id, uint64_t offset,
                                                           std::string_view reader_key) {
  Adapter& adapter = request_.adapter;
  const TimePoint request_time = request_.caller.GetArrivalTime();
  const TimePoint inspection_time = adapter.scheduler.GetTime();
  CO_ASSIGN_OR_RETURN(const std::optional<BufferCandidates> candidates,
                      co_await adapter.call_inspector.FindBufferCandidates(
                          request_.GetThreadId(), adapter.device_number, file_id, offset));
  if (!candidates) {
    TimePoint pin_time = request_time - kMaxPinDuration;
    if (const TimePoint* reply_time = pages_.reply_times_.Find(reader_key);
        reply_time != nullptr && *reply_time <= request_time)
      pin_time = std::max(pin_time, *reply_time);
    pages_.hidden_read_numbers_.insert(number_);
    co_return pages_.unchanged_writeback_time_ >= pin_time || number_ <= pages_.overtaken_read_number_;
  }
  const TimePoint pin_time = std::max(min_pin_time_, inspection_time - candidates->thread_age);
  const std::vector<NodeId> node_ids = ListWritableNodes(adapter, candidates->file_ids);
  const auto was_written_back = [&](NodeId node_id) {
    return adapter.nodes.GetState(node_id).writers.lock()->writeback_time >= pin_time;
  };
  if (std::ranges::any_of(node_ids, was_written_back)) co_return true;
  if (adapter.writes_back_copies) {
    for (const NodeId node_id : node_ids) adapter.SpawnTask(TrackOvertakenWritebacks(adapter, node_id));
  }
  co_return false;
}

Task<Result<>> PinnedPages::PendingRead::CheckBuffer(FileId file_id, uint64_t offset, uint64_t lock_owner) {
  Adapter& adapter = request_.adapter;
  if (!HasMappedNode(adapter)) co_return {};
  const pid_t thread_id = request_.GetThreadId();
  const bool has_thread_id = thread_id != LeaseExport::kUnknownThreadId;
  // The reply to another thread of the process says nothing about this pin.
  const std::string reader_key =
      has_thread_id ? std::to_string(thread_id) : fmt::format("{} {} {}", lock_owner, file_id, offset);
  bool is_ambiguous = false;
  if (MayMeetWriteback()) {
    CO_ASSIGN_OR_RETURN(is_ambiguous, co_await InspectBuffer(file_id, offset, reader_key));
  }
  if (has_thread_id || is_ambiguous) {
    const TimePoint now = adapter.scheduler.GetTime();
    pages_.reply_times_.Evict(now, kReplyTimeLifetime, kMaxReplyTimeCount, kEvictionsPerUse);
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
