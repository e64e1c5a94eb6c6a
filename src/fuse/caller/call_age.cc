#include "fuse/caller/call_age.h"

#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>

namespace mendfs::fuse {
namespace {

// From a refusal to the request of the lock's next holder. A younger call has not queued for a relevant time.
constexpr Duration kMaxLockHandoverTime = 1s;

bool IsCreatingOpen(const SystemCall& call) {
#ifdef SYS_open
  if (call.number == SYS_creat) return true;
  if (call.number == SYS_open) return (call.arguments[1] & O_CREAT) != 0;
#endif
  return call.number == SYS_openat && (call.arguments[2] & O_CREAT) != 0;
}

}  // namespace

Duration RecordAttributeTimeout(const Request& request, NodeId node_id, Duration timeout) {
  const ClusterClient& cluster = request.session.cluster;
  const TimePoint now = request.adapter.scheduler.GetTime();
  NodeState& node = request.GetNode(node_id);
  const bool waits_for_outage = cluster.tracer.calls.outage_time > now - cluster.timing.round_timeout;
  const bool may_have_queue = node.directory_attributes != nullptr
                                  ? waits_for_outage
                                  : node.is_executable && node.resize_request_count > 0;
  if (timeout == Duration::zero() || may_have_queue) return {};
  // The reply to the lookup of a new name would revalidate the cached ACLs too.
  if (node.acl_current_time) return {};
  // The kernel stores the timeout before the mode, so new permissions must first reach it without one.
  PermissionReload& reload = request.adapter.nodes.GetPermissionReload(node_id);
  if (node.directory_attributes != nullptr && reload.covered_time < node.permissions_current_time) return {};
  ++reload.timeout_count;
  node.attribute_expiry =
      std::max(node.attribute_expiry, now + cluster.timing.GetKernelTimeoutMargin() + timeout);
  return timeout;
}

void RecordAttributeRequest(const Request& request) {
  if (!request.is_repeated_check)
    request.GetThreadHistory().attribute_reply_time = request.adapter.scheduler.GetTime();
}

Duration GetCallAge(const Request& request, NodeId node_id) {
  const TimePoint now = request.adapter.scheduler.GetTime();
  const TimePoint check_time =
      std::max(request.GetThreadHistory().attribute_reply_time, request.GetNode(node_id).attribute_expiry);
  return check_time == TimePoint::min() || check_time > now ? Duration() : now - check_time;
}

void RecordRefusal(const Request& request, NodeId node_id) {
  FinishOpenProbe(request);
  // The lookup for a file handle names a node that the kernel has forgotten.
  if (absl::c_linear_search(request.adapter.nodes.GetNodeIds(request.GetFileId(node_id)), node_id))
    request.GetNode(node_id).refusal_time = request.adapter.scheduler.GetTime();
}

Task<bool> ProbeQueuedOpen(Request& request, NodeId node_id) {
  using enum OpenProbe::State;
  if (OpenProbe& probe = request.GetThreadHistory().open_probe; probe.state != kNone) {
    request.is_repeated_check = probe.state == kRepeated && probe.directory_id == node_id;
    probe.state = probe.state == kSent && probe.directory_id == node_id ? kRepeated : kSpent;
    co_return false;
  }
  const NodeState& node = request.GetNode(node_id);
  if (node.directory_attributes == nullptr ||
      node.refusal_time < request.adapter.scheduler.GetTime() - kMaxLockHandoverTime ||
      GetCallAge(request, node_id) < kMaxLockHandoverTime)
    co_return false;
  const Result<SystemCall> call =
      co_await request.adapter.call_inspector.ReadSystemCall(request.GetThreadId());
  if (!call || !IsCreatingOpen(*call)) co_return false;
  request.GetThreadHistory().open_probe = {kSent, node_id};
  co_return true;
}

void RecordLookupAfterProbe(const Request& request) {
  OpenProbe& probe = request.GetThreadHistory().open_probe;
  if (probe.state != OpenProbe::State::kNone) probe.state = OpenProbe::State::kSpent;
}

void FinishOpenProbe(const Request& request) { request.GetThreadHistory().open_probe = {}; }

}  // namespace mendfs::fuse
