// The files of this replica's set that each client has open. The files are durable, on a full disk only
// the orphans and a limited number of others; the liveness is not. See HasLostReports for the rest.
// An aggregate is a client that a replica has made from the files of several silent ones. It is stored,
// copied and erased like any other. See journal/bugs/exited-programs-block-opens.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "cluster/quorum_clock.h"
#include "protocol/open_file_messages.h"
#include "server/replica/replica.h"

namespace mendfs {

enum class ReportSource : uint8_t { kClient, kPeer };

class OpenFileTable {
 public:
  OpenFileTable(Replica& replica, const QuorumClock& clock);
  ~OpenFileTable() { replica_.records.handle_new_orphan = nullptr; }

  // Must precede all other calls.
  Task<> Load();

  bool IsOpen(FileId file_id) const { return client_counts_.contains(file_id); }
  // A replica of the set has restarted with unsaved reports, less than Timing::GetSilenceLimit() ago. Any
  // file may be open.
  bool HasLostReports() const { return IsOpen(kAnyFileId); }
  // Returns them in ascending order. Returns nothing if they are unknown, or more than `max_count`.
  std::optional<std::vector<FileId>> ListOpenFiles(Slot slot, size_t max_count) const;
  uint32_t CountOtherUsers(ClientId client_id, FileId file_id) const;
  // Takes the newer of `buckets`, and the newer sequence with its `silence`. Fails with kBusy at the limits.
  Outcome<BucketVersions> Merge(ClientId client_id, uint64_t sequence, Duration silence,
                                const std::vector<OpenFileBucket>& buckets,
                                ReportSource source = ReportSource::kClient);
  // Takes a peer's newer sequence. Returns true if the peer may also have newer buckets.
  bool MergeSummary(const ClientSummary& summary);
  void EraseSilentClients();
  // Above half of a limit, replaces a batch of the longest silent clients with an aggregate.
  void AggregateSilentClients();
  // An exchange with a peer has failed, so that peer may keep lists that are outdated by now.
  void RecordMissedExchange() { missed_exchange_time_ = replica_.scheduler.GetTime(); }
  // Writes the rows of the changed buckets, unless the store's reserve is exhausted.
  void SaveChanges();

  std::vector<ClientSummary> ListClients() const;
  BucketVersions GetVersions(ClientId client_id) const;
  // Fails with kBusy for an aggregated client, because the caller may not have listed the aggregate.
  Outcome<std::vector<OpenFileBucket>> ListBuckets(const FetchOpenFilesRequest& request) const;

  // Optional. Is called when no client has the file open any more.
  std::function<void(FileId)> handle_last_close;

 private:
  struct Bucket {
    uint64_t version = 0;
    std::vector<FileId> file_ids;
  };

  struct Client {
    std::optional<uint8_t> FindBucket(FileId file_id) const;
    bool CanBeAggregated() const;

    uint64_t sequence = 0;
    TimePoint sequence_time;
    Duration earlier_silence{};  // That a peer had counted at sequence_time.
    uint64_t checksum = 0;
    std::array<Bucket, kOpenFileBucketCount> buckets;
    std::vector<ClientId> member_ids;  // Of an aggregate that this process has made.
  };

  // Keeps the replica from copying an aggregated client from its peers again.
  struct AggregateMember {
    ClientId aggregate_id = 0;
    uint64_t sequence = 0;
    uint64_t checksum = 0;
  };

  Client& AddClient(ClientId client_id, Duration silence);
  void EraseClient(ClientId client_id);
  // Returns the silence and the id of each client that should be aggregated, the longest silent first.
  std::vector<std::pair<Duration, ClientId>> ListAggregationCandidates() const;
  void RenewAggregate(ClientId member_id);
  void ObserveSequence(Client& client, uint64_t sequence, Duration silence) const;
  Duration GetSilence(const Client& client) const;
  void StoreBucket(ClientId client_id, Client& client, const OpenFileBucket& bucket);
  void SaveBucket(ClientId client_id, uint8_t index);
  void SaveBucketOrPlaceholder(ClientId client_id, const OpenFileBucket& changed_bucket);
  void SaveBucketsOfFile(FileId file_id);
  void ReplaceBucket(Client& client, const OpenFileBucket& bucket);

  Replica& replica_;
  const QuorumClock& clock_;
  std::map<ClientId, Client> clients_;
  absl::btree_map<ClientId, AggregateMember> aggregate_members_;  // Disjoint from clients_.
  TimePoint missed_exchange_time_ = TimePoint::min();
  absl::btree_map<FileId, uint32_t> client_counts_;
  absl::btree_set<std::pair<Slot, FileId>> slot_files_;  // The files in client_counts_.
  // Of the stored report of kAnyFileId that stands for unsaved_buckets_. Only a restart loads it.
  std::optional<ClientId> placeholder_id_;
  uint64_t used_reserve_bytes_ = 0;                         // By reports, since the reserve was exhausted.
  std::set<std::pair<ClientId, uint8_t>> unsaved_buckets_;  // With the index of the bucket.
  size_t file_count_ = 0;                                   // The sum of client_counts_.
  size_t aggregated_file_count_ = 0;                        // The part of it that aggregates hold.
};

}  // namespace mendfs
