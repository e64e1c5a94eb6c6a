#include "tools/cli/archive/lost_data.h"

#include "client/operations.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

// A member of a busy set lacks a few blobs for a moment.
constexpr Duration kMaxMissingBlobAge = 1s;
constexpr Duration kSetStateLifetime = 10s;
constexpr Duration kSetStatePollInterval = 5ms;  // The query may belong to another thread.

Task<bool> HasMemberWithAllBlobs(ReplicaSet& set, Scheduler& scheduler) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const Outcome<ServerStatus> status = co_await CallReplica(
        set, index, StatusRequest{}, scheduler.GetTime() + set.GetTiming().round_timeout);
    if (status && status->state == ReplicaState::kVoting &&
        status->missing_blob_age_nanoseconds.value_or(INT64_MAX) < kMaxMissingBlobAge.count())
      co_return true;
  }
  co_return false;
}

}  // namespace

Task<bool> LostDataDetector::HasAllBlobs(ReplicaSet& set, Scheduler& scheduler) {
  std::optional<bool> has_all_blobs;
  // Returns true if the state is known, or if the caller has to ask for it.
  const auto try_read_state = [&] {
    const std::scoped_lock lock(mutex_);
    SetState& state = set_states_[set.GetIndex()];
    if (!state.has_all_blobs) return false;
    if (scheduler.GetTime() >= state.expiry_time) state.has_all_blobs.reset();
    has_all_blobs = state.has_all_blobs;
    return true;
  };
  while (!try_read_state()) co_await scheduler.Sleep(kSetStatePollInterval);
  if (has_all_blobs) co_return *has_all_blobs;
  const bool is_complete = co_await HasMemberWithAllBlobs(set, scheduler);
  const std::scoped_lock lock(mutex_);
  set_states_[set.GetIndex()] = {scheduler.GetTime() + kSetStateLifetime, is_complete};
  co_return is_complete;
}

Task<Result<bool>> LostDataDetector::HasLostData(Session& session, const Attributes& file) {
  if (!S_ISREG(file.mode) || file.size == 0 ||
      co_await HasAllBlobs(session.cluster.GetSetOfKey(MakeInodeKey(file.file_id)), session.scheduler))
    co_return false;
  for (uint64_t offset = 0;; offset += kMaxAtomicBytes) {
    Result<uint64_t> data_offset = co_await Seek(session, file.file_id, offset, SeekTarget::kData);
    if (HasErrorCode(data_offset, ENXIO)) co_return false;
    offset = data_offset.value_or(offset);
    const Result<Buffer> bytes = co_await Read(session, file.file_id, offset, kMaxAtomicBytes);
    if (HasErrorCode(bytes, EIO) || HasErrorCode(bytes, ESTALE)) co_return true;
    CO_RETURN_IF_ERROR(bytes);
    if (bytes->GetSize() < kMaxAtomicBytes) co_return false;
  }
}

}  // namespace mendfs
