// Hands out file ids from blocks of serial numbers that it reserves in allocator registers.
#pragma once

#include <cstdint>
#include <set>
#include <type_traits>
#include <vector>

#include "register/proposer.h"

namespace mendfs {

tl::unexpected<Error> MakeReusedIdError(FileId file_id);

struct IdBlock {
  Slot allocator = 0;
  uint64_t number = 0;  // The allocator's count that reserved the block.
};

IdBlock GetIdBlock(FileId file_id);

class FileIdAllocator {
 public:
  FileIdAllocator(ClusterClient& cluster, Proposer& proposer)
      : cluster_(cluster), proposer_(proposer), reservation_finished_(cluster.scheduler) {}

  // Returns the result of store_file(file_id), a coroutine that makes the first accept of a new file.
  // ChooseFileSlot selects its slot.
  template <typename StoreFile>
  std::invoke_result_t<StoreFile, FileId> PlaceFile(Slot entry_slot, uint32_t shard_count,
                                                    StoreFile store_file) {
    for (size_t attempt_count = 1;; ++attempt_count) {
      CO_ASSIGN_OR_RETURN(const FileId file_id, co_await Allocate(entry_slot, shard_count));
      auto result = co_await store_file(file_id);
      if (HasErrorCode(result, kReusedIdCode)) DiscardBlock();
      if (!HasErrorCode(result, ENOSPC) || !co_await MayFitElsewhere(file_id, attempt_count))
        co_return result;
    }
  }

  // This client has created a file with the id of another one, which it must therefore not change.
  void MarkReused(FileId file_id) {
    reused_ids_.insert(file_id);
    DiscardBlock();
  }
  bool IsReused(FileId file_id) const { return reused_ids_.contains(file_id); }

 private:
  void DiscardBlock() { next_serial_number_ = end_serial_number_; }
  Task<Result<FileId>> Allocate(Slot entry_slot, uint32_t shard_count);
  // For a file whose `attempt_count`th attempt, with `file_id`, has failed with ENOSPC.
  Task<bool> MayFitElsewhere(FileId file_id, size_t attempt_count);
  Slot ChooseAllocator(Slot entry_slot);
  // Both return the number of the first block that they have reserved for this client.
  Task<Result<uint64_t>> AddBlocks(Slot allocator, uint64_t added_count, UpdateMode mode);
  Task<Result<uint64_t>> AddBlockInBatch(Slot allocator);
  Task<Result<>> ReserveBlock(Slot allocator);

  ClusterClient& cluster_;
  Proposer& proposer_;
  uint64_t next_serial_number_ = 0;
  uint64_t end_serial_number_ = 0;
  std::set<FileId> reused_ids_;
  std::vector<ReplicaSet*> reserving_sets_;
  Signal reservation_finished_;
};

}  // namespace mendfs
