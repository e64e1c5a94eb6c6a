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

  // Returns the result of store_file(file_id), a coroutine that makes the first accept of a new file. The
  // file is in the slot of the entry that it is created under, unless that set is full or down.
  template <typename StoreFile>
  std::invoke_result_t<StoreFile, FileId> PlaceFile(Slot entry_slot, uint32_t shard_count,
                                                    StoreFile store_file) {
    for (bool is_retry = false;; is_retry = true) {
      CO_ASSIGN_OR_RETURN(const FileId file_id, co_await Allocate(entry_slot, shard_count));
      auto result = co_await store_file(file_id);
      if (HasErrorCode(result, kReusedIdCode)) DiscardBlock();
      // The refusal has shown that the set is full, so the second id is on another set if there is one.
      if (is_retry || !HasErrorCode(result, ENOSPC)) co_return result;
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
  Slot ChooseFileSlot(Slot entry_slot);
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
