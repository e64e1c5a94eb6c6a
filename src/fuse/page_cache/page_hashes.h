// Records what the kernel has read of a file that may have a writable mapping, so that a writeback can detect
// another mount's change.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "fuse/adapter.h"

namespace mendfs::fuse {

uint64_t GetPageBytes();
// Returns the page that starts at `begin`, which is short or empty at the end of `bytes`.
std::string_view GetPage(std::string_view bytes, size_t begin);
PageHash HashPage(std::string_view page);
// Returns the hash that shows that no other mount has changed `stored_page`. Ignores what has been appended
// beyond both the hashed bytes and `used_length`.
std::optional<PageHash> FindMatchingHash(const WriterState& writers, uint64_t index,
                                         std::string_view stored_page, size_t used_length);
// Returns `stored_page` with the bytes of `page`, except those that this mount has overwritten since.
std::string MergePage(std::string_view stored_page, const UnsavedPage& page);

// Returns the reply to a READ of the pages in `range`: `stored_bytes`, with the unsaved pages over them.
Buffer RecordPageRead(Adapter& adapter, NodeId node_id, ByteRange range, Buffer stored_bytes);
// Returns when the mount has received every request that the kernel had queued at the call.
Task<> WaitForQueuedRequests(Adapter& adapter, NodeId node_id);
// Makes the kernel write back and drop the pages that overlap `range`, and forgets their hashes unless a
// writeback is still under way.
Task<Result<>> DropPages(Adapter& adapter, NodeId node_id, ByteRange range);
// The same for all pages. Returns only after the replies to their writebacks.
Task<Result<>> DropAllPages(Adapter& adapter, NodeId node_id);

}  // namespace mendfs::fuse
