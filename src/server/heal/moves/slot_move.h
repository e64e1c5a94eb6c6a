// One attempt to move one slot: copy, lease deadline, seal, delta and commit. See docs/architecture.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "server/heal/moves/move_context.h"
#include "server/heal/moves/slot_image.h"
#include "server/heal/moves/slot_importer.h"

namespace mendfs {

// What a running move shows to its scheduler.
struct MoveProgress {
  bool is_waiting = false;     // For the end of a pause, or for the readiness of a set.
  std::string blocked_reason;  // Empty unless the move is backing off.
  std::function<void()> handle_first_copy = [] {};
};

class SlotMove {
 public:
  // REQUIRES: ClaimSlot has returned `move`.
  SlotMove(MoveContext& context, MoveIdentity move, MoveProgress& progress);

  // Returns once the destination serves the slot. An aborted seal is repeated. After an error the move may
  // still have been committed, and otherwise the next attempt needs a new claim. After ENOSPC, the caller
  // must cancel the import.
  Task<Result<>> Run();

 private:
  // Waits while the layout is paused or a set is not ready. Fails if the move cannot commit any more.
  Task<Result<>> WaitUntilAllowed();
  Result<> CheckEpochs();
  Task<std::vector<ImportItem>> ListChanges(ReplicaMask replicas);
  Task<Result<ImportTotals>> CopyChanges(ImportPriority priority);
  // Both fail with ENOSPC.
  Task<Result<>> CheckSlotFits(const std::vector<ImportItem>& items);
  Result<> CheckReplacedBytes() const;
  Task<> RepairIncompleteKeys(const std::vector<Key>& keys);
  // Returns once a round has been small enough for the pause of a seal.
  Task<Result<>> CopyUntilDeltaIsSmall();
  // Returns the time from which the slot has no lease.
  Task<TimePoint> SetLeaseDeadline();
  // Returns the time until the leases that two replicas have granted so far end.
  Task<Duration> SendLeaseDeadline(Duration delay);
  Task<Result<>> WaitForLeases();
  // Returns false if the seal has been aborted.
  Task<Result<bool>> TrySeal();
  Task<Result<>> CommitImage(uint64_t seal_id, Duration timeout);
  std::vector<Key> ListUndecidedEntries(ReplicaMask witnesses) const;
  Task<Result<ImportTotals>> ImportDelta(const SourceState& witnesses);
  Duration GetSyncLatency();
  Duration ChooseSealTimeout();
  Task<> BackOff(std::string reason);

  MoveContext& context_;
  MoveIdentity move_;
  MoveProgress& progress_;
  Epoch destination_epoch_;
  SlotImage image_{context_, move_};
  SlotImporter importer_;
  size_t handled_scan_count_ = 0;
  ImportPriority next_priority_ = ImportPriority::kBulk;  // After any wait, the next round may be large.
  std::map<Key, Version> incomplete_versions_;            // Of the previous round.
  std::optional<SourceState> witnesses_;                  // Of the latest seal.
  std::vector<Key> undecided_entries_;                    // They have aborted that seal.
  int slow_seal_count_ = 0;                               // The aborted seals whose delta was small.
  int backoff_count_ = 0;
};

}  // namespace mendfs
