// The operator's changes of a cluster since its format: added and removed sets, and the set on which each
// slot should be. It is one register, of which each server stores a copy. The slot gates say where a slot is.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/unknown_fields.h"
#include "cluster/cluster_map.h"

namespace mendfs {

// Including the removed ones. They bound the size of the register.
inline constexpr size_t kMaxGrownSetCount = 1024;
inline constexpr size_t kMaxAddedServerCount = 4096;

// The values are stored.
enum class SetState : uint8_t {
  kActive,
  kJoining,   // Its capacity is unknown. Its servers plan the targets again once all three vote.
  kDraining,  // It is the target of no slot.
  kRemoved,   // It has no slots, and its servers may be off for ever.
};

struct AddedServer {
  std::string address;
  std::string failure_domain;
  UnknownFields unknown_fields;
};

// A new member needs its number in layout.cc.
struct Layout {
  uint64_t version = 0;  // Each change increments it.
  // The servers after the members of the initial sets, in the order of their indexes, also the initial
  // spares.
  std::vector<AddedServer> added_servers;
  // The next two are those of ClusterMap.
  std::vector<uint32_t> added_set_servers;
  std::vector<uint32_t> removed_server_indexes;
  std::vector<SetState> set_states;   // By set index. Those past the end are kActive.
  std::vector<uint16_t> target_sets;  // By slot. Empty while all slots should be on their initial sets.
  bool is_paused = false;             // No move may start.
  UnknownFields unknown_fields;

  SetState GetSetState(size_t set_index) const {
    return set_index < set_states.size() ? set_states[set_index] : SetState::kActive;
  }
  void SetSetState(size_t set_index, SetState state);
  size_t GetTargetSet(const ClusterMap& map, Slot slot) const {
    return target_sets.empty() ? map.GetInitialSetIndex(slot) : target_sets[slot];
  }
  void SetTargetSet(const ClusterMap& map, Slot slot, size_t set_index);
};

std::string EncodeLayout(const Layout& layout);
// An empty string is the layout of version 0. Fails with EBADMSG unless all indexes fit a cluster that was
// formatted as `map` was.
Result<Layout> DecodeLayout(std::string_view bytes, const ClusterMap& map);

// Makes `bytes` the layout of `map`, unless that has the same or a higher version, and adds the servers, sets
// and removals that `map` lacks. Returns whether `map` has changed. Fails as DecodeLayout does.
Result<bool> ApplyLayout(ClusterMap& map, std::string_view bytes);

}  // namespace mendfs
