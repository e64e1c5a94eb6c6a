// The list of a value's recent changes, in which a proposer finds the outcome of its accept.
#pragma once

#include "protocol/value.h"

namespace mendfs {

// Makes `author` the latest entry, and its proposer's only one. Trims the entries that exceed kMaxAuthorCount
// or `history_lifetime`. No change is chosen without a quorum, so an outage is one gap between two entries,
// and a gap counts as only a small part of the lifetime.
void AddAuthor(Value& value, OperationId author, Duration history_lifetime);

// True if AddAuthor would trim an entry from before `clock` only because the list is full.
bool WouldDisplaceAuthor(const Value& value, ProposerId proposer, Clock clock);

}  // namespace mendfs
