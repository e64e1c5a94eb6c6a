// What a thread's earlier requests reveal about the system call that it is in.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>

#include "base/scheduler.h"
#include "fuse/node_table.h"
#include "mendfs/types.h"

namespace mendfs::fuse {

struct LookupRecord {
  NodeLocation location;
  std::string name;
  uint64_t parent_change_count = 0;  // At the start of the lookup. See NodeTable::GetChangeCount.
  NodeLink link;                     // Empty unless the lookup has succeeded.
};

// See ProbeQueuedOpen.
struct OpenProbe {
  enum class State : uint8_t { kNone, kSent, kRepeated, kSpent };

  State state = State::kNone;
  NodeId directory_id = 0;
};

class ThreadHistory {
 public:
  // A rename looks up its source, and then its target once or twice. Returns the latest lookup of another
  // location, or an empty one.
  const LookupRecord& StartLookup(LookupRecord lookup) {
    if (lookup.location != latest_lookup_.location) previous_lookup_ = std::move(latest_lookup_);
    latest_lookup_ = std::move(lookup);
    return previous_lookup_;
  }

  void FinishLookup(const NodeLocation& location, const NodeLink& link) {
    latest_lookup_.link = link;
    if (retried_location_ == location) retried_location_ = {};
  }

  // Returns null unless one of the two latest lookups was of `location`.
  const LookupRecord* FindLookup(const NodeLocation& location) const {
    if (latest_lookup_.location == location) return &latest_lookup_;
    return previous_lookup_.location == location ? &previous_lookup_ : nullptr;
  }

  // True if the two latest lookups fit a rename or removal in the directory, or a rename of it.
  bool HasLookupAt(NodeId node_id) const {
    return latest_lookup_.location.parent_id == node_id || previous_lookup_.location.parent_id == node_id ||
           previous_lookup_.link.node_id == node_id;
  }

  // A request on the node that the thread has just looked up shows that the lookup was not part of a rename.
  void RecordUse(NodeId node_id) {
    if (latest_lookup_.link.node_id == node_id) ForgetLookups();
  }

  void ForgetLookups() { latest_lookup_ = previous_lookup_ = {}; }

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
  TimePoint attribute_reply_time = TimePoint::min();  // See call_age.h.
  // Until then, a lookup continues the system call whose previous lookup was refused.
  TimePoint repeated_lookup_deadline = TimePoint::min();
  // By the target of a RENAME or RMDIR that got ESTALE: the time until which the kernel may be repeating it.
  absl::flat_hash_map<NodeLocation, TimePoint> retry_deadlines;
  // The latest such target of a known thread, until the repeated call has looked it up.
  NodeLocation awaited_retry_target;
  // Until then, the next request continues the system call whose announcement was refused.
  TimePoint refused_call_deadline = TimePoint::min();
  OpenProbe open_probe;
  NodeId moved_ancestor_id = 0;  // See CheckRenameCycle.
  NodeId refused_node_id = 0;    // See CheckNodeIsAttached.
  pid_t process_id = 0;          // See Request::GetProcessId.

 private:
  LookupRecord latest_lookup_;
  LookupRecord previous_lookup_;
  NodeLocation retried_location_;
};

}  // namespace mendfs::fuse
