#include "server/node/abandoned_addresses.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/codec.h"

namespace mendfs {
namespace {

// Of a row of Table::kMetadata.
constexpr std::string_view kAddressesKey = "addresses";

// Returns false if `values` already contains `value`.
template <typename T>
bool InsertSorted(std::vector<T>& values, const T& value) {
  const auto position = std::ranges::lower_bound(values, value);
  if (position != values.end() && *position == value) return false;
  values.insert(position, value);
  return true;
}

ReplicaAddress MakeReplicaAddress(const ReplicaMetadata& metadata, size_t replica_index,
                                  const ClusterMap& map) {
  const Member& member = metadata.membership.members[replica_index];
  return {static_cast<uint32_t>(metadata.member_index / kReplicaCount), member.server_index,
          member.GetAddress(map), metadata.server_index, map.GetServerAddress(metadata.server_index)};
}

}  // namespace

AbandonedAddresses::AbandonedAddresses(Store& store) : store_(store) {
  const std::optional<std::string> row = store.Get(Table::kMetadata, kAddressesKey);
  if (!row) return;
  Decoder decoder(*row);
  row_ = decoder.DecodeNext<AddressRow>().value();
  while (!decoder.IsAtEnd()) {
    RecoveredSet set = decoder.DecodeNext<RecoveredSet>().value();
    recovered_sets_[set.set_index] = std::move(set.membership);
  }
}

Task<> AbandonedAddresses::RecordRecoveredSet(uint32_t set_index, Membership membership) {
  const auto known = recovered_sets_.find(set_index);
  if (known == recovered_sets_.end()
          ? membership.epoch == 0
          : !membership.Supersedes(known->second) && !membership.DivergesFrom(known->second))
    co_return;
  if (known == recovered_sets_.end())
    spdlog::info("this server will stop the lost replicas of set {}", set_index);
  const RowPins pins = co_await PinRow();
  recovered_sets_[set_index] = std::move(membership);
  Save();
}

bool AbandonedAddresses::Contains(uint32_t server_index, const std::string& address) const {
  const std::ranges::reverse_view moves(row_.moves);
  const auto latest = std::ranges::find_if(moves, [&](const ServerMove& move) {
    return move.server_index == server_index && (move.old_address == address || move.address == address);
  });
  return latest != moves.end() && latest->address != address;
}

Task<> AbandonedAddresses::RecordMove(const RecordMoveRequest& request) {
  const RowPins pins = co_await PinRow();
  bool has_changed = false;
  for (const ServerMove& move : request.moves) has_changed |= InsertSorted(row_.moves, move);
  for (const ReplicaAddress& replica : request.lost_replicas)
    has_changed |= InsertSorted(row_.lost_replicas, replica);
  if (has_changed) Save();
}

Task<> AbandonedAddresses::RecordPeerAddress(const ReplicaMetadata& metadata, size_t replica_index,
                                             const ClusterMap& map) {
  ReplicaAddress peer = MakeReplicaAddress(metadata, replica_index, map);
  if (row_.peers[replica_index] == peer) co_return;
  const RowPins pins = co_await PinRow();
  row_.peers[replica_index] = std::move(peer);
  Save();
}

void AbandonedAddresses::RecordInitialPeers(const ReplicaMetadata& metadata, const ClusterMap& map) {
  for (const size_t index : GetPeerServerIndexes(metadata.member_index % kReplicaCount))
    row_.peers[index] = MakeReplicaAddress(metadata, index, map);
  Save();
}

void AbandonedAddresses::RecordLostPeers(const ReplicaMetadata& metadata, const ClusterMap& map) {
  for (const size_t index : GetPeerServerIndexes(metadata.member_index % kReplicaCount)) {
    for (const ReplicaAddress& replica : {row_.peers[index], MakeReplicaAddress(metadata, index, map)}) {
      if (!replica.address.empty()) InsertSorted(row_.lost_replicas, replica);
    }
  }
  Save();
}

void AbandonedAddresses::EraseConfiguredAddresses(const ClusterMap& map) {
  const auto is_configured = [&](const ServerMove& move) {
    return move.server_index < map.GetServerCount() &&
           move.old_address == map.GetServerAddress(move.server_index);
  };
  if (std::erase_if(row_.moves, is_configured) > 0) Save();
}

Task<RowPins> AbandonedAddresses::PinRow() {
  std::vector<std::string> keys{std::string(kAddressesKey)};
  co_return co_await store_.PinRows(Table::kMetadata, std::move(keys));
}

void AbandonedAddresses::Save() {
  std::string row = Encode(row_);
  for (const auto& [set_index, membership] : recovered_sets_)
    row += Encode(RecoveredSet{set_index, membership});
  store_.InsertOrReplace(Table::kMetadata, kAddressesKey, row,
                         store_.Get(Table::kMetadata, kAddressesKey).has_value());
}

}  // namespace mendfs
