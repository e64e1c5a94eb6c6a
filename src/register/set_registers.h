// The registers of one set, whichever set the slot map assigns their slots to. No call follows a redirect:
// each fails with kIsRedirected instead.
#pragma once

#include <span>
#include <vector>

#include "register/proposer.h"
#include "register/quorum_scan.h"
#include "register/reader.h"

namespace mendfs {

// Shares the connections of `cluster`, and holds no lease.
class SetRegisters {
 public:
  SetRegisters(ClusterClient& cluster, size_t set_index, RequestFlags flags = {})
      : set_(cluster.GetSet(set_index)),
        flags_(flags),
        proposer_(cluster, {set_index, flags}),
        reader_(cluster, proposer_) {}

  ReplicaSet& GetSet() const { return set_; }
  Proposer& GetProposer() { return proposer_; }
  Reader& GetReader() { return reader_; }

  Task<Result<SnapshotPointer>> Read(Key key) { co_return co_await reader_.Read(key); }
  // See Proposer::Update.
  Task<Result<>> Update(Key key, Mutator mutator) {
    return proposer_.Update(std::move(key), mutator, UpdateMode::kAlone);
  }
  // See Proposer::Repair.
  Task<Result<>> Repair(Key key, std::optional<size_t> holder_index = std::nullopt) {
    return proposer_.Repair(std::move(key), holder_index);
  }
  // Runs the prepare round of the key's next update ahead of time.
  void StartPrepare(const Key& key) { proposer_.StartPrepare(key); }

  // Returns the pages of two replicas.
  Task<Result<ScanReplies>> Scan(ScanRequest request);
  // Sends one request, and waits for as long as the replica answers pings.
  Task<Outcome<ScanReply>> ScanReplica(size_t replica_index, ScanRequest request);
  // See FetchWholeBlobs.
  Task<Result<std::vector<BlobBytes>>> FetchBlobs(Key key, std::span<const BlobId> blob_ids);

 private:
  ReplicaSet& set_;
  RequestFlags flags_;
  Proposer proposer_;
  Reader reader_;
};

}  // namespace mendfs
