// What a store can prove about the end of its log. It is stored in the watermark, in this layout.
#pragma once

#include <cstdint>

namespace mendfs {

// Each state but kComplete lasts, across restarts, until Store::DeclareLogComplete.
// NOLINTNEXTLINE(performance-enum-size)
enum class LogState : uint32_t {
  kIncomplete,  // The machine has restarted without a shutdown of the store, or the watermark is missing.
  kComplete,    // The log reaches the volatile watermark.
  // The volatile watermark is gone without a reboot, so the disk may have been detached and lost its cache.
  kDetached,
  kRolledBack,  // The log ends below the volatile watermark. The store does not open.
  kSealed,      // The log ends at a shutdown, which need not have been the latest one.
  kAdopted,     // An operator has declared the store the original.
};

struct LogEvidence {
  LogState state = LogState::kIncomplete;
  uint32_t witness_index = 0;  // With kSealed: the replica that must record each start after that shutdown.
};

}  // namespace mendfs
