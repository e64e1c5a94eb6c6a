#include "fuse/truncations.h"

namespace mendfs::fuse {

void AddAnnouncement(const Request& request, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock();
  if (writers == nullptr) return;
  int& count = writers->announcement_counts[request.GetThreadId()];
  count = request.GetThreadId() == LeaseExport::kUnknownThreadId ? count + 1 : 1;
}

bool TakeAnnouncement(const Request& request, NodeId node_id) {
  const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock();
  if (writers == nullptr) return false;
  const auto count = writers->announcement_counts.find(request.GetThreadId());
  if (count == writers->announcement_counts.end()) return false;
  if (--count->second == 0) writers->announcement_counts.erase(count);
  return true;
}

void DiscardAnnouncements(const Request& request, NodeId node_id) {
  if (const std::shared_ptr<WriterState> writers = request.GetNode(node_id).writers.lock())
    writers->announcement_counts.erase(request.GetThreadId());
}

}  // namespace mendfs::fuse
