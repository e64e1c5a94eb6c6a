// The arguments of the system call in which a caller waits, which its request omits. They are unknown for
// io_uring, for a caller in another PID namespace, and if the mount may not trace the caller.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "fuse/caller/caller_transfers.h"
#include "fuse/caller/thread_pool.h"
#include "mendfs/types.h"
#include "protocol/extent_map.h"
#include "runtime/event_loop.h"

namespace mendfs::fuse {

// Reads /proc in other threads, because that needs locks which the caller's process may hold while it waits
// for the mount.
class CallInspector {
 public:
  // `progress` is notified after each inspection. A wait for it fails once `is_stopping` is set.
  CallInspector(EventLoop& loop, Signal& progress, const bool& is_stopping);
  CallInspector(const CallInspector&) = delete;
  CallInspector& operator=(const CallInspector&) = delete;
  ~CallInspector();

  Task<Result<SystemCall>> ReadSystemCall(pid_t thread_id);
  // See FindWriteMode.
  Task<Result<WriteMode>> ReadWriteMode(pid_t thread_id, FileId file_id, uint64_t offset,
                                        bool has_append_mode);
  // See FindSplitReadRange and ReadSplitWriteBytes.
  Task<Result<std::optional<ByteRange>>> FindSplitRead(pid_t thread_id, FileId file_id, ByteRange range);
  Task<Result<Buffer>> ReadSplitWrite(pid_t thread_id, FileId file_id, ByteRange range, bool has_append_mode);
  // See ListMappedSegments.
  Task<Result<std::vector<MappedSegment>>> FindMappedSegments(pid_t thread_id, dev_t device_number,
                                                              FileId file_id, ByteRange range);
  // See ListBufferCandidates.
  Task<Result<std::optional<BufferCandidates>>> FindBufferCandidates(pid_t thread_id, dev_t device_number,
                                                                     FileId file_id, uint64_t offset);
  // See FindLockStartFromEnd.
  Task<Result<std::optional<int64_t>>> ReadLockStartFromEnd(pid_t thread_id);

 private:
  struct LoopReference;

  template <typename T>
  Task<Result<T>> RunInThread(std::function<T()> function);

  Signal& progress_;
  const bool& is_stopping_;
  std::shared_ptr<LoopReference> loop_reference_;
  ThreadPool threads_{1};
};

}  // namespace mendfs::fuse
