#include "server/replica/acceptor.h"

#include <algorithm>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "protocol/value_rules.h"
#include "server/replica/deferred_space.h"

namespace mendfs {
namespace {

// Of the reserve. The blobs of an undecided value come before those of other repairs.
constexpr uint8_t kMinRewritePercent = 25;
// The reply travels on the control connection. The client reads the remaining keys one by one.
constexpr size_t kMaxRenewedRecordBytes = size_t{32} << 10U;
constexpr size_t kMaxLinkedRecordBytes = size_t{4} << 10U;

bool IsWellFormed(const AcceptRequest& request, const Value& value) {
  const auto matches_id = [&](const BlobBytes& bytes, const BlobId& id) {
    const uint32_t offset = id.IsGrowable() && request.predecessor ? bytes.GetOffset() : 0;
    return bytes.StartsAt(MakeBlobKey(request.key, id), offset) && offset < id.size &&
           bytes.GetSize() == id.size - offset && id.size <= kMaxAtomicBytes;
  };
  return request.record.version.HasRecord() &&
         std::ranges::equal(request.blobs, value.new_blobs, matches_id) &&
         (request.blobs.empty() || GetKind(request.key) == KeyKind::kInode);
}

// A replica that accepts a version must hold its new blobs whole.
bool HasPrefixes(Store& store, const AcceptRequest& request, const Value& value) {
  const auto has_prefix = [&](const BlobBytes& bytes, const BlobId& id) {
    return bytes.GetOffset() == 0 || store.CanAppendBlob(MakeBlobKey(request.key, id), bytes);
  };
  return std::ranges::equal(request.blobs, value.new_blobs, has_prefix);
}

// A lease on a directory's inode does not cover its summary, nor the history that a change of that adds.
bool DiffersOnlyInSummary(std::string_view stored_bytes, const Value& value) {
  const Inode* inode = value.FindInode();
  if (inode == nullptr || !inode->summary) return false;
  Result<Value> stored = Decode<Value>(stored_bytes);
  if (!stored || stored->FindInode() == nullptr) return false;
  stored->GetOrCreate<Inode>().summary = inode->summary;
  stored->authors = value.authors;
  stored->horizon = value.horizon;
  return Encode(*stored) == Encode(value);
}

// A replica that holds a link does not count for the removal of its directory, so it may fence or rewrite
// that entry under a closed guard. Two guards whose intents commit in each other's directory need that.
bool KeepsLink(const Record& stored, const Value& value) {
  if (!value.GetEntry().link || !stored.version.HasRecord()) return false;
  const Result<Value> previous = Decode<Value>(stored.value);
  return previous &&
         Encode(Value{previous->content, previous->intent}) == Encode(Value{value.content, value.intent});
}

}  // namespace

Acceptor::Acceptor(Replica& replica, LeaseTable& leases, PageLeaseTable& page_leases)
    : replica_(replica), leases_(leases), page_leases_(page_leases) {
  leases_.handle_expiry = [this](std::string_view key, TimePoint expiry) {
    if (GetKind(key) != KeyKind::kEntry || !IsEnabled(SafetyRule::kLeaseIsObservation)) return;
    const Clock clock = replica_.identity.GetClock().Tick();
    const Duration age = std::max(replica_.scheduler.GetTime() - expiry, Duration::zero());
    observations_.Record(key, clock - std::min<Clock>(clock, age.count()));
  };
}

// The clock of a writer that gets a later reply is then above the observation.
void Acceptor::RecordObservation(std::string_view key, Clock clock) {
  LogicalClock& own_clock = replica_.identity.GetClock();
  if (clock_limit_.AdmitClock(clock)) own_clock.Observe(clock);
  observations_.Record(key, std::min(clock, own_clock.Tick()));
}

// An invalid value that an earlier release has stored must remain changeable, or it could not be removed. If
// only one replica holds it, a healer or a learner must be able to rewrite it to the others.
Result<Value> Acceptor::DecodeAcceptedValue(const AcceptRequest& request, Role role) {
  Result<Value> value = DecodeValidValue(request.key, request.record.value);
  if (value) return value;
  const Record stored = replica_.records.LoadRecord(request.key);
  const bool is_exempt = (role == Role::kAdmin && !request.predecessor) ||
                         (stored.version.HasRecord() && !DecodeValidValue(request.key, stored.value));
  return is_exempt || !IsEnabled(SafetyRule::kAcceptChecksValue)
             ? DecodeValue(request.key, request.record.value)
             : value;
}

bool Acceptor::IsAdmitted(const Key& key, RequestFlags flags, SafetyRule rule) const {
  return replica_.gates.CheckKey(key, flags, rule) == Status::kOk ||
         !IsEnabled(SafetyRule::kGateIsCheckedAfterWait);
}

Status Acceptor::CheckBallot(const Key& key, const KeyState& state, const Ballot& ballot,
                             RequestFlags flags) {
  if (!clock_limit_.AdmitClock(ballot.clock)) return Status::kMalformed;
  if (ballot.epoch != replica_.identity.GetEpoch() && IsEnabled(SafetyRule::kVotesShareEpoch))
    return Status::kWrongEpoch;
  // The promises and the floor of the slot's earlier owners have not moved with it.
  if (const Clock clock = replica_.gates.GetHandoverClock(GetSlot(key));
      clock != 0 && ballot.clock <= clock && flags.IsEmpty() && GetKind(key) != KeyKind::kSlotGate)
    return Status::kPreempted;
  return ballot < state.promise || ballot.clock < replica_.min_ballot_clock ? Status::kPreempted
                                                                            : Status::kOk;
}

void Acceptor::AddUnpublishedSets(const Key& key, const KeyState& state, ReadReply& reply) const {
  if (state.traits.is_directory && GetKind(key) == KeyKind::kInode && add_unpublished_sets)
    add_unpublished_sets(GetFileId(key), reply.unpublished_set_indexes);
}

bool Acceptor::MayLease(const Key& key) const {
  if (GetKind(key) == KeyKind::kSlotGate || !replica_.gates.IsOwned(GetSlot(key))) return false;
  return replica_.announced_unlinks.ListCommitKeys(key).empty() ||
         !IsEnabled(SafetyRule::kAnnouncedUnlinkExcludesLeases);
}

int64_t Acceptor::GrantLease(const Key& key, LeaseTable::HolderId holder) {
  if (!MayLease(key)) return 0;
  LeaseDeadlines& deadlines = replica_.lease_deadlines;
  const Duration duration =
      leases_.Grant(key, holder, deadlines.LimitDuration(GetSlot(key), replica_.timing.lease_duration));
  deadlines.RecordLease(GetSlot(key), duration);
  return duration.count();
}

// The reply does not state a duration, so the lease cannot be shortened.
bool Acceptor::GrantWriteLease(const AcceptRequest& request, LeaseTable::HolderId holder, ProposerId author) {
  const Slot slot = GetSlot(request.key);
  const Duration duration = replica_.timing.GetWriteLeaseDuration();
  if (holder == LeaseTable::kNoHolder || !MayLease(request.key) ||
      replica_.lease_deadlines.LimitDuration(slot, duration) < duration ||
      !leases_.GrantWriteLease(request.key, holder, duration, request.record.version, author))
    return false;
  replica_.lease_deadlines.RecordLease(slot, duration);
  return true;
}

bool Acceptor::IsLeasable(const KeyState& state, const ReadRequest& request) const {
  const LeaseCondition condition = request.lease_condition;
  if (condition == LeaseCondition::kNone || state.traits.is_unsettled) return false;
  if (state.traits.is_tombstone &&
      (condition != LeaseCondition::kIfIdle || GetKind(request.key) != KeyKind::kEntry))
    return false;
  if (state.traits.is_directory || condition == LeaseCondition::kIfDirectory)
    return state.traits.is_directory;
  const Duration lease_duration = replica_.timing.lease_duration;
  const Duration min_age = condition == LeaseCondition::kIfStable ? 2 * lease_duration : lease_duration / 10;
  return state.change_time < replica_.scheduler.GetTime() - min_age;
}

// The client's version was leasable when it read it. The inode of a busy directory has a new one each time.
LogPosition Acceptor::RenewLeases(const ReadRequest& request, LeaseTable::HolderId holder, ReadReply& reply) {
  LogPosition position = 0;
  size_t record_bytes = 0;
  for (uint32_t index = 0; index < request.renewals.size(); ++index) {
    const auto& [key, version] = request.renewals[index];
    if (!replica_.gates.IsOwned(GetSlot(key))) {
      reply.renewal_nanoseconds.push_back(0);
      continue;
    }
    const KeyState& state = replica_.records.LoadState(key);
    bool is_leasable = state.version == version || !IsEnabled(SafetyRule::kRenewalChecksVersion);
    if (!is_leasable && state.traits.is_directory && !state.traits.is_unsettled &&
        record_bytes < kMaxRenewedRecordBytes && replica_.records.TryLoadRows(key, KeyAccess::kRead)) {
      position = std::max(position, state.position);
      reply.renewed_records.push_back({index, replica_.records.LoadRecord(key)});
      record_bytes += reply.renewed_records.back().record.value.size();
      is_leasable = true;
    }
    reply.renewal_nanoseconds.push_back(is_leasable ? GrantLease(key, holder) : 0);
    AddUnpublishedSets(key, state, reply);
  }
  return position;
}

LogPosition Acceptor::AddLinkedInode(const ReadRequest& request, LeaseTable::HolderId holder,
                                     ReadReply& reply) {
  if (!request.reads_linked_inode || !reply.record.version.HasRecord()) return 0;
  const Result<Value> value = Decode<Value>(reply.record.value);
  if (!value || value->intent) return 0;
  const Entry& entry = value->GetEntry();
  if (!entry.link || entry.link->IsDirectory() || entry.creation) return 0;
  const Key key = MakeInodeKey(entry.link->file_id);
  if (!replica_.gates.IsOwned(GetSlot(key)) || replica_.lost_keys.Contains(key) ||
      !replica_.records.TryLoadRows(key, KeyAccess::kRead))
    return 0;
  const KeyState& state = replica_.records.LoadState(key);
  if (state.traits.is_tombstone || state.traits.is_directory || !state.version.HasRecord()) return 0;
  LinkedInode inode{replica_.records.LoadRecord(key)};
  if (inode.record.value.size() > kMaxLinkedRecordBytes) return 0;
  if (request.lease_condition != LeaseCondition::kNone &&
      IsLeasable(state, {.key = key, .lease_condition = LeaseCondition::kIfStable}))
    inode.lease_nanoseconds = GrantLease(key, holder);
  reply.linked_inode = std::move(inode);
  return state.position;
}

Task<Outcome<ReadReply>> Acceptor::Read(const ReadRequest& request, LeaseTable::HolderId holder,
                                        RequestFlags flags) {
  ++replica_.counters.read_count;
  observations_.Start(replica_.identity.GetClock());
  replica_.records.EvictStates(kEvictionsPerUse);
  RowPins pins;
  if (!row_loader_.TryLoadRows(request)) {
    pins = co_await row_loader_.PinRows(request);
    if (!replica_.identity.IsVoting()) co_return tl::unexpected(Status::kRebuilding);
    if (!IsAdmitted(request.key, flags)) co_return tl::unexpected(Status::kWrongSet);
  }
  const TimePoint now = replica_.scheduler.GetTime();
  KeyState& state = replica_.records.LoadState(request.key);
  ReadReply reply{.is_chosen = state.IsChosen(), .horizon = replica_.gates.GetHorizon(GetSlot(request.key))};
  LogPosition position = state.position;
  if (request.ballot) {
    Status status = CheckBallot(request.key, state, *request.ballot, flags);
    const bool has_fresh_promise = state.promise_time >= now - replica_.timing.lock_duration;
    if (status == Status::kOk && request.yields_to_promise && has_fresh_promise &&
        state.promise.proposer != request.ballot->proposer && state.promise != state.version.ballot)
      status = Status::kPreempted;
    // A promise may have to raise the durable ceiling.
    if (replica_.store.GetLogSpace() == LogSpace::kExhausted) status = Status::kNoSpace;
    if (status != Status::kOk && !request.is_promise_optional) co_return tl::unexpected(status);
    // Lookups must not preempt a creator between its prepare and its accept.
    const bool is_unused = !state.version.HasRecord() && !has_fresh_promise;
    reply.is_promised = status == Status::kOk && (is_unused || !request.is_promise_optional);
    if (reply.is_promised) {
      if (state.version.HasRecord() && state.promise.proposer != request.ballot->proposer)
        CountBranch(kTakeoverBranch);
      state.promise = *request.ballot;
      state.promise_time = now;
      position = std::max(position, replica_.identity.CoverClock(request.ballot->clock));
    }
  }
  if (state.version.HasRecord()) reply.record = replica_.records.LoadRecord(request.key);
  if (IsLeasable(state, request)) reply.lease_nanoseconds = GrantLease(request.key, holder);
  reply.unlink_commit_keys = replica_.announced_unlinks.ListCommitKeys(request.key);
  AddUnpublishedSets(request.key, state, reply);
  // A promise refuses the accepts that were stamped before it.
  if (GetKind(request.key) == KeyKind::kEntry && !reply.is_promised &&
      IsEnabled(SafetyRule::kLookupIsObservation)) {
    // The replica's clock also covers the times that another client has passed to this one. A name with a
    // record goes without that, because most renames onto a hot name would need a read of the shard.
    const Clock own_clock = state.traits.is_tombstone ? replica_.identity.GetClock().Tick() : 0;
    RecordObservation(request.key, std::max(request.shown_stamp_clock, own_clock));
  }
  if (GetKind(request.key) == KeyKind::kGuard) reply.shard = replica_.records.LoadShard(request.key);
  position = std::max(position, RenewLeases(request, holder, reply));
  position = std::max(position, AddLinkedInode(request, holder, reply));
  co_await replica_.store.WaitUntilDurable(position);
  co_return reply;
}

bool Acceptor::HasSpaceForBlobs(const AcceptRequest& request) const {
  const uint8_t percent = replica_.store.GetFreeReservePercent();
  if (request.predecessor) return IsSatisfied(SpaceNeed::kPages, percent);
  uint64_t byte_count = 0;
  for (const BlobBytes& blob : request.blobs) byte_count += blob.GetSize();
  return percent >= kMinRewritePercent || replica_.store.FitsInLogAllocation(byte_count);
}

bool Acceptor::HasSpace(const AcceptRequest& request, const Value& value) {
  const LogSpace log_space = replica_.store.GetLogSpace();
  if (log_space >= (request.predecessor ? LogSpace::kCritical : LogSpace::kExhausted)) return false;
  if (log_space == LogSpace::kScarce && request.predecessor && GetKind(request.key) == KeyKind::kEntry &&
      value.IsUnsettled())
    return false;
  if (request.space_need != SpaceNeed::kNone && !HasSpaceBesideDeferredKeys(replica_, request.space_need))
    return false;
  if (request.blobs.empty() || HasSpaceForBlobs(request)) return true;
  const auto has_blob = [&](const BlobId& id) { return replica_.HasBlob(MakeBlobPrefix(request.key, id)); };
  return !request.predecessor && (request.may_omit_blobs || std::ranges::all_of(value.new_blobs, has_blob));
}

Status Acceptor::CheckAccept(const AcceptRequest& request, const Value& value, const KeyState& state,
                             RequestFlags flags) {
  if (flags.import_move_id != 0 && GetKind(request.key) != KeyKind::kSlotGate) {
    if (replica_.gates.GetState(GetSlot(request.key)) == GateState::kMoved && !value.IsTombstone())
      return Status::kStaleMove;
    // Heal takes a blob above the version of its record for garbage.
    const auto is_later = [&](const BlobId& id) { return id.version > request.record.version; };
    if (std::ranges::any_of(value.new_blobs, is_later)) return Status::kMalformed;
  }
  if (const Status status = CheckBallot(request.key, state, request.record.version.ballot, flags);
      status != Status::kOk) {
    if (status == Status::kPreempted) replica_.records.RecordRefusedAccept(state, request.record.version);
    return status;
  }
  if (request.record.version <= state.version) return Status::kPreempted;
  // A creator assumes that its file id is unused. The refusal makes it read the existing inode.
  if (GetKind(request.key) == KeyKind::kInode && request.predecessor == Version() &&
      flags.import_move_id == 0 && state.version.HasRecord() && !state.traits.is_tombstone)
    return Status::kPreempted;
  // An import, and the rewrite of one, may store an entry under a guard that is closed or not yet imported.
  if (GetKind(request.key) == KeyKind::kEntry && IsEnabled(SafetyRule::kGuardRefusesAccepts) &&
      (flags.IsEmpty() || !replica_.gates.IsForeign(GetSlot(request.key)))) {
    const ValueTraits& guard = replica_.records.LoadState(GetGuardKey(request.key)).traits;
    if (guard.RefusesEntry(value) &&
        !(guard.has_intent && KeepsLink(replica_.records.LoadRecord(request.key), value)))
      return Status::kGuardClosed;
  }
  if (!HasSpace(request, value)) return Status::kNoSpace;
  if (request.blobs.empty()) return Status::kOk;
  if (!HasPrefixes(replica_.store, request, value) && IsEnabled(SafetyRule::kAppendNeedsPrefix)) {
    CountBranch("append refused without its prefix");
    return Status::kLacksPrefix;
  }
  return unsynced_blob_bytes_ > LimitUnsyncedBytes(kMaxUnsyncedBlobBytes) ? Status::kBusy : Status::kOk;
}

// Heal can deliver a record before the accepts that lead to it, and would then copy their bytes too.
void Acceptor::KeepBlobsOfLateAccept(const AcceptRequest& request, const Value& value,
                                     const KeyState& state) {
  const Version& version = request.record.version;
  AuditTable& audits = replica_.records.GetAudits();
  if (request.blobs.empty() || version.ballot != state.version.ballot || version > state.version ||
      !state.traits.has_blobs || replica_.store.GetSpaceLevel() != SpaceLevel::kAvailable ||
      !replica_.HasSpaceForCopies() ||
      replica_.store.GetSyncLatency().pending > replica_.timing.digest_interval || !audits.Find(request.key))
    return;
  for (size_t index = 0; index < request.blobs.size(); ++index) {
    const BlobPrefix prefix = MakeBlobPrefix(request.key, value.new_blobs[index]);
    if (replica_.HasBlob(prefix) || !replica_.store.CanAppendBlob(prefix.key, request.blobs[index])) continue;
    CountBranch("blob of a late accept kept");
    // A later version may have overwritten it.
    audits.Mark(request.key, state.traits.file_bytes, /*may_have_garbage=*/true, {},
                /*may_lack_blobs=*/false);
    replica_.store.AppendBlob(prefix.key, request.blobs[index]);
  }
}

// A lease promises a value, so a rewrite of that value under a new version leaves it valid.
bool Acceptor::ConflictsWithLeases(const AcceptRequest& request, const Value& value, const KeyState& state) {
  if (!leases_.HasLeases(request.key) || !IsEnabled(SafetyRule::kAcceptWaitsForLeases)) return false;
  if (!state.version.HasRecord()) return true;
  const Record stored = replica_.records.LoadRecord(request.key);
  if (DiffersOnlyInSummary(stored.value, value)) return false;
  if (!AreEqualValues(stored.value, request.record.value)) return true;
  CountBranch("leased value rewritten");
  return false;
}

Status Acceptor::TryAccept(const AcceptRequest& request, const Sender& sender, bool has_recalled_leases,
                           AcceptReply& reply) {
  if (!IsAdmitted(request.key, sender.flags, SafetyRule::kGateRefusesAccepts)) return Status::kWrongSet;
  const Result<Value> value = DecodeAcceptedValue(request, sender.role);
  if (!value || !IsWellFormed(request, *value)) return Status::kMalformed;
  const Clock max_clock = std::max(request.record.version.ballot.clock, value->GetMaxClock());
  if (!clock_limit_.AdmitClock(max_clock)) return Status::kMalformed;
  if (!request.blobs.empty() && !row_loader_.TryLoadBlobRows(request.key, value->new_blobs))
    return Status::kPending;
  KeyState& state = replica_.records.LoadState(request.key);
  if (const Status status = CheckAccept(request, *value, state, sender.flags); status != Status::kOk) {
    if (status == Status::kPreempted) KeepBlobsOfLateAccept(request, *value, state);
    return status;
  }
  const ProposerId author = value->GetLastAuthor().proposer;
  if (request.predecessor) leases_.EndWriteLease(request.key, *request.predecessor, author);
  if (!has_recalled_leases && ConflictsWithLeases(request, *value, state)) return Status::kPending;
  if (page_leases_.ConflictsWithAccept(request, *value)) return Status::kPending;
  // A fence above every clock would refuse all later commits on the key.
  replica_.identity.CoverClock(max_clock);
  if (GetKind(request.key) == KeyKind::kEntry) {
    reply.observed_clock =
        std::max(observations_.GetClock(request.key), replica_.gates.GetHandoverClock(GetSlot(request.key)));
  }
  if (request.blobs.empty() || HasSpaceForBlobs(request)) {
    replica_.records.StoreAccepted(request, *value, state);
  } else {
    // A rewrite queues the file for an audit, which copies the missing blobs once there is space.
    CountBranch("rewrite stored without its blobs");
    replica_.records.StoreAccepted({.key = request.key, .record = request.record, .frees_blobs = true},
                                   *value, state);
  }
  reply.is_leased = request.requests_lease && GrantWriteLease(request, sender.holder, author);
  return Status::kOk;
}

// The rows come first, because a new lease could be granted during any wait after the recall.
Task<Status> Acceptor::AcceptAfterWaiting(const AcceptRequest& request, const Sender& sender,
                                          AcceptReply& reply) {
  const RowPins pins = co_await row_loader_.PinRows(request);
  const auto try_accept = [&](bool has_recalled_leases) {
    return replica_.identity.IsVoting() ? TryAccept(request, sender, has_recalled_leases, reply)
                                        : Status::kRebuilding;
  };
  const auto recall_leases = [&]() -> Task<> {
    const bool is_leased = leases_.HasUnexpiredLeases(request.key);
    if (leases_.HasLeases(request.key)) co_await leases_.Recall(request.key);
    // As for an absent name, this covers the times that another client has passed to a holder.
    if (is_leased && GetKind(request.key) == KeyKind::kEntry && IsEnabled(SafetyRule::kLeaseIsObservation))
      observations_.Record(request.key, replica_.identity.GetClock().Tick());
  };
  Status status = try_accept(false);
  // A page lease can be granted during a recall of the other leases alone.
  for (; status == Status::kPending; status = try_accept(true)) {
    co_await page_leases_.RecallForAccept(request, *DecodeAcceptedValue(request, sender.role),
                                          recall_leases());
  }
  co_return status;
}

Task<Outcome<AcceptReply>> Acceptor::Accept(const AcceptRequest& request, Role role,
                                            LeaseTable::HolderId holder, RequestFlags flags) {
  const Sender sender{role, holder, flags};
  ++replica_.counters.accept_count;
  observations_.Start(replica_.identity.GetClock());
  replica_.records.EvictStates(kEvictionsPerUse);
  AcceptReply reply;
  Status status =
      row_loader_.TryLoadRows(request) ? TryAccept(request, sender, false, reply) : Status::kPending;
  if (status == Status::kPending) status = co_await AcceptAfterWaiting(request, sender, reply);
  if (status != Status::kOk) co_return tl::unexpected(status);
  size_t blob_bytes = 0;
  for (const BlobBytes& blob : request.blobs) blob_bytes += blob.GetSize();
  unsynced_blob_bytes_ += blob_bytes;
  co_await replica_.WaitUntilDurable();
  unsynced_blob_bytes_ -= blob_bytes;
  co_return reply;
}

Task<Outcome<bool>> Acceptor::AnnounceUnlink(const AnnouncedUnlink& unlink) {
  // The clock can become the fence of the commit key.
  if (!clock_limit_.AdmitClock(unlink.commit_clock)) co_return tl::unexpected(Status::kMalformed);
  const Key& key = unlink.inode_key;
  const RowPins pins = co_await replica_.records.LoadRows(key, KeyAccess::kRead);
  if (!IsAdmitted(key, {})) co_return tl::unexpected(Status::kWrongSet);
  if (replica_.lost_keys.Contains(key) || !replica_.announced_unlinks.CanAdd(unlink)) co_return false;
  if (leases_.HasUnexpiredLeases(key) && IsEnabled(SafetyRule::kAnnouncedUnlinkExcludesLeases))
    co_return false;
  if (const Record record = replica_.records.LoadRecord(key); record.version.HasRecord()) {
    // The lookup of a second name follows no announcement.
    const Result<Value> value = Decode<Value>(record.value);
    if (!value || value->FindInode() == nullptr || value->FindInode()->link_ids.size() > 1) co_return false;
  }
  replica_.announced_unlinks.Add(unlink);
  co_await replica_.WaitUntilDurable();
  co_return true;
}

Task<Outcome<ScanReply>> Acceptor::Scan(const ScanRequest& request) {
  ScanReply reply;
  if (!request.listed_guard_key.empty() && IsEnabled(SafetyRule::kListingIsObservation)) {
    RecordObservation(request.listed_guard_key,
                      std::max(request.shown_stamp_clock, replica_.identity.GetClock().Tick()));
  }
  if (request.guard_key) {
    const RowPins pins = co_await replica_.records.LoadRows(*request.guard_key, KeyAccess::kRead);
    reply.guard = replica_.records.LoadRecord(*request.guard_key);
  }
  const size_t row_limit = std::clamp<size_t>(request.row_limit, 1, LimitScanRowCount(kMaxBatchCount));
  const KeyRange range{request.begin, request.end};
  std::vector<Row> rows = co_await (
      request.IsShardScan() ? replica_.store.ScanBytes(Table::kRecords, range, row_limit, kMaxScanBytes)
                            : replica_.records.GetRecordStore().Scan(range, row_limit, kMaxScanBytes));
  std::vector<Key> guard_keys;
  for (const Row& row : rows) {
    if (GetKind(row.key) == KeyKind::kGuard) guard_keys.push_back(row.key);
  }
  const RowPins pins = co_await replica_.store.PinRows(Table::kShards, std::move(guard_keys));
  size_t byte_count = 0;
  for (Row& row : rows) {
    if (byte_count > kMaxScanBytes) break;
    byte_count += row.value.size();
    RecentChanges changes;
    if (GetKind(row.key) == KeyKind::kGuard) changes = replica_.records.LoadShard(row.key).recent;
    reply.rows.push_back({std::move(row.key), DecodeTrusted<Record>(row.value), std::move(changes)});
  }
  if (rows.size() == row_limit || byte_count > kMaxScanBytes)
    reply.next_key = GetSuccessorKey(reply.rows.back().key);
  co_await replica_.WaitUntilDurable();
  co_return reply;
}

}  // namespace mendfs
