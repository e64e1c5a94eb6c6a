// Whether a set can take part in a move: all three members vote, and no repair needs their disks.
#pragma once

#include <array>
#include <map>

#include "server/heal/heal_context.h"

namespace mendfs {

class SetReadiness {
 public:
  explicit SetReadiness(HealContext& context) : context_(context), polled_(context.scheduler) {}

  // For a move from the replica's own set. Polls each of the two sets whose last result is older than
  // Timing::survey_interval. Fails with EAGAIN or ENOSPC, and names the cause.
  Task<Result<>> CheckSets(size_t destination_index);
  // The same from the last results. A set that was never polled counts as ready.
  Result<> GetLastResult(size_t destination_index) const;
  // Of the member with the least available bytes, from the last poll. Empty if no member has answered.
  std::optional<SpaceReport> GetLastSpace(size_t set_index) const;

 private:
  struct SetHealth {
    Result<> result;
    bool is_full = false;
    std::optional<SpaceReport> space;
    bool is_polling = false;
    TimePoint expiry = TimePoint::min();
    std::array<uint64_t, kReplicaCount> healed_bytes{};
  };

  Task<> Refresh(size_t set_index);
  Task<> PollSet(size_t set_index, SetHealth& health);

  HealContext& context_;
  std::map<size_t, SetHealth> sets_;
  Signal polled_;
  TaskScope polls_;
};

}  // namespace mendfs
