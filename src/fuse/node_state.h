// What the mount knows of the kernel's copy of one node. docs/architecture.md has the contract.
#pragma once

#include <absl/container/btree_map.h>
#include <sys/types.h>

#include <algorithm>
#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "base/scheduler.h"
#include "client/credentials.h"
#include "fuse/caller/size_history.h"
#include "fuse/caller/thread_progress.h"
#include "fuse/page_cache/cached_page.h"
#include "mendfs/types.h"
#include "protocol/content_version.h"
#include "register/reader.h"

namespace mendfs {
struct BufferedWriter;
}  // namespace mendfs

namespace mendfs::fuse {

enum class AccessMode : uint8_t { kRead, kSave, kChange, kUpdate };

// Shared by the handles of a node that are open for writing, and by the task that saves its pages.
struct WriterState {
  SizeHistory size_history;
  std::vector<std::weak_ptr<BufferedWriter>> buffered_writers;
  uint32_t buffering_thread_id = 0;  // Of the latest buffered write.
  // A write with O_DIRECT has failed since the latest announcement, so its rollback may follow.
  bool expects_rollback = false;
  bool has_misplaced_append = false;  // The latest append has not started at the kernel's i_size.

  bool may_be_mapped = false;  // Some handle has also been open for reading, which mmap requires.
  uint64_t read_count = 0;
  // By page index. A missing page counts as zeros. Includes every unsaved page.
  absl::btree_map<uint64_t, CachedPage> cached_pages;
  // By page index, relative to the page: what this mount has overwritten since the kernel read the page.
  absl::btree_map<uint64_t, std::vector<ByteRange>> missed_ranges;
  absl::btree_map<uint64_t, UnsavedPage> unsaved_pages;

  size_t writeback_count = 0;                   // The WRITE requests of mapped pages that await their reply.
  TimePoint writeback_time = TimePoint::min();  // The arrival of the latest one.
  // The answered reads whose buffers may be in a mapping of the file, and whose replies may have overtaken a
  // queued WRITE. The time is that of the latest decrement. See pinned_pages.h.
  size_t unlocated_read_count = 0;
  TimePoint unlocated_read_time = TimePoint::min();
  bool is_saving = false;
  uint64_t started_save_count = 0;
  uint64_t finished_save_count = 0;
  Result<> save_result;       // Of the latest attempt. Its pages stay unsaved after an error.
  Result<> writeback_result;  // The first failure that has discarded a page.

  std::vector<uint64_t> handles;  // Those that are open for writing.
  // A save under the mapping lock has changed bytes outside the programs' exclusive locks.
  bool has_unlocked_stores = false;
  size_t deferred_release_count = 0;
  size_t table_joiner_count = 0;     // See lmdb_locks.h.
  bool has_deferred_unlock = false;  // The mapping lock awaits the end of the saves.
};

struct SizeBounds {
  void Include(uint64_t size) { *this = {std::min(min, size), std::max(max, size)}; }

  uint64_t min = UINT64_MAX;
  uint64_t max = 0;
};

struct Truncation {
  uint64_t size = 0;
  mutable ThreadProgress caller;
  std::optional<TimePoint> applied_time;  // The kernel has applied the reply by then. Empty until the reply.
  bool keeps_size = false;                // See PrepareAppliedReply.
};

// Of a node that has cached handles. See cached_reads.h.
struct VersionPin {
  SnapshotPointer snapshot;     // The latest with the node's bytes.
  bool is_detached = false;     // Lookups return another node.
  bool is_outdated = false;     // The file has other bytes, or this mount is about to change them.
  bool has_lost_pages = false;  // OutdatePinnedNodes has dropped the pages.
  // Of the latest request to keep the overwritten blobs, which precedes each change that meets cached pages.
  TimePoint retention_time = TimePoint::min();
};

struct NodeState {
  bool IsDetached() const { return is_isolated || (pin != nullptr && pin->is_detached); }
  bool IsOutdated() const { return pin != nullptr && pin->is_outdated; }

