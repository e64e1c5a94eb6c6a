#include "register/set_registers.h"

#include "register/blob_fetch.h"
#include "rpc/call.h"

namespace mendfs {

Task<Result<ScanReplies>> SetRegisters::Scan(ScanRequest request) {
  return ScanQuorum(set_, std::move(request), flags_);
}

Task<Outcome<ScanReply>> SetRegisters::ScanReplica(size_t replica_index, ScanRequest request) {
  return CallReplica(set_, replica_index, std::move(request), kNoDeadline, /*needs_responsive=*/false,
                     flags_);
}

Task<Result<std::vector<BlobBytes>>> SetRegisters::FetchBlobs(Key key, std::span<const BlobId> blob_ids) {
  co_return co_await FetchWholeBlobs(set_, key, blob_ids, {.is_repair = true, .flags = flags_});
}

}  // namespace mendfs
