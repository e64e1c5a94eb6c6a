#include "fuse/page_cache/truncations.h"

namespace mendfs::fuse {

void AddAnnouncement(const Request& request, NodeId node_id) {
  NodeState& node = request.GetNode(node_id);
  if (request.GetThreadId() == LeaseExport::kUnknownThreadId) ++node.unknown_announcement_count;
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  if (writers == nullptr) return;
  int& count = writers->announcement_counts[request.GetThreadId()];
  count = request.GetThreadId() == LeaseExport::kUnknownThreadId ? count + 1 : 1;
}

bool TakeAnnouncement(const Request& request, NodeId node_id, bool has_handle) {
  NodeState& node = request.GetNode(node_id);
  const bool is_unknown = request.GetThreadId() == LeaseExport::kUnknownThreadId;
  if (is_unknown && node.unknown_announcement_count > 0) --node.unknown_announcement_count;
  const std::shared_ptr<WriterState> writers = node.writers.lock();
  if (writers == nullptr) return false;
  const auto count = writers->announcement_counts.find(request.GetThreadId());
  if (count == writers->announcement_counts.end()) return false;
  // A call without a handle may have announced itself before the file had a writer.
  if (is_unknown && !has_handle && count->second <= node.unknown_announcement_count) return true;
  if (--count->second == 0) writers->announcement_counts.erase(count);
  return true;
}

void DiscardAnnouncements(const Request& request, NodeId node_id) {
  if (const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock())
    writers->announcement_counts.erase(request.GetThreadId());
}

}  // namespace mendfs::fuse
