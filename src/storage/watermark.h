// The position of the last durable batch, kept outside the log. See journal/restart-wait.md.
#pragma once

#include <cstdint>
#include <span>

#include "storage/disk.h"

namespace mendfs {

// An update is a store to a shared mapping. After a process crash or a shutdown the position is therefore
// exact, and after a power cut it is a lower bound.
class Watermark {
 public:
  // These four block. Create writes the watermark of an empty log.
  static Result<> Create(Volume& volume, uint64_t store_id);
  // A missing or damaged file gives the position 0, as a lower bound.
  static Watermark Load(Volume& volume, uint64_t store_id);
  // Decides IsLogComplete for a log that ends at `last_position`, and saves that durably. REQUIRES: the log
  // is durable up to there, and the remains of a torn batch have not been erased yet.
  Result<> Reopen(Volume& volume, LogPosition last_position, bool has_torn_batch);
  Result<> Save(Volume& volume);

  LogPosition GetPosition() const { return content_.position; }
  // See Store::IsLogComplete.
  bool IsLogComplete() const { return content_.is_log_complete != 0; }

  // REQUIRES for these three: Reopen has succeeded.
  void Advance(LogPosition position);
  void DeclareLogComplete();
  // Makes the watermark exact in any boot. REQUIRES: no later batch is acknowledged.
  void Finalize();

 private:
  static constexpr uint64_t kAnyBootId = 0;

  struct Content {
    LogPosition position = 0;
    uint64_t boot_id = kAnyBootId;
    uint64_t is_log_complete = 0;
  };

  void Encode(std::span<char> output) const;

  uint64_t store_id_ = 0;
  Content content_;
  std::span<char> mapping_;
};

}  // namespace mendfs
