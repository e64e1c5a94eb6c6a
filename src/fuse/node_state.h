// What the mount knows of the kernel's copy of one node. docs/architecture.md has the contract.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/result.h"
#include "base/scheduler.h"
#include "client/content_version.h"
#include "client/credentials.h"
#include "mendfs/types.h"

namespace mendfs::fuse {

// Shared by the handles of a node that are open for writing, and destroyed with the last of them.
struct WriterState {
  // By thread id: the announcements of a truncation that no request has used yet.
  absl::flat_hash_map<pid_t, int> announcement_counts;
  // By page index: a hash of the bytes that the kernel has last read or written back.
  absl::btree_map<uint64_t, uint64_t> page_hashes;
  std::optional<ByteRange> mapping_lock_range;
  size_t writeback_count = 0;  // The WRITE requests of mapped pages that await their reply.
  size_t running_writeback_count = 0;
  Result<> writeback_result;  // The first failure.
};

struct SizeBounds {
  void Include(uint64_t size) { *this = {std::min(min, size), std::max(max, size)}; }

  uint64_t min = UINT64_MAX;
  uint64_t max = 0;
};

struct Truncation {
  uint64_t size = 0;
  std::optional<TimePoint> applied_time;  // The kernel has applied the reply by then. Empty until the reply.
};

struct NodeState {
  // The kernel applies replies in any order, so its i_size can become any size that it has been told since
  // the last update.
  SizeBounds kernel_sizes;
  uint64_t latest_size = 0;
  bool is_executable = false;  // In the latest attributes.

  size_t resize_request_count = 0;  // See resizes.h.
  TimePoint resize_end_time = TimePoint::min();
  std::weak_ptr<const Truncation> truncation;  // The latest. Expires once its thread sends another request.
  uint64_t truncation_count = 0;               // Those that have committed.
  size_t pending_raise_count = 0;

  std::optional<ContentVersion> page_version;  // Of the cached pages. Empty if there are none.
  bool has_mixed_pages = false;                // Some page is not of `page_version`.
  size_t page_read_count = 0;                  // The READ requests for pages that await their reply.
  bool is_updating = false;

  std::optional<Permissions> permissions;  // Of the latest reply.
  // Until then the kernel may check callers against earlier permissions, because it can discard a reply.
  TimePoint permissions_current_time = TimePoint::min();
  // Of a directory: the same for the files that its names stand for. The flag is a change that has no time
  // yet.
  TimePoint entries_current_time = TimePoint::min();
  bool has_replaced_entry = false;

  std::weak_ptr<WriterState> writers;
  // Of a directory, which a process can still use as its working directory after the servers have deleted it.
  std::unique_ptr<Attributes> directory_attributes;
  // Holds a FIFO, socket or device, because the kernel opens those without a request.
  std::shared_ptr<void> keep_open;
};

}  // namespace mendfs::fuse
