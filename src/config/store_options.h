// The parameters of a server's store, of which the configuration file sets some.
#pragma once

#include <cstdint>

#include "base/scheduler.h"

namespace mendfs {

struct StoreOptions {
  uint64_t segment_bytes = uint64_t{64} << 20U;
  // Bounds the rows and the index cache that are held in memory.
  uint64_t memory_bytes = uint64_t{512} << 20U;
  // While a checkpoint is late, each batch waits this long per multiple of the overlay limit beyond the
  // second.
  Duration back_pressure_delay = 20ms;
  // Limits the disk space of the store. 0 means the size of the underlying file system.
  uint64_t capacity_bytes = 0;
  uint64_t scrub_bytes_per_second = uint64_t{32} << 20U;
  // After a power cut, the replica votes beside one peer. That saves an operator's command if the other
  // machine stays silent. It is off because a disk that loses its cache then causes stale reads; turn it on
  // for disks with power-loss protection. See journal/admission.md.
  bool trusts_disk_flushes = false;
  // Takes a directory that was copied or moved to another file system as the original.
  bool adopts_copy = false;
  // With `adopts_copy`: a log that does not end at a shutdown still needs both peers.
  bool adopts_only_sealed_log = false;
  // Discards a corrupt last batch of the log like a torn one, although it may have been acknowledged.
  bool discards_corrupt_tail = false;
};

}  // namespace mendfs
