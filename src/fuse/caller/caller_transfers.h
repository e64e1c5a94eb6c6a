// The reads and writes that a caller's system call asks for, from /proc. These functions can block.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "fuse/caller/thread_credentials.h"
#include "mendfs/types.h"
#include "protocol/extent_map.h"

namespace mendfs::fuse {

// A part of a read's buffer that is a shared mapping of a file.
struct MappedSegment {
  FileId file_id = 0;
  uint64_t file_offset = 0;
  uint64_t buffer_offset = 0;  // Relative to the request.
  uint64_t length = 0;
};

// Waits until the thread sleeps, because the mount can receive its request earlier.
SystemCall WaitForSystemCall(pid_t thread_id);
// True if the thread sleeps in a write call that takes no flags. Unlike the other functions, it may run on
// the event loop. REQUIRES: the thread waits for the reply, as for every write that extends its file. No
// execve of its process can then hold the lock that /proc takes.
bool IsInWriteWithoutFlags(pid_t thread_id);

enum class WriteMode : uint8_t {
  kAtOffset,
  kAppend,
  kMixed,    // The call has both an append and another write that may have sent the request.
  kUnknown,  // /proc does not show the flags of the write.
};

// For the WRITE request at `offset` in `file_id`, whose handle may have O_APPEND.
WriteMode FindWriteMode(pid_t thread_id, FileId file_id, uint64_t offset, bool has_append_mode);

// For the READ request of `range` in `file_id`. Returns the range of its call, if that is longer, and has at
// most kMaxAtomicBytes.
std::optional<ByteRange> FindSplitReadRange(pid_t thread_id, FileId file_id, ByteRange range);
// The same for the first WRITE request of a call. Returns the bytes of the call, or none.
Buffer ReadSplitWriteBytes(pid_t thread_id, FileId file_id, ByteRange range, bool has_append_mode);

// For the READ request of `range` in `file_id`. Considers only mapped files of `device_number`.
std::vector<MappedSegment> ListMappedSegments(pid_t thread_id, dev_t device_number, FileId file_id,
                                              ByteRange range);

struct BufferCandidates {
  std::vector<FileId> file_ids;  // Their mappings may contain a buffer that ListMappedSegments cannot find.
  Duration thread_age{};         // Only with file_ids.
};

// For the READ request at `offset` in `file_id`. Considers only mapped files of `device_number`. Returns
// nothing if /proc hides the caller's mappings.
std::optional<BufferCandidates> ListBufferCandidates(pid_t thread_id, dev_t device_number, FileId file_id,
                                                     uint64_t offset);

}  // namespace mendfs::fuse
