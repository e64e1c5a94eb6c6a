// The replica's side of the requests in protocol/slot_messages.h. Each requires a voting replica.
#pragma once

#include "server/replica/page_lease_table.h"
#include "server/replica/replica.h"

namespace mendfs {

// Ends the tracker and the lease deadline of a move that the slot's gate shows to be over.
void EndOutdatedMove(Replica& replica, Slot slot);

Outcome<TrackerId> HandleStartTracker(Replica& replica, const StartTrackerRequest& request);
Task<Outcome<PollTrackerReply>> HandlePollTracker(Replica& replica, PageLeaseTable& page_leases,
                                                  const PollTrackerRequest& request);
Outcome<int64_t> HandleSetLeaseDeadline(Replica& replica, const SetLeaseDeadlineRequest& request);
Task<Outcome<bool>> HandleImportSlotState(Replica& replica, const ImportSlotStateRequest& request);

}  // namespace mendfs
