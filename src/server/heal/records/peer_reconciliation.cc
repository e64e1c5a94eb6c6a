#include "server/heal/records/peer_reconciliation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/open_file_exchange.h"
#include "server/heal/records/local_rewrite.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kMaxConcurrentRewrites = 16;

size_t GetPeerReplicaIndex(const PeerHeader& header) { return header.member_index % kReplicaCount; }

// Copies the undecided versions of `holder` that neither this replica nor `third` has reached.
class UndecidedKeyCopy {
 public:
  // `third` is null if the remaining peer has no store, or is skipped.
  UndecidedKeyCopy(HealContext& context, const PeerHeader& holder, const PeerHeader* third)
      : context_(context), replica_(context.replica), holder_(holder), third_(third) {}

  // Returns the holder's vote on the membership, or nothing if a peer fails to answer.
  Task<std::optional<MembershipVote>> Run(Clock fence_clock) {
    ListUndecidedKeysReply page{.next_cursor = UndecidedKeyCursor()};
    while (page.next_cursor) {
      Outcome<ListUndecidedKeysReply> reply = co_await CallPeer(
          holder_, ListUndecidedKeysRequest{.fence_clock = fence_clock, .cursor = *page.next_cursor});
      if (!reply || !co_await RewriteKeys(std::move(reply->keys))) co_return std::nullopt;
      page = std::move(*reply);
    }
    // An entry may have needed its guard, and a blob the end of an overload.
    const TimePoint deadline = context_.scheduler.GetTime() + replica_.timing.quorum_timeout;
    while (!failed_keys_.empty() && context_.scheduler.GetTime() < deadline) {
      co_await context_.scheduler.Sleep(replica_.timing.digest_interval / 4);
      if (!co_await RewriteKeys(std::exchange(failed_keys_, {}))) co_return std::nullopt;
    }
    if (!co_await MarkFailedKeysLost()) co_return std::nullopt;
    co_return page.membership_vote;
  }

 private:
  template <typename RequestType>
  Task<Outcome<typename RequestType::Reply>> CallPeer(const PeerHeader& peer, RequestType request) {
    request.peer = {peer.boot_id, replica_.identity.GetEpoch()};
    auto reply = co_await CallReplica(context_.GetPeers(), GetPeerReplicaIndex(peer), std::move(request));
    context_.ObservePeerClocks();
    co_return reply;
  }

  // Removes the keys that need no rewrite. Returns false if `third_` fails to answer.
  Task<bool> RemoveReachedKeys(std::vector<KeyVersion>& keys) {
    std::vector<KeyVersion> newer_keys;
    for (KeyVersion& each : std::exchange(keys, {})) {
      replica_.records.EvictStates(kEvictionsPerUse);
      if (replica_.records.LoadState(each.key).version < each.version) newer_keys.push_back(std::move(each));
    }
    if (third_ == nullptr) {
      keys = std::move(newer_keys);
      co_return true;
    }
    for (std::span<KeyVersion> rest = newer_keys; !rest.empty();) {
      const std::span<KeyVersion> batch = rest.first(std::min(rest.size(), kMaxBatchCount));
      const auto stored = co_await CallPeer(*third_, ReadVersionsRequest{.keys = GetKeys(batch)});
      if (!stored || stored->size() != batch.size()) co_return false;
      for (size_t index = 0; index < batch.size(); ++index) {
        // A lost key of the third replica returns only with the holder's record, unless this one is a holder.
        const auto& [version, holder_mask, is_lost] = (*stored)[index];
        const bool needs_holder = is_lost && !ReplicaMask(holder_mask)[replica_.identity.GetReplicaIndex()];
        if (version < batch[index].version && !needs_holder) keys.push_back(std::move(batch[index]));
      }
      rest = rest.subspan(batch.size());
    }
    co_return true;
  }

  // Adds the keys that this replica cannot store to `failed_keys_`. Returns false if a peer fails to answer.
  Task<bool> RewriteKeys(std::vector<KeyVersion> keys) {
    if (!co_await RemoveReachedKeys(keys)) co_return false;
    bool has_holder_failed = false;
    const auto rewrite_key = [&](const KeyVersion& each) -> Task<> {
      const Status status = co_await RewriteKey(each.key);
      has_holder_failed |= status == Status::kUnreachable || status == Status::kWrongEpoch;
      if (status != Status::kOk) failed_keys_.push_back(each);
    };
    TaskGroup rewrites(context_.scheduler);
    for (const KeyVersion& each : keys) {
      co_await rewrites.WaitUntilBelow(kMaxConcurrentRewrites);
      if (!has_holder_failed) rewrites.Spawn(rewrite_key(each));
    }
    co_await rewrites.WaitForAll();
    co_return !has_holder_failed;
  }

