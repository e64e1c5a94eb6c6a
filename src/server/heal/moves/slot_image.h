// The mover's copy of the records that each source replica has in a slot, which scans and trackers keep
// current.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "server/heal/moves/move_context.h"

namespace mendfs {

using RecordPointer = std::shared_ptr<const Record>;  // Null for a key without a record.

// The latest replies of some source replicas.
struct SourceState {
  ReplicaMask replicas;
  Clock horizon = 0;
  Clock clock = 0;
  std::vector<AnnouncedUnlink> announced_unlinks;
};

class SlotImage {
 public:
  SlotImage(MoveContext& context, MoveIdentity move) : context_(context), move_(move) {}

  // Scans each replica that has no tracker, and takes the changes of all. Fails unless two replicas answer.
  Task<Result<SourceState>> Refresh();
  // The same without scans.
  Task<Result<SourceState>> Poll();
  // Polls the trackers so that they do not expire, until it is cancelled. No other call may run meanwhile.
  Task<> KeepTrackersAlive();
  // Takes the last changes of two replicas that have the same version of the seal, which proves that version
  // chosen. Fails with ETIMEDOUT at `deadline`.
  Task<Result<SourceState>> CollectWitnesses(uint64_t seal_id, TimePoint deadline);

  // The highest record of the key on `replicas`.
  RecordPointer GetRecord(const Key& key, ReplicaMask replicas) const;
  // Whether those of `replicas` that have a tracker agree on the key.
  bool HaveSameVersion(const Key& key, ReplicaMask replicas) const;
  // Returns the stamps that the scans since the last call have found without their entries.
  std::vector<ShardChanges> TakeDroppedStamps();
  // Rises with each scan, before which the replica may have dropped a tombstone that no tracker has reported.
  size_t GetScanCount() const { return scan_count_; }

  // Gets each key that a scan or a tracker reports. The user erases those that need no further import.
  std::set<Key> changed_keys;

 private:
  struct ReplicaView {
    std::optional<TrackerId> tracker_id;  // Empty until the scan is complete.
    uint64_t sequence = 0;
    std::optional<PollTrackerReply> last_reply;  // Without its records. Empty if the last poll has failed.
  };

  void MergeRecord(size_t replica_index, const Key& key, Record record);
  Task<Result<>> ScanReplica(size_t replica_index);
  void AddDroppedStamps(size_t replica_index, const ShardChanges& shard);
  Task<> PollReplica(size_t replica_index, std::optional<uint64_t> seal_id = std::nullopt);
  Task<> RefreshReplica(size_t replica_index);
  Result<SourceState> MergeQuorumReplies() const;
  Task<> PollWitness(size_t replica_index, uint64_t seal_id, Signal& polled);
  ReplicaMask FindWitnesses() const;
  SourceState MergeReplies(ReplicaMask replicas) const;

  MoveContext& context_;
  MoveIdentity move_;
  std::array<ReplicaView, kReplicaCount> views_;
  absl::btree_map<Key, std::array<RecordPointer, kReplicaCount>> records_;
  std::map<Key, RecentChanges> dropped_stamps_;  // By guard key.
  size_t scan_count_ = 0;
};

}  // namespace mendfs
