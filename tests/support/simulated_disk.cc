#include "support/simulated_disk.h"

#include <algorithm>
#include <iterator>
#include <set>

#include "base/key_order.h"
#include "base/saturating.h"
#include "server/replica/identity.h"
#include "server/replica/lost_keys.h"
#include "server/storage/damage.h"
#include "server/storage/index_salvage.h"
#include "server/storage/log_format.h"

namespace mendfs {
namespace {

// The kernel writes the watermark back after this many jobs.
constexpr uint64_t kWritebackJobCount = 5;
// For DeviceAccess. No segment has this number.
constexpr uint64_t kIndexFileNumber = UINT64_MAX;

struct BatchExtent {
  std::string* bytes;
  uint64_t offset;
  BatchHeader header;
};

void CollectSyncedBatches(SegmentNumber number, SimulatedDisk::Segment& segment, uint64_t store_id,
                          std::vector<BatchExtent>& batches) {
  for (uint64_t offset = 0; offset < segment.bytes.size();) {
    const auto header =
        ParseBatchHeader(std::string_view(segment.bytes).substr(offset), store_id, number, offset);
    if (!header || segment.unsynced_sectors.contains(offset) || segment.abandoned_sectors.contains(offset))
      break;
    batches.push_back({&segment.bytes, offset, *header});
    offset += header->GetBatchSize();
  }
}

std::vector<BatchExtent> ListSyncedBatches(SimulatedDisk::Image& image) {
  if (!image.superblock) return {};
  constexpr size_t kStoreIdOffset = 16;
  const auto store_id = FromBytes<uint64_t>(std::string_view(image.superblock->bytes).substr(kStoreIdOffset));
  std::vector<BatchExtent> batches;
  for (auto& [number, segment] : image.segments) CollectSyncedBatches(number, segment, store_id, batches);
  return batches;
}

}  // namespace

class SimulatedDisk::SimulatedIndex final : public Index {
 public:
  SimulatedIndex(SimulatedDisk& disk, Image& image)
      : disk_(disk), image_(image), has_failed_scan_(!image.index_damage.empty()) {}

  Result<std::optional<std::string>> Get(char table, std::string_view key) override {
    const std::string index_key = MakeKey(table, key);
    RETURN_IF_ERROR(CheckRange(index_key, GetSuccessorKey(index_key)));
    const auto row = image_.index->find(index_key);
    if (row == image_.index->end()) return std::nullopt;
    if (cached_keys_.insert(index_key).second && !disk_.is_index_in_page_cache_) {
      disk_.job_accesses_.push_back({DeviceAccess::Type::kRead, kIndexFileNumber,
                                     ComputeChecksum(key, table) % (uint64_t{1} << 40U), kBlockBytes});
    }
    return row->second;
  }

  bool MayContain(char table, std::string_view key) override {
    return !IsIntact() || ComputeChecksum(key, table) % kFalsePositiveDivisor == 0 ||
           image_.index->contains(MakeKey(table, key));
  }

  bool TryGet(char table, std::string_view key, std::optional<std::string>& value) override {
    const std::string index_key = MakeKey(table, key);
    if (!IsIntact() || ComputeChecksum(key, table) % kColdKeyDivisor == 0) return false;
    if (image_.index->contains(index_key) && !cached_keys_.contains(index_key)) return false;
    return Get(table, key).map([&](std::optional<std::string> row) { value = std::move(row); }).has_value();
  }

  Result<IndexPage> Scan(char table, const KeyRange& range, size_t row_limit, ScanMode mode) override {
    RETURN_IF_ERROR(CheckFiles());
    if (mode == ScanMode::kBounded)
      row_limit -= disk_.random_() % 8 == 0 ? disk_.random_() % (row_limit + 1) : 0;
    const std::string begin = MakeKey(table, range.begin);
    const std::string end = range.end.empty() ? MakeKey(table + 1, {}) : MakeKey(table, range.end);
    IndexPage page;
    for (auto row = image_.index->lower_bound(begin); page.rows.size() < row_limit; ++row) {
      page.is_last = row == image_.index->end() || row->first >= end;
      if (page.is_last) break;
      page.rows.push_back({row->first.substr(1), row->second});
    }
    if (page.is_last) RETURN_IF_ERROR(CheckRange(begin, end));
    if (!page.is_last && !page.rows.empty())
      RETURN_IF_ERROR(CheckRange(begin, GetSuccessorKey(MakeKey(table, page.rows.back().key))));
    return page;
  }

