// What a set remembers of `server adopt`. An adopted backup starts a second history of its set, whose epochs
// say nothing about those of the first. See journal/bug-adopted-pair-supersedes-late-member.md.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/membership.h"

namespace mendfs {

// The state of a member's store when it was adopted. It is stored in this encoding.
struct Adoption {
  uint32_t id = 0;  // Random. The upper half of the store's boot ids from then on.
  uint32_t replica_index = 0;
  MemberId member_id = 0;
  Epoch epoch = 0;
  Epoch min_epoch = 0;  // See ReplicaMetadata.
  uint64_t announced_position = 0;

  bool operator==(const Adoption&) const = default;
};

// The last field of a message. It is omitted if it is empty, and release 0.2.0 ignores it.
struct TrailingAdoptions {
  TrailingAdoptions() = default;
  explicit TrailingAdoptions(std::vector<Adoption> adoptions) : values(std::move(adoptions)) {}

  // NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
  template <typename Archive>
  void save(Archive& encoder) const {
    if (!values.empty()) encoder(values);
  }
  template <typename Archive>
  void load(Archive& decoder) {
    if (!decoder.IsAtEnd()) decoder(values);
  }
  // NOLINTEND(readability-identifier-naming)

  std::vector<Adoption> values;
};

}  // namespace mendfs