  // The kernel applies replies in any order, so its i_size can become any size that it has been told since
  // the last update.
  SizeBounds kernel_sizes;
  SizeBounds updated_sizes;  // While `is_updating`: the bounds from before the update.
  // Another upper bound, which only LowerSizeBesideRead lowers. It does not hold while `is_lowering_size`.
  uint64_t size_limit = 0;
  bool is_lowering_size = false;
  std::optional<uint64_t> reloaded_size;  // During a reload: the size for which the pages are current.
  size_t reload_count = 0;
  size_t lowering_reload_count = 0;
  uint64_t size_only_reply_count = 0;   // Replies to those reloads whose other attributes may have been old.
  std::vector<uint64_t> lowered_sizes;  // In the replies since `lowering_reload_count` was 0.
  uint64_t latest_size = 0;
  TimePoint latest_applied_time = TimePoint::min();  // The kernel has processed the latest reply by then,
  TimePoint larger_applied_time = TimePoint::min();  // and by then those with a larger size.
  bool has_had_several_links = false;
  bool is_executable = false;  // In the latest attributes.

  size_t resize_request_count = 0;  // See resizes.h.
  TimePoint resize_end_time = TimePoint::min();
  std::weak_ptr<const Truncation> truncation;  // The latest. Expires once its thread sends another request.
  uint64_t truncation_count = 0;               // Those that have committed, or that a page read has found.
  size_t pending_raise_count = 0;

  uint64_t created_parent_id = 0;  // The directory node of a CREATE, which records no location.
  size_t handle_count = 0;
  std::unique_ptr<VersionPin> pin;
  bool is_isolated = false;   // See isolated_nodes.h.
  bool was_detached = false;  // Lookups return the node only while it is open.
  bool is_wal_index = false;  // See LockWalIndex.
  bool is_wal = false;
  bool has_lmdb_table_name = false;     // See lmdb_locks.h.
  pid_t opener_thread_id = 0;           // Of the latest handle.
  std::list<AccessMode> accesses;       // See PageAccess.
  std::shared_ptr<void> lowering_turn;  // See KeepTurnForLowering.
  TimePoint lowering_turn_deadline;
  // Of the cached pages, advanced by this mount's own changes. More than one means that some are outdated.
  std::vector<ContentVersion> page_versions;
  std::vector<ContentVersion> own_versions;            // Consecutive results of this mount's latest changes.
  bool has_mixed_pages = false;                        // Some page is outdated whatever its version.
  std::optional<ContentVersion> checked_page_version;  // See CheckGuardsOfPages.
  size_t page_read_count = 0;                          // The READ requests for pages that await their reply.
  size_t own_invalidation_count = 0;  // The applied own changes whose pages the kernel may still have.
  bool has_unleased_pages = false;    // See LeaseKeptPages.
  bool is_updating = false;

  std::optional<Permissions> permissions;  // Of the latest reply.
  // Until then the kernel may check callers against earlier permissions, because it can discard a reply.
  TimePoint permissions_current_time = TimePoint::min();
  TimePoint owner_current_time = TimePoint::min();  // The same for the owner and the group alone.
  bool has_new_group = false;  // The changes that `owner_current_time` covers include the group.
  // See kernel_acls.h.
  std::optional<uint64_t> acl_hash;                      // Of the latest reply.
  std::unique_ptr<std::vector<ExtendedAttribute>> acls;  // Those with `acl_hash`, once the kernel has asked.
  // Set while the kernel may cache other ACLs. It has dropped them before a GETATTR that arrives after this
  // time.
  std::optional<TimePoint> acl_current_time;
  TimePoint attribute_expiry = TimePoint::min();  // Of the kernel's cached attributes. See call_age.h.
  TimePoint refusal_time = TimePoint::min();      // Of the latest request that an outage ended.
  // Of a directory: the same for the files that its names stand for. The flag is a change that has no time
  // yet.
  TimePoint entries_current_time = TimePoint::min();
  bool has_replaced_entry = false;

  std::weak_ptr<WriterState> writers;
  // Of a directory, which a process can still use as its working directory after the servers have deleted it.
  std::unique_ptr<Attributes> directory_attributes;
  // Of a directory: the replies since that time for which NeedsDirectoryTimes has returned false.
  TimePoint uncached_walk_start_time = TimePoint::min();
  uint32_t uncached_walk_count = 0;
  // Holds a FIFO, socket or device, because the kernel opens those without a request.
  std::shared_ptr<void> keep_open;
};

}  // namespace mendfs::fuse
