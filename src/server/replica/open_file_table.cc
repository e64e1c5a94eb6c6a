#include "server/replica/open_file_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"
#include "protocol/keys.h"

namespace mendfs {
namespace {

// In Table::kMetadata. The client id and the index of the bucket follow.
constexpr std::string_view kRowPrefix = "open/";
constexpr size_t kRowsPerScan = 16;
constexpr int kMarginIntervalCount = 4;
// Of each bucket of an aggregate. No client reaches it.
constexpr uint64_t kAggregateVersion = uint64_t{1} << 56U;
// These two bound the work of one turn.
constexpr size_t kMaxAggregateMemberCount = 512;
constexpr size_t kMaxMemberFileCount = kOpenFileBatchCount;
// What reports may take on a full disk. Its log has allocated a quarter of the data in advance.
constexpr uint64_t kReportShareDivisor = 64;
constexpr uint64_t kMaxReportBytes = uint64_t{4} << 20U;
// The least space that a saved report takes in the log.
constexpr uint64_t kSyncBytes = 4096;

std::string MakeRowKey(ClientId client_id, uint8_t bucket_index) {
  return std::string(kRowPrefix) + EncodeBigEndian(client_id) + static_cast<char>(bucket_index);
}

uint64_t HashBucket(uint8_t index, uint64_t version, const std::vector<FileId>& file_ids) {
  return file_ids.empty() ? 0 : HashBytes(EncodeBigEndian(version * kOpenFileBucketCount + index));
}

std::vector<FileId> SubtractFileIds(const std::vector<FileId>& left, const std::vector<FileId>& right) {
  std::vector<FileId> difference;
  std::ranges::set_difference(left, right, std::back_inserter(difference));
  return difference;
}

}  // namespace

OpenFileTable::OpenFileTable(Replica& replica, const QuorumClock& clock) : replica_(replica), clock_(clock) {
  replica_.records.handle_new_orphan = [this](FileId file_id) { SaveBucketsOfFile(file_id); };
}

Task<> OpenFileTable::Load() {
  KeyRange range{std::string(kRowPrefix), GetPrefixEnd(kRowPrefix)};
  while (true) {
    const std::vector<Row> rows = co_await replica_.store.Scan(Table::kMetadata, range, kRowsPerScan);
    for (const Row& row : rows) {
      const ClientId client_id = DecodeBigEndian(row.key.substr(kRowPrefix.size(), sizeof(ClientId)));
      ReplaceBucket(AddClient(client_id, {}), DecodeTrusted<OpenFileBucket>(row.value));
    }
    if (rows.size() < kRowsPerScan) co_return;
    range.begin = GetSuccessorKey(rows.back().key);
  }
}

std::optional<uint8_t> OpenFileTable::Client::FindBucket(FileId file_id) const {
  return SearchBuckets(
      file_id, [&](uint8_t index) { return std::ranges::binary_search(buckets[index].file_ids, file_id); });
}

// The marker of an executable must end with its close. Its id has another shard count than a file's.
bool OpenFileTable::Client::CanBeAggregated() const {
  size_t file_count = 0;
  for (const Bucket& bucket : buckets) {
    file_count += bucket.file_ids.size();
    if (bucket.version == kAggregateVersion || file_count > kMaxMemberFileCount ||
        std::ranges::any_of(bucket.file_ids, [](FileId file_id) { return GetShardCount(file_id) != 1; }))
      return false;
  }
  return true;
}

OpenFileTable::Client& OpenFileTable::AddClient(ClientId client_id, Duration silence) {
  const auto [position, is_new] = clients_.try_emplace(client_id);
  if (is_new) position->second = {.sequence_time = replica_.scheduler.GetTime(), .earlier_silence = silence};
  return position->second;
}

void OpenFileTable::ObserveSequence(Client& client, uint64_t sequence, Duration silence) const {
  if (sequence <= client.sequence) return;
  client.sequence = sequence;
  client.sequence_time = replica_.scheduler.GetTime();
  client.earlier_silence = silence;
}

Duration OpenFileTable::GetSilence(const Client& client) const {
  return client.earlier_silence + clock_.GetElapsedSince(client.sequence_time);
}

std::optional<std::vector<FileId>> OpenFileTable::ListOpenFiles(Slot slot, size_t max_count) const {
  if (HasLostReports()) return std::nullopt;
  std::vector<FileId> file_ids;
  for (auto file = slot_files_.lower_bound({slot, 0}); file != slot_files_.end() && file->first == slot;
       ++file) {
    if (file_ids.size() == max_count) return std::nullopt;
    file_ids.push_back(file->second);
  }
  return file_ids;
}

uint32_t OpenFileTable::CountOtherUsers(ClientId client_id, FileId file_id) const {
  const auto count = client_counts_.find(file_id);
  if (count == client_counts_.end()) return 0;
  const auto client = clients_.find(client_id);
  const bool is_user = client != clients_.end() && client->second.FindBucket(file_id);
  return count->second - (is_user ? 1 : 0);
}

Outcome<BucketVersions> OpenFileTable::Merge(ClientId client_id, uint64_t sequence, Duration silence,
                                             const std::vector<OpenFileBucket>& buckets,
                                             ReportSource source) {
  // A replica must know the open files that its peers have accepted, even if its own table is full.
  // The same holds for a client that it has accepted and then aggregated.
  const size_t limit_factor =
      source == ReportSource::kPeer || aggregate_members_.contains(client_id) ? kReplicaCount : 1;
  if (clients_.size() >= limit_factor * kMaxReportingClientCount && !clients_.contains(client_id))
    return tl::unexpected(Status::kBusy);
  RenewAggregate(client_id);
  Client& client = AddClient(client_id, silence);
  ObserveSequence(client, sequence, silence);
  bool is_refused = false;
  for (const OpenFileBucket& bucket : buckets) {
    const Bucket& current = client.buckets[bucket.index];
    if (bucket.version <= current.version) continue;
    const size_t file_count =
        bucket.version == kAggregateVersion ? aggregated_file_count_ : file_count_ - aggregated_file_count_;
    if (bucket.file_ids.size() > current.file_ids.size() &&
        file_count + bucket.file_ids.size() - current.file_ids.size() >
            limit_factor * kMaxReportedFileCount) {
      is_refused = true;
    } else {
      StoreBucket(client_id, client, bucket);
    }
  }
  if (is_refused) return tl::unexpected(Status::kBusy);
  return GetVersions(client_id);
}

bool OpenFileTable::MergeSummary(const ClientSummary& summary) {
  const Duration silence(summary.silence_nanoseconds);
  if (const auto member = aggregate_members_.find(summary.client_id); member != aggregate_members_.end()) {
    if (summary.sequence > member->second.sequence) {
      RenewAggregate(summary.client_id);
    } else if (summary.checksum == member->second.checksum) {
      return false;
    }
  }
  const auto client = clients_.find(summary.client_id);
  if (client == clients_.end()) return summary.checksum != 0 && silence < replica_.timing.GetSilenceLimit();
  ObserveSequence(client->second, summary.sequence, silence);
  return summary.checksum != client->second.checksum;
}

void OpenFileTable::EraseSilentClients() {
  // A reported silence lags. Without a margin, the replicas would keep copying the client from each other.
  const Duration max_silence =
      replica_.timing.GetSilenceLimit() + kMarginIntervalCount * clock_.GetEvidenceInterval();
  const bool may_peer_lag =
      missed_exchange_time_ > replica_.scheduler.GetTime() - replica_.timing.orphan_lifetime;
  for (auto position = clients_.begin(); position != clients_.end();) {
    auto& [client_id, client] = *position;
    // The versions of empty buckets stay until the peers have had the time to fetch them.
    const bool has_files = client.checksum != 0;
    const bool is_needed_by_peer =
        !has_files && may_peer_lag && clients_.size() <= kMaxReportingClientCount / 2;
    if (is_needed_by_peer ||
        GetSilence(client) < (has_files ? max_silence : replica_.timing.orphan_lifetime)) {
      ++position;
      continue;
    }
    if (has_files) {
      CountBranch("silent client loses its open files");
      spdlog::info("client {:016x} has been silent for {} s, and loses its open files", client_id,
                   GetSilence(client) / 1s);
    }
    EraseClient(position++->first);
  }
}

void OpenFileTable::EraseClient(ClientId client_id) {
  Client& client = clients_.at(client_id);
  for (uint8_t index = 0; index < kOpenFileBucketCount; ++index) {
    if (!client.buckets[index].file_ids.empty()) StoreBucket(client_id, client, {index});
  }
  for (const ClientId member_id : client.member_ids) {
    const auto member = aggregate_members_.find(member_id);
    if (member != aggregate_members_.end() && member->second.aggregate_id == client_id)
      aggregate_members_.erase(member);
  }
  clients_.erase(client_id);
}

std::vector<std::pair<Duration, ClientId>> OpenFileTable::ListAggregationCandidates() const {
  const auto is_above_percent = [this](size_t percent) {
    return 100 * clients_.size() > percent * kMaxReportingClientCount ||
           100 * (file_count_ - aggregated_file_count_) > percent * kMaxReportedFileCount;
  };
  if (!is_above_percent(50) || aggregated_file_count_ + 2 * kMaxMemberFileCount > kMaxReportedFileCount)
    return {};
  // An aggregate outlasts a live member's close, so one between two heartbeats is the last resort.
  const Duration min_silence =
      replica_.timing.orphan_lifetime +
      (is_above_percent(90) ? Duration::zero() : replica_.timing.GetHeartbeatInterval());
  std::vector<std::pair<Duration, ClientId>> candidates;
  for (const auto& [client_id, client] : clients_) {
    const Duration silence = GetSilence(client);
    if (client.checksum != 0 && silence >= min_silence) candidates.emplace_back(silence, client_id);
  }
  std::ranges::sort(candidates, std::greater());
  return candidates;
}

void OpenFileTable::AggregateSilentClients() {
  std::vector<ClientId> member_ids;
  std::set<FileId> file_ids;
  size_t file_count = 0;
  Duration min_silence{};
  for (const auto& [silence, client_id] : ListAggregationCandidates()) {
    if (member_ids.size() == kMaxAggregateMemberCount || file_count >= kMaxMemberFileCount ||
        silence < min_silence)
      break;
    const Client& client = clients_.at(client_id);
    if (!client.CanBeAggregated()) continue;
    // The files of all members expire with those of the last one.
    if (member_ids.empty()) min_silence = silence - replica_.timing.orphan_lifetime;
    member_ids.push_back(client_id);
    for (const Bucket& bucket : client.buckets) {
      file_ids.insert(bucket.file_ids.begin(), bucket.file_ids.end());
      file_count += bucket.file_ids.size();
    }
  }
  if (member_ids.empty()) return;
  const ClientId aggregate_id = replica_.scheduler.DrawRandom();
  Client& aggregate = AddClient(aggregate_id, {});
  ObserveSequence(aggregate, 1, GetSilence(clients_.at(member_ids.back())));
  std::vector<OpenFileBucket> buckets;
  for (const FileId file_id : file_ids) {
    if (buckets.empty() || buckets.back().file_ids.size() == kMaxBucketFileCount)
      buckets.push_back({static_cast<uint8_t>(buckets.size()), kAggregateVersion});
    buckets.back().file_ids.push_back(file_id);
  }
  // The log has the aggregate before it loses a member.
  for (const OpenFileBucket& bucket : buckets) StoreBucket(aggregate_id, aggregate, bucket);
  for (const ClientId member_id : member_ids) {
    const Client& member = clients_.at(member_id);
    aggregate_members_[member_id] = {aggregate_id, member.sequence, member.checksum};
    EraseClient(member_id);
  }
  aggregate.member_ids = std::move(member_ids);
}

// A member that returns may become silent again before it has repeated its buckets.
void OpenFileTable::RenewAggregate(ClientId member_id) {
  const auto member = aggregate_members_.extract(member_id);
  if (member.empty()) return;
  Client& aggregate = clients_.at(member.mapped().aggregate_id);
  ObserveSequence(aggregate, aggregate.sequence + 1, {});
}

void OpenFileTable::StoreBucket(ClientId client_id, Client& client, const OpenFileBucket& bucket) {
  if (!bucket.file_ids.empty() || !client.buckets[bucket.index].file_ids.empty())
    unsaved_buckets_.emplace(client_id, bucket.index);
  const auto may_be_orphan = [&](FileId file_id) {
    return replica_.records.MayBeOrphan(MakeInodeKey(file_id));
  };
  std::vector<FileId> unsaved_ids;
  if (replica_.store.GetSpaceLevel() == SpaceLevel::kExhausted)
    unsaved_ids = SubtractFileIds(bucket.file_ids, client.buckets[bucket.index].file_ids);
  ReplaceBucket(client, bucket);
  if (std::ranges::any_of(unsaved_ids, may_be_orphan) ||
      std::ranges::binary_search(unsaved_ids, kAnyFileId)) {
    SaveBucket(client_id, bucket.index);
  } else if (!unsaved_ids.empty() && !placeholder_id_) {
    SaveBucketOrPlaceholder(client_id, bucket);
  }
  SaveChanges();
}

void OpenFileTable::SaveChanges() {
  // Readers alone would use up the rest of the reserve, which is for the deletions that end that state.
  if (replica_.store.GetSpaceLevel() == SpaceLevel::kExhausted) return;
  while (!unsaved_buckets_.empty()) {
    const auto [client_id, index] = *unsaved_buckets_.begin();
    SaveBucket(client_id, index);
  }
  used_reserve_bytes_ = 0;
  if (const std::optional<ClientId> client_id = std::exchange(placeholder_id_, std::nullopt))
    SaveBucket(*client_id, GetBucketIndex(kAnyFileId));
}

// After a restart the placeholder is a silent client, which the peers copy, and which expires with the lost
// ones.
void OpenFileTable::SaveBucketOrPlaceholder(ClientId client_id, const OpenFileBucket& changed_bucket) {
  used_reserve_bytes_ += kSyncBytes + sizeof(FileId) * changed_bucket.file_ids.size();
  const uint64_t max_bytes =
      std::min(replica_.store.GetSpace().data_bytes / kReportShareDivisor, kMaxReportBytes);
  if (replica_.store.GetLogSpace() <= LogSpace::kLow && used_reserve_bytes_ <= max_bytes) {
    SaveBucket(client_id, changed_bucket.index);
    return;
  }
  CountBranch("report of an open file not saved");
  if (!IsEnabled(SafetyRule::kLostReportsKeepOrphans)) return;
  placeholder_id_ = replica_.scheduler.DrawRandom();
  const OpenFileBucket bucket{GetBucketIndex(kAnyFileId), 1, {kAnyFileId}};
  replica_.store.Insert(Table::kMetadata, MakeRowKey(*placeholder_id_, bucket.index), Encode(bucket));
}

void OpenFileTable::SaveBucket(ClientId client_id, uint8_t index) {
  unsaved_buckets_.erase({client_id, index});
  Store& store = replica_.store;
  const std::string key = MakeRowKey(client_id, index);
  const bool is_present = store.Get(Table::kMetadata, key).has_value();
  const auto client = clients_.find(client_id);
  if (client != clients_.end() && !client->second.buckets[index].file_ids.empty()) {
    const Bucket& bucket = client->second.buckets[index];
    store.InsertOrReplace(Table::kMetadata, key,
                          Encode(OpenFileBucket{index, bucket.version, bucket.file_ids}), is_present);
  } else if (is_present) {
    store.Erase(Table::kMetadata, key);
  }
}

void OpenFileTable::SaveBucketsOfFile(FileId file_id) {
  if (unsaved_buckets_.empty() || !IsOpen(file_id)) return;
  for (const auto& [client_id, client] : clients_) {
    const std::optional<uint8_t> index = client.FindBucket(file_id);
    if (index && unsaved_buckets_.contains({client_id, *index})) SaveBucket(client_id, *index);
  }
}

void OpenFileTable::ReplaceBucket(Client& client, const OpenFileBucket& bucket) {
  Bucket& current = client.buckets[bucket.index];
  for (const FileId file_id : SubtractFileIds(bucket.file_ids, current.file_ids)) {
    if (++client_counts_[file_id] == 1) slot_files_.emplace(file_id % kSlotCount, file_id);
  }
  for (const FileId file_id : SubtractFileIds(current.file_ids, bucket.file_ids)) {
    if (--client_counts_[file_id] > 0) continue;
    client_counts_.erase(file_id);
    slot_files_.erase({file_id % kSlotCount, file_id});
    if (handle_last_close) handle_last_close(file_id);
  }
  file_count_ += bucket.file_ids.size() - current.file_ids.size();
  client.checksum += HashBucket(bucket.index, bucket.version, bucket.file_ids) -
                     HashBucket(bucket.index, current.version, current.file_ids);
  current = {bucket.version, bucket.file_ids};
}

std::vector<ClientSummary> OpenFileTable::ListClients() const {
  std::vector<ClientSummary> summaries;
  summaries.reserve(clients_.size());
  for (const auto& [client_id, client] : clients_)
    summaries.push_back({client_id, client.sequence, GetSilence(client).count(), client.checksum});
  return summaries;
}

BucketVersions OpenFileTable::GetVersions(ClientId client_id) const {
  BucketVersions versions{};
  if (const auto client = clients_.find(client_id); client != clients_.end())
    std::ranges::transform(client->second.buckets, versions.begin(), &Bucket::version);
  return versions;
}

Outcome<std::vector<OpenFileBucket>> OpenFileTable::ListBuckets(const FetchOpenFilesRequest& request) const {
  if (aggregate_members_.contains(request.client_id)) return tl::unexpected(Status::kBusy);
  const auto client = clients_.find(request.client_id);
  if (client == clients_.end()) return {};
  return ListNewerBuckets(client->second.buckets, request.versions);
}

}  // namespace mendfs
