#include "server/heal/maintenance/free_space.h"

#include <absl/container/flat_hash_set.h>

#include "base/codec.h"
#include "base/saturating.h"
#include "base/test_hooks.h"
#include "client/health/pending_repair.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kReclaimableBatchSize = 256;

// Sums the bytes of the files that are about to be freed, up to about `max_bytes`.
class ReclaimableBytesCounter {
 public:
  ReclaimableBytesCounter(HealContext& context, uint64_t max_bytes)
      : context_(context), store_(context.replica.store), max_bytes_(max_bytes) {}

  // A file passes through these tables in the order in which they are read.
  Task<uint64_t> Run() {
    for (const Table table : {Table::kDeferredKeys, Table::kUnsettled, Table::kAudits}) {
      TableCursor cursor(store_, table, kReclaimableBatchSize);
      while (!cursor.IsAtEnd() && byte_count_ < max_bytes_) {
        std::vector<Row> rows = co_await cursor.ReadBatch();
        if (table != Table::kDeferredKeys) {
          co_await AddFiles(GetKeys(std::move(rows)));
          continue;
        }
        for (const Row& row : rows) co_await AddFiles(DeferredKeys::DecodeBatch(row.value));
      }
    }
    co_return byte_count_;
  }

 private:
  // Clients report a close late. An orphan that stays open and unchanged soon leaves the tables. See
  // OpenOrphans.
  bool IsInUse(const Key& key) const {
    if (!context_.open_files.IsOpen(GetFileId(key))) return false;
    const auto value = DecodeTrusted<Value>(context_.replica.records.LoadRecord(key).value);
    const Inode* inode = value.FindInode();
    const bool was_written_last = inode != nullptr && inode->modification_time >= inode->change_time;
    return was_written_last || (inode != nullptr && inode->awaits_first_link);
  }

  Task<> AddFiles(std::vector<Key> keys) {
    RecordTable& records = context_.replica.records;
    std::erase_if(keys, [](const Key& key) { return GetKind(key) != KeyKind::kInode; });
    const RowPins pins = co_await records.PinRows(keys, KeyAccess::kRead);
    for (const Key& key : keys) {
      co_await context_.scheduler.YieldIfStepOver();
      if (byte_count_ >= max_bytes_) co_return;
      records.EvictStates(kEvictionsPerUse);
      const ValueTraits traits = records.LoadState(key).traits;
      const bool is_unused = !traits.has_content || (traits.is_orphan && !IsInUse(key));
      if (!is_unused || !counted_ids_.insert(GetFileId(key)).second) continue;
      if (traits.has_content) {
        byte_count_ += traits.file_bytes;
      } else {
        co_await AddBlobs(key);
      }
    }
  }

  Task<> AddBlobs(const Key& inode_key) {
    for (KeyRange range{inode_key, GetPrefixEnd(inode_key)}; byte_count_ < max_bytes_;) {
      const std::vector<std::string> blob_keys = co_await store_.ListBlobs(range, kReclaimableBatchSize);
      const RowPins pins = co_await store_.PinRows(Table::kBlobs, blob_keys);
      for (const std::string& blob_key : blob_keys) byte_count_ += store_.GetBlobSize(blob_key);
      if (blob_keys.size() < kReclaimableBatchSize) co_return;
      range.begin = GetSuccessorKey(blob_keys.back());
    }
  }

  HealContext& context_;
  Store& store_;
  uint64_t max_bytes_;
  uint64_t byte_count_ = 0;
  absl::flat_hash_set<FileId> counted_ids_;
};

FreeSpaceReply GetPresentSpace(const Store& store) {
  const StoreSpace space = store.GetSpace();
  const uint64_t foreign_bytes = SubtractSaturating(space.growth_bytes, space.available_bytes);
  const uint64_t usable_bytes = SubtractSaturating(space.usable_bytes, foreign_bytes);
  return {usable_bytes, SubtractSaturating(usable_bytes, space.data_bytes)};
}

}  // namespace

Task<FreeSpaceReply> MeasureFreeSpace(HealContext& context, const DigestExchange& digests,
                                      MeasureFreeSpaceRequest request) {
  Replica& replica = context.replica;
  const ReplicaMetadata& metadata = replica.identity.GetMetadata();
  const bool awaits_repair = metadata.needs_repair_mark || AwaitsRepair(metadata.membership);
  FreeSpaceReply reply = GetPresentSpace(replica.store);
  const uint64_t missing_bytes = SubtractSaturating(
      reply.usable_bytes / 100 * std::min<uint32_t>(request.sufficient_percent, 100), reply.free_bytes);
  if (missing_bytes > 0 && !awaits_repair && IsEnabled(SafetyRule::kSpacePurgeCountsOrphans)) {
    const uint64_t reclaimable_bytes = co_await ReclaimableBytesCounter(context, missing_bytes).Run();
    reply = GetPresentSpace(replica.store);
    reply.free_bytes += reclaimable_bytes;
  }
  reply.awaits_repair = awaits_repair;
  for (const size_t peer_index : replica.identity.GetPeerIndexes()) {
    const std::optional<Duration> lag = digests.GetBacklogAge(peer_index);
    reply.lagging_peers[peer_index] = !lag || *lag > replica.timing.max_backlog_age;
  }
  co_await replica.WaitUntilDurable();
  co_return reply;
}

}  // namespace mendfs
