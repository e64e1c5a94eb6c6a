#include "server/heal/membership/handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "register/blob_fetch.h"
#include "server/heal/membership/range_copy.h"
#include "server/heal/open_file_exchange.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

// Of a row of Table::kMetadata, which holds a PeerPosition.
constexpr std::string_view kLastVoterKey = "last voter";

// A voter takes only the records of the keys that it has never voted on.
bool NeedsRecord(const Replica& replica, const Key& key) {
  return replica.identity.GetMetadata().is_learner || replica.lost_keys.Contains(key);
}

// No peer is known to hold the record, so it does not count as chosen until a digest proves that.
void InstallRow(Replica& replica, const ScanRow& row, const Value& value) {
  replica.records.StoreLearned(row.key, row.record, value, {});
  if (GetKind(row.key) == KeyKind::kGuard) replica.records.MergeShardChanges(row.key, row.shard_changes);
  ++replica.counters.learned_record_count;
}

// As in an accept, an unchosen record comes with its blobs, because no other server may have them.
Task<bool> InstallUnchosenRow(HealContext& context, ServerConnection& source, const ScanRow& row,
                              const Value& value) {
  Replica& replica = context.replica;
  Result<std::vector<BlobBytes>> blobs =
      co_await FetchRetiredBlobs(source, row.key, value.new_blobs, replica.timing.operation_timeout);
  if (HasErrorCode(blobs, EAGAIN)) co_return false;
  std::vector<std::string> blob_keys(blobs ? blobs->size() : 0);
  for (size_t index = 0; index < blob_keys.size(); ++index)
    blob_keys[index] = MakeBlobKey(row.key, value.new_blobs[index]);
  const RowPins pins = co_await replica.store.PinRows(Table::kBlobs, blob_keys);
  if (!NeedsRecord(replica, row.key) || row.record.version <= replica.records.LoadState(row.key).version)
    co_return true;
  CountBranch("unchosen record handed over with its blobs");
  InstallRow(replica, row, value);
  for (size_t index = 0; index < blob_keys.size(); ++index)
    replica.StoreHealedBlob(blob_keys[index], std::move((*blobs)[index]));
  co_return true;
}

Task<bool> InstallPage(HealContext& context, ServerConnection& source, const HandoverReply& reply) {
  Replica& replica = context.replica;
  const RowPins pins = co_await replica.records.PinRows(GetKeys(reply.page.rows), KeyAccess::kChange);
  replica.identity.GetClock().Observe(std::min(reply.clock, kMaxClock));
  replica.identity.RaiseHorizon(std::min(reply.horizon, kMaxClock));
  for (const ScanRow& row : reply.page.rows) {
    const Result<Value> value = Decode<Value>(row.record.value);
    if (!value || !NeedsRecord(replica, row.key)) continue;
    if (value->new_blobs.empty() || !std::ranges::binary_search(reply.unchosen_keys, row.key)) {
      InstallRow(replica, row, *value);
    } else if (!co_await InstallUnchosenRow(context, source, row, *value)) {
      co_return false;
    }
  }
  for (const AnnouncedUnlink& unlink : reply.announced_unlinks) replica.announced_unlinks.Add(unlink);
  replica.records.EvictStates(kEvictionsPerUse * reply.page.rows.size());
  co_await replica.WaitUntilDurable();
  co_return true;
}

// Installs the page that starts at `begin`. Returns the range that it covers.
Task<std::optional<KeyRange>> CopyPage(HealContext& context, ServerConnection& source,
                                       HandoverRequest request, Key begin) {
  request.begin = begin;
  const Result<HandoverReply> reply = co_await source.Call(request, context.replica.timing.operation_timeout);
  if (reply && co_await InstallPage(context, source, *reply))
    co_return KeyRange{std::move(begin), reply->page.next_key.value_or(Key())};
  spdlog::warn("the handover from {} has failed, and will be repeated: {}", source.GetAddress(),
               reply ? "it does not send the blobs of a record" : FormatError(reply.error()));
  co_return std::nullopt;
}

Task<std::optional<PeerPosition>> LoadLastVoter(Store& store) {
  std::vector<RowKey> rows{{Table::kMetadata, std::string(kLastVoterKey)}};
  const RowPins pins = co_await store.PinRows(std::move(rows));
  const std::optional<std::string> row = store.Get(Table::kMetadata, kLastVoterKey);
  co_return row ? std::optional(DecodeTrusted<PeerPosition>(*row)) : std::nullopt;
}

