#include "cluster/membership.h"

namespace mendfs {

Epoch Membership::GetEpoch() const {
  Epoch epoch = 0;
  for (const Member& member : members) epoch += member.generation;
  return epoch;
}

bool Membership::Merge(const Membership& other) {
  bool has_changed = false;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (other.members[index] <= members[index]) continue;
    members[index] = other.members[index];
    has_changed = true;
  }
  return has_changed;
}

}  // namespace mendfs
