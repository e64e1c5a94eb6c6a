// The replica's side of the register protocol. Every reply shows durable state only.
#pragma once

#include <cstddef>
#include <functional>

#include "base/network.h"
#include "base/task.h"
#include "protocol/messages.h"
#include "server/replica/clock_limit.h"
#include "server/replica/lease_table.h"
#include "server/replica/observation_table.h"
#include "server/replica/page_lease_table.h"
#include "server/replica/replica.h"
#include "server/replica/request_row_loader.h"

namespace mendfs {

// The handlers require a voting replica and valid keys. Read, Accept and AnnounceUnlink return kWrongSet, and
// change nothing, unless the gate admits the request after their last suspension.
class Acceptor {
 public:
  Acceptor(Replica& replica, LeaseTable& leases, PageLeaseTable& page_leases);

  Task<Outcome<ReadReply>> Read(const ReadRequest& request, LeaseTable::HolderId holder,
                                RequestFlags flags = {});
  // Grants no lease to LeaseTable::kNoHolder.
  Task<Outcome<AcceptReply>> Accept(const AcceptRequest& request, Role role, LeaseTable::HolderId holder,
                                    RequestFlags flags = {});
  Task<Outcome<ScanReply>> Scan(const ScanRequest& request);
  // Returns false if the inode has a lease or a second link. See AnnounceUnlinkRequest.
  Task<Outcome<bool>> AnnounceUnlink(const AnnouncedUnlink& unlink);
  // See ObservationTable::Record. `clock` may come from a request.
  void RecordObservation(std::string_view key, Clock clock);

  ClockLimit& GetClockLimit() { return clock_limit_; }

  // Optional. See SummaryMonitor::AddUnpublishedSets.
  std::function<void(FileId directory_id, std::vector<uint32_t>& set_indexes)> add_unpublished_sets;

 private:
  struct Sender {
    Role role = Role::kClient;
    LeaseTable::HolderId holder = LeaseTable::kNoHolder;
    RequestFlags flags;
  };

  bool IsAdmitted(const Key& key, RequestFlags flags, SafetyRule rule = SafetyRule::kGateRefusesReads) const;
  Result<Value> DecodeAcceptedValue(const AcceptRequest& request, Role role);
  Status CheckBallot(const Key& key, const KeyState& state, const Ballot& ballot, RequestFlags flags);
  // Returns the position at which the records that it adds to `reply` are durable.
  LogPosition RenewLeases(const ReadRequest& request, LeaseTable::HolderId holder, ReadReply& reply);
  void AddUnpublishedSets(const Key& key, const KeyState& state, ReadReply& reply) const;
  // The same.
  LogPosition AddLinkedInode(const ReadRequest& request, LeaseTable::HolderId holder, ReadReply& reply);
  bool MayLease(const Key& key) const;
  // Returns the duration in nanoseconds, or 0.
  int64_t GrantLease(const Key& key, LeaseTable::HolderId holder);
  bool GrantWriteLease(const AcceptRequest& request, LeaseTable::HolderId holder, ProposerId author);
  bool IsLeasable(const KeyState& state, const ReadRequest& request) const;
  void KeepBlobsOfLateAccept(const AcceptRequest& request, const Value& value, const KeyState& state);
  bool ConflictsWithLeases(const AcceptRequest& request, const Value& value, const KeyState& state);
  // Returns kPending, and stores nothing, if a blob's row is not loaded or the key's leases must be recalled.
  // REQUIRES: the rows of the key are loaded.
  Status TryAccept(const AcceptRequest& request, const Sender& sender, bool has_recalled_leases,
                   AcceptReply& reply);
  Task<Status> AcceptAfterWaiting(const AcceptRequest& request, const Sender& sender, AcceptReply& reply);
  bool HasSpaceForBlobs(const AcceptRequest& request) const;
  bool HasSpace(const AcceptRequest& request, const Value& value);
  Status CheckAccept(const AcceptRequest& request, const Value& value, const KeyState& state,
                     RequestFlags flags);

  Replica& replica_;
  LeaseTable& leases_;
  PageLeaseTable& page_leases_;
  RequestRowLoader row_loader_{replica_};
  ClockLimit clock_limit_{replica_.scheduler, replica_.identity.GetClock()};
  ObservationTable observations_;
  size_t unsynced_blob_bytes_ = 0;
};

}  // namespace mendfs
