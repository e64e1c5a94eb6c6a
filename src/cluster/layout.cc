#include "cluster/layout.h"

#include <algorithm>

#include "base/tagged_codec.h"

namespace mendfs {

template <>
inline constexpr auto kFields<AddedServer> =
    std::tuple{Field{1, &AddedServer::address}, Field{2, &AddedServer::failure_domain}};

template <>
inline constexpr auto kFields<Layout> =
    std::tuple{Field{1, &Layout::version},           Field{2, &Layout::added_servers},
               Field{3, &Layout::added_set_servers}, Field{4, &Layout::removed_server_indexes},
               Field{5, &Layout::set_states},        Field{6, &Layout::target_sets},
               Field{7, &Layout::is_paused}};

namespace {

bool HasValidIndexes(const Layout& layout, const ClusterMap& map) {
  const size_t set_count = map.GetInitialSetCount() + layout.added_set_servers.size();
  const size_t server_count = map.GetInitialMemberCount() + layout.added_servers.size();
  size_t min_server_index = map.GetInitialMemberCount();
  for (const size_t server_index : layout.added_set_servers) {
    if (server_index < min_server_index) return false;
    min_server_index = server_index + kReplicaCount;
  }
  return min_server_index <= server_count && layout.set_states.size() <= set_count &&
         std::cmp_less(std::ranges::count(layout.set_states, SetState::kRemoved), set_count) &&
         std::ranges::all_of(layout.set_states, [](SetState state) { return state <= SetState::kRemoved; }) &&
         std::ranges::all_of(layout.removed_server_indexes,
                             [&](size_t index) { return index < server_count; }) &&
         (layout.target_sets.empty() ||
          (layout.target_sets.size() == kSlotCount && std::ranges::max(layout.target_sets) < set_count));
}

void InsertSortedIndex(std::vector<uint32_t>& indexes, uint32_t index) {
  const auto position = std::ranges::lower_bound(indexes, index);
  if (position == indexes.end() || *position != index) indexes.insert(position, index);
}

}  // namespace

void Layout::SetSetState(size_t set_index, SetState state) {
  if (set_index >= set_states.size()) set_states.resize(set_index + 1);
  set_states[set_index] = state;
}

void Layout::SetTargetSet(const ClusterMap& map, Slot slot, size_t set_index) {
  target_sets.reserve(kSlotCount);
  while (target_sets.size() < kSlotCount) {
    target_sets.push_back(
        static_cast<uint16_t>(map.GetInitialSetIndex(static_cast<Slot>(target_sets.size()))));
  }
  target_sets[slot] = static_cast<uint16_t>(set_index);
}

std::string EncodeLayout(const Layout& layout) {
  std::string bytes;
  AppendTagged(layout, bytes);
  return bytes;
}

Result<Layout> DecodeLayout(std::string_view bytes, const ClusterMap& map) {
  ASSIGN_OR_RETURN(Layout layout, DecodeTagged<Layout>(bytes));
  if (HasValidIndexes(layout, map)) return layout;
  return MakeError(EBADMSG, "layout version {} does not fit a cluster that was formatted with {} sets",
                   layout.version, map.GetInitialSetCount());
}

Result<bool> ApplyLayout(ClusterMap& map, std::string_view bytes) {
  ASSIGN_OR_RETURN(Layout layout, DecodeLayout(bytes, map));
  if (layout.version <= map.layout_version) return false;
  const auto get_address = [&](size_t server_index) {
    return layout.added_servers[server_index - map.GetInitialMemberCount()].address;
  };
  while (map.GetServerCount() < map.GetInitialMemberCount() + layout.added_servers.size())
    map.added_addresses.push_back(get_address(map.GetServerCount()));
  while (map.added_set_servers.size() < layout.added_set_servers.size()) {
    const uint32_t first_index = layout.added_set_servers[map.added_set_servers.size()];
    map.added_set_servers.push_back(first_index);
    // A spare that was appended to an outdated configuration file may have taken these indexes.
    for (size_t index = first_index; index < first_index + kReplicaCount; ++index) {
      if (map.GetServerAddress(index) != get_address(index)) map.SetServerAddress(index, get_address(index));
    }
  }
  for (uint32_t index = 0; index < layout.set_states.size(); ++index) {
    if (layout.set_states[index] == SetState::kRemoved) InsertSortedIndex(map.removed_set_indexes, index);
  }
  for (const uint32_t index : layout.removed_server_indexes)
    InsertSortedIndex(map.removed_server_indexes, index);
  map.layout_version = layout.version;
  map.encoded_layout = bytes;
  map.layout = std::make_shared<const Layout>(std::move(layout));
  return true;
}

}  // namespace mendfs
