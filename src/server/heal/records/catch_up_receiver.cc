#include "server/heal/records/catch_up_receiver.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/test_hooks.h"
#include "rpc/call.h"
#include "server/heal/membership/range_copy.h"
#include "server/heal/peer_header_check.h"
#include "server/heal/repair_job.h"
#include "server/heal/table_cursor.h"

namespace mendfs {
namespace {

constexpr uint64_t kMaxFetchedBlobBytes = uint64_t{1} << 20U;

// A few seconds of a log that was written at full load.
constexpr size_t kInstalledVersionCount = size_t{1} << 20U;
constexpr size_t kLongLogRequestBytes = size_t{32} << 10U;

// Only the first record of each key, which is the latest, and none that is known to be installed.
struct DecodedRecords {
  std::vector<Key> keys;
  std::vector<ReceivedRecord> records;
  std::vector<uint32_t> request_indexes;
  std::vector<uint64_t> hashes;
  std::vector<Key> guard_keys;  // Of the entries, without duplicates.
};

std::optional<DecodedRecords> DecodeRecords(std::string_view packed_records,
                                            const InstalledVersions* installed) {
  const Result<std::vector<RowView>> rows = UnpackRows(packed_records);
  if (!rows || rows->size() > kMaxBatchCount) return std::nullopt;
  DecodedRecords decoded;
  absl::flat_hash_set<std::string_view> keys(rows->size());
  for (uint32_t index = 0; index < rows->size(); ++index) {
    const RowView& row = (*rows)[index];
    const uint64_t hash = ComputeChecksum(row.value, ComputeChecksum(row.key, 0));
    if (!keys.insert(row.key).second || (installed != nullptr && installed->Contains(hash))) continue;
    const Result<Record> record = Decode<Record>(row.value);
    std::optional<ReceivedRecord> received = record ? DecodeReceivedRecord(row.key, *record) : std::nullopt;
    if (!received) return std::nullopt;
    received->holders.set();
    decoded.keys.emplace_back(row.key);
    decoded.records.push_back(std::move(*received));
    decoded.request_indexes.push_back(index);
    decoded.hashes.push_back(hash);
    if (GetKind(row.key) == KeyKind::kEntry) decoded.guard_keys.push_back(GetGuardKey(row.key));
  }
  std::ranges::sort(decoded.guard_keys);
  decoded.guard_keys.erase(std::ranges::unique(decoded.guard_keys).begin(), decoded.guard_keys.end());
  return decoded;
}

}  // namespace

struct CatchUpReceiver::Page {
  size_t peer_index = 0;
  Epoch epoch = 0;
  Clock clock = 0;
  StateBatch batch;
  DecodedRecords decoded;
  std::vector<uint32_t> refused_indexes;
  bool lacks_space = false;  // Some record was not installed, so the sender must repeat the page.
};

Task<Outcome<CatchUpReply>> CatchUpReceiver::HandleCatchUp(const CatchUpRequest& request) {
  Replica& replica = context_.replica;
  if (const Status status = CheckPeerHeader(replica, request.header); status != Status::kOk)
    co_return tl::unexpected(status);
  if (replica.identity.GetClock().GetAge(request.clock) > replica.timing.history_lifetime / 2)
    replica.drop_pause_expiry = context_.scheduler.GetTime() + replica.timing.round_timeout;
  if (!installed_versions_ && request.packed_records.size() >= LimitScanRowCount(kLongLogRequestBytes))
    installed_versions_ = std::make_shared<InstalledVersions>(LimitScanRowCount(kInstalledVersionCount));
  const size_t peer_index = request.header.member_index % kReplicaCount;
  if (peer_index == replica.identity.GetPeerIndexes()[0]) {
    const absl::Cleanup finish_page = [this, leading_clock = leading_clocks_.insert(request.clock)] {
      leading_clocks_.erase(leading_clock);
      leading_page_finished_.NotifyAll();
    };
    co_return co_await InstallPage(request, peer_index);
  }
  // The two peers log a record up to this much apart.
  const auto max_skew = static_cast<Clock>((3 * replica.timing.digest_interval).count());
  while (!leading_clocks_.empty() && *leading_clocks_.rbegin() + max_skew >= request.clock)
    co_await leading_page_finished_.Wait();
  co_return co_await InstallPage(request, peer_index);
}

Task<Outcome<CatchUpReply>> CatchUpReceiver::InstallPage(const CatchUpRequest& request, size_t peer_index) {
  Replica& replica = context_.replica;
  auto decode = [packed_records = request.packed_records, installed = installed_versions_] {
    return DecodeRecords(packed_records, installed.get());
  };
  std::optional<DecodedRecords> decoded = co_await ComputeOnRepairThread(replica.store, std::move(decode));
  if (!decoded) co_return tl::unexpected(Status::kMalformed);
  if (!co_await FetchMissingGuards(peer_index, std::move(decoded->guard_keys)))
    co_return tl::unexpected(Status::kBusy);
  Page page{peer_index,
            request.header.membership.epoch,
            request.clock,
            {replica.records, std::move(decoded->keys)},
            std::move(*decoded)};
  for (std::vector<BatchItem> items = page.batch.ListItems(); !items.empty();) {
    if (!co_await InstallSomeRecords(page, items)) co_return tl::unexpected(Status::kBusy);
    if (page.lacks_space) co_return tl::unexpected(Status::kNoSpace);
  }
  if (!replica.identity.IsVoterInSameEpoch(request.header)) co_return tl::unexpected(Status::kWrongEpoch);
  const CatchUpReply reply{replica.identity.AnnouncePosition(), std::move(page.refused_indexes),
                           GetCopyClock(replica.store)};
  co_await replica.WaitUntilDurable();
  page.batch.ForgetStates();
  co_return reply;
}

// The newest records come first, and a shard without a guard keeps no summary of its entries.
Task<bool> CatchUpReceiver::FetchMissingGuards(size_t peer_index, std::vector<Key> guard_keys) {
  StateBatch batch(context_.replica.records, std::move(guard_keys));
  std::vector<BatchItem> items = batch.ListItems();
  std::vector<BatchItem> missing;
  const auto add_if_missing = [&](const BatchItem& item) {
    if (!batch.GetState(item.index).version.HasRecord()) missing.push_back(item);
  };
  if (!co_await context_.VisitStates(batch, items, add_if_missing)) co_return false;
  co_await FetchRecords(context_, peer_index, batch, missing);
  co_return context_.replica.identity.IsVoting();
}

Task<bool> CatchUpReceiver::InstallSomeRecords(Page& page, std::vector<BatchItem>& items) {
  Store& store = context_.replica.store;
  std::vector<BatchItem> small_files;
  std::vector<BatchItem> ready;
  for (const BatchItem& item : std::exchange(items, {}))
    (page.decoded.records[item.index].prefixes.empty() ? ready : small_files).push_back(item);
  std::vector<BatchItem> files;
  FetchBlobsRequest request;
  uint64_t byte_count = 0;
  const auto add_if_missing = [&](const BatchItem& item) {
    const ReceivedRecord& received = page.decoded.records[item.index];
    if (page.batch.GetState(item.index).version >= received.record.version) return;
    if (byte_count >= kMaxFetchedBlobBytes) {
      items.push_back(item);
      return;
    }
    files.push_back(item);
    for (const BlobPrefix& prefix : received.prefixes)
      byte_count += request.prefixes.emplace_back(prefix).size;
  };
  if (!co_await context_.VisitStates(page.batch, small_files, add_if_missing)) co_return false;
  const RowPins pins = co_await store.PinRows(Table::kBlobs, GetKeys(request.prefixes));
  if (!co_await FetchBlobs(page, files, std::move(request))) co_return false;
  ready.insert(ready.end(), files.begin(), files.end());
  const auto install_record = [&](BatchItem& item) { InstallOrRefuse(page, item); };
  co_return co_await context_.VisitStates(page.batch, ready, install_record, KeyAccess::kChange);
}

Task<bool> CatchUpReceiver::FetchBlobs(Page& page, std::span<const BatchItem> files,
                                       FetchBlobsRequest request) {
  const size_t blob_count = request.prefixes.size();
  if (blob_count == 0 || !context_.replica.HasSpaceForCopies()) co_return true;
  auto reply = co_await CallReplica(context_.GetPeers(), page.peer_index, std::move(request));
  if (!reply || reply->size() != blob_count) co_return false;
  auto blob = reply->begin();
  for (const BatchItem& file : files) {
    ReceivedRecord& received = page.decoded.records[file.index];
    std::vector<BlobBytes> blobs(received.prefixes.size());
    for (BlobBytes& bytes : blobs) bytes = std::move(*blob++).value_or(BlobBytes());
    received.SetBlobs(std::move(blobs));
  }
  co_return true;
}

void CatchUpReceiver::InstallOrRefuse(Page& page, BatchItem& item) {
  Replica& replica = context_.replica;
  ReceivedRecord& received = page.decoded.records[item.index];
  item.version = page.batch.GetState(item.index).version;
  // The learner of a later epoch knows nothing of this log, and may have skipped the key's tombstone.
  if (item.version >= received.record.version || replica.identity.GetEpoch() != page.epoch) return;
  // A tombstone above the record was queued after the sender had it, and so with a clock above that of the
  // page. The horizon covers each tombstone that this replica has dropped, but not one that it has lost.
  const bool may_lack_tombstone = replica.identity.GetMetadata().horizon >= page.clock ||
                                  replica.lost_keys.Contains(page.batch.GetKey(item.index));
  if (!item.version.HasRecord() && may_lack_tombstone && IsEnabled(SafetyRule::kOldRecordsCheckHorizon)) {
    CountBranch("logged record is older than the horizon");
    page.refused_indexes.push_back(page.decoded.request_indexes[item.index]);
    return;
  }
  if (replica.store.GetLogSpace() == LogSpace::kExhausted) {
    CountBranch("logged record finds no space in the log");
    page.lacks_space = true;
    return;
  }
  CountBranch("logged record installed");
  replica.MarkCatchingUp();
  replica.garbage_sweep_time = context_.scheduler.GetTime() + replica.timing.server_settle_delay;
  InstallRecord(replica, page.batch, item, received);
  if (installed_versions_) installed_versions_->Add(page.decoded.hashes[item.index]);
}

}  // namespace mendfs
