// Corrects the label of a file whose name has committed too late for the walk of a project. The receipt or
// the creation of a change stays on its entry until that is done, so that servers take over from a client
// that dies. See journal/projects-labels.md.
#pragma once

#include "client/projects/membership.h"

namespace mendfs {

// The directories of a create, link or rename, which has read them after `start_time`.
struct LabelReads {
  TimePoint start_time;
  LabeledDirectory source;
  LabeledDirectory destination;
};

// Whether a whole walk may have run since `start_time`.
bool IsSlowCall(Session& session, TimePoint start_time);

// Follows the commit of a name, and precedes its settling. Checks the label in the background if a walk may
// have missed the file.
void CheckLabelIfSlow(Session& session, const Key& entry_key, const LabelReads& reads);
// The session must then not drop its receipts or its creation from the entry.
bool IsLabelCheckRunning(const Session& session, const Key& entry_key,
                         TimePoint min_start_time = TimePoint::min());
// Returns false if a check is still running after the operation timeout.
Task<bool> WaitForLabelChecks(Session& session, const Key& entry_key);

// Whether CheckLabelOfReceipt must precede the drop of the receipt, unless its own client drops it.
bool NeedsLabelCheck(const Entry& entry, const Receipt& receipt);
// REQUIRES: NeedsLabelCheck, and the receipt has been applied.
Task<Result<>> CheckLabelOfReceipt(Session& session, const Key& entry_key, const Entry& entry,
                                   const Receipt& receipt);
// REQUIRES: the entry has a creation, which has been materialized.
Task<Result<>> CheckLabelOfCreation(Session& session, const Key& entry_key, const Entry& entry);

}  // namespace mendfs
