// Checks that a program which lists a directory again whenever its times differ never keeps an old listing,
// and that the times do not move without a change.
#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "simulation/history.h"

namespace mendfs {

// A stat of a directory, and a listing that began after it. Both have succeeded.
struct TimesObservation {
  const RecordedOperation* status = nullptr;
  const RecordedOperation* listing = nullptr;
  // Set if the session has read all shards before the stat, as opendir does. The earlier events are below it.
  std::optional<EventIndex> open_index;
};

// From `restamp_index` on, a server may give the change of a dead or cut-off client a second stamp.
// REQUIRES: each name of the directory is added at most once.
Result<> CheckDirectoryTimes(const History& history, std::span<const TimesObservation> observations,
                             EventIndex restamp_index);

}  // namespace mendfs