  Result<> Commit(std::span<const IndexChange> changes) override {
    RETURN_IF_ERROR(CheckFiles());
    if (disk_.is_filled_by_other_program_ || disk_.is_filled_by_index_) return MakeError(ENOSPC);
    std::string previous_key;
    DeviceAccess& access = disk_.job_accesses_.emplace_back(DeviceAccess::Type::kWrite, kIndexFileNumber);
    for (const IndexChange& change : changes) {
      const std::string key = MakeKey(change.table, change.key);
      access.size += key.size() + change.value.value_or("").size();
      MENDFS_CHECK(std::exchange(previous_key, key) < key);
      cached_keys_.erase(key);
      if (change.value) {
        (*image_.index)[key] = *change.value;
      } else {
        image_.index->erase(key);
      }
    }
    return {};
  }

  bool IsBacklogged() override { return disk_.random_() % 8 == 0 || disk_.is_index_backlogged_; }
  uint64_t GetDiskBytes() override { return disk_.GetIndexBytes(); }
  bool IsChangingFiles() override { return disk_.is_filled_by_index_; }
  Result<> CheckFiles() override {
    return image_.index ? Result<>() : MakeError(EUCLEAN, "the index is missing");
  }
  // Like the real index, it reads all its keys when it is opened.
  bool TakeBackgroundFailure() override { return std::exchange(has_failed_scan_, false); }

 private:
  // One absent key in so many passes the filter.
  static constexpr uint64_t kFalsePositiveDivisor = 16;
  // One key in so many, present or absent, is never answered from the cache.
  static constexpr uint64_t kColdKeyDivisor = 128;

  bool IsIntact() const { return image_.index && image_.index_damage.empty(); }
  static std::string MakeKey(char table, std::string_view key) { return std::string(1, table).append(key); }

  Result<> CheckRange(const std::string& begin, const std::string& end) {
    const auto damage = std::ranges::find_if(image_.index_damage, [&](const IndexDamage& each) {
      return each.first_key < end && begin <= each.last_key;
    });
    const bool is_damaged = damage != image_.index_damage.end();
    RETURN_IF_ERROR(disk_.CheckRead(is_damaged && damage->is_unreadable));
    return is_damaged ? MakeError(EUCLEAN, "a block of the index is corrupt") : CheckFiles();
  }

  SimulatedDisk& disk_;
  Image& image_;
  bool has_failed_scan_;
  std::set<std::string> cached_keys_;  // Read since they were committed.
};

// A sync takes effect at the job's next write or at its completion, so a crash can come between the two.
class SimulatedDisk::SimulatedSegmentFile final : public SegmentFile {
 public:
  SimulatedSegmentFile(SimulatedDisk& disk, Volume& volume, SegmentNumber number,
                       std::vector<SegmentNumber>& job_syncs)
      : disk_(disk), volume_(volume), number_(number), job_syncs_(job_syncs) {}

  static void CompleteSyncs(Image& image, const std::vector<SegmentNumber>& numbers) {
    for (const SegmentNumber number : numbers) {
      if (image.segments.contains(number)) image.segments[number].unsynced_sectors.clear();
    }
  }

  // Like the real file, this zeroes the 256 KiB after the range.
  Result<> Write(uint64_t offset, std::string_view bytes) override {
    constexpr uint64_t kZeroFillBytes = uint64_t{256} << 10U;
    RETURN_IF_ERROR(Overwrite(offset, bytes));
    if (!disk_.image_.segments.contains(number_)) return {};
    const uint64_t end = offset + bytes.size();
    const std::string_view tail =
        std::string_view(disk_.image_.segments[number_].bytes).substr(end, kZeroFillBytes);
    if (tail.find_first_not_of('\0') == std::string_view::npos) return {};
    return Overwrite(end, std::string(tail.size() - tail.size() % kBlockBytes, '\0'));
  }

