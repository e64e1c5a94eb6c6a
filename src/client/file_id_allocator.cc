#include "client/file_id_allocator.h"

#include <algorithm>

#include "client/file_placement.h"
#include "rpc/map_refresher.h"
#include "rpc/retry.h"

namespace mendfs {
namespace {

// A serial number is: block number (25 bits), allocator (8 bits), index in the block (14 bits).
constexpr uint64_t kBlockSize = 1U << 14U;

}  // namespace

tl::unexpected<Error> MakeReusedIdError(FileId file_id) {
  return MakeError(kReusedIdCode, "file id {} is already in use; run `mendfs repair`", file_id);
}

IdBlock GetIdBlock(FileId file_id) {
  const uint64_t index = file_id / MakeFileId(kBlockSize, 1, 0);
  return {static_cast<Slot>(index % kAllocatorCount), index / kAllocatorCount};
}

// Prefers the entry's set, which the operation needs anyway.
Slot FileIdAllocator::ChooseAllocator(Slot entry_slot) {
  const uint64_t first_slot = cluster_.scheduler.DrawRandom() % kAllocatorCount;
  for (size_t step = 0; step < kAllocatorCount; ++step) {
    const auto slot = static_cast<Slot>((first_slot + step) % kAllocatorCount);
    if (cluster_.GetSetIndexOfSlot(slot) == cluster_.GetSetIndexOfSlot(entry_slot)) return slot;
  }
  return static_cast<Slot>(first_slot);
}

Task<Result<uint64_t>> FileIdAllocator::AddBlocks(Slot allocator, uint64_t added_count, UpdateMode mode) {
  uint64_t first_block = 0;
  const auto add_blocks = [&](Proposal& proposal) -> Result<> {
    const auto* counter = std::get_if<Counter>(&proposal.GetValue().content);
    first_block = (counter != nullptr ? counter->count : 0) + 1;
    if (counter != nullptr && counter->count > kMaxIdBlockCount - added_count)
      return MakeError(ENOSPC, "allocator {} has no file ids left", allocator);
    proposal.Modify().GetOrCreate<Counter>().count += added_count;
    return {};
  };
  CO_RETURN_IF_ERROR(
      MarkNotApplied(co_await proposer_.Update(MakeAllocatorKey(allocator), add_blocks, mode)));
  co_return first_block;
}

// The tasks of a job create their first name in one directory, and therefore choose among few allocators.
Task<Result<uint64_t>> FileIdAllocator::AddBlockInBatch(Slot allocator) {
  FifoLock lock(cluster_,
                MakeBatchRequest(MakeAllocatorKey(allocator), kCreationLockScope, proposer_.GetId()));
  LockReply reply = co_await lock.Acquire();
  for (int count = 1; reply.batch; ++count, reply = co_await lock.Acquire()) {
    const Result<uint64_t> first_block = Decode<uint64_t>(reply.batch->result.value_or(""));
    if (first_block && *first_block < kMaxIdBlockCount &&
        reply.batch->follower_index < kMaxIdBlockCount - *first_block)
      co_return *first_block + 1 + reply.batch->follower_index;
    if (count == kMaxFollowedBatchCount) break;
  }
  CO_ASSIGN_OR_RETURN(const uint64_t first_block,
                      co_await AddBlocks(allocator, 1 + reply.follower_ids.size(), UpdateMode::kCombined));
  lock.FinishBatch(Encode(first_block));
  co_return first_block;
}

Task<Result<>> FileIdAllocator::ReserveBlock(Slot allocator) {
  Result<uint64_t> block = co_await AddBlocks(allocator, 1, UpdateMode::kUnlessContended);
  if (HasErrorCode(block, kIsContended)) block = co_await AddBlockInBatch(allocator);
  CO_RETURN_IF_ERROR(block);
  next_serial_number_ = (*block * kAllocatorCount + allocator) * kBlockSize;
  end_serial_number_ = next_serial_number_ + kBlockSize;
  co_return {};
}

// The refusal has shown that a set is full. A set that has received slots since the last fetch may have
// space.
Task<bool> FileIdAllocator::MayFitElsewhere(FileId file_id, size_t attempt_count) {
  co_await cluster_.GetMapRefresher().FetchNow();
  const size_t refused_index = cluster_.GetSetIndexOfKey(MakeInodeKey(file_id));
  if (attempt_count == 1) co_return true;
  if (attempt_count >= cluster_.GetSetCount() || cluster_.GetSet(refused_index).AcceptsNewFiles())
    co_return false;
  for (size_t index = 0; index < cluster_.GetSetCount(); ++index) {
    if (cluster_.GetSlotMap().GetSlotCount(index) > 0 && cluster_.GetSet(index).AcceptsNewFiles())
      co_return true;
  }
  co_return false;
}

Task<Result<FileId>> FileIdAllocator::Allocate(Slot entry_slot, uint32_t shard_count) {
  while (next_serial_number_ == end_serial_number_) {
    ReplicaSet& set = cluster_.GetSetOfSlot(entry_slot);
    // A reservation on a set without a quorum delays only the calls that need that set.
    const auto is_awaited = [&](ReplicaSet* other) { return other == &set || other->HasQuorum(); };
    if (std::ranges::any_of(reserving_sets_, is_awaited)) {
      co_await reservation_finished_.Wait(cluster_.scheduler.GetTime() + cluster_.timing.failure_silence);
      CO_RETURN_IF_ERROR(co_await set.GetProber().WaitForQuorum(entry_slot));
      continue;
    }
    reserving_sets_.push_back(&set);
    const Result<> result = co_await ReserveBlock(ChooseAllocator(entry_slot));
    std::erase(reserving_sets_, &set);
    reservation_finished_.NotifyAll();
    CO_RETURN_IF_ERROR(result);
  }
  const uint64_t serial_number = next_serial_number_++;
  co_return MakeFileId(serial_number, shard_count, co_await ChooseFileSlot(cluster_, entry_slot));
}

}  // namespace mendfs
