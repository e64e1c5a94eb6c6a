// Who this replica is, whether it may vote, and what it durably remembers of its peers.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/unknown_fields.h"
#include "cluster/logical_clock.h"
#include "cluster/timing.h"
#include "protocol/messages.h"
#include "storage/store.h"

namespace mendfs {

// Rises whenever earlier releases must refuse a key, a value or a row. A new tagged field may not need that.
inline constexpr uint32_t kReplicaFormatVersion = 3;

// How far a peer's log is known to have been synced.
struct PeerPosition {
  uint32_t generation = 0;
  uint64_t boot_id = 0;
  uint64_t position = 0;
};

// The row of ReplicaMetadata in Table::kMetadata.
inline constexpr std::string_view kMetadataKey = "replica";

// A new member needs its number in metadata_encoding.cc.
struct ReplicaMetadata {
  uint32_t format_version = kReplicaFormatVersion;
  std::string cluster_id;
  uint32_t set_count = 0;
  uint32_t server_index = 0;
  bool is_learner = true;
  std::optional<uint32_t> generation;
  Membership membership;
  Clock ceiling = 0;  // At or above every ballot that the replica has promised.
  Clock horizon = 0;  // Above the history of every tombstone that the replica has dropped.
  std::array<PeerPosition, kReplicaCount> peer_positions;
  // The generation that `server recover` gave to the peer that is rebuilt last.
  std::optional<uint32_t> recovery_generation;
  // The log position that headers report. It advances only while the replica votes, so the batches that
  // restarts append cannot hide the loss of a batch.
  LogPosition announced_position = 0;
  UnknownFields unknown_fields;
};

// Returns the metadata of a new learner if the store is empty. Fails if it belongs to another server.
Result<ReplicaMetadata> LoadMetadata(Store& store, const ClusterMap& map, size_t server_index);
void SaveMetadata(Store& store, const ReplicaMetadata& metadata);
// Saves `metadata` if the store has an earlier format, so that earlier releases refuse the store from now on.
void UpgradeFormat(Store& store, const ReplicaMetadata& metadata);

class Identity {
 public:
  // `handle_stop` receives ESTALE if the store must be rebuilt, and EIDRM if this machine was replaced.
  Identity(Scheduler& scheduler, Store& store, const Timing& timing, ReplicaMetadata metadata,
           std::string address, std::function<void(Error)> handle_stop);

  size_t GetReplicaIndex() const { return metadata_.server_index % kReplicaCount; }
  size_t GetSetIndex() const { return metadata_.server_index / kReplicaCount; }
  std::array<size_t, 2> GetPeerIndexes() const;
  ReplicaState GetState() const {
    return state_ == ReplicaState::kVoting && is_stalled_ ? ReplicaState::kStalled : state_;
  }
  bool IsStalled() const { return is_stalled_; }
  // The replica has been admitted, and its disk completes writes. False while a new epoch awaits the disk, so
  // that no client learns an epoch that a crash could undo.
  bool IsVoting() const {
    return GetState() == ReplicaState::kVoting && store_.GetDurablePosition() >= epoch_position_;
  }
  Epoch GetEpoch() const { return metadata_.membership.GetEpoch(); }
  const ReplicaMetadata& GetMetadata() const { return metadata_; }
  LogicalClock& GetClock() { return clock_; }
  uint64_t GetBootId() const { return boot_id_; }

  // Raises the ceiling if needed. Returns the log position at which it covers `clock`.
  LogPosition CoverClock(Clock clock);
  void RaiseHorizon(Clock horizon);
  void MergeMembership(const Membership& membership);
  // Voids the votes of every earlier incarnation of this replica. Keeps a generation chosen earlier.
  void ChooseGeneration();
  void StartVoting();
  // See MonitorDisk.
  void SetStalled(bool is_stalled) { is_stalled_ = is_stalled; }
  void Stop(Error reason);

  // The sender must wait until the store's current position is durable.
  PeerHeader MakeHeader();
  // The same, for a peer that will rely on the current records, and must detect their loss.
  PeerHeader AnnouncePosition();
  bool IsFromPeer(const PeerHeader& header) const;
  // Learns from a peer's header. Returns false if the peer's disk is older than this replica has seen it.
  bool ObserveHeader(const PeerHeader& header);
  // The peer votes in this replica's epoch, and so does this replica.
  bool IsVoterInSameEpoch(const PeerHeader& header) const;
  // Both peers have been seen voting in the current epoch, so no rebuild is copying this replica.
  bool AreAllVoting() const;
  // An operator declared both peers lost, and the second one has not begun its rebuild. Every quorum since
  // has included this replica, so the first one may copy it alone.
  bool IsSoleSurvivor() const {
    return metadata_.recovery_generation == metadata_.membership.members[GetPeerIndexes()[1]].generation;
  }
  // Makes the peer positions durable together with the changes that rely on them.
  void Save();

 private:
  Store& store_;
  ReplicaMetadata metadata_;
  std::string address_;
  std::function<void(Error)> handle_stop_;
  LogicalClock clock_;
  ReplicaState state_;
  bool is_stopped_ = false;
  bool is_stalled_ = false;
  uint64_t boot_id_;
  LogPosition boot_position_;
  LogPosition epoch_position_ = 0;
  LogPosition ceiling_position_ = 0;
  Clock durable_ceiling_;
  Clock ceiling_lead_;
  std::array<std::optional<Epoch>, kReplicaCount> voting_epochs_;
};

}  // namespace mendfs