  Result<> Overwrite(uint64_t offset, std::string_view bytes) override {
    MENDFS_CHECK(offset % kBlockBytes == 0 && bytes.size() % kBlockBytes == 0);
    CompleteSyncs(disk_.image_, std::exchange(job_syncs_, {}));
    // A deleted file accepts writes through an open descriptor.
    if (!disk_.image_.segments.contains(number_)) return {};
    Segment& segment = disk_.image_.segments[number_];
    const uint64_t end = offset + bytes.size();
    const uint64_t old_size = segment.bytes.size();
    if (end > old_size) {
      if (end > std::max(old_size, segment.allocated_bytes) + disk_.GetFreeBytes()) return MakeError(ENOSPC);
      segment.bytes.resize(end);
      segment.size = std::max(segment.size, end);
    }
    for (uint64_t sector = offset; sector < end; sector += kSectorBytes) {
      segment.unreadable_sectors.erase(sector);
      segment.unsynced_sectors.insert(segment.abandoned_sectors.extract(sector));
      // An empty string stands for zeros.
      segment.unsynced_sectors.try_emplace(sector, segment.bytes, sector,
                                           sector < old_size ? kSectorBytes : 0);
    }
    bytes.copy(segment.bytes.data() + offset, bytes.size());
    disk_.job_accesses_.push_back({DeviceAccess::Type::kWrite, number_, offset, bytes.size()});
    return {};
  }

  Result<> Sync() override {
    disk_.job_accesses_.push_back({DeviceAccess::Type::kSync});
    if (!std::exchange(disk_.fails_next_sync_, false)) {
      job_syncs_.push_back(number_);
      return {};
    }
    if (const auto entry = disk_.image_.segments.find(number_); entry != disk_.image_.segments.end()) {
      entry->second.abandoned_sectors.merge(entry->second.unsynced_sectors);
    }
    return MakeError(EIO, "the sync of segment {} failed", number_);
  }

  bool CanSubmit(uint64_t, uint64_t) override { return disk_.random_() % 2 == 0; }

  Task<Result<>> SubmitDurableWrite(uint64_t offset, Buffer bytes) override {
    return volume_.RunJob(WorkQueue::kLog, [this, offset, bytes = std::move(bytes)] {
      return Write(offset, bytes.GetView()).and_then([this] { return Sync(); });
    });
  }

 private:
  SimulatedDisk& disk_;
  Volume& volume_;
  SegmentNumber number_;
  std::vector<SegmentNumber>& job_syncs_;
};

class SimulatedDisk::SimulatedVolume final : public Volume {
 public:
  explicit SimulatedVolume(SimulatedDisk& disk) : disk_(disk), image_(disk.image_) {
    MENDFS_CHECK(!std::exchange(disk_.is_open_, true));
    disk_.device_.ClearQueue();
  }
  ~SimulatedVolume() override { disk_.is_open_ = false; }

  Task<> Execute(WorkQueue queue, std::function<void()> job) override {
    co_await disk_.WaitForLatency();
    while (disk_.IsHanging(queue)) co_await disk_.hang_mode_changed_->Wait();
    if (++disk_.job_count_ % kWritebackJobCount == 0) image_.durable_watermark = image_.watermark;
    disk_.job_accesses_.clear();
    job();
    const std::vector<SegmentNumber> syncs = std::exchange(job_syncs_, {});
    co_await disk_.device_.Serve(*disk_.scheduler_, disk_.options_.speed, std::move(disk_.job_accesses_));
    co_await disk_.WaitForLatency();
    if (queue == WorkQueue::kLog && disk_.sync_delay_ > Duration::zero())
      co_await disk_.scheduler_->Sleep(disk_.sync_delay_);
    while (disk_.IsHanging(queue)) co_await disk_.hang_mode_changed_->Wait();
    SimulatedSegmentFile::CompleteSyncs(image_, syncs);
  }

  Result<IdentifiedFile> ReadSuperblock() override {
    if (!image_.superblock) return MakeError(ENOENT);
    RETURN_IF_ERROR(disk_.CheckRead(image_.is_superblock_unreadable));
    return *image_.superblock;
  }

  Result<> WriteSuperblock(const std::function<std::string(FileIdentity)>& encode) override {
    const FileIdentity identity = disk_.DrawIdentity();
    image_.superblock = {encode(identity), identity};
    return {};
  }

  Result<IdentifiedFile> ReadSuperblockBackup() override {
    if (!image_.superblock) return MakeError(ENOENT);
    return IdentifiedFile{image_.superblock_backup, image_.superblock->identity};
  }

  Result<> WriteSuperblockBackup(std::string_view bytes) override {
    if (disk_.keeps_redundancy_) image_.superblock_backup = bytes;
    return {};
  }

