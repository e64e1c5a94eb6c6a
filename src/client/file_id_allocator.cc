#include "client/file_id_allocator.h"

#include "rpc/retry.h"

namespace mendfs {
namespace {

// A serial number is: block number (25 bits), allocator (8 bits), index in the block (14 bits).
constexpr uint64_t kBlockSize = 1U << 14U;

}  // namespace

Slot FileIdAllocator::ChooseFileSlot(Slot entry_slot) {
  if (cluster_.GetSetOfSlot(entry_slot).AcceptsNewFiles()) return entry_slot;
  const uint64_t first_slot = cluster_.scheduler.DrawRandom() % kSlotCount;
  for (size_t step = 0; step < cluster_.GetSetCount(); ++step) {
    const auto slot = static_cast<Slot>((first_slot + step) % kSlotCount);
    if (cluster_.GetSetOfSlot(slot).AcceptsNewFiles()) return slot;
  }
  return entry_slot;
}

// Prefers the entry's set, which the operation needs anyway.
Slot FileIdAllocator::ChooseAllocator(Slot entry_slot) {
  const uint64_t first_slot = cluster_.scheduler.DrawRandom() % kAllocatorCount;
  for (size_t step = 0; step < kAllocatorCount; ++step) {
    const auto slot = static_cast<Slot>((first_slot + step) % kAllocatorCount);
    if (cluster_.map.GetSetIndex(slot) == cluster_.map.GetSetIndex(entry_slot)) return slot;
  }
  return static_cast<Slot>(first_slot);
}

Task<Result<>> FileIdAllocator::ReserveBlock(Slot allocator) {
  uint64_t block_count = 0;
  CO_RETURN_IF_ERROR(MarkNotApplied(
      co_await proposer_.Update(MakeAllocatorKey(allocator), [&](Proposal& proposal) -> Result<> {
        const auto* counter = std::get_if<Counter>(&proposal.GetValue().content);
        if (counter != nullptr && counter->count >= kMaxIdBlockCount)
          return MakeError(ENOSPC, "allocator {} has no file ids left", allocator);
        block_count = ++proposal.Modify().GetOrCreate<Counter>().count;
        return {};
      })));
  next_serial_number_ = (block_count * kAllocatorCount + allocator) * kBlockSize;
  end_serial_number_ = next_serial_number_ + kBlockSize;
  co_return {};
}

Task<Result<FileId>> FileIdAllocator::Allocate(Slot entry_slot, uint32_t shard_count) {
  while (next_serial_number_ == end_serial_number_) {
    if (is_reserving_) {
      CO_RETURN_IF_ERROR(co_await cluster_.GetSetOfSlot(entry_slot).WaitForQuorum());
      if (is_reserving_) co_await reservation_finished_.Wait();
      continue;
    }
    is_reserving_ = true;
    const Result<> result = co_await ReserveBlock(ChooseAllocator(entry_slot));
    is_reserving_ = false;
    reservation_finished_.NotifyAll();
    CO_RETURN_IF_ERROR(result);
  }
  co_return MakeFileId(next_serial_number_++, shard_count, ChooseFileSlot(entry_slot));
}

}  // namespace mendfs
