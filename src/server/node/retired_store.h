// What a retired member does with its store: it serves its successor, or empties it to rejoin.
#pragma once

#include "register/set_registers.h"
#include "server/node/node.h"
#include "server/replica/acceptor.h"
#include "server/replica/replica.h"

namespace mendfs {

// Changes no record.
class RetiredStore {
 public:
  // REQUIRES: `metadata` is that of a retired member that has voted.
  RetiredStore(Scheduler& scheduler, Store& store, const NodeOptions& options, ReplicaMetadata metadata);

  Task<Outcome<HandoverReply>> ReadHandoverPage(const HandoverRequest& request);
  // The records are exactly those with which the member cast its last vote.
  bool CanHandOver(const HandoverRequest& request) const;
  // Compares all records with those of a quorum of `set`. Returns a key whose record the set may lack, or an
  // empty one.
  Task<Result<Key>> FindUnsharedKey(SetRegisters& set);

 private:
  Task<bool> IsUnshared(const ScanRow& row, const Record& set_record);

  Replica replica_;
  LeaseTable leases_;                              // Stays empty.
  PageLeaseTable page_leases_{replica_, nullptr};  // The same.
  Acceptor acceptor_{replica_, leases_, page_leases_};
};

// Erases every row but the replica's metadata, and every counter. The blobs stay. May be repeated.
Task<> DiscardRows(Store& store);

}  // namespace mendfs
