// Hands out file ids from blocks of serial numbers that it reserves in allocator registers.
#pragma once

#include <cstdint>

#include "register/proposer.h"

namespace mendfs {

class FileIdAllocator {
 public:
  FileIdAllocator(ClusterClient& cluster, Proposer& proposer)
      : cluster_(cluster), proposer_(proposer), reservation_finished_(cluster.scheduler) {}

  // Places the file in the slot of the entry that it is created under, unless that set is full or down.
  Task<Result<FileId>> Allocate(Slot entry_slot, uint32_t shard_count = 1);

 private:
  Slot ChooseFileSlot(Slot entry_slot);
  Slot ChooseAllocator(Slot entry_slot);
  Task<Result<>> ReserveBlock(Slot allocator);

  ClusterClient& cluster_;
  Proposer& proposer_;
  uint64_t next_serial_number_ = 0;
  uint64_t end_serial_number_ = 0;
  bool is_reserving_ = false;
  Signal reservation_finished_;
};

}  // namespace mendfs
