// What the project keepers store in the registry's inode: when the cluster has run, and who purges for space.
// The logical clock alone gives no age, because it jumps at restarts, and a client's runs on in an outage.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/value.h"

namespace mendfs {

// A range of the logical clock in which no keeper has seen the cluster run. Durations are in nanoseconds.
struct ClockGap {
  Clock end_clock = 0;
  uint64_t duration = 0;
  // How much more, and how much less, than `duration` has passed on the wall clocks of the keepers.
  uint64_t wall_surplus = 0;
  uint64_t wall_deficit = 0;
};

// A server has had a quorum throughout, and its logical clock has not jumped.
struct UptimeInterval {
  Clock begin_clock = 0;
  WallTime begin_time = 0;
  Clock end_clock = 0;
  WallTime end_time = 0;
};

struct KeeperState {
  // The gaps are known between these two clocks, which are 0 before the first interval.
  Clock begin_clock = 0;
  Clock end_clock = 0;
  WallTime end_time = 0;
  std::vector<ClockGap> gaps;   // The oldest first. A merge only ever moves a gap to a later clock.
  Clock space_purge_clock = 0;  // The keeper that purges for space renews it.
  UnknownFields unknown_fields;

  // Changes nothing if the state covers `interval` already.
  void AddUptime(const UptimeInterval& interval);
  // The time that the cluster has run from `clock` to end_clock, or less.
  Duration GetUptimeSince(Clock clock) const;
  // Returns `time`, which a host has read from its wall clock at `clock`, or an estimate if it
  // is wrong by more than `tolerance`. end_time is the reference.
  WallTime CorrectWallTime(Clock clock, WallTime time, Duration tolerance) const;
};

std::string EncodeKeeperState(const KeeperState& state);
// Fails with EBADMSG.
Result<KeeperState> DecodeKeeperState(std::string_view bytes);

}  // namespace mendfs
