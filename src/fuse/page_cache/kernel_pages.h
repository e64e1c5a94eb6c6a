// The kernel's page cache, as PageLeases controls it.
#pragma once

#include <list>
#include <map>
#include <optional>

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
  Task<bool> Invalidate(FileId file_id) override;
  Duration EstimateDropDuration() override;

  // True while a lease waits for the writeback of the node's dirty pages.
  bool IsInvalidating(NodeId node_id) const;
  // For each WRITE request of mapped pages.
  void RecordWriteback(NodeId node_id, uint64_t byte_count);

 private:
  // Of a node that may have pages, or has a pending read.
  struct NodePages {
    NodePages(Adapter& adapter, NodeId node_id);

    NodeReference reference;
    std::list<ByteRange> locked_ranges;
    uint64_t end_offset = 0;               // A power of two that bounds the pages and the locked ranges.
    uint64_t byte_count = 0;               // An upper bound of the cached bytes.
    std::optional<size_t> deadline_index;  // In the DeadlineTable.
    TimePoint deadline = kNoDeadline;
    bool is_invalidating = false;
    // Of the running invalidation.
    Signal changed;
    TimePoint progress_time;
    uint64_t written_byte_count = 0;
    bool has_new_writeback = false;  // Since the deadline was set.
  };

  enum class InvalidationResult : uint8_t {
    kDropped,
    kLocked,  // The remaining pages are dropped before a program can use them.
    kFailed,
  };

  bool StoreDeadline(NodeId node_id, NodePages& pages, TimePoint deadline) const;
  void SetByteCount(NodePages& pages, uint64_t byte_count);
  Task<InvalidationResult> InvalidateNode(NodeId node_id);
  void ClearDeadlines(FileId file_id);
  void EraseIfUnused(NodeId node_id);

  Adapter& adapter_;
  std::map<NodeId, NodePages> pages_by_node_;
  uint64_t byte_count_ = 0;  // Of all nodes.
};

}  // namespace mendfs::fuse
