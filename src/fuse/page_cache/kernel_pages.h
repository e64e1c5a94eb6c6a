// The kernel's page cache, as PageLeases controls it.
#pragma once

#include <list>
#include <map>

#include "client/data/page_leases.h"
#include "fuse/node_table.h"

namespace mendfs::fuse {

struct Adapter;

class KernelPages final : public LeasedPageCache {
 public:
  // Exists while the kernel keeps pages locked for a READ request. They have no bytes until its reply.
  class PendingRead {
   public:
    PendingRead(KernelPages& pages, NodeId node_id, ByteRange range);
    PendingRead(const PendingRead&) = delete;
    PendingRead& operator=(const PendingRead&) = delete;
    ~PendingRead();

   private:
    KernelPages& pages_;
    NodeId node_id_;
    std::list<ByteRange>::iterator position_;
  };

  explicit KernelPages(Adapter& adapter) : adapter_(adapter) {}

  bool IsOpen(FileId file_id) override;
  bool SetDeadline(FileId file_id, TimePoint deadline) override;
  Task<bool> Invalidate(FileId file_id, TimePoint timeout_time) override;

  // True while a lease waits for the writeback of the node's dirty pages.
  bool IsInvalidating(NodeId node_id) const;

 private:
  // Of a node that may have pages, or has a pending read.
  struct NodePages {
    NodePages(NodeTable& nodes, NodeId node_id) : reference(nodes, node_id) {}

    NodeReference reference;
    std::list<ByteRange> locked_ranges;
    uint64_t end_offset = 0;  // A power of two that bounds the pages and the locked ranges.
    // What the notification process has been told.
    TimePoint deadline = kNoDeadline;
    uint64_t deadline_end_offset = 0;
    bool is_invalidating = false;
  };

  bool SetNodeDeadline(NodeId node_id, NodePages& pages, TimePoint deadline) const;
  Task<bool> InvalidateNode(NodeId node_id, TimePoint timeout_time);
  void EraseIfUnused(NodeId node_id);

  Adapter& adapter_;
  std::map<NodeId, NodePages> pages_by_node_;
};

}  // namespace mendfs::fuse