  Result<std::string> ReadLogParity() override { return image_.log_parity; }

  Result<> ReplaceLogParity(std::string_view bytes) override {
    image_.log_parity.clear();
    UpdateLogParity(0, std::string(bytes));
    return {};
  }

  void UpdateLogParity(uint64_t offset, std::string bytes) override {
    if (!disk_.keeps_redundancy_) return;
    SimulatedSegmentFile::CompleteSyncs(image_, std::exchange(job_syncs_, {}));
    image_.log_parity.resize(std::max(image_.log_parity.size(), offset));
    image_.log_parity.replace(offset, bytes.size(), bytes);
  }

  Result<IdentifiedFile> ReadWatermark() override {
    disk_.has_unexamined_damage_ = false;
    return IdentifiedFile{image_.watermark, image_.watermark_identity};
  }

  Result<> OpenWatermark(const std::function<std::string(FileIdentity)>& encode) override {
    SimulatedSegmentFile::CompleteSyncs(image_, std::exchange(job_syncs_, {}));
    disk_.has_opened_watermark_ = true;
    image_.watermark = encode(image_.watermark_identity);
    return {};
  }

  bool UpdateWatermark(std::string_view bytes) override {
    image_.watermark.replace(0, bytes.size(), bytes);
    return true;
  }

  Result<> DeleteWatermark() override {
    image_.watermark.clear();
    return {};
  }

  Result<> SyncWatermark() override {
    image_.durable_watermark = disk_.synced_watermark_ = image_.watermark;
    return {};
  }

  LogPosition ReadVolatileWatermark(uint64_t id) override { return disk_.volatile_watermarks_[id]; }

  Result<> OpenVolatileWatermark(uint64_t id) override {
    volatile_watermark_id_ = id;
    return {};
  }

  void UpdateVolatileWatermark(LogPosition position) override {
    if (volatile_watermark_id_) disk_.volatile_watermarks_[*volatile_watermark_id_] = position;
  }

  Result<uint64_t> ReadBootId() override { return disk_.boot_id_; }

  Result<std::vector<SegmentNumber>> ListSegments() override {
    std::vector<SegmentNumber> numbers;
    numbers.reserve(image_.segments.size());
    for (const auto& [number, segment] : image_.segments) numbers.push_back(number);
    return numbers;
  }

  Result<std::shared_ptr<SegmentFile>> OpenSegment(SegmentNumber number, uint64_t size) override {
    Segment& segment = image_.segments[number];
    segment.size = std::max(segment.size, size);
    return std::make_shared<SimulatedSegmentFile>(disk_, *this, number, job_syncs_);
  }

  Result<size_t> ReadSegment(SegmentNumber number, uint64_t offset, std::span<char> output,
                             CacheMode mode) override {
    MENDFS_CHECK(mode == CacheMode::kCached ||
                 (offset % kBlockBytes == 0 && output.size() % kBlockBytes == 0));
    if (!image_.segments.contains(number)) return MakeError(ENOENT, "segment {} is missing", number);
    const Segment& segment = image_.segments[number];
    const auto sector = segment.unreadable_sectors.lower_bound(offset - offset % kSectorBytes);
    RETURN_IF_ERROR(
        disk_.CheckRead(sector != segment.unreadable_sectors.end() && *sector < offset + output.size()));
    const size_t size = std::min(output.size(), segment.size - std::min(offset, segment.size));
    const size_t copied = offset < segment.bytes.size() ? segment.bytes.copy(output.data(), size, offset) : 0;
    std::ranges::fill(output.subspan(copied, size - copied), '\0');
    disk_.job_accesses_.push_back({DeviceAccess::Type::kRead, number, offset, size});
    return size;
  }

  Result<> DeleteSegment(SegmentNumber number) override {
    image_.segments.erase(number);
    return {};
  }

  Result<> ReplaceSegment(SegmentNumber number, std::string_view bytes) override {
    const std::string_view written_bytes = bytes.substr(0, RoundUpToBlock(bytes.find_last_not_of('\0') + 1));
    if (written_bytes.size() > disk_.GetFreeBytes()) return MakeError(ENOSPC);
    Segment& segment = image_.segments[number] = {};
    segment.bytes = written_bytes;
    segment.size = bytes.size();
    return {};
  }

