#include "server/node/retired_store.h"

#include <algorithm>
#include <map>

#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/heal/table_cursor.h"
#include "server/replica/stored_feature_levels.h"

namespace mendfs {
namespace {

bool IsOwnedByStore(uint8_t table_id) { return table_id >= 10 && table_id <= 12; }

}  // namespace

RetiredStore::RetiredStore(Scheduler& scheduler, Store& store, const NodeOptions& options,
                           ReplicaMetadata metadata)
    : replica_{scheduler, store, options.timing,
               Identity(scheduler, store, options.timing, std::move(metadata), options.GetAdvertisedAddress(),
                        [](const Error&) {})},
      leases_(scheduler, options.timing.lease_duration, [](LeaseTable::HolderId, const Key&) {}) {}

bool RetiredStore::CanHandOver(const HandoverRequest& request) const {
  const ReplicaMetadata& metadata = replica_.identity.GetMetadata();
  return replica_.lost_keys.IsEmpty() && metadata.member_index == request.member_index &&
         (metadata.member_id == request.member_id || !IsEnabled(SafetyRule::kPredecessorIsDirect)) &&
         (metadata.announced_position >= request.min_position ||
          !IsEnabled(SafetyRule::kPredecessorLogIsChecked));
}

Task<Outcome<HandoverReply>> RetiredStore::ReadHandoverPage(const HandoverRequest& request) {
  if (!CanHandOver(request)) co_return tl::unexpected(Status::kRebuilding);
  Outcome<ScanReply> page = co_await acceptor_.Scan({.begin = request.begin});
  if (!page) co_return tl::unexpected(page.error());
  const ReplicaMetadata& metadata = replica_.identity.GetMetadata();
  HandoverReply reply{.page = std::move(*page), .horizon = metadata.horizon, .clock = metadata.ceiling};
  if (request.begin.empty()) reply.announced_unlinks = co_await ReadAnnouncedUnlinks(replica_.store);
  const std::vector<Key> keys = GetKeys(reply.page.rows);
  const RowPins pins = co_await replica_.records.PinRows(keys, KeyAccess::kRead);
  std::ranges::copy_if(keys, std::back_inserter(reply.unchosen_keys),
                       [this](const Key& key) { return !replica_.records.LoadState(key).IsChosen(); });
  replica_.records.EvictStates(kEvictionsPerUse * keys.size());
  co_await replica_.WaitUntilDurable();
  co_return reply;
}

Task<bool> RetiredStore::IsUnshared(const ScanRow& row, const Record& set_record) {
  const bool has_record = set_record.version.HasRecord();
  if (has_record && std::string_view(set_record.value) == std::string_view(row.record.value)) co_return false;
  if (has_record && set_record.version < row.record.version) co_return true;
  // A higher version proves nothing, because a repair writes the older value again. A missing one may be a
  // dropped tombstone. So only the knowledge that both peers had the record counts.
  const RowPins pins = co_await replica_.records.PinRows({&row.key, 1}, KeyAccess::kRead);
  replica_.records.EvictStates(kEvictionsPerUse);
  const KeyState& state = replica_.records.LoadState(row.key);
  const auto has_missed_records = [this](size_t peer_index) {
    return !replica_.records.GetWorkTables().GetMissedLog().IsEmpty(peer_index);
  };
  co_return (has_record || !state.traits.is_tombstone) &&
      (state.pending_peers.any() ||
       std::ranges::any_of(replica_.identity.GetPeerIndexes(), has_missed_records));
}

Task<Result<Key>> RetiredStore::FindUnsharedKey(SetRegisters& set) {
  Key begin;
  do {
    const Outcome<ScanReply> page = co_await acceptor_.Scan({.begin = begin});
    if (!page) co_return MakeError(EAGAIN, "the store cannot be scanned");
    CO_ASSIGN_OR_RETURN(const ScanReplies replies, co_await set.Scan({.begin = begin}));
    std::optional<Key> end = page->next_key;
    std::map<Key, Record> set_records;
    for (const ScanReply& reply : replies) {
      if (reply.next_key && (!end || *reply.next_key < *end)) end = reply.next_key;
      for (const ScanRow& row : reply.rows) {
        if (Record& latest = set_records[row.key]; latest.version < row.record.version) latest = row.record;
      }
    }
    for (const ScanRow& row : page->rows) {
      if ((!end || row.key < *end) && co_await IsUnshared(row, set_records[row.key])) co_return row.key;
    }
    begin = end.value_or(Key());
  } while (!begin.empty());
  co_return Key();
}

Task<> DiscardRows(Store& store) {
  for (uint8_t table_id = 0; table_id < kTableIdLimit; ++table_id) {
    const Table table{table_id};
    for (KeyRange range; !IsOwnedByStore(table_id) && store.GetRowCount(table) > 0;) {
      const std::vector<Row> rows = co_await store.ScanBytes(table, range, kMaxBatchCount, kMaxScanBytes);
      if (rows.empty()) break;
      const LogPosition previous_position = store.GetPosition();
      for (const Row& row : rows) {
        if (table != Table::kMetadata || (row.key != kMetadataKey && row.key != kFeatureLevelsKey))
          store.Erase(table, row.key);
      }
      range.begin = GetSuccessorKey(rows.back().key);
      co_await store.WaitUntilDurable(previous_position);
    }
  }
  for (size_t index = 0; index < kCounterIdLimit; ++index) {
    if (const int64_t sum = store.GetCounter(index); sum != 0) store.AddToCounter(index, -sum);
  }
}

}  // namespace mendfs
