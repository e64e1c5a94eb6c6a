#include "server/heal/records/record_transfer.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/repair_job.h"
#include "server/replica/blob_lists.h"
#include "server/replica/blob_reads.h"

namespace mendfs {
namespace {

constexpr size_t kMaxReplyBytes = size_t{1} << 20U;

// Returns the distinct blobs of a file without pages, if they total at most kMaxSmallFileBytes.
std::vector<BlobId> ListSmallFileBlobs(const Value& value) {
  std::vector<BlobId> ids = ListUnpagedBlobs(value);
  return SumBlobBytes(ids) <= kMaxSmallFileBytes ? ids : std::vector<BlobId>();
}

// Returns nothing for a record that must not be installed.
std::optional<ReceivedRecord> CheckRecord(const Key& key, FetchedRecord fetched) {
  if (!fetched.is_chosen && IsEnabled(SafetyRule::kLearnNeedsChosen)) return std::nullopt;
  std::optional<ReceivedRecord> received = DecodeReceivedRecord(key, fetched.record);
  if (!received) return std::nullopt;
  for (size_t index = 0; index < kReplicaCount; ++index) received->holders[index] = fetched.holders[index];
  received->SetBlobs(std::move(fetched.blobs));
  return received;
}

// Decodes the reply on a repair thread.
Task<std::vector<std::optional<ReceivedRecord>>> CheckRecords(Store& store, std::vector<Key> keys,
                                                              FetchRequest::Reply reply) {
  return ComputeOnRepairThread(store, [keys = std::move(keys), reply = std::move(reply)]() mutable {
    std::vector<std::optional<ReceivedRecord>> records;
    records.reserve(reply.size());
    for (size_t index = 0; index < reply.size(); ++index)
      records.push_back(CheckRecord(keys[index], std::move(reply[index])));
    return records;
  });
}

// The lost record may be a tombstone, which the peers can drop before this replica has restored the key.
bool MayBeBelowLostRecord(const Replica& replica, const Key& key, size_t peer_index) {
  return replica.lost_keys.Contains(key) &&
         !replica.lost_keys.List({key, GetSuccessorKey(key)}).front().holders[peer_index];
}

}  // namespace

void ReceivedRecord::SetBlobs(std::vector<BlobBytes> candidates) {
  const auto is_whole_blob = [](const BlobBytes& bytes, const BlobPrefix& prefix) {
    return bytes.GetSize() == prefix.size && bytes.StartsAt(prefix.key, 0);
  };
  if (std::ranges::equal(candidates, prefixes, is_whole_blob)) blobs = std::move(candidates);
}

std::optional<ReceivedRecord> DecodeReceivedRecord(std::string_view key, const Record& record) {
  const Result<Value> value = DecodeValue(key, record.value);
  if (!value || !record.version.HasRecord() || record.version.ballot.clock > kMaxClock) return std::nullopt;
  ReceivedRecord received{.record = {record, *value}};
  for (const BlobId& id : ListSmallFileBlobs(*value)) received.prefixes.push_back(MakeBlobPrefix(key, id));
  return received;
}

bool InstallRecord(Replica& replica, StateBatch& batch, BatchItem& item, ReceivedRecord& received) {
  auto& [record, holders, blobs, prefixes] = received;
  const auto try_load_row = [&](const BlobPrefix& prefix) {
    return replica.store.TryLoadRow(Table::kBlobs, prefix.key);
  };
  const bool has_blobs =
      !blobs.empty() && replica.HasSpaceForCopies() && std::ranges::all_of(prefixes, try_load_row);
  const Version version = record.version;
  const Version previous_version =
      std::exchange(item.version, batch.StoreLearned(item.index, record, holders, has_blobs));
  if (item.version != version) return false;
  if (version != previous_version) ++replica.counters.learned_record_count;
  for (size_t index = 0; has_blobs && index < blobs.size(); ++index) {
    CountBranch("blob travels with its record");
    if (!replica.HasBlob(prefixes[index]))
      replica.StoreHealedBlob(prefixes[index].key, std::move(blobs[index]));
  }
  return has_blobs;
}

Task<Outcome<FetchRequest::Reply>> HandleFetch(HealContext& context, const FetchRequest& request) {
  Replica& replica = context.replica;
  StateBatch batch(replica.records, request.keys);
  std::vector<BatchItem> items = batch.ListItems();
  const MissedLog& missed_log = replica.records.GetWorkTables().GetMissedLog();
  FetchRequest::Reply reply;
  reply.reserve(items.size());
  std::vector<BlobPrefix> prefixes;
  size_t byte_count = 0;
  const auto add_record = [&](const BatchItem& item) {
    if (byte_count >= kMaxReplyBytes) return;
    const KeyState& state = batch.GetState(item.index);
    FetchedRecord& fetched = reply.emplace_back(batch.LoadRecord(item.index), state.IsChosen());
    for (size_t index = 0; index < kReplicaCount; ++index)
      fetched.holders[index] = !state.pending_peers[index] && missed_log.IsEmpty(index);
    byte_count += fetched.record.value.size();
    if (state.traits.file_bytes == 0 || state.traits.file_bytes > kMaxSmallFileBytes) return;
    if (!fetched.record.version.HasRecord()) return;  // The store has failed, and the reply is never sent.
    for (const BlobId& id : ListSmallFileBlobs(DecodeTrusted<Value>(fetched.record.value))) {
      prefixes.push_back(MakeBlobPrefix(batch.GetKey(item.index), id));
      fetched.blobs.emplace_back();
      byte_count += id.size;
    }
  };
  if (!co_await context.VisitStates(batch, items, add_record, KeyAccess::kRead))
    co_return tl::unexpected(Status::kWrongEpoch);
  const LogPosition position = replica.store.GetPosition();

  std::vector<std::optional<BlobBytes>> blobs = co_await ReadBlobPrefixes(replica.store, prefixes);
  auto blob = blobs.begin();
  for (FetchedRecord& fetched : reply) {
    for (BlobBytes& bytes : fetched.blobs) bytes = std::move(*blob++).value_or(BlobBytes());
    if (std::ranges::count(fetched.blobs, 0U, &BlobBytes::GetSize) > 0) fetched.blobs.clear();
  }
  co_await replica.store.WaitUntilDurable(position);
  co_return reply;
}

Task<std::vector<size_t>> FetchRecords(HealContext& context, size_t peer_index, StateBatch& batch,
                                       std::span<BatchItem> items) {
  Replica& replica = context.replica;
  const Epoch epoch = replica.identity.GetEpoch();
  std::vector<size_t> complete_indexes;
  while (!items.empty()) {
    std::vector<Key> keys;
    keys.reserve(items.size());
    for (const BatchItem& item : items) keys.push_back(batch.GetKey(item.index));
    const Clock start_clock = replica.identity.GetClock().Tick();
    auto reply = co_await CallReplica(context.GetPeers(), peer_index, FetchRequest{keys});
    if (!reply || reply->empty() || reply->size() > items.size()) break;
    context.ObservePeerClocks();
    auto records = co_await CheckRecords(replica.store, std::move(keys), std::move(*reply));
    // The index answers from memory for the blobs of a file that is new here.
    std::vector<std::string> blob_keys;
    for (size_t index = 0; index < records.size(); ++index) {
      if (records[index] && items[index].version.HasRecord())
        std::ranges::transform(records[index]->prefixes, std::back_inserter(blob_keys), &BlobPrefix::key);
    }
    const RowPins pins = co_await replica.store.PinRows(Table::kBlobs, std::move(blob_keys));
    if (replica.identity.GetEpoch() != epoch) break;
    replica.identity.Save();
    auto record = records.begin();
    const auto install_record = [&](BatchItem& item) {
      std::optional<ReceivedRecord> received = std::move(*record++);
      // A replica learns only from its own fetches. A tombstone that all replicas held before the fetch began
      // is not above the record, but one with a later clock could be, and the horizon covers the drops.
      if (replica.identity.GetMetadata().horizon >= start_clock) {
        CountBranch("fetch outdated by a tombstone drop");
      } else if (MayBeBelowLostRecord(replica, batch.GetKey(item.index), peer_index)) {
        CountBranch("fetch of a lost key ignored");
      } else if (replica.store.GetLogSpace() == LogSpace::kExhausted) {
        CountBranch("fetched record finds no space in the log");
      } else if (received && InstallRecord(replica, batch, item, *received)) {
        complete_indexes.push_back(item.index);
      }
    };
    const uint64_t learned_count = replica.counters.learned_record_count;
    if (!co_await context.VisitStates(batch, items.first(records.size()), install_record, KeyAccess::kChange))
      break;
    if (replica.counters.learned_record_count != learned_count) replica.MarkCatchingUp();
    items = items.subspan(records.size());
  }
  co_return complete_indexes;
}

}  // namespace mendfs
