// Register heal. A replica reports the versions that it has marked pending for a peer. A match clears the
// mark; a peer that is behind fetches the chosen versions; an unchosen one is repaired with a Paxos round.
#pragma once

#include <array>
#include <map>
#include <vector>

#include "server/heal/heal_context.h"
#include "server/heal/peer_monitor.h"

namespace mendfs {

class DigestExchange {
 public:
  DigestExchange(HealContext& context, const PeerMonitor& monitor)
      : context_(context), monitor_(monitor), sweep_finished_(context.scheduler) {}

  Task<> Run(size_t peer_index);
  // Reports each deferred key, usually once. Only the keys on which a peer disagrees reach its missed log or
  // the pending tables.
  Task<> ReportDeferredKeys();
  // See HealStage::kRecords. Returns false if a peer is unreachable or a repair failed.
  Task<bool> BringPeersUpToDate(std::optional<size_t> excluded_replica);
  // How long ago the peer was last known to hold every record of this replica, or nothing if that is unknown.
  std::optional<Duration> GetBacklogAge(size_t peer_index) const;
  // See PeerBacklog::was_recently_behind.
  bool WasRecentlyBehind(size_t peer_index) const;

  // Clears the sender's pending marks. For a repair, it also fetches the chosen versions that this replica
  // lacks.
  Task<Outcome<DigestReply>> HandleDigest(const DigestRequest& request);

 private:
  // The peer must reach `version` or a higher one.
  struct LaggingKey {
    Key key;
    Version version;
  };

  struct Sweep {
    size_t peer_index = 0;
    TimePoint change_time_limit;  // Keys that changed at or after it are skipped.
    std::vector<LaggingKey> lagging;
    std::vector<LaggingKey> skipped;  // Incomplete once it has kMaxSkippedCount keys.
    bool has_answered = false;
    bool has_failed = false;
    bool has_unrepaired_key = false;
  };

  // Once the peer has reached the versions of `skipped`, it holds every record that this replica held at
  // `time`.
  struct Confirmation {
    TimePoint time;
    std::vector<LaggingKey> skipped;
  };

  Task<bool> RunSweep(Sweep& sweep);
  // Every mark from before this time has been cleared or has a row.
  TimePoint GetOldestDeferralTime() const;
  // Removes the keys whose version the peer has reached, and repairs nothing.
  Task<> RemoveReachedKeys(size_t peer_index, std::vector<LaggingKey>& keys);
  void RecordConfirmation(size_t peer_index, TimePoint time);
  Task<> ReportBatch(Sweep& sweep, std::vector<Key> keys);
  // Sends one digest and removes the targets whose version the peer has reached. A target without a version
  // gets the local one. The keys that `sweep` skips move to its list. Returns false if the peer does not
  // answer.
  Task<bool> SendDigest(size_t peer_index, StateBatch& batch, std::vector<BatchItem>& targets,
                        bool is_repair = true, Sweep* sweep = nullptr);
  // Takes up to one digest of the sweep's lagging keys.
  Task<> RepairLaggingKeys(Sweep& sweep);

  Task<> ReportDeferredBatch(DeferredKeys::BatchIndex batch_index);
  // Returns how many of the keys the answering peers lack.
  Task<size_t> SendDeferredDigests(DeferredKeys::BatchIndex batch_index);

  HealContext& context_;
  const PeerMonitor& monitor_;
  std::array<bool, kReplicaCount> is_sweeping_{};
  // The batches that have a task, each with a time before its first key was deferred.
  std::map<DeferredKeys::BatchIndex, TimePoint> reported_batches_;
  TimePoint seal_time_ = TimePoint::min();
  TimePoint next_retirement_time_ = TimePoint::min();
  std::array<std::optional<TimePoint>, kReplicaCount> confirmation_times_;
  std::array<TimePoint, kReplicaCount> behind_times_{TimePoint::min(), TimePoint::min(), TimePoint::min()};
  Signal sweep_finished_;
};

}  // namespace mendfs