Task<std::vector<Handover>> ListHandovers(HealContext& context) {
  const ReplicaMetadata& metadata = context.replica.identity.GetMetadata();
  const std::optional<PeerPosition> last_voter = co_await LoadLastVoter(context.replica.store);
  std::vector<Handover> handovers;
  const auto add_handover = [&](uint32_t server_index, std::string address, MemberId member_id) {
    const bool is_last_voter = last_voter && last_voter->member_id == member_id;
    // The peers forget the position of the predecessor once this replica votes.
    if (!is_last_voter && !metadata.is_learner) return;
    handovers.push_back({server_index,
                         std::move(address),
                         {.member_id = member_id,
                          .min_position = is_last_voter ? last_voter->position : 0,
                          .member_index = metadata.member_index}});
  };
  const std::optional<Member>& predecessor = metadata.predecessor;
  if (predecessor)
    add_handover(predecessor->server_index, predecessor->GetAddress(context.GetMap()), predecessor->id);
  if (!last_voter || (predecessor && predecessor->id == last_voter->member_id)) co_return handovers;
  for (OfferBlobsRequest& offer : context.GetRetiredMembers().ListOffers())
    add_handover(offer.server_index, std::move(offer.address), last_voter->member_id);
  co_return handovers;
}

}  // namespace

// A peer that has installed this replica's epoch acknowledges no earlier learner, and each voter has been
// acknowledged by one of the two. See PeerMonitor::AnnounceCompleteCopy.
Task<> RecordLastVoter(HealContext& context, PeerMonitor& monitor) {
  Replica& replica = context.replica;
  const Identity& identity = replica.identity;
  if (co_await LoadLastVoter(replica.store)) co_return;
  const std::optional<MemberId> own_id = identity.GetMetadata().member_id;
  co_await monitor.WaitForPeers(2, [&](const PeerHeader& header) {
    return header.state <= ReplicaState::kVoting &&
           header.membership.members[identity.GetReplicaIndex()].id == own_id;
  });
  const auto [next_index, previous_index] = identity.GetPeerIndexes();
  const PeerPosition& first = monitor.GetKnownPosition(next_index);
  const PeerPosition& second = monitor.GetKnownPosition(previous_index);
  // A peer that has never seen a voter at this index reports the id of the first members.
  const auto is_known = [](const PeerPosition& known) { return known.member_id != 0 || known.boot_id != 0; };
  if (first.member_id != second.member_id || first.member_id == own_id || !is_known(first) ||
      !is_known(second))
    co_return;
  replica.store.InsertOrReplace(Table::kMetadata, kLastVoterKey,
                                Encode(first.position > second.position ? first : second),
                                /*is_present=*/false);
}

Task<std::optional<Handover>> PrepareHandover(HealContext& context, const PeerMonitor& monitor) {
  for (Handover& handover : co_await ListHandovers(context)) {
    HandoverRequest& request = handover.request;
    bool is_checked = false;
    for (const size_t peer_index : context.replica.identity.GetPeerIndexes()) {
      const std::optional<PeerHeader>& header = monitor.GetHeader(peer_index);
      if (!header || header->state > ReplicaState::kVoting) continue;
      is_checked = true;
      if (const PeerPosition& known = monitor.GetKnownPosition(peer_index);
          known.member_id == request.member_id)
        request.min_position = std::max(request.min_position, known.position);
    }
    ServerConnection source(context.GetPeers().GetCluster(), handover.server_index, handover.address);
    if (is_checked && co_await source.Call(request, context.replica.timing.round_timeout))
      co_return std::move(handover);
  }
  co_return std::nullopt;
}

Task<> TakeOverInheritedKeys(HealContext& context, const PeerMonitor& monitor) {
  LostKeys& lost_keys = context.replica.lost_keys;
  while (lost_keys.AreInherited()) {
    co_await context.scheduler.Sleep(context.replica.timing.survey_interval);
    const std::optional<Handover> handover = co_await PrepareHandover(context, monitor);
    if (!handover) continue;
    ServerConnection source(context.GetPeers().GetCluster(), handover->server_index, handover->address);
    while (lost_keys.AreInherited()) {
      const std::optional<KeyRange> range =
          co_await CopyPage(context, source, handover->request, lost_keys.List().front().key);
      if (!range) break;
      CountBranch("inherited keys handed over");
      const std::vector<LostKey> copied_keys = lost_keys.List(*range);
      spdlog::info("restored {} lost keys from the retired server {}", copied_keys.size(),
                   handover->server_index);
      lost_keys.Remove(GetKeys(copied_keys));
    }
  }
}

Task<bool> CopyPredecessor(HealContext& context, const PeerMonitor& monitor, Handover handover) {
  Replica& replica = context.replica;
  spdlog::info(
      "a peer does not vote or has lost keys, so this server takes over the registers of the member that it "
      "replaces");
  co_await replica.records.IngestRecords({});  // Waits for the records of a cancelled copy.
  ServerConnection source(context.GetPeers().GetCluster(), handover.server_index, handover.address);
  Key begin;
  do {
    std::optional<KeyRange> range = co_await CopyPage(context, source, handover.request, begin);
    if (!range) co_return false;
    begin = std::move(range->end);
  } while (!begin.empty());
  // Those came from the peers, and the predecessor has lost no key.
  replica.lost_keys.Clear();
  ForgetCopyProgress(replica.store);
  for (const size_t peer_index : replica.identity.GetPeerIndexes()) {
    if (monitor.IsVoting(peer_index)) co_await CopyOpenFiles(context, peer_index);
  }
  CountBranch("registers handed over");
  co_return true;
}

}  // namespace mendfs
