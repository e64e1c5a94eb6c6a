// The times that a change gives to an inode or an entry.
#pragma once

#include "client/session.h"

namespace mendfs {

// Saturates. REQUIRES: offset >= 0.
WallTime AddTimeOffset(WallTime time, WallTime offset);

// Sets the inode's change time to the session's wall time, and returns it. It differs from the previous one,
// and is later unless that one was more than Timing::max_clock_skew ahead.
WallTime AdvanceChangeTime(Session& session, Inode& inode);
// The same with the time of a committed change.
void AdvanceChangeTime(const Session& session, Inode& inode, const Receipt& receipt);

// Records a change of the entry's name at the current time.
void StampEntry(Session& session, Entry& entry);
// The same without a change of the link.
void RestampEntry(Session& session, Entry& entry);
// The stamp that a committed rename gives its source, whose previous change had `previous_clock`.
ShardStamp MakeSourceStamp(const Key& source_key, Clock previous_clock, const Receipt& receipt);

// Whether the removal of a rename's source counts as a change of its own. Within one directory the commit
// covers it, and settling it later must not change the times again.
bool StampsSource(const Key& source_key, const Key& commit_key);

}  // namespace mendfs
