#include "server/node/damaged_store.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/test_hooks.h"
#include "protocol/assigned_numbers.h"
#include "rpc/call.h"
#include "server/heal/records/table_repair.h"
#include "server/storage/damage.h"
#include "server/storage/segment_salvage.h"

namespace mendfs {
namespace {

constexpr size_t kStepBlobCount = 256;
constexpr uint64_t kStepBytes = uint64_t{8} << 20U;
// Beside the missing blobs, a rebuild needs this share of the capacity for the writes of clients.
constexpr uint64_t kHeadroomDivisor = 16;
// Two segments. Repair stops at 50%, so the import of a segment fits, and its deletion returns that space.
constexpr uint8_t kMinImportReservePercent = 25;

bool NeedsSpace(const ServerStatus& status) {
  return status.space.available_bytes <= status.audit_bytes + status.capacity_bytes / kHeadroomDivisor;
}

// The stores that a member has set aside.
class OldStores {
 public:
  OldStores(Scheduler& scheduler, Network& network, Disk& disk, const NodeOptions& options, Server& server)
      : scheduler_(scheduler),
        disk_(disk),
        timing_(options.timing),
        server_(server),
        cluster_(scheduler, network, options.cluster_map, options.timing) {}

  Task<> WaitUntilRedundant() {
    TaskScope import;
    import.Spawn(ImportLastCopies());
    TaskScope own_barrier;
    TaskScope peer_barriers;
    for (TimePoint vote_time = kNoDeadline; !are_blobs_redundant_;) {
      const ServerStatus status = server_.GetStatus();
      if (status.state == ReplicaState::kVoting && status.lost_key_count == 0) {
        if (status.audit_count == 0) co_return;
        vote_time = std::min(vote_time, scheduler_.GetTime());
        // Under overwrites some file always awaits an audit.
        if (scheduler_.GetTime() - vote_time > timing_.max_backlog_age && !HasLongLackedBlobs(status) &&
            own_barrier.IsEmpty())
          own_barrier.Spawn(PassOwnBarrier());
      }
      if (NeedsSpace(status) && peer_barriers.IsEmpty()) peer_barriers.Spawn(PassPeerBarriers());
      co_await scheduler_.Sleep(timing_.digest_interval);
    }
  }

 private:
  // Returns the set, and this server's replica index.
  std::pair<ReplicaSet&, uint8_t> LocateReplica() {
    const ServerStatus status = server_.GetStatus();
    ReplicaSet& set = cluster_.GetSet(status.member_index / kReplicaCount);
    set.MergeMembership(status.membership);
    return {set, status.member_index % kReplicaCount};
  }

  Task<> PassOwnBarrier() {
    const auto [set, replica_index] = LocateReplica();
    if (co_await CallReplica(set, replica_index, HealBarrierRequest{HealStage::kBlobs}))
      are_blobs_redundant_ = true;
  }

  // The records come first, because a peer misses only the blobs of the records that it holds.
  Task<> PassPeerBarriers() {
    const auto [set, replica_index] = LocateReplica();
    for (const HealStage stage : {HealStage::kRecords, HealStage::kBlobs}) {
      for (const size_t peer_index : GetPeerServerIndexes(replica_index)) {
        if (co_await CallReplica(set, peer_index, HealBarrierRequest{stage, replica_index})) continue;
        co_await scheduler_.Sleep(timing_.server_settle_delay);
        co_return;
      }
    }
    are_blobs_redundant_ = true;
  }

  bool HasLongLackedBlobs(const ServerStatus& status) const {
    return status.missing_blob_age_nanoseconds.value_or(INT64_MAX) > timing_.max_backlog_age.count();
  }

  // Otherwise the copy from that peer is faster, because it skips the garbage.
  Task<bool> HasCompletePeer() {
    const auto [set, replica_index] = LocateReplica();
    for (const size_t peer_index : GetPeerServerIndexes(replica_index)) {
      const Outcome<ServerStatus> status = co_await CallReplica(set, peer_index, StatusRequest{},
                                                                scheduler_.GetTime() + timing_.round_timeout);
      if (status && status->state == ReplicaState::kVoting && !HasLongLackedBlobs(*status)) co_return true;
    }
    co_return false;
  }

