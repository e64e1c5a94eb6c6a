#include "fuse/page_cache/resizes.h"

#include <utility>

#include "client/operations.h"
#include "client/permissions.h"
#include "fuse/page_cache/cached_reads.h"
#include "fuse/page_cache/node_updates.h"

namespace mendfs::fuse {
namespace {

constexpr Duration kTruncationPollInterval = 1ms;

// The time by which the calling thread has processed a reply that is sent now.
TimePoint GetProcessedTime(const Adapter& adapter) {
  return adapter.scheduler.GetTime() + adapter.session.cluster.timing.permission_check_delay;
}

// Whether `truncation` can still set i_size below `size`. A later write of this mount shows that it cannot.
bool MayLowerSize(const Adapter& adapter, const NodeState& node,
                  const std::weak_ptr<const Truncation>& truncation, uint64_t size) {
  const std::shared_ptr<const Truncation> state = truncation.lock();
  if (state == nullptr || state->size >= size) return false;
  return !state->applied_time ||
         (adapter.scheduler.GetTime() < *state->applied_time && node.kernel_sizes.min < size);
}

// The node's bounds take the reply to a truncation as applied.
uint64_t GetMinKernelSize(const NodeState& node) {
  const std::shared_ptr<const Truncation> truncation = node.truncation.lock();
  return truncation != nullptr && truncation->applied_time ? 0 : node.kernel_sizes.min;
}

}  // namespace

Task<> PrepareResize(Request& request, NodeId node_id) {
  if (request.GetNode(node_id).directory_attributes != nullptr) co_return;
  const ResizeRequest announcement(request, node_id);
  const SizeBounds sizes = request.GetNode(node_id).kernel_sizes;
  const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock();
  if (sizes.min >= sizes.max && writers == nullptr && request.GetNode(node_id).handle_count == 0) co_return;
  // The kernel ignores an error in the reply to an announcement.
  const Result<Attributes> attributes = co_await UpdateNode(request, node_id);
  if (writers != nullptr) writers->expects_rollback = false;
  // fchown announces itself too, and the kernel then checks it against its copy of the owner.
  const std::optional<Permissions> permissions = request.GetNode(node_id).permissions;
  if (attributes && permissions && !permissions->HasSameOwner(GetPermissions(*attributes)))
    std::ignore = co_await UpdateNode(request, node_id, ReplyUse::kPermissions);
  if (request.call.is_refused && request.GetThreadId() != LeaseExport::kUnknownThreadId) {
    request.GetThreadHistory().refused_call_deadline =
        request.adapter.scheduler.GetTime() + request.session.cluster.timing.GetRefusalGap();
  }
}

ResizeRequest::ResizeRequest(Request& request, NodeId node_id, std::optional<uint64_t> truncated_size)
    : adapter_(request.adapter), node_(request.GetNode(node_id)) {
  ++node_.resize_request_count;
  if (!truncated_size) return;
  truncation_ = std::make_shared<Truncation>(*truncated_size, ThreadProgress(request.GetThreadId()));
  node_.truncation = request.GetThreadHistory().truncation = truncation_;
}

ResizeRequest::~ResizeRequest() {
  --node_.resize_request_count;
  node_.resize_end_time = GetProcessedTime(adapter_);
  if (truncation_ != nullptr) truncation_->applied_time = node_.resize_end_time;
}

bool MayBeResizing(const Adapter& adapter, const NodeState& node) {
  return node.resize_request_count > 0 || adapter.scheduler.GetTime() < node.resize_end_time;
}

Task<Result<Attributes>> GetAttributesDuringResize(Request& request, NodeId node_id) {
  Adapter& adapter = request.adapter;
  const NodeState& node = adapter.nodes.GetState(node_id);
  const FileId file_id = adapter.nodes.GetFileId(node_id);
  // The size of any later truncation is a right answer, because the file has it during this request.
  const std::weak_ptr<const Truncation> truncation = node.truncation;
  for (;;) {
    const uint64_t truncation_count = node.truncation_count;
    CO_ASSIGN_OR_RETURN(const Attributes attributes,
                        co_await (NeedsUpdateBeforeReply(request, node_id)
                                      ? UpdateNode(request, node_id, ReplyUse::kPermissions)
                                      : GetAttributes(adapter.session, file_id)));
    if (node.truncation_count != truncation_count) continue;
    if (MayLowerSize(adapter, node, truncation, attributes.size)) {
      while (MayLowerSize(adapter, node, truncation, attributes.size))
        co_await adapter.scheduler.Sleep(kTruncationPollInterval);
      continue;
    }
    if (S_ISREG(attributes.mode) && attributes.size > GetMinKernelSize(node))
      CO_RETURN_IF_ERROR(co_await RaiseSize(adapter, node_id, attributes.size));
    co_return attributes;
  }
}

Task<Attributes> PrepareAppliedReply(Request& request, NodeId node_id, Attributes attributes,
                                     std::optional<ResizeRequest>& resize) {
  if (!NeedsUpdateBeforeReply(request, node_id)) co_return attributes;
  const ResizeRequest update(request, node_id);  // No page read raises i_size meanwhile.
  // The change has been applied, so a failed update must not fail the call.
  const NodeState& node = request.GetNode(node_id);
  for (std::optional<uint64_t> count; std::exchange(count, node.truncation_count) != node.truncation_count;)
    attributes = (co_await UpdateNode(request, node_id)).value_or(attributes);
  KeepPinnedSize(node, attributes);
  resize.emplace(request, node_id, attributes.size).MarkSizeKept();
  co_return attributes;
}

}  // namespace mendfs::fuse