  // The holder's version itself must not be stored: this replica may have promised a higher ballot since.
  Task<Status> RewriteKey(const Key& key) {
    CountBranch("starting replica rewrites an undecided version of a peer");
    if (replica_.lost_keys.Contains(key))
      co_return replica_.lost_keys.IsLossAccepted() ? Status::kOk : Status::kBusy;
    const RowPins pins = co_await replica_.records.PinRows({&key, 1}, KeyAccess::kChange);
    const Ballot ballot = context_.GetOwnRegisters().GetProposer().MakeBallot(key);
    const Outcome<ReadReply> promise =
        co_await CallPeer(holder_, PrepareRewriteRequest{.key = key, .rewrite_ballot = ballot});
    if (promise && (promise->is_chosen || !promise->record.version.HasRecord())) co_return Status::kOk;
    if (!promise) co_return promise.error();
    const Result<Value> value = DecodeValue(key, promise->record.value);
    if (value && replica_.store.GetLogSpace() != LogSpace::kExhausted &&
        (value->new_blobs.empty() || replica_.HasSpaceForCopies()) &&
        co_await AcceptRewrite(context_, key, promise->record, *value, ballot))
      co_return Status::kOk;
    const bool have_peers_quorum =
        third_ != nullptr && third_->state == ReplicaState::kVoting && holder_.state == ReplicaState::kVoting;
    if (have_peers_quorum) co_await RepairOnPeers(key);
    co_return Status::kBusy;
  }

  // Without this replica's vote, the rewrite reaches both peers. RemoveReachedKeys shows the result.
  Task<> RepairOnPeers(const Key& key) {
    Signal repair_finished(context_.scheduler);
    const auto repair_key = [&]() -> Task<> {
      std::ignore = co_await context_.GetOwnRegisters().GetProposer().Repair(key);
      repair_finished.NotifyAll();
    };
    TaskScope repair;
    repair.Spawn(repair_key());
    if (!repair.IsEmpty())
      co_await repair_finished.Wait(context_.scheduler.GetTime() + replica_.timing.round_timeout);
  }

  // Only a quorum of this replica and the third one could miss the holder's version, so one of the two must
  // refuse the key. If both did, `server recover-keys` could not restore it. Returns false while the third
  // one may still do so first.
  Task<bool> MarkFailedKeysLost() {
    if (third_ == nullptr || failed_keys_.empty()) co_return true;
    if (third_->state == ReplicaState::kStarting &&
        GetPeerReplicaIndex(*third_) > replica_.identity.GetReplicaIndex())
      co_return false;
    if (!co_await RemoveReachedKeys(failed_keys_)) co_return false;
    std::vector<LostKey> lost_keys;
    for (const KeyVersion& each : failed_keys_) {
      CountBranch("undecided version of a peer marked as lost");
      lost_keys.emplace_back(each.key).holders[GetPeerReplicaIndex(holder_)] = true;
    }
    if (!lost_keys.empty()) {
      spdlog::error(
          "cannot copy the last change of {} keys, such as {}, which this server may have acknowledged",
          lost_keys.size(), FormatKey(lost_keys.front().key));
    }
    replica_.lost_keys.Add(lost_keys);
    co_return true;
  }

  HealContext& context_;
  Replica& replica_;
  const PeerHeader& holder_;
  const PeerHeader* third_;
  std::vector<KeyVersion> failed_keys_;
};

// An acceptor may report any proposal whose number is at or above that of its lost vote. The promises come
// last, because they would refuse those proposals. A lost promise may have excluded such a vote, so a higher
// promise keeps it from counting in InstallChosenMembership.
void MergeMembershipVotes(Identity& identity, std::vector<MembershipVote> votes) {
  std::ranges::sort(votes, {}, &MembershipVote::accepted_number);
  for (const MembershipVote& vote : votes) {
    if (!vote.accepted) continue;
    CountBranch("starting replica takes over a vote on the membership");
    identity.VoteOnMembership({identity.GetEpoch(), vote.accepted_number, vote.accepted});
  }
  for (const MembershipVote& vote : votes) {
    const ProposalNumber promise =
        std::max(vote.promise, {vote.accepted ? vote.accepted_number.round + 1 : 0});
    if (promise > identity.GetMetadata().vote.promise)
      identity.VoteOnMembership({identity.GetEpoch(), promise});
  }
}

}  // namespace

Task<bool> ReconcilePeers(HealContext& context, std::vector<PeerHeader> headers, Clock fence_clock) {
  Identity& identity = context.replica.identity;
  const Epoch epoch = identity.GetEpoch();
  std::vector<MembershipVote> votes;
  for (size_t index = 0; index < headers.size() && IsEnabled(SafetyRule::kLostVotesAreReplaced); ++index) {
    UndecidedKeyCopy copy(context, headers[index], headers.size() > 1 ? &headers[1 - index] : nullptr);
    std::optional<MembershipVote> vote = co_await copy.Run(fence_clock);
    if (!vote || identity.GetEpoch() != epoch) co_return false;
    votes.push_back(std::move(*vote));
    if (IsEnabled(SafetyRule::kOpenFilesAreRestored) &&
        !co_await CopyOpenFiles(context, GetPeerReplicaIndex(headers[index]), /*allows_starting=*/true))
      co_return false;
  }
  context.open_files.SaveChanges();
  if (IsEnabled(SafetyRule::kLostMembershipVoteIsReplaced)) MergeMembershipVotes(identity, std::move(votes));
  co_await context.replica.WaitUntilDurable();
  co_return true;
}

}  // namespace mendfs
