// Saves or refuses a direct read whose buffer the mount cannot find, if that may be a page of a mapping.
//
// The kernel pins the buffer before it sends READ, and an mmap or an invalidation drops a pinned page too. A
// pin makes the page dirty, so a writeback precedes each such drop. See journal/kernel-limits.md.
#pragma once

#include <cstdint>
#include <set>
#include <string_view>

#include "base/buffer.h"
#include "base/expiring_map.h"
#include "base/result.h"
#include "base/task.h"
#include "fuse/node_table.h"

namespace mendfs::fuse {

struct Adapter;
class Request;

// Bounds the time from the pin of a buffer to its READ request, if /proc hides the caller's mappings.
inline constexpr Duration kMaxPinDuration = std::chrono::seconds(10);

class PinnedPages {
 public:
  // Exists from the arrival of a direct READ until its reply.
  class PendingRead {
   public:
    explicit PendingRead(Request& request);
    PendingRead(const PendingRead&) = delete;
    PendingRead& operator=(const PendingRead&) = delete;
    ~PendingRead();

    // False if no writeback can have missed the bytes of a reply that follows at once.
    bool MayMeetWriteback() const;
    // Must directly precede the successful reply. Fails with EINTR, after which the caller's next read pins
    // its buffer again.
    Task<Result<>> CheckBuffer(FileId file_id, uint64_t offset, uint64_t lock_owner);

   private:
    // Returns true if the buffer may have been dropped. `reader_key` is that of reply_times_.
    Task<Result<bool>> InspectBuffer(FileId file_id, uint64_t offset, std::string_view reader_key);

    Request& request_;
    PinnedPages& pages_;
    uint64_t number_;
    // The reply to the thread's previous read. Without one, any writeback is later.
    TimePoint min_pin_time_ = TimePoint::min() + Duration(1);
  };

  // For each WRITE request of mapped pages, before the node's page hashes change.
  void RecordWriteback(const Request& request, NodeId node_id, uint64_t offset, std::string_view bytes);
  // Must directly precede the reply to that WRITE, until which its pages stay in the file. Waits for the
  // pending reads of hidden callers, and saves what they have written to those pages. `written_hash` is that
  // of the request's bytes.
  Task<> SaveReadBytes(Request& request, NodeId node_id, ByteRange range, uint64_t written_hash);
  // For the reply to a FUSE_NOTIFY_RETRIEVE whose cookie is not null.
  void RecordRetrievedBytes(void* cookie, std::string_view bytes);

 private:
  // Shorter than `range` if the kernel lacks a page.
  Task<Buffer> RetrievePages(Adapter& adapter, NodeId node_id, ByteRange range);

  TimePoint writeback_time_ = TimePoint::min();
  TimePoint unchanged_writeback_time_ = TimePoint::min();  // Of a page that no store has changed.
  // Of the latest READ of a thread. Without a thread id, of the latest refusal of the same read.
  ExpiringMap<TimePoint> reply_times_;

  uint64_t read_count_ = 0;
  // The reply to a writeback has overtaken the pending reads up to this number.
  uint64_t overtaken_read_number_ = 0;
  // Of the callers whose mappings /proc hides.
  std::set<uint64_t> hidden_read_numbers_;
  TimePoint hidden_reply_time_ = TimePoint::min();
  std::set<void*> retrievals_;  // The outputs of RetrievePages, which are the cookies.
};

}  // namespace mendfs::fuse
