// The addresses from which an operator has moved a server, or whose replica `server recover` has declared
// lost. A membership names only the address of a member, so nothing else stops such an old machine.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/membership_messages.h"
#include "server/replica/identity.h"
#include "server/storage/store.h"

namespace mendfs {

// After each change, the caller waits for the store's position.
class AbandonedAddresses {
 public:
  explicit AbandonedAddresses(Store& store);

  bool Contains(uint32_t server_index, const std::string& address) const;
  // Sorted by clock.
  const std::vector<ServerMove>& GetMoves() const { return row_.moves; }
  const std::vector<ReplicaAddress>& GetLostReplicas() const { return row_.lost_replicas; }
  // The latest known memberships of the other sets that have lost replicas, by set index.
  const std::map<uint32_t, Membership>& GetRecoveredSets() const { return recovered_sets_; }
  Task<> RecordRecoveredSet(uint32_t set_index, Membership membership);
  Task<> RecordMove(const RecordMoveRequest& request);
  // Stores where the peer at `replica_index` answers, because the configuration of a later recovery may no
  // longer have that address.
  Task<> RecordPeerAddress(const ReplicaMetadata& metadata, size_t replica_index, const ClusterMap& map);
  // Its address is empty if none was recorded.
  const ReplicaAddress& GetPeerAddress(size_t replica_index) const { return row_.peers[replica_index]; }
  // Records both peers of a store that is being formatted.
  void RecordInitialPeers(const ReplicaMetadata& metadata, const ClusterMap& map);
  // Adds both peers in `metadata` to the lost replicas, with their recorded and their current addresses.
  // REQUIRES: the server is stopped.
  void RecordLostPeers(const ReplicaMetadata& metadata, const ClusterMap& map);
  // Forgets the moves away from the addresses of `map`. REQUIRES: the server is stopped.
  void EraseConfiguredAddresses(const ClusterMap& map);

 private:
  struct AddressRow {
    std::vector<ServerMove> moves;
    std::vector<ReplicaAddress> lost_replicas;        // Sorted.
    std::array<ReplicaAddress, kReplicaCount> peers;  // By replica index.
  };

  // Any number of these follow the AddressRow. Release 0.2.0 ignores them.
  struct RecoveredSet {
    uint32_t set_index = 0;
    Membership membership;
  };

  Task<RowPins> PinRow();
  void Save();

  Store& store_;
  AddressRow row_;
  std::map<uint32_t, Membership> recovered_sets_;
};

}  // namespace mendfs
