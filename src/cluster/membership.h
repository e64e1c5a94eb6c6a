// Which incarnation of each replica belongs to a set. Copies merge in any order to the same result.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>

#include "cluster/cluster_map.h"

namespace mendfs {

using Epoch = uint32_t;

struct Member {
  // Rises when the replica is rebuilt or replaced, which voids the votes of the previous incarnation.
  uint32_t generation = 0;
  // Empty until the machine is replaced: the address in the cluster map applies.
  std::string address;

  auto operator<=>(const Member&) const = default;
};

struct Membership {
  std::array<Member, kReplicaCount> members;

  Epoch GetEpoch() const;
  // Returns true if this membership changed.
  bool Merge(const Membership& other);
};

}  // namespace mendfs
