// After a move, the source has reports of open files that the destination lacks, until their clients notice
// the move or expire. The destination keeps those files meanwhile. See SlotGate::MayLackReport.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "server/heal/moves/move_context.h"

namespace mendfs {

// A set that has been rolled back closes no slot until `repair`, as it deletes no orphan of its own.
bool MayHaveLostReports(const HealContext& context);
// They answer the requests of the same names.
std::vector<Slot> ListClosedSlots(const HealContext& context, std::vector<Slot> slots);
std::vector<ReportedFiles> ListReportedFiles(const HealContext& context, const std::vector<Slot>& slots);

// Returns those of `slots` that two replicas of `source` have closed. REQUIRES: `slots` are ascending.
Task<Result<std::set<Slot>>> FetchClosedSlots(ReplicaSet& source, std::vector<Slot> slots);
// Returns the union of two replicas' reports, for each of `slots` that both have listed.
Task<std::map<Slot, std::vector<FileId>>> FetchReportedFiles(ReplicaSet& source, std::vector<Slot> slots);

// Ends the grace periods of the own set that their sources cannot end: a source may have been removed by
// force, or have lost the move in a recovery.
class GracePeriodExpiry {
 public:
  explicit GracePeriodExpiry(MoveContext& context) : context_(context) {}

  // Must be called for each stored gate at the start, and after each change.
  void WatchGate(Slot slot);

 private:
  Task<> Run();
  Task<> EndGracePeriods(size_t source_index, std::vector<Slot> slots);

  MoveContext& context_;
  std::set<Slot> slots_;                       // Their gates keep orphans.
  std::map<size_t, TimePoint> removal_times_;  // By set index. When this replica first saw the removal.
  TaskScope tasks_;
};

}  // namespace mendfs
