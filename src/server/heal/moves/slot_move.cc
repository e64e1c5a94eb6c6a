#include "server/heal/moves/slot_move.h"

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/moves/gate_changes.h"

namespace mendfs {
namespace {

// A seal follows a round within these limits.
constexpr size_t kMaxDeltaKeyCount = 256;
constexpr uint64_t kMaxDeltaBytes = uint64_t{2} << 20U;
// A round is urgent if the previous one was within this multiple of them. Behind the bulk copies of other
// slots, the changes of a busy one would never become few.
constexpr size_t kUrgentRoundFactor = 8;
// Consecutive rounds that are no smaller than their predecessors.
constexpr int kMaxUnproductiveRoundCount = 8;
// A seal's timeout exceeds two lock durations only after this many aborts.
constexpr int kMaxShortSealCount = 3;
// The seal, the delta and the commit each wait for a disk.
constexpr int kSyncsPerSealTimeout = 5;
constexpr int kMaxBackoffShift = 9;
// The replaced bytes that an import may have at least, and beside a destination that is nearly full.
constexpr uint64_t kMinReplacedBytesLimit = uint64_t{64} << 20U;
constexpr uint64_t kScarceReplacedBytesLimit = uint64_t{4} << 20U;
// A set purges its trash below 10%.
constexpr uint64_t kScarceAvailablePercent = 20;

bool IsWithinDeltaLimit(const ImportTotals& totals, size_t factor = 1) {
  return totals.key_count <= factor * kMaxDeltaKeyCount && totals.byte_count <= factor * kMaxDeltaBytes;
}

}  // namespace

SlotMove::SlotMove(MoveContext& context, MoveIdentity move, MoveProgress& progress)
    : context_(context),
      move_(move),
      progress_(progress),
      destination_epoch_(context.GetSet(move.destination_index).GetEpoch()),
      importer_(context, move, move.destination_index, [this] { return WaitUntilAllowed(); }) {}

Task<Result<>> SlotMove::Run() {
  CO_ASSIGN_OR_RETURN(const std::vector<Key> destination_keys, co_await importer_.ScanReplicas());
  image_.changed_keys.insert(destination_keys.begin(), destination_keys.end());
  while (true) {
    CO_RETURN_IF_ERROR(co_await CopyUntilDeltaIsSmall());
    CountBranch("move: copied");
    CO_RETURN_IF_ERROR(co_await WaitForLeases());
    CO_ASSIGN_OR_RETURN(const bool is_committed, co_await TrySeal());
    if (is_committed) co_return {};
  }
}

// A new member of the destination has no blob of the imports so far.
Result<> SlotMove::CheckEpochs() {
  const Epoch epoch = context_.GetSet(move_.destination_index, ImportPriority::kBulk).GetEpoch();
  if (epoch != destination_epoch_)
    return MakeError(ESTALE, "the members of set {} have changed", move_.destination_index);
  if (context_.GetSet(move_.source_index).GetEpoch() > epoch && IsEnabled(SafetyRule::kEpochFollowsSlot))
    return MakeError(ESTALE, "the members of set {} have changed", move_.source_index);
  return {};
}

Task<Result<>> SlotMove::WaitUntilAllowed() {
  while (true) {
    if (context_.GetTargetSet(move_.slot) != move_.destination_index)
      co_return MakeError(ECANCELED, "the slot has another target set");
    const SlotGate gate = context_.heal.replica.gates.Get(move_.slot);
    if (gate.move_id > move_.move_id && IsEnabled(SafetyRule::kSealChecksMoveId))
      co_return MakeError(ESTALE, "a later move has claimed the slot");
    if (gate.move_id == move_.move_id && gate.IsForeign()) co_return MakeError(EALREADY);
    CO_RETURN_IF_ERROR(CheckEpochs());
    progress_.is_waiting =
        context_.IsPaused() || !co_await context_.readiness.CheckSets(move_.destination_index);
    if (!progress_.is_waiting) co_return {};
    next_priority_ = ImportPriority::kBulk;
    co_await context_.scheduler.Sleep(context_.timing.survey_interval);
  }
}

Task<> SlotMove::BackOff(std::string reason) {
  if (backoff_count_ > 0) progress_.blocked_reason = std::move(reason);
  next_priority_ = ImportPriority::kBulk;
  const Duration delay = context_.timing.lock_duration * (1 << std::min(backoff_count_++, kMaxBackoffShift));
  co_await context_.scheduler.Sleep(delay / 2 + context_.scheduler.DrawDuration(delay));
}

Task<std::vector<ImportItem>> SlotMove::ListChanges(ReplicaMask replicas) {
  std::set<Key>& keys = image_.changed_keys;
  if (std::exchange(handled_scan_count_, image_.GetScanCount()) != image_.GetScanCount()) {
    CountBranch("move: scanned");
    for (Key& key : importer_.InvalidateTombstones()) keys.insert(std::move(key));
  }
  std::vector<ImportItem> items;
  for (auto key = keys.begin(); key != keys.end();) {
    co_await context_.scheduler.YieldIfStepOver();
    RecordPointer record = image_.GetRecord(*key, replicas);
    const bool is_imported = importer_.IsImported(*key, record);
    if (!is_imported) items.push_back({*key, std::move(record)});
    key = is_imported && image_.HaveSameVersion(*key, ReplicaMask().set()) ? keys.erase(key) : std::next(key);
  }
  co_return items;
}

Task<Result<ImportTotals>> SlotMove::CopyChanges(ImportPriority priority) {
  CO_ASSIGN_OR_RETURN(const SourceState source, co_await image_.Refresh());
  std::vector<ImportItem> items = co_await ListChanges(source.replicas);
  if (importer_.GetLiveBytes() == 0) CO_RETURN_IF_ERROR(co_await CheckSlotFits(items));
  if (items.size() > kUrgentRoundFactor * kMaxDeltaKeyCount) priority = ImportPriority::kBulk;
  TaskScope tracker_polls;
  tracker_polls.Spawn(image_.KeepTrackersAlive());
  CO_ASSIGN_OR_RETURN(ImportTotals totals,
                      co_await importer_.Import(std::move(items), source.horizon, priority));
  std::vector<ShardChanges> shards = image_.TakeDroppedStamps();
  if (IsEnabled(SafetyRule::kShardChangesFollowSlot))
    CO_RETURN_IF_ERROR(co_await importer_.ImportState(std::move(shards), {}));
  co_await RepairIncompleteKeys(totals.incomplete_keys);
  co_return totals;
}

Task<Result<>> SlotMove::CheckSlotFits(const std::vector<ImportItem>& items) {
  uint64_t byte_count = 0;
  for (const auto& [key, record] : items) {
    if (!record || GetKind(key) != KeyKind::kInode) continue;
    co_await context_.scheduler.YieldIfStepOver();
    if (const Result<Value> value = DecodeValue(key, record->value); value && value->FindInode() != nullptr)
      byte_count += value->FindInode()->GetAllocatedBytes();
  }
  const std::optional<SpaceReport> space = context_.readiness.GetLastSpace(move_.destination_index);
  if (!space || byte_count <= space->available_bytes) co_return {};
  CountBranch("slot exceeds the space of its destination");
  co_return MakeError(ENOSPC, "the slot is larger than the available space of set {}",
                      move_.destination_index);
}

// The destination frees no blob of an import before the move ends.
Result<> SlotMove::CheckReplacedBytes() const {
  const std::optional<SpaceReport> space = context_.readiness.GetLastSpace(move_.destination_index);
  const bool is_scarce =
      space && space->available_bytes < space->usable_bytes / 100 * kScarceAvailablePercent;
  const uint64_t limit =
      is_scarce ? kScarceReplacedBytesLimit : std::max(kMinReplacedBytesLimit, importer_.GetLiveBytes());
  if (importer_.GetReplacedBytes() <= limit) return {};
  CountBranch("import exceeds its limit of replaced bytes");
  return MakeError(ENOSPC, "clients overwrite the slot faster than it is copied");
}

// The only replica with an unchosen version may lack its blobs. A round of the source then supersedes it.
Task<> SlotMove::RepairIncompleteKeys(const std::vector<Key>& keys) {
  const std::map<Key, Version> previous_versions = std::exchange(incomplete_versions_, {});
  for (const Key& key : keys) {
    const RecordPointer record = image_.GetRecord(key, ReplicaMask().set());
    if (!record) continue;
    incomplete_versions_[key] = record->version;
    const auto previous = previous_versions.find(key);
    if (previous == previous_versions.end() || previous->second != record->version) continue;
    CountBranch("file without its blobs repaired before a move");
    std::ignore = co_await context_.heal.GetOwnRegisters().Repair(key);
  }
}

Task<Result<>> SlotMove::CopyUntilDeltaIsSmall() {
  uint64_t previous_bytes = UINT64_MAX;
  for (int unproductive_count = 0;;) {
    CO_RETURN_IF_ERROR(co_await WaitUntilAllowed());
    CO_RETURN_IF_ERROR(CheckReplacedBytes());
    const ImportPriority priority = next_priority_;
    CO_ASSIGN_OR_RETURN(const ImportTotals totals, co_await CopyChanges(priority));
    const bool is_small = IsWithinDeltaLimit(totals, kUrgentRoundFactor);
    next_priority_ = is_small ? ImportPriority::kUrgent : ImportPriority::kBulk;
    if (is_small) std::exchange(progress_.handle_first_copy, [] {})();
    const bool is_recent = priority == ImportPriority::kUrgent || totals.key_count == 0;
    if (is_recent && IsWithinDeltaLimit(totals) && totals.incomplete_keys.empty()) co_return {};
    if (totals.byte_count >= std::exchange(previous_bytes, totals.byte_count)) ++unproductive_count;
    if (unproductive_count < kMaxUnproductiveRoundCount) continue;
    CountBranch("busy slot skipped");
    std::exchange(progress_.handle_first_copy, [] {})();
    co_await BackOff(totals.incomplete_keys.empty()
                         ? "clients write to the slot faster than it is copied"
                         : fmt::format("no replica has a blob of {}", FormatKey(totals.incomplete_keys[0])));
    unproductive_count = 0;
  }
}

Task<Duration> SlotMove::SendLeaseDeadline(Duration delay) {
  ReplicaSet& set = context_.GetSet(move_.source_index);
  Call call(set, SetLeaseDeadlineRequest{move_.slot, move_.move_id, delay.count(),
                                         context_.timing.round_timeout.count()});
  co_await call.Gather({.initial_count = kReplicaCount, .limits_wait_for_third = true},
                       [&] { return call.CountStatus(Status::kOk) == kReplicaCount; });
  int64_t nanoseconds = 0;
  for (const std::optional<int64_t>& reply : call.replies)
    nanoseconds = std::max(nanoseconds, reply.value_or(0));
  co_return std::min(Duration(nanoseconds), context_.timing.lease_duration);
}

// Without any lease, every path walk would ask the slot's set until the existing ones have ended.
Task<TimePoint> SlotMove::SetLeaseDeadline() {
  const Duration delay = co_await SendLeaseDeadline(Duration::zero());
  if (delay > Duration::zero()) co_await SendLeaseDeadline(delay);
  CountBranch("move: leases shortened");
  co_return context_.scheduler.GetTime() + delay;
}

Task<Result<>> SlotMove::WaitForLeases() {
  Scheduler& scheduler = context_.scheduler;
  for (const TimePoint end_time = co_await SetLeaseDeadline(); scheduler.GetTime() < end_time;) {
    co_await scheduler.SleepUntil(
        std::min(end_time, scheduler.GetTime() + 2 * context_.timing.lock_duration));
    CO_RETURN_IF_ERROR(co_await CopyUntilDeltaIsSmall());
  }
  co_return {};
}

Duration SlotMove::GetSyncLatency() {
  return std::max(context_.GetSet(move_.source_index).GetMaxSyncLatency(),
                  context_.GetSet(move_.destination_index).GetMaxSyncLatency());
}

// Clients wait this long if the mover dies. Only slow disks or links, which delay every call, extend it.
Duration SlotMove::ChooseSealTimeout() {
  const Timing& timing = context_.timing;
  if (slow_seal_count_ == 0) {
    return std::clamp(kSyncsPerSealTimeout * GetSyncLatency(), timing.lock_duration,
                      2 * timing.lock_duration);
  }
  const int shift = std::clamp(slow_seal_count_ - kMaxShortSealCount + 1, 0, kMaxBackoffShift);
  return std::min(2 * timing.lock_duration * (1 << shift), timing.GetMaxSealTimeout());
}

Task<Result<bool>> SlotMove::TrySeal() {
  Scheduler& scheduler = context_.scheduler;
  const Key gate_key = MakeSlotGateKey(move_.slot);
  const TimePoint request_time = scheduler.GetTime();
  CapacityLimiter::Permit permit = co_await context_.seal_limiter.Acquire();
  // On hard disks, each round of the seal would wait behind the copies of other slots.
  std::optional<CapacityLimiter::Suspension> bulk_suspension;
  if (GetSyncLatency() > context_.timing.hedge_delay) {
    CountBranch("bulk imports wait for a seal");
    bulk_suspension.emplace(context_.bulk_limiter);
    co_await context_.bulk_limiter.WaitUntilUnused(scheduler.GetTime() + context_.timing.round_timeout / 2);
  }
  if (scheduler.GetTime() - request_time > context_.timing.hedge_delay) {
    // The deadline of the leases may have passed too.
    const bool has_leases = co_await SendLeaseDeadline(Duration::zero()) > Duration::zero();
    if (has_leases || context_.IsPaused() || !context_.readiness.GetLastResult(move_.destination_index))
      co_return false;
    CO_ASSIGN_OR_RETURN(const SourceState source, co_await image_.Poll());
    std::vector<ImportItem> items = co_await ListChanges(source.replicas);
    if (items.size() > kUrgentRoundFactor * kMaxDeltaKeyCount) co_return false;
    CO_ASSIGN_OR_RETURN(const ImportTotals totals,
                        co_await importer_.Import(std::move(items), source.horizon, ImportPriority::kUrgent));
    if (!totals.incomplete_keys.empty()) co_return false;
  }
  const TaskPriority priority = scheduler.GetPriority();
  co_await scheduler.SwitchPriority(TaskPriority::kForeground);
  context_.GetRegisters(move_.destination_index).StartPrepare(gate_key);
  const uint64_t seal_id = scheduler.DrawRandom() | 1U;
  const TimePoint start_time = scheduler.GetTime();
  const Result<> result = co_await CommitImage(seal_id, ChooseSealTimeout());
  if (!result) std::ignore = co_await ResolveSeal(context_, move_.slot, seal_id);
  int64_t& longest_seal = context_.counters.longest_seal_nanoseconds;
  longest_seal = std::max(longest_seal, (scheduler.GetTime() - start_time).count());
  permit.reset();
  bulk_suspension.reset();
  co_await scheduler.SwitchPriority(priority);
  if (result) co_return true;
  ++context_.counters.aborted_seal_count;
  for (const Key& key : std::exchange(undecided_entries_, {})) {
    CountBranch("entry under a closed guard repaired before a move");
    std::ignore = co_await context_.heal.GetSession().proposer.Repair(key);
  }
  co_await BackOff(fmt::format("seals are aborted: {}", result.error().message));
  co_return false;
}

// A closed guard keeps the entry of one replica from ever being chosen, and the removal of the directory
// relies on that. An import would choose it.
std::vector<Key> SlotMove::ListUndecidedEntries(ReplicaMask witnesses) const {
  const auto decode_value = [&](const Key& key) {
    const RecordPointer record = image_.GetRecord(key, witnesses);
    return record ? DecodeValue(key, record->value).value_or(Value()) : Value();
  };
  std::vector<Key> keys;
  for (const Key& key : image_.changed_keys) {
    if (GetKind(key) != KeyKind::kEntry || image_.HaveSameVersion(key, witnesses)) continue;
    const Value guard = decode_value(GetGuardKey(key));
    if (guard.intent || (!guard.HasContent() && !decode_value(key).IsTombstone())) keys.push_back(key);
  }
  return keys;
}

Task<Result<ImportTotals>> SlotMove::ImportDelta(const SourceState& witnesses) {
  TaskGroup unlinks(context_.scheduler);
  if (IsEnabled(SafetyRule::kUnlinksFollowSlot))
    unlinks.Spawn(importer_.ImportState({}, witnesses.announced_unlinks));
  std::vector<ImportItem> items = co_await ListChanges(witnesses.replicas);
  if (!IsEnabled(SafetyRule::kCommitFollowsImports)) items.clear();
  CO_ASSIGN_OR_RETURN(ImportTotals totals, co_await importer_.Import(std::move(items), witnesses.horizon,
                                                                     ImportPriority::kUrgent));
  CO_RETURN_IF_ERROR(co_await unlinks.Join());
  co_return totals;
}

Task<Result<>> SlotMove::CommitImage(uint64_t seal_id, Duration timeout) {
  ++slow_seal_count_;
  CO_RETURN_IF_ERROR(co_await SealSlot(context_, move_, seal_id, timeout));
  if (!witnesses_ || IsEnabled(SafetyRule::kAbortDiscardsWitnesses)) {
    CO_ASSIGN_OR_RETURN(witnesses_,
                        co_await image_.CollectWitnesses(seal_id, context_.scheduler.GetTime() + timeout));
  }
  const SourceState witnesses = *witnesses_;
  if (IsEnabled(SafetyRule::kImageRespectsGuards))
    undecided_entries_ = ListUndecidedEntries(witnesses.replicas);
  if (!undecided_entries_.empty()) co_return MakeError(EAGAIN, "an entry under a closed guard is undecided");
  CO_ASSIGN_OR_RETURN(const ImportTotals totals, co_await ImportDelta(witnesses));
  CountBranch("move: delta imported");
  if (!IsWithinDeltaLimit(totals)) --slow_seal_count_;
  if (!totals.incomplete_keys.empty()) co_return MakeError(EAGAIN, "a blob of the delta is unavailable");
  CO_RETURN_IF_ERROR(CheckEpochs());
  co_return co_await CommitSeal(context_, move_, seal_id, witnesses.horizon, witnesses.clock);
}

}  // namespace mendfs