  Result<uint64_t> AllocateSegment(SegmentNumber number, uint64_t size, bool may_create) override {
    if (!may_create && !image_.segments.contains(number)) return 0;
    const uint64_t free_bytes = disk_.GetFreeBytes() / kBlockBytes * kBlockBytes;
    Segment& segment = image_.segments[number];
    const uint64_t old_size = std::max(segment.allocated_bytes, segment.bytes.size());
    segment.allocated_bytes = std::clamp(size, old_size, old_size + free_bytes);
    if (size > 0) segment.size = std::max(segment.size, std::min(size, segment.allocated_bytes));
    return segment.allocated_bytes;
  }

  Result<> TruncateSegment(SegmentNumber number, uint64_t size) override {
    const auto entry = image_.segments.find(number);
    if (entry == image_.segments.end()) return MakeError(ENOENT);
    Segment& segment = entry->second;
    MENDFS_CHECK(segment.bytes.find_first_not_of('\0') == std::string::npos);
    segment = {.size = size, .allocated_bytes = std::min(segment.allocated_bytes, size)};
    return {};
  }

  Result<> RecycleSegment(SegmentNumber number, uint64_t size, SegmentNumber new_number) override {
    if (image_.segments.contains(new_number)) return MakeError(EEXIST);
    if (image_.segments.erase(number) == 0) return MakeError(ENOENT);
    image_.segments[new_number] = {.size = size, .allocated_bytes = size};
    return {};
  }

  Result<Index*> OpenIndex(bool is_new, uint64_t) override {
    if (is_new) {
      image_.index.emplace();
      image_.index_damage.clear();
    }
    index_ = MakeDamageDetectingIndex(*this, std::make_unique<SimulatedIndex>(disk_, image_));
    RETURN_IF_ERROR(index_->CheckFiles());
    return index_.get();
  }

  uint64_t RestoreIndexBlocks() override { return 0; }

  Result<Index*> CreateReplacementIndex(uint64_t) override {
    replacement_.index.emplace();
    return &replacement_index_;
  }

  Result<> ReplaceIndex() override {
    image_.index = std::move(replacement_.index);
    image_.index_damage.clear();
    return {};
  }

  Result<> ProbeDisk() override { return disk_.CheckRead(false); }

  Result<DiskSpace> GetSpace() override {
    return DiskSpace{disk_.options_.capacity_bytes, disk_.GetFreeBytes()};
  }

