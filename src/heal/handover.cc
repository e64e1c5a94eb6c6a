#include "heal/handover.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.h"
#include "heal/open_file_exchange.h"
#include "heal/range_copy.h"
#include "heal/table_cursor.h"

namespace mendfs {
namespace {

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
  if (row.record.version <= replica.records.LoadState(row.key).version) co_return true;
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
    if (!value || !context.IsInOwnSet(row.key)) continue;
    if (value->new_blobs.empty() || !std::ranges::binary_search(reply.unchosen_keys, row.key)) {
      InstallRow(replica, row, *value);
    } else if (!co_await InstallUnchosenRow(context, source, row, *value)) {
      co_return false;
    }
  }
  replica.records.EvictStates(kEvictionsPerUse * reply.page.rows.size());
  co_await replica.WaitUntilDurable();
  co_return true;
}

ServerConnection ConnectToPredecessor(HealContext& context) {
  const std::optional<Member>& member = context.replica.identity.GetMetadata().predecessor;
  MENDFS_CHECK(member);
  return {context.GetPeers().GetCluster(), member->server_index, member->GetAddress(context.GetMap())};
}

}  // namespace

Task<std::optional<HandoverRequest>> PrepareHandover(HealContext& context, const PeerMonitor& monitor) {
  const Identity& identity = context.replica.identity;
  const std::optional<Member>& predecessor = identity.GetMetadata().predecessor;
  if (!predecessor) co_return std::nullopt;
  HandoverRequest request{.member_id = predecessor->id};
  bool is_checked = false;
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    const std::optional<PeerHeader>& header = monitor.GetHeader(peer_index);
    if (!header || header->state > ReplicaState::kVoting) continue;
    is_checked = true;
    if (const PeerPosition& known = monitor.GetKnownPosition(peer_index); known.member_id == predecessor->id)
      request.min_position = std::max(request.min_position, known.position);
  }
  ServerConnection source = ConnectToPredecessor(context);
  if (!is_checked || !co_await source.Call(request, context.replica.timing.round_timeout))
    co_return std::nullopt;
  co_return request;
}

Task<bool> CopyPredecessor(HealContext& context, const PeerMonitor& monitor, HandoverRequest request) {
  Replica& replica = context.replica;
  spdlog::info(
      "a peer does not vote or has lost keys, so this server takes over the registers of the member that it "
      "replaces");
  co_await replica.records.IngestRecords({});  // Waits for the records of a cancelled copy.
  ServerConnection source = ConnectToPredecessor(context);
  for (std::optional<Key> begin = Key(); begin;) {
    request.begin = std::move(*begin);
    const Result<HandoverReply> reply = co_await source.Call(request, replica.timing.operation_timeout);
    if (!reply || !co_await InstallPage(context, source, *reply)) co_return false;
    begin = reply->page.next_key;
  }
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
