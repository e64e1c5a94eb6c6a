#include "client/change_times.h"

#include <algorithm>
#include <limits>

namespace mendfs {
namespace {

// Programs that hold a time in a double cannot tell smaller differences.
constexpr WallTime kMinTimeStep = 1000;

WallTime ChooseChangeTime(const Session& session, WallTime previous_time, WallTime time) {
  const bool is_previous_wrong =
      previous_time > AddTimeOffset(time, session.cluster.timing.max_clock_skew.count());
  return is_previous_wrong ? time : std::max(time, AddTimeOffset(previous_time, kMinTimeStep));
}

}  // namespace

WallTime AddTimeOffset(WallTime time, WallTime offset) {
  return std::min(time, std::numeric_limits<WallTime>::max() - offset) + offset;
}

WallTime AdvanceChangeTime(Session& session, Inode& inode) {
  inode.change_clock = std::max(inode.change_clock, session.cluster.clock.Tick());
  inode.change_time = ChooseChangeTime(session, inode.change_time, session.scheduler.GetWallTime());
  return inode.change_time;
}

void AdvanceChangeTime(const Session& session, Inode& inode, const Receipt& receipt) {
  inode.change_time = ChooseChangeTime(session, inode.change_time, receipt.time);
  inode.change_clock = std::max(inode.change_clock, receipt.id.clock);
}

void StampEntry(Session& session, Entry& entry) {
  entry.change_clock = std::max(entry.change_clock + 1, session.cluster.clock.Tick());
  entry.change_time = session.scheduler.GetWallTime();
  entry.link_clock = 0;
}

void RestampEntry(Session& session, Entry& entry) {
  const Clock link_clock = entry.GetLinkClock();
  StampEntry(session, entry);
  entry.link_clock = link_clock;
}

ShardStamp MakeSourceStamp(const Key& source_key, Clock previous_clock, const Receipt& receipt) {
  return {GetSlot(source_key), std::max(previous_clock + 1, receipt.id.clock), receipt.time};
}

bool StampsSource(const Key& source_key, const Key& commit_key) {
  return GetFileId(source_key) != GetFileId(commit_key);
}

}  // namespace mendfs
