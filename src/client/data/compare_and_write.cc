#include "client/data/compare_and_write.h"

#include "client/data/pages.h"
#include "client/data/read_cache.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "protocol/content_version.h"

namespace mendfs {
namespace {

// Fetches no bytes if `previous` has the same extents, because that can take longer than a reservation lasts.
Task<Result<StoredRange>> LoadRange(Session& session, FileId file_id, const Snapshot& snapshot,
                                    ByteRange range, const StoredRange& previous) {
  const Inode& inode = *snapshot.value.FindInode();
  range.end = std::min(range.end, inode.size);
  if (range.end <= range.begin) co_return StoredRange();
  StoredRange stored;
  CO_ASSIGN_OR_RETURN(stored.extents,
                      co_await LoadExtents(session, MakeInodeKey(file_id), inode.extent_map, range));
  if (Encode(stored.extents) == Encode(previous.extents) &&
      range.end - range.begin == previous.bytes.GetSize())
    co_return previous;
  CO_ASSIGN_OR_RETURN(stored.bytes, co_await FetchRange(session, file_id, snapshot, range));
  co_return stored;
}

}  // namespace

Task<Result<Snapshot>> ReserveInode(Session& session, FileId file_id, LockFence fence,
                                    std::shared_ptr<CompletionSignal> reservation) {
  Snapshot snapshot;
  const auto reserve = [&](Proposal& proposal, const Inode&) -> Result<> {
    snapshot.version = proposal.GetBaseVersion();
    snapshot.value = proposal.GetValue();
    proposal.ReserveKey(reservation);
    return {};
  };
  session.proposer.MarkContended(MakeInodeKey(file_id));
  CO_RETURN_IF_ERROR(co_await UpdateInode(session, file_id, reserve, std::move(fence)));
  co_return snapshot;
}

Task<Result<>> ReplaceRange(Session& session, FileId file_id, ByteRange range,
                            absl::FunctionRef<Task<Result<>>(const StoredRange&, WriteCondition)> write,
                            LockFence fence) {
  int attempt_count = 0;
  StoredRange stored;
  while (true) {
    WriteCondition condition;
    Result<> reserve_result;
    const auto load_range = [&](SnapshotPointer snapshot) -> Task<Result<>> {
      std::shared_ptr<CompletionSignal> reservation;
      if (++attempt_count > kMaxUnreservedAttemptCount) {
        reservation = std::make_shared<CompletionSignal>(session.scheduler);
        Result<Snapshot> reserved = co_await ReserveInode(session, file_id, fence, reservation);
        if (!reserved) {
          // ReadContent would take this error for a missing blob.
          reserve_result = tl::unexpected(reserved.error());
          co_return {};
        }
        snapshot = std::make_shared<const Snapshot>(std::move(*reserved));
      }
      CO_ASSIGN_OR_RETURN(stored, co_await LoadRange(session, file_id, *snapshot, range, stored));
      condition.version = GetContentVersion(*snapshot->value.FindInode());
      condition.reservation = std::move(reservation);
      co_return {};
    };
    CO_RETURN_IF_ERROR(co_await ReadContent(session, file_id, fence, load_range));
    CO_RETURN_IF_ERROR(reserve_result);
    const Result<> result = co_await write(stored, std::move(condition));
    if (!HasErrorCode(result, ECANCELED)) co_return result;
  }
}

Task<Result<>> CompareAndWrite(Session& session, FileId file_id, ByteRange range,
                               absl::FunctionRef<Result<Buffer>(std::string_view)> make_bytes,
                               LockFence fence) {
  const auto write = [&](const StoredRange& stored, WriteCondition condition) -> Task<Result<>> {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, make_bytes(stored.bytes.GetView()));
    CO_RETURN_IF_ERROR(
        co_await WriteConditionally(session, {}, file_id, range.begin, bytes, fence, std::move(condition)));
    co_return {};
  };
  co_return co_await ReplaceRange(session, file_id, range, write, fence);
}

}  // namespace mendfs
