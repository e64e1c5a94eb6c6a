#include "heal/record_transfer.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/test_hooks.h"
#include "replica/blob_lists.h"
#include "rpc/call.h"

namespace mendfs {
namespace {

constexpr size_t kMaxReplyBytes = size_t{1} << 20U;

// Returns the distinct blobs of a file without pages, if they total at most kMaxSmallFileBytes.
std::vector<BlobId> ListSmallFileBlobs(const Value& value) {
  std::vector<BlobId> ids = ListUnpagedBlobs(value);
  return SumBlobBytes(ids) <= kMaxSmallFileBytes ? ids : std::vector<BlobId>();
}

struct ReceivedRecord {
  Key key;
  FetchedRecord fetched;
  Value value;
  std::vector<std::string> blob_keys;  // Of fetched.blobs.
};

// Returns nothing for a record that must not be installed.
std::optional<ReceivedRecord> CheckRecord(Key key, FetchedRecord fetched) {
  Result<Value> value = DecodeValue(key, fetched.record.value);
  if (!value || (!fetched.is_chosen && IsEnabled(SafetyRule::kLearnNeedsChosen))) return std::nullopt;
  std::vector<std::string> blob_keys;
  if (!fetched.blobs.empty()) {
    const std::vector<BlobId> ids = ListSmallFileBlobs(*value);
    if (!std::ranges::equal(ids, fetched.blobs, {}, &BlobId::size, &Buffer::GetSize)) return std::nullopt;
    for (const BlobId& id : ids) blob_keys.push_back(MakeBlobKey(key, id));
  }
  return ReceivedRecord{std::move(key), std::move(fetched), std::move(*value), std::move(blob_keys)};
}

// Returns true if the local version then has all its blobs.
bool InstallRecord(Replica& replica, ReceivedRecord& received) {
  auto& [key, fetched, value, blob_keys] = received;
  const bool has_blobs = !blob_keys.empty() && replica.store.GetSpaceLevel() != SpaceLevel::kExhausted;
  ReplicaMask holders;
  for (size_t index = 0; index < kReplicaCount; ++index) holders[index] = fetched.holders[index];
  if (replica.records.StoreLearned(key, fetched.record, value, holders, has_blobs)) {
    ++replica.counters.learned_record_count;
    replica.MarkCatchingUp();
  } else if (replica.records.LoadState(key).version != fetched.record.version) {
    return false;
  }
  for (size_t index = 0; has_blobs && index < blob_keys.size(); ++index) {
    CountBranch("blob travels with its record");
    if (!replica.store.HasBlob(blob_keys[index]))
      replica.StoreHealedBlob(blob_keys[index], std::move(fetched.blobs[index]));
  }
  return has_blobs;
}

}  // namespace

Task<Outcome<FetchRequest::Reply>> HandleFetch(HealContext& context, const FetchRequest& request) {
  Replica& replica = context.replica;
  const PrefetchHandle prefetched = co_await replica.records.Prefetch(request.keys);
  FetchRequest::Reply reply;
  std::vector<std::string> blob_keys;
  size_t byte_count = 0;
  const auto add_record = [&](const Key& key) {
    if (byte_count >= kMaxReplyBytes) return;
    const KeyState& state = replica.records.LoadState(key);
    FetchedRecord& fetched = reply.emplace_back(replica.records.LoadRecord(key), state.IsChosen());
    for (size_t index = 0; index < kReplicaCount; ++index)
      fetched.holders[index] = !state.pending_peers[index];
    byte_count += fetched.record.value.size();
    if (state.traits.file_bytes == 0 || state.traits.file_bytes > kMaxSmallFileBytes) return;
    if (!fetched.record.version.HasRecord()) return;  // The store has failed, and the reply is never sent.
    for (const BlobId& id : ListSmallFileBlobs(DecodeTrusted<Value>(fetched.record.value))) {
      blob_keys.push_back(MakeBlobKey(key, id));
      fetched.blobs.emplace_back();
      byte_count += id.size;
    }
  };
  if (!co_await context.VisitInSteps(request.keys, add_record)) co_return tl::unexpected(Status::kWrongEpoch);
  const LogPosition position = replica.store.GetPosition();

  std::vector<std::optional<Buffer>> blobs = co_await replica.store.ReadBlobsForRepair(std::move(blob_keys));
  auto blob = blobs.begin();
  for (FetchedRecord& fetched : reply) {
    for (Buffer& bytes : fetched.blobs) bytes = std::move(*blob++).value_or(Buffer());
    if (std::ranges::count(fetched.blobs, 0U, &Buffer::GetSize) > 0) fetched.blobs.clear();
  }
  co_await replica.store.WaitUntilDurable(position);
  co_return reply;
}

Task<std::vector<Key>> FetchRecords(HealContext& context, size_t peer_index, std::vector<Key> keys) {
  Replica& replica = context.replica;
  const Epoch epoch = replica.identity.GetEpoch();
  std::vector<Key> complete_keys;
  while (!keys.empty()) {
    const Clock start_clock = replica.identity.GetClock().Tick();
    auto reply = co_await CallReplica(context.GetPeers(), peer_index, FetchRequest{keys});
    if (!reply || reply->empty() || reply->size() > keys.size()) break;
    context.ObservePeerClocks();
    std::vector<ReceivedRecord> records;
    std::vector<std::string> blob_keys;
    auto key = keys.begin();
    co_await context.VisitInSteps(*reply, [&](FetchedRecord& fetched) {
      std::optional<ReceivedRecord> received = CheckRecord(std::move(*key++), std::move(fetched));
      if (received) {
        std::ranges::copy(records.emplace_back(std::move(*received)).blob_keys,
                          std::back_inserter(blob_keys));
      }
    });
    keys.erase(keys.begin(), key);
    const PrefetchHandle prefetched = co_await replica.store.PrefetchBlobKeys(std::move(blob_keys));
    if (replica.identity.GetEpoch() != epoch) break;
    replica.identity.Save();
    const bool is_same_epoch = co_await context.VisitInSteps(records, [&](ReceivedRecord& received) {
      // A replica learns only from its own fetches. A tombstone that all replicas held before the fetch began
      // is not above the record, but one with a later clock could be, and the horizon covers the drops.
      if (replica.identity.GetMetadata().horizon >= start_clock) {
        CountBranch("fetch outdated by a tombstone drop");
      } else if (InstallRecord(replica, received)) {
        complete_keys.push_back(std::move(received.key));
      }
    });
    if (!is_same_epoch) break;
  }
  co_return complete_keys;
}

}  // namespace mendfs
