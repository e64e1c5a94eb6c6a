// What a thread's earlier requests reveal about the system call that it is in.
#pragma once

#include <memory>
#include <optional>

#include "base/scheduler.h"
#include "fuse/node_table.h"
#include "mendfs/types.h"

namespace mendfs::fuse {

class ThreadHistory {
 public:
  // A rename looks up its source, and then its target once or twice. Returns the link of the latest lookup of
  // another location, or an empty one.
  NodeLink StartLookup(const NodeLocation& location) {
    if (location != latest_location_) previous_link_ = latest_link_;
    latest_location_ = location;
    latest_link_ = {};
    return previous_link_;
  }

  void FinishLookup(const NodeLink& link) {
    latest_link_ = link;
    retried_location_ = {};
  }

  // A request on the node that the thread has just looked up shows that the lookup was not part of a rename.
  void RecordUse(NodeId node_id) {
    if (latest_link_.node_id == node_id) ForgetLookups();
  }

  void ForgetLookups() { latest_link_ = previous_link_ = {}; }

  // The kernel repeats a call once after ESTALE. Returns false if the thread's create is that repetition.
  bool TryRequestRetry(const NodeLocation& location) {
    const bool is_first = retried_location_ != location;
    retried_location_ = is_first ? location : NodeLocation();
    return is_first;
  }

  // The kernel checks the mode of a file that it has just created, within the same system call, so the
  // thread's next request is answered from here if it asks for those attributes.
  std::optional<Attributes> created_file;
  // The thread's previous request, if that was a truncation.
  std::shared_ptr<const Truncation> truncation;
  // Until then, a lookup continues the system call whose previous lookup was refused.
  TimePoint repeated_lookup_deadline = TimePoint::min();

 private:
  NodeLocation latest_location_;
  NodeLink latest_link_;
  NodeLink previous_link_;
  NodeLocation retried_location_;
};

}  // namespace mendfs::fuse
