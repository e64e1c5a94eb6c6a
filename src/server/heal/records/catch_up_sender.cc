#include "server/heal/records/catch_up_sender.h"

#include "base/codec.h"
#include "base/task_group.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/peer_header_check.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr size_t kRowsPerScan = 32;
// Covers the index lookups, blob reads and syncs that a request waits for.
constexpr size_t kMaxConcurrentRequests = 12;

// Consecutive rows of the log, which travel in one request.
struct LogPage {
  std::vector<std::pair<std::string, MissedBatch>> rows;
  size_t record_count = 0;

  std::string ConcatenateRecords() const {
    std::string packed_records;
    for (const auto& [key, batch] : rows) packed_records += batch.packed_records;
    return packed_records;
  }
};

class LogSender {
 public:
  LogSender(HealContext& context, size_t peer_index) : context_(context), peer_index_(peer_index) {}

  Task<bool> Run() {
    LogPage page;
    TableCursor cursor(replica_.store, Table::kMissedRecords, LimitScanRowCount(kRowsPerScan),
                       MissedLog::GetKeyRange(peer_index_));
    while (!has_failed_ && !cursor.IsAtEnd()) {
      for (Row& row : co_await cursor.ReadBatch()) {
        co_await context_.scheduler.YieldIfStepOver();
        auto batch = DecodeTrusted<MissedBatch>(row.value);
        if (MissedLog::GetClock(row.key) < copy_clock_) {
          CountBranch("missed log is skipped after a rebuild");
          log_.Remove(peer_index_, row.key, batch);
          continue;
        }
        if (page.record_count + batch.record_count > LimitScanRowCount(kMaxBatchCount))
          co_await StartRequest(std::exchange(page, {}));
        page.record_count += batch.record_count;
        page.rows.emplace_back(std::move(row.key), std::move(batch));
      }
    }
    co_await StartRequest(std::move(page));
    co_await requests_.WaitForAll();
    // A failed read of the index looks like the end of the log.
    co_return !has_failed_ && replica_.identity.IsVoting();
  }

 private:
  Task<> StartRequest(LogPage page) {
    if (page.rows.empty() || has_failed_) co_return;
    requests_.Spawn(SendPage(std::move(page)));
    co_await requests_.WaitUntilBelow(has_answered_ ? kMaxConcurrentRequests : 1);
  }

  Task<> SendPage(LogPage page) {
    const std::optional<CatchUpReply> reply = co_await CallPeer(page);
    if (!reply || !co_await MarkRefusedRecords(page, reply->refused_indexes)) {
      has_failed_ = true;
      co_return;
    }
    has_answered_ = true;
    copy_clock_ = reply->copy_clock;
    // The held tombstones must get a clock above that of the reply, also after a restart.
    replica_.identity.CoverClock(replica_.identity.GetClock().Tick());
    for (const auto& [key, batch] : page.rows) log_.Remove(peer_index_, key, batch);
  }

  Task<std::optional<CatchUpReply>> CallPeer(const LogPage& page) {
    // Each request stores a log position.
    if (replica_.store.GetLogSpace() == LogSpace::kExhausted || !replica_.identity.IsVoting())
      co_return std::nullopt;
    CatchUpRequest request{replica_.identity.AnnouncePosition(), MissedLog::GetClock(page.rows.back().first),
                           page.ConcatenateRecords()};
    co_await replica_.WaitUntilDurable();
    Outcome<CatchUpReply> reply = co_await CallReplica(context_.GetPeers(), peer_index_, std::move(request));
    if (!reply || CheckPeerHeader(replica_, reply->header) != Status::kOk) co_return std::nullopt;
    co_return std::move(*reply);
  }

  // Digests then compare the current versions of these keys.
  Task<bool> MarkRefusedRecords(const LogPage& page, const std::vector<uint32_t>& indexes) {
    if (indexes.empty()) co_return true;
    const std::string packed_records = page.ConcatenateRecords();
    const std::vector<RowView> records = UnpackRows(packed_records).value();
    std::vector<Key> keys;
    for (const uint32_t index : indexes) {
      if (index >= records.size()) co_return false;
      keys.emplace_back(records[index].key);
    }
    StateBatch batch(replica_.records, std::move(keys));
    std::vector<BatchItem> items = batch.ListItems();
    co_return co_await context_.VisitStates(
        batch, items, [&](const BatchItem& item) { batch.RestorePendingMark(item.index, peer_index_); });
  }

  HealContext& context_;
  Replica& replica_ = context_.replica;
  MissedLog& log_ = replica_.records.GetWorkTables().GetMissedLog();
  size_t peer_index_;
  Clock copy_clock_ = 0;
  bool has_answered_ = false;
  bool has_failed_ = false;
  TaskGroup requests_{context_.scheduler};
};

}  // namespace

Task<bool> SendMissedLog(HealContext& context, size_t peer_index) {
  if (context.replica.records.GetWorkTables().GetMissedLog().IsEmpty(peer_index)) co_return true;
  co_return co_await LogSender(context, peer_index).Run();
}

Task<> ReleaseHeldTombstones(Replica& replica, size_t peer_index, Clock clock) {
  TableCursor cursor(replica.store, Table::kTombstones, kRowsPerScan,
                     TombstoneQueue::GetHeldRange(peer_index, clock));
  while (!cursor.IsAtEnd()) {
    for (const Row& row : co_await cursor.ReadBatch()) {
      co_await replica.scheduler.YieldIfStepOver();
      if (replica.store.GetLogSpace() == LogSpace::kExhausted) co_return;
      CountBranch("held tombstones released");
      replica.records.GetWorkTables().GetTombstones().Release(row);
    }
  }
}

}  // namespace mendfs
