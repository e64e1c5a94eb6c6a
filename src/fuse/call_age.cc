#include "fuse/call_age.h"

#include <algorithm>

namespace mendfs::fuse {

Duration RecordAttributeTimeout(const Request& request, NodeId node_id, Duration timeout) {
  const ClusterClient& cluster = request.session.cluster;
  const TimePoint now = request.adapter.scheduler.GetTime();
  NodeState& node = request.GetNode(node_id);
  const bool waits_for_outage = cluster.tracer.calls.outage_time > now - cluster.timing.round_timeout;
  const bool may_have_queue = node.directory_attributes != nullptr
                                  ? waits_for_outage
                                  : node.is_executable && node.resize_request_count > 0;
  if (timeout == Duration::zero() || may_have_queue) return {};
  node.attribute_expiry =
      std::max(node.attribute_expiry, now + cluster.timing.GetKernelTimeoutMargin() + timeout);
  return timeout;
}

void RecordAttributeRequest(const Request& request) {
  request.GetThreadHistory().attribute_reply_time = request.adapter.scheduler.GetTime();
}

Duration GetCallAge(const Request& request, NodeId node_id) {
  const TimePoint now = request.adapter.scheduler.GetTime();
  const TimePoint check_time =
      std::max(request.GetThreadHistory().attribute_reply_time, request.GetNode(node_id).attribute_expiry);
  return check_time == TimePoint::min() || check_time > now ? Duration() : now - check_time;
}

}  // namespace mendfs::fuse
