// Register heal. A replica reports the versions that it has marked pending for a peer. A match clears the
// mark; a peer that is behind fetches the chosen versions; an unchosen one is repaired with a Paxos round.
#pragma once

#include <array>
#include <set>
#include <vector>

#include "heal/heal_context.h"
#include "heal/peer_monitor.h"

namespace mendfs {

class DigestExchange {
 public:
  DigestExchange(HealContext& context, const PeerMonitor& monitor)
      : context_(context), monitor_(monitor), sweep_finished_(context.scheduler) {}

  Task<> Run(size_t peer_index);
  // Reports each deferred key, usually once. Only the keys on which a peer disagrees reach the pending
  // tables.
  Task<> ReportDeferredKeys();
  // See HealStage::kRecords. Returns false if a peer is unreachable or a repair failed.
  Task<bool> BringPeersUpToDate(std::optional<size_t> excluded_replica);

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
    bool has_answered = false;
    bool has_failed = false;
    bool has_unrepaired_key = false;
  };

  Task<bool> RunSweep(size_t peer_index, TimePoint change_time_limit);
  std::vector<KeyRange> PlanSweep(size_t peer_index) const;
  Task<> ReportBatch(Sweep& sweep, std::vector<Key> keys);
  // Sends one digest and removes the targets whose version the peer has reached. A target without a version
  // gets the local one. Returns false if the peer does not answer.
  Task<bool> SendDigest(size_t peer_index, StateBatch& batch, std::vector<BatchItem>& targets,
                        bool is_repair = true, TimePoint change_time_limit = kNoDeadline);
  // Takes up to one digest of the sweep's lagging keys.
  Task<> RepairLaggingKeys(Sweep& sweep);

  Task<> ReportDeferredBatch(DeferredKeys::BatchIndex batch_index);
  // Returns how many of the keys the answering peers lack.
  Task<size_t> SendDeferredDigests(DeferredKeys::BatchIndex batch_index);

  HealContext& context_;
  const PeerMonitor& monitor_;
  std::array<bool, kReplicaCount> is_sweeping_{};
  std::set<DeferredKeys::BatchIndex> reported_batches_;  // Those that have a task.
  Signal sweep_finished_;
};

}  // namespace mendfs