  // After a whole pass, a further one serves only to free space, or for records that were lost.
  Task<> ImportLastCopies() {
    co_await scheduler_.SwitchPriority(TaskPriority::kRepair);
    // Repair starts with the vote, and can fill the disk within seconds.
    while (server_.GetStatus().state != ReplicaState::kVoting)
      co_await scheduler_.Sleep(timing_.digest_interval / 4);
    Duration pause = NeedsSpace(server_.GetStatus()) ? Duration() : timing_.server_settle_delay;
    for (std::optional<uint64_t> passed_lost_key_count; has_segments_;) {
      co_await scheduler_.Sleep(std::exchange(pause, timing_.server_settle_delay));
      const ServerStatus status = server_.GetStatus();
      const bool has_all_records = status.lost_key_count == 0;
      if (status.state != ReplicaState::kVoting ||
          !(HasSpaceForImport(has_all_records) || (has_all_records && may_release_space_)))
        continue;
      // PassPeerBarriers frees the space only if both peers are complete.
      const bool frees_space = has_all_records && NeedsSpace(status);
      if (!frees_space && (status.lost_key_count == passed_lost_key_count || !HasLongLackedBlobs(status) ||
                           co_await HasCompletePeer()))
        continue;
      const Result<> result = co_await ImportSegments(has_all_records);
      if (result) passed_lost_key_count = status.lost_key_count;
      // A disk takes seconds for each failed read.
      if (HasDeviceError(result)) co_await scheduler_.Sleep(timing_.operation_timeout);
    }
  }

  // Only a pass with all records can delete segments.
  bool HasSpaceForImport(bool has_all_records) const {
    const Store& store = server_.GetStore();
    return has_all_records ? store.GetFreeReservePercent() >= kMinImportReservePercent
                           : store.GetSpaceLevel() != SpaceLevel::kExhausted;
  }

  // Fails if it has skipped a segment for lack of space, or a block that it cannot read.
  Task<Result<>> ImportSegments(bool has_all_records) {
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> paths, co_await disk_.ListSetAsideSegments());
    spdlog::warn("a peer may lack blobs; searching the {} segments that were set aside", paths.size());
    if (has_all_records) may_release_space_ = false;
    Result<> result;
    size_t deleted_count = 0;
    for (const std::string& path : paths) {
      if (imported_paths_.contains(path) && !NeedsSpace(server_.GetStatus())) continue;
      Result<std::string> segment = co_await disk_.ReadSetAsideSegment(path, /*skips_damage=*/false);
      // The error may be transient, so the segment stays for the next pass.
      const bool is_whole = segment.has_value();
      if (!is_whole) {
        result = tl::unexpected(segment.error());
        may_release_space_ = true;
        segment = co_await disk_.ReadSetAsideSegment(path, /*skips_damage=*/true);
        if (!segment) continue;
      }
      if (!co_await ImportSegment(*segment, has_all_records)) {
        if (result) result = MakeError(ENOSPC);
        continue;
      }
      if (!is_whole || !has_all_records) continue;
      imported_paths_.insert(path);
      if (!NeedsSpace(server_.GetStatus())) continue;
      CountBranch("imported segment deleted");
      CO_RETURN_IF_ERROR(co_await disk_.DeleteSetAsideSegment(path));
      may_release_space_ = true;
      ++deleted_count;
    }
    has_segments_ = deleted_count < paths.size();
    co_return result;
  }

  // Returns true once each blob of `segment` that a file needs is durable, and false without space for one.
  Task<bool> ImportSegment(std::string_view segment, bool has_all_records) {
    for (uint64_t offset = 0; offset < segment.size();) {
      std::vector<StoredFragment> blobs;
      for (const uint64_t end = std::min(offset + kStepBytes, segment.size());
           offset < end && blobs.size() < kStepBlobCount;)
        std::ranges::move(ListUnverifiedFragments(segment, offset), std::back_inserter(blobs));
      if (!co_await ImportBlobs(segment, std::move(blobs), has_all_records)) co_return false;
      co_await scheduler_.YieldIfStepOver();
    }
    co_return true;
  }

