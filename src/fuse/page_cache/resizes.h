// While a truncate, fallocate or copy_file_range is changing a node's size, Linux 7.3 discards the attributes
// in other replies, and stat reports the smaller of the reply's size and i_size. A GETATTR that may meet such
// a resize therefore first raises i_size. See journal/kernel-contract.md.
#pragma once

#include <memory>
#include <optional>

#include "fuse/request.h"

namespace mendfs::fuse {

// For the announcement that precedes each resize. It covers the replies that have been sent already.
Task<> PrepareResize(Request& request, NodeId node_id);

// Exists while the mount serves a request that may change a node's size.
class ResizeRequest {
 public:
  // Only a truncation has `truncated_size`, to which the kernel sets i_size when it applies the reply.
  ResizeRequest(Request& request, NodeId node_id, std::optional<uint64_t> truncated_size = {});
  ResizeRequest(const ResizeRequest&) = delete;
  ResizeRequest& operator=(const ResizeRequest&) = delete;
  ~ResizeRequest();

  void MarkSizeKept() { truncation_->keeps_size = true; }

 private:
  Adapter& adapter_;
  NodeState& node_;
  std::shared_ptr<Truncation> truncation_;
};

bool MayBeResizing(const Adapter& adapter, const NodeState& node);

// Returns the attributes for a GETATTR reply, once stat would report their size.
Task<Result<Attributes>> GetAttributesDuringResize(Request& request, NodeId node_id);

// The kernel applies the size in the reply to a SETATTR or LINK whatever it has learned since, as for a
// truncation. Returns the attributes for that reply. `resize` must exist until it has been sent.
Task<Attributes> PrepareAppliedReply(Request& request, NodeId node_id, Attributes attributes,
                                     std::optional<ResizeRequest>& resize);

}  // namespace mendfs::fuse
