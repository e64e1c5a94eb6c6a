// The position of the last durable batch, kept outside the log. See journal/restart-wait.md.
#pragma once

#include <cstdint>

#include "server/storage/disk.h"
#include "server/storage/log_evidence.h"

namespace mendfs {

// An update is a store to a shared mapping. After a process crash or a shutdown the position is therefore
// exact, and after a power cut it is a lower bound. A copy in the machine's memory, the volatile watermark,
// stays exact if the disk is detached or rolled back. See journal/bugs/rollback-in-the-same-boot.md.
class Watermark {
 public:
  Watermark() = default;

  // These four block. Create writes the watermark of an empty log. `volume` must outlive the result of Load.
  static Result<> Create(Volume& volume, uint64_t store_id);
  // A missing or damaged file gives the position 0, as a lower bound. Fails with ESTALE if the file is a
  // copy, unless `options` adopts it.
  static Result<Watermark> Load(Volume& volume, uint64_t store_id, const StoreOptions& options);
  // Decides GetEvidence for a log that ends at `last_position`, and saves that durably. REQUIRES: the log
  // is durable up to there, and the remains of a torn batch have not been erased yet. Fails with ESTALE if
  // the log has been rolled back, unless the options of Load adopt a copy or discard a corrupt tail.
  Result<> Reopen(LogPosition last_position, bool has_torn_batch);
  Result<> Save();

  LogPosition GetPosition() const { return content_.position; }
  // Whether the volatile watermark proves that no batch from `position` on was acknowledged.
  bool IsAboveVolatileWatermark(LogPosition position) const {
    return content_.position > 0 && min_last_position_ >= content_.position && position > min_last_position_;
  }
  // Whether a shutdown proves that no batch above GetPosition was acknowledged.
  bool IsFinal() const {
    return content_.boot_id == kAnyBootId && content_.position > 0 && content_.position >= min_last_position_;
  }
  LogEvidence GetEvidence() const { return content_.evidence; }
  // See Store::SetWitness.
  void SetWitness(size_t replica_index);

  // These three delete a file that they cannot write. REQUIRES: Reopen has succeeded.
  Result<> Advance(LogPosition position);
  Result<> DeclareLogComplete();
  // Makes the watermark exact in any boot. REQUIRES: no later batch is acknowledged.
  Result<> Finalize();

 private:
  static constexpr uint64_t kAnyBootId = 0;

  struct Content {
    LogPosition position = 0;
    uint64_t boot_id = kAnyBootId;
    LogEvidence evidence;
  };

  Watermark(Volume& volume, uint64_t store_id) : volume_(&volume), store_id_(store_id) {}

  LogState DecideLogState(LogPosition last_position, bool has_torn_batch, uint64_t boot_id) const;
  Result<> WriteFile();
  uint64_t ComputeVolatileId(uint64_t boot_id) const;
  Result<> Update();
  Result<> DeleteFile();

  Volume* volume_ = nullptr;
  uint64_t store_id_ = 0;
  Content content_;
  FileIdentity identity_;
  LogPosition volatile_position_ = 0;  // As Load has found it.
  // The same, unless a rollback is accepted. The log must reach it.
  LogPosition min_last_position_ = 0;
  bool is_adopted_ = false;
  bool adopts_only_sealed_log_ = false;
  bool has_file_ = false;
};

}  // namespace mendfs