  Task<bool> ImportBlobs(std::string_view segment, std::vector<StoredFragment> candidates,
                         bool has_all_records) {
    const auto make_listed_blob = [](const StoredFragment& fragment) {
      // The store takes the fragments in any order, also if the earlier ones are destroyed.
      return ListedBlob{{fragment.key, std::max(fragment.GetBlobEnd(), GetBlobId(fragment.key).size)}};
    };
    std::erase_if(candidates, [&](const StoredFragment& fragment) {
      return !IsValidBlobKey(fragment.key) || fragment.location.size == 0 ||
             !make_listed_blob(fragment).IsValid();
    });
    std::vector<ListedBlob> listed_blobs(candidates.size());
    std::ranges::transform(candidates, listed_blobs.begin(), make_listed_blob);
    WindowInstaller installer = server_.MakeWindowInstaller();
    for (const uint32_t index : co_await installer.SelectBlobs(listed_blobs, /*filter=*/{})) {
      const StoredFragment& fragment = candidates[index];
      for (const BlobBytes& bytes : ExtractIntactRanges(segment, fragment)) {
        if (bytes.GetSize() < listed_blobs[index].GetSize() &&
            !IsDivisibleBlob(cluster_.network, fragment.key))
          break;
        if (!HasSpaceForImport(has_all_records)) co_return false;
        CountBranch("blob imported from a store that was set aside");
        // Each blob counts against the space before the next check, because a step can exceed a small
        // reserve.
        co_await installer.StoreBlobs({&index, 1}, std::vector(1, bytes));
      }
    }
    co_await server_.GetStore().WaitUntilDurable(server_.GetStore().GetPosition());
    co_return true;
  }

  Scheduler& scheduler_;
  Disk& disk_;
  const Timing& timing_;
  Server& server_;
  ClusterClient cluster_;
  std::set<std::string> imported_paths_;  // Of the segments that a pass with all records has read whole.
  bool has_segments_ = true;
  bool are_blobs_redundant_ = false;
  bool may_release_space_ = true;  // False after a pass with all records that has deleted no segment.
};

}  // namespace

Task<Result<>> SalvageStore(Disk& disk, const NodeOptions& options) {
  const Result<uint64_t> lost_count = co_await SalvageIndex(disk, options.store, MakeSalvageHints());
  if (!lost_count) {
    spdlog::error("cannot salvage the index: {}", FormatError(lost_count.error()));
    co_return HasErrorCode(lost_count, ENOSPC) ? MakeError(EUCLEAN) : tl::unexpected(lost_count.error());
  }
  CountBranch("index salvaged");
  spdlog::warn("the index was rewritten without {} unreadable rows, which will be restored", *lost_count);
  co_return {};
}

Task<> DeleteOldStoresWhenRedundant(Scheduler& scheduler, Network& network, Disk& disk,
                                    const NodeOptions& options, Server& server) {
  if (const Result<std::vector<std::string>> labels = co_await disk.ReadOwnerLabels();
      labels && labels->size() == 1)
    co_return;
  co_await OldStores(scheduler, network, disk, options, server).WaitUntilRedundant();
  // The copied blobs must outlast a power cut.
  co_await server.GetStore().WaitUntilDurable(server.GetStore().GetPosition());
  if (const Result<> result = co_await DeleteSetAsideStores(disk); !result) {
    spdlog::warn("cannot delete the store that was set aside: {}", FormatError(result.error()));
  }
}

bool IsDivisibleBlob(const Network& network, std::string_view blob_key) {
  // At level 0, a program takes each fragment of a blob that cannot grow for the whole blob.
  return (GetBlobId(blob_key).IsGrowable() || network.feature_levels.IsUsable(kNextFeatureLevel)) &&
         IsEnabled(SafetyRule::kDamageSparesIntactChunks);
}

}  // namespace mendfs