 private:
  SimulatedDisk& disk_;
  Image& image_;
  std::unique_ptr<Index> index_;
  std::optional<uint64_t> volatile_watermark_id_;
  Image replacement_;  // Holds only an index.
  SimulatedIndex replacement_index_{disk_, replacement_};
  std::vector<SegmentNumber> job_syncs_;  // The segments that the running job has synced.
};

Waiter SimulatedDisk::WaitForLatency() {
  MENDFS_CHECK(scheduler_ != nullptr);
  return scheduler_->Sleep(Duration(random_() % (options_.max_latency.count() / 2 + 1)));
}

void SimulatedDisk::SetHangMode(HangMode mode) {
  hang_mode_ = mode;
  if (hang_mode_changed_) hang_mode_changed_->NotifyAll();
}

bool SimulatedDisk::IsHanging(WorkQueue queue) const {
  if (hang_mode_ == HangMode::kRepairJobs) return queue == WorkQueue::kRepair;
  const bool is_write = queue == WorkQueue::kLog || queue == WorkQueue::kBackground;
  return hang_mode_ == HangMode::kReadsAndWrites ||
         hang_mode_ == (is_write ? HangMode::kWrites : HangMode::kReads);
}

void SimulatedDisk::CrashProcess() const { MENDFS_CHECK(!is_open_); }

void SimulatedDisk::CutPower() {
  CrashProcess();
  ++boot_id_;
  has_opened_watermark_ = false;
  // A power cut before any recovery would put that damage outside the guarantees.
  if (has_unexamined_damage_) image_.durable_watermark = image_.watermark;
  image_.watermark = image_.durable_watermark;
  for (auto& [number, segment] : image_.segments) {
    segment.unsynced_sectors.merge(segment.abandoned_sectors);
    constexpr std::array kLossPercents{0U, 5U, 50U, 100U};
    const unsigned loss_percent = kLossPercents.at(random_() % kLossPercents.size());
    for (auto& [offset, durable_bytes] : std::exchange(segment.unsynced_sectors, {})) {
      if (random_() % 100 >= loss_percent) continue;
      durable_bytes.resize(kSectorBytes);
      segment.bytes.replace(offset, kSectorBytes, durable_bytes);
    }
  }
}

void SimulatedDisk::CutPowerBeforeWriteback() {
  image_.durable_watermark = synced_watermark_;
  CutPower();
}

void SimulatedDisk::Wipe() { RestoreSnapshot({}, RestoreMode::kBlockLevel); }

void SimulatedDisk::RestoreSnapshot(const Image& snapshot, RestoreMode mode) {
  CrashProcess();
  image_ = snapshot;
  if (mode != RestoreMode::kDiskOnly) DeleteVolatileWatermarks();
  has_opened_watermark_ = false;  // The snapshot may be of a disk that has just lost power.
  if (mode == RestoreMode::kFileCopy && image_.superblock)
    image_.watermark_identity = image_.superblock->identity = DrawIdentity();
}

bool SimulatedDisk::CorruptBlob() { return CorruptBatch(/*targets_blobs=*/true); }

bool SimulatedDisk::CorruptLog() { return CorruptBatch(/*targets_blobs=*/false); }

bool SimulatedDisk::CorruptBatch(bool targets_blobs) {
  std::vector<BatchExtent> batches = ListSyncedBatches(image_);
  if (targets_blobs)
    std::erase_if(batches, [](const BatchExtent& batch) { return batch.header.blob_bytes == 0; });
  if (batches.empty()) return false;
  const auto& [bytes, offset, header] = batches[random_() % batches.size()];
  uint64_t index = 0;
  if (targets_blobs) {
    index = sizeof(header) + random_() % header.blob_bytes;
  } else {
    index = random_() % (sizeof(header) + header.record_bytes);
    if (index >= sizeof(header)) index += header.blob_bytes;
  }
  const auto mask = static_cast<char>(1U << (random_() % 8));
  bytes->at(offset + index) ^= mask;
  if (targets_blobs && !keeps_redundancy_)
    bytes->at(offset + header.GetBatchSize() - kSectorBytes + index % kSectorBytes) ^= mask;
  return true;
}

bool SimulatedDisk::ZeroLastBatch() {
  const std::vector<BatchExtent> batches = ListSyncedBatches(image_);
  if (batches.empty() || !has_opened_watermark_) return false;
  const auto& [bytes, offset, header] =
      *std::ranges::max_element(batches, {}, [](const BatchExtent& batch) { return batch.header.position; });
  const uint64_t size = random_() % 2 == 0 ? header.GetBatchSize() : kSectorBytes;
  const uint64_t index = random_() % (header.GetRecordsOffset() + header.record_bytes) / size;
  bytes->replace(offset + index * size, size, size, '\0');
  has_unexamined_damage_ = true;
  return true;
}

bool SimulatedDisk::MakeSectorUnreadable() {
  const std::vector<BatchExtent> batches = ListSyncedBatches(image_);
  if (batches.empty()) return false;
  const auto& [bytes, offset, header] = batches[random_() % batches.size()];
  const uint64_t sector = offset + random_() % header.GetBatchSize() / kSectorBytes * kSectorBytes;
  for (auto& [number, segment] : image_.segments) {
    if (&segment.bytes == bytes) segment.unreadable_sectors.insert(sector);
  }
  return true;
}

bool SimulatedDisk::CorruptIndex() { return CorruptIndexRows({}); }

bool SimulatedDisk::CorruptInnerIndexRows() {
  std::set<std::string> spared_keys{std::string(1, kCheckpointTable)};
  for (const std::string_view key : {kMetadataKey, kLostKeysKey, kLostRangesKey})
    spared_keys.insert(static_cast<char>(Table::kMetadata) + std::string(key));
  return CorruptIndexRows(spared_keys);
}

bool SimulatedDisk::CorruptIndexRows(const std::set<std::string>& spared_keys) {
  constexpr size_t kMaxRowCount = 8;
  const auto is_spared = [&](const auto& row) { return spared_keys.contains(row.first); };
  if (!image_.index || std::ranges::all_of(*image_.index, is_spared)) return false;
  const auto may_damage = [&](IndexRows::iterator row) {
    return row != image_.index->end() && !is_spared(*row);
  };
  auto first = image_.index->end();
  while (!may_damage(first)) first = std::next(image_.index->begin(), random_() % image_.index->size());
  auto last = first;
  for (size_t count = random_() % kMaxRowCount; count > 0 && may_damage(std::next(last)); --count) {
    // The lookup of an absent key within the range would fail too.
    if (spared_keys.upper_bound(last->first) != spared_keys.upper_bound(std::next(last)->first)) break;
    ++last;
  }
  image_.index_damage.push_back({first->first, last->first, random_() % 2 == 0});
  return true;
}

Result<> SimulatedDisk::CheckRead(bool is_unreadable) {
  if (failing_read_count_ == 0 && !is_unreadable) return {};
  if (failing_read_count_ > 0) --failing_read_count_;
  return MakeError(read_error_code_, "the simulated disk cannot read");
}

bool SimulatedDisk::DeleteFile() {
  const size_t choice = random_() % (image_.segments.size() + 2);
  if (choice == 0) return std::exchange(image_.superblock, {}).has_value();
  if (choice == 1) return std::exchange(image_.index, {}).has_value();
  image_.segments.erase(std::next(image_.segments.begin(), choice - 2));
  return true;
}

uint64_t SimulatedDisk::GetUsedBytes() const {
  uint64_t bytes = GetIndexBytes();
  for (const auto& [number, segment] : image_.segments) {
    bytes +=
        std::max<uint64_t>(segment.bytes.size(), options_.counts_allocations ? segment.allocated_bytes : 0);
  }
  for (const std::string& segment : set_aside_segments_)
    bytes += counts_set_aside_bytes_ ? segment.size() : 0;
  return bytes;
}

uint64_t SimulatedDisk::GetFreeBytes() const {
  if (is_filled_by_other_program_ || is_filled_by_index_) return 0;
  return SubtractSaturating(options_.capacity_bytes, GetUsedBytes());
}

Task<Result<std::unique_ptr<Volume>>> SimulatedDisk::OpenVolume() {
  co_await WaitForLatency();
  co_return std::make_unique<SimulatedVolume>(*this);
}

Task<Result<std::vector<std::string>>> SimulatedDisk::ReadOwnerLabels() {
  std::vector<std::string> labels = set_aside_labels_;
  labels.insert(labels.begin(), image_.owner_label);
  co_return labels;
}

Task<Result<>> SimulatedDisk::WriteOwnerLabel(std::string label) {
  image_.owner_label = std::move(label);
  co_return {};
}

Task<Result<>> SimulatedDisk::SetVolumeAside() {
  co_await WaitForLatency();
  set_aside_labels_.push_back(image_.owner_label);
  for (const bool is_log : {false, true}) {
    for (auto& [number, segment] : image_.segments) {
      if (IsLogSegment(number) == is_log) set_aside_segments_.push_back(std::move(segment.bytes));
    }
  }
  Wipe();
  co_await WaitForLatency();
  co_return {};
}

Task<Result<std::vector<std::string>>> SimulatedDisk::ListSetAsideSegments() {
  std::vector<std::string> paths(set_aside_segments_.size());
  for (size_t index = 0; index < paths.size(); ++index) paths[index] = std::to_string(index);
  if (reverses_set_aside_segments_) std::ranges::reverse(paths);
  co_return paths;
}

Task<Result<std::string>> SimulatedDisk::ReadSetAsideSegment(std::string path, bool skips_damage) {
  co_await WaitForLatency();
  const std::string& segment = set_aside_segments_.at(std::stoul(path));
  if (!are_set_aside_segments_unreadable_) co_return segment;
  if (skips_damage) co_return std::string(segment.size(), '\0');
  co_return MakeError(read_error_code_, "the simulated disk cannot read");
}

Task<Result<>> SimulatedDisk::DeleteSetAsideSegment(std::string path) {
  co_await WaitForLatency();
  set_aside_segments_.at(std::stoul(path)).clear();
  co_return {};
}

Task<Result<std::string>> SimulatedDisk::QuarantineVolume() {
  co_await WaitForLatency();
  quarantined_image_ = image_;
  Wipe();
  co_await WaitForLatency();
  co_return "the quarantine";
}

Task<Result<>> SimulatedDisk::DeleteSetAsideVolumes() {
  co_await WaitForLatency();
  set_aside_labels_.clear();
  set_aside_segments_.clear();
  co_return {};
}

}  // namespace mendfs
