// Releases the slots that have left the replica's set: erases their rows once their owner has proved three
// copies, and lets the destination delete the orphans that no client reports here any more.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/heal/moves/move_context.h"

namespace mendfs {

class SlotReleaser {
 public:
  explicit SlotReleaser(MoveContext& context) : context_(context) {}

  // Must be called for each stored gate at the start, and after each change.
  void WatchGate(Slot slot);
  // Returns an empty string unless the last step of the slot's release has failed.
  std::string GetBlockedReason(Slot slot) const;

 private:
  struct Release {
    MoveIdentity move;  // The destination of a cancelled import is its source.
    bool is_cancelled_import = false;
    bool is_erased = false;
    bool has_grace_period = false;
    bool is_obsolete = false;                          // The gate has changed since.
    std::optional<std::vector<FileId>> kept_file_ids;  // As the destination has last received them.
    std::string erasure_error;
    std::string grace_period_error;
  };
  using Releases = std::vector<std::shared_ptr<Release>>;
  using ReleaseStep = Task<> (SlotReleaser::*)(size_t destination_index, Releases releases);

  bool IsPaused(const Release& release) { return context_.IsPaused() && !release.is_cancelled_import; }
  // Repeats `step` while a slot that has moved to that set needs a release.
  Task<> RepeatStep(size_t destination_index, ReleaseStep step);
  Task<> FinishIfComplete(std::shared_ptr<Release> release);
  Task<> UpdateGracePeriods(size_t destination_index, Releases releases);
  // Without `file_ids`, ends it.
  Task<> UpdateGracePeriod(std::shared_ptr<Release> release, std::optional<std::vector<FileId>> file_ids);
  Task<> EndGracePeriodIfOver(std::shared_ptr<Release> release);
  Task<> EraseSlots(size_t destination_index, Releases releases);
  Task<> EraseSlotsOfOwner(size_t owner_index, Releases releases);
  Task<Result<>> CheckOwner(const Release& release, size_t owner_index);
  Task<> EraseSlot(std::shared_ptr<Release> release, size_t owner_index);

  MoveContext& context_;
  std::map<Slot, std::shared_ptr<Release>> releases_;
  // By destination. The two steps have their own tasks, so that no erasure delays the deletion of orphans.
  std::map<size_t, TaskScope> erasure_tasks_;
  std::map<size_t, TaskScope> grace_period_tasks_;
};

}  // namespace mendfs
