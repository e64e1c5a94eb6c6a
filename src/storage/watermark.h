// The position of the last durable batch, kept outside the log. See journal/restart-wait.md.
#pragma once

#include <cstdint>

#include "storage/disk.h"

namespace mendfs {

// An update is a store to a shared mapping. After a process crash or a shutdown the position is therefore
// exact, and after a power cut it is a lower bound.
class Watermark {
 public:
  Watermark() = default;

  // These four block. Create writes the watermark of an empty log. `volume` must outlive the result of Load.
  static Result<> Create(Volume& volume, uint64_t store_id);
  // A missing or damaged file gives the position 0, as a lower bound. Fails with ESTALE if the file is a
  // copy, unless `adopts_copy`.
  static Result<Watermark> Load(Volume& volume, uint64_t store_id, bool adopts_copy);
  // Decides IsLogComplete for a log that ends at `last_position`, and saves that durably. REQUIRES: the log
  // is durable up to there, and the remains of a torn batch have not been erased yet.
  Result<> Reopen(LogPosition last_position, bool has_torn_batch);
  Result<> Save();

  LogPosition GetPosition() const { return content_.position; }
  // See Store::IsLogComplete.
  bool IsLogComplete() const { return content_.log_state == LogState::kComplete; }
  // See Store::WasDiskDetached.
  bool WasDiskDetached() const { return content_.log_state == LogState::kDetached; }

  // These three delete a file that they cannot write. REQUIRES: Reopen has succeeded.
  Result<> Advance(LogPosition position);
  Result<> DeclareLogComplete();
  // Makes the watermark exact in any boot. REQUIRES: no later batch is acknowledged.
  Result<> Finalize();

 private:
  static constexpr uint64_t kAnyBootId = 0;

  enum class LogState : uint64_t { kIncomplete, kComplete, kDetached };  // NOLINT(performance-enum-size)

  struct Content {
    LogPosition position = 0;
    uint64_t boot_id = kAnyBootId;
    LogState log_state = LogState::kIncomplete;
  };

  Watermark(Volume& volume, uint64_t store_id) : volume_(&volume), store_id_(store_id) {}

  // REQUIRES: the file was not in the page cache before Load.
  Result<> RecordDetachment();
  Result<> Update();
  Result<> DeleteFile();

  Volume* volume_ = nullptr;
  uint64_t store_id_ = 0;
  Content content_;
  bool has_file_ = false;
};

}  // namespace mendfs
