#include "fuse/handlers/sync_handlers.h"

#include <linux/fuse.h>

#include <memory>
#include <vector>

#include "fuse/request.h"

namespace mendfs::fuse {
namespace {

// A descriptor's buffered writes end before its release, so the open ones have them all.
Task<Result<>> HandleSyncfs(Request& request, fuse_ino_t /*node_id*/, int /*access_mask*/) {
  std::vector<std::shared_ptr<BufferedWriter>> writers;
  for (const auto& [handle, file] : request.adapter.open_files.GetStates()) {
    if (file.writer != nullptr) writers.push_back(file.writer);
  }
  Result<> result;
  for (const std::shared_ptr<BufferedWriter>& writer : writers) {
    CO_RETURN_IF_ERROR(co_await request.FlushBufferedWrites(writer->file_id, "fsync"));
    if (result) result = writer->result;
  }
  co_return request.ReplyEmpty(result);
}

}  // namespace

void AddSyncHandlers(fuse_lowlevel_ops& operations) {
  operations.access = DispatchRequest<HandleSyncfs, RequestKind::kRead>;
}

void ConvertSyncRequest(const fuse_buf& request) {
  static_assert(sizeof(fuse_syncfs_in) == sizeof(fuse_access_in));
  uint32_t& opcode = static_cast<fuse_in_header*>(request.mem)->opcode;
  if (opcode == FUSE_SYNCFS) opcode = FUSE_ACCESS;
}

}  // namespace mendfs::fuse
