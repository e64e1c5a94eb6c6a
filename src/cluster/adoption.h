// What a set remembers of `server adopt`. An adopted backup starts a second history of its set, whose epochs
// say nothing about those of the first. See journal/bugs/adopted-pair-supersedes-late-member.md.
#pragma once

#include <cstdint>

#include "cluster/membership.h"

namespace mendfs {

// The state of a member's store when it was adopted. It is stored in this encoding.
struct Adoption {
  HistoryId id = 0;  // Also the upper half of the store's boot ids from then on.
  uint32_t replica_index = 0;
  MemberId member_id = 0;
  Epoch epoch = 0;
  // Up to replica format 3, the set jumped to this epoch. It is 0 if the set adds `id` to its history.
  Epoch min_epoch = 0;
  uint64_t announced_position = 0;

  // The set had completed the adoption when it chose `membership`.
  bool IsPartOf(const Membership& membership) const {
    return min_epoch == 0 ? membership.HasHistoryId(id) : membership.epoch >= min_epoch;
  }
  bool operator==(const Adoption&) const = default;
};

}  // namespace mendfs
