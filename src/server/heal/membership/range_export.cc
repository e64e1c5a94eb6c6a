#include "server/heal/membership/range_export.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "protocol/packed_rows.h"
#include "server/heal/repair_job.h"

namespace mendfs {
namespace {

constexpr size_t kPageRowCount = 4096;
constexpr size_t kPageBytes = size_t{1} << 20U;
constexpr size_t kChunksPerPage = 16;
// The second source usually has a few more rows in the first one's page.
constexpr size_t kComparedPageFactor = 2;

// Removes the rows after the one that exceeds `byte_limit`. Returns whether the range may have more rows.
bool TrimPage(std::vector<Row>& rows, size_t row_limit, size_t byte_limit) {
  size_t byte_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    byte_count += rows[index].value.size();
    if (byte_count <= byte_limit) continue;
    rows.resize(index + 1);
    return true;
  }
  return rows.size() == row_limit;
}

// Returns the checksum of the appended bytes.
uint64_t PackChunk(std::span<const Row> rows, std::string& packed_records) {
  const size_t offset = packed_records.size();
  for (const Row& row : rows) AppendPackedRow({row.key, row.value}, packed_records);
  return ComputeChecksum(std::string_view(packed_records).substr(offset), 0);
}

void PackAllChunks(std::span<const Row> rows, const Key& end, size_t chunk_row_count, ReadRangeReply& reply) {
  do {
    const std::span<const Row> chunk = rows.first(std::min(chunk_row_count, rows.size()));
    rows = rows.subspan(chunk.size());
    reply.chunks.push_back({rows.empty() ? end : rows.front().key, PackChunk(chunk, reply.packed_records)});
  } while (!rows.empty());
}

void PackDifferentChunks(std::span<const Row> rows, const Key& end,
                         const std::vector<RangeChunk>& known_chunks, bool compares_checksums,
                         ReadRangeReply& reply) {
  for (const RangeChunk& known : known_chunks) {
    const std::span<const Row> chunk(rows.begin(), std::ranges::lower_bound(rows, known.end, {}, &Row::key));
    rows = rows.subspan(chunk.size());
    const size_t offset = reply.packed_records.size();
    const uint64_t checksum = PackChunk(chunk, reply.packed_records);
    if (known.end > end) return;
    reply.chunks.push_back({known.end, compares_checksums ? checksum : known.checksum});
    if (reply.chunks.back().checksum == known.checksum) reply.packed_records.resize(offset);
  }
}

Task<ReadRangeReply> ReadRecords(Replica& replica, const ReadRangeRequest& request) {
  const size_t factor = request.known_chunks.empty() ? 1 : kComparedPageFactor;
  const size_t row_limit = LimitScanRowCount(factor * kPageRowCount);
  const size_t byte_limit = factor * kPageBytes;
  std::vector<Row> rows =
      co_await replica.records.GetRecordStore().Scan({request.begin, request.end}, row_limit, byte_limit);
  auto pack = [rows = std::move(rows), request, row_limit, byte_limit,
               compares_checksums = IsEnabled(SafetyRule::kRangeChecksumsAreCompared)]() mutable {
    std::vector<Row> page = std::move(rows);  // Frees them on this thread.
    ReadRangeReply reply{.end = TrimPage(page, row_limit, byte_limit) ? GetSuccessorKey(page.back().key)
                                                                      : request.end};
    if (request.known_chunks.empty()) {
      PackAllChunks(page, reply.end, std::max<size_t>(row_limit / kChunksPerPage, 2), reply);
    } else {
      PackDifferentChunks(page, reply.end, request.known_chunks, compares_checksums, reply);
    }
    return reply;
  };
  co_return co_await ComputeOnRepairThread(replica.store, std::move(pack));
}

}  // namespace

Task<Outcome<ReadRangeReply>> HandleReadRange(Replica& replica, const ReadRangeRequest& request) {
  // A row of a missed log with a lower clock is then older than this scan.
  replica.identity.CoverClock(request.copy_clock);
  // Before the scan, which may miss a record that is restored meanwhile.
  std::vector<LostKey> lost_keys = replica.lost_keys.List({request.begin, request.end});
  ReadRangeReply reply = co_await ReadRecords(replica, request);
  std::erase_if(lost_keys, [&](const LostKey& lost) { return lost.key >= reply.end; });
  reply.lost_keys = std::move(lost_keys);
  for (Row& row : co_await replica.store.Scan(Table::kShards, {request.begin, reply.end}, SIZE_MAX)) {
    co_await replica.scheduler.YieldIfStepOver();
    reply.shards.push_back({std::move(row.key), DecodeShardRow(row.value).recent});
  }
  for (Row& row : co_await replica.store.Scan(Table::kChangedShards, {request.begin, reply.end}, SIZE_MAX))
    reply.unpublished_guard_keys.push_back(std::move(row.key));
  for (const size_t index : replica.identity.GetPeerIndexes())
    reply.has_missed_log[index] = !replica.records.GetWorkTables().GetMissedLog().IsEmpty(index);
  co_await replica.WaitUntilDurable();
  co_return reply;
}

}  // namespace mendfs
