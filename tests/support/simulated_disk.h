// An in-memory Disk with seeded latencies and faults, on which the production store runs deterministically.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/scheduler.h"
#include "server/storage/disk.h"
#include "support/simulated_device.h"

namespace mendfs {

struct SimulatedDiskOptions {
  uint64_t capacity_bytes = uint64_t{1} << 30U;
  // Each job takes a uniformly distributed time up to this.
  Duration max_latency = 400us;
  // The disk space that each row of the index takes.
  uint64_t index_row_bytes = 0;
  // Whether allocated bytes take free space before they are written, as on a real file system.
  bool counts_allocations = false;
  // The reads, writes and syncs of segments and the commits of the index also queue for this device.
  DeviceSpeed speed;
};

// Store options that make segment rotation, checkpoints and compaction frequent and cheap.
inline StoreOptions MakeSimulatedStoreOptions() {
  return {.segment_bytes = 64U << 10U, .memory_bytes = 128U << 10U, .scrub_bytes_per_second = 1U << 20U};
}

// Outlives the Store and the Scheduler of a crashed process.
class SimulatedDisk final : public Disk {
 public:
  struct Segment {
    uint64_t size = 0;
    uint64_t allocated_bytes = 0;  // Writes below this need no free space.
    std::string bytes;             // What reads see. Zeros follow up to `size`.
    // Sector offset -> durable content, for the sectors that were written since the last sync.
    std::map<uint64_t, std::string> unsynced_sectors;
    // The same for the sectors of a failed sync, which no later sync covers unless they are written again.
    std::map<uint64_t, std::string> abandoned_sectors;
    std::set<uint64_t> unreadable_sectors;  // Offsets. A write makes a sector readable again.
  };

  using IndexRows = std::map<std::string, std::string, std::less<>>;

  // A block of the index. Each read that touches the keys from `first_key` to `last_key` fails.
  struct IndexDamage {
    std::string first_key;
    std::string last_key;
    bool is_unreadable = false;  // Otherwise its checksum is wrong.
  };

  // The content of the disk, as a value.
  struct Image {
    std::optional<IdentifiedFile> superblock;
    std::string owner_label;
    std::string superblock_backup;
    std::string log_parity;
    FileIdentity watermark_identity;
    std::string watermark;          // What reads see.
    std::string durable_watermark;  // Lags until a sync or a writeback.
    std::map<SegmentNumber, Segment> segments;
    std::optional<IndexRows> index;
    std::vector<IndexDamage> index_damage;
    bool is_superblock_unreadable = false;
  };

  enum class RestoreMode : uint8_t {
    kFileCopy,    // The files get new identities, so OpenStore fails with ESTALE.
    kBlockLevel,  // The store cannot notice, because its volatile watermark is lost too.
    kDiskOnly,    // At block level. The volatile watermark stays until the next boot.
  };

  // The jobs that do not complete. Reads of the index on the scheduler's thread never block.
  enum class HangMode : uint8_t { kNone, kWrites, kReads, kReadsAndWrites, kRepairJobs };

  explicit SimulatedDisk(uint64_t seed, SimulatedDiskOptions options = {})
      : options_(options), random_(seed) {}

  // Binds the disk to the scheduler of a new process. Must precede OpenStore.
  void Attach(Scheduler& scheduler) {
    scheduler_ = &scheduler;
    hang_mode_changed_.emplace(scheduler);
  }

  // REQUIRES for these: the store is destroyed.
  // Unsynced writes stay readable and stay unsynced.
  void CrashProcess() const;
  // Keeps, drops or tears the unsynced writes of each segment, by 512-byte sector, and starts a new boot.
  void CutPower();
  // Like CutPower, with the watermark as of its last sync.
  void CutPowerBeforeWriteback();
  // By default the superblock backup and the log parity are lost, so that damage reaches the later repairs.
  void KeepRedundancy() { keeps_redundancy_ = true; }
  // As the restart of a container does.
  void DeleteVolatileWatermarks() { volatile_watermarks_.clear(); }
  void Wipe();
  void RestoreSnapshot(const Image& snapshot, RestoreMode mode);

  Image TakeSnapshot() const { return image_; }
  const std::optional<Image>& GetQuarantinedImage() const { return quarantined_image_; }

  // The faults below may be injected at any time. Those that return bool return false without a target.
  // Flips one bit of a random blob, live or garbage, in a synced batch. Without KeepRedundancy, it also
  // flips that bit of the parity sector.
  bool CorruptBlob();
  // Flips one bit in the header or the records of such a batch.
  bool CorruptLog();
  // Zeroes one random sector of the newest synced batch of the log, or all of that batch. It has no target
  // between a power cut and the next recovery, when that damage is indistinguishable from a torn write.
  bool ZeroLastBatch();
  // Makes one random sector of a synced batch unreadable.
  bool MakeSectorUnreadable();
  // Damages a few adjacent rows of the index.
  bool CorruptIndex();
  // Spares the rows that a salvage requires, present or not, which in a large index are seldom hit.
  bool CorruptInnerIndexRows();
  // The errno of a read that meets an unreadable sector.
  void SetReadErrorCode(int code) { read_error_code_ = code; }
  // The next `read_count` reads and probes fail, as during the loss of a path. SIZE_MAX is a dead disk.
  void FailNextReads(size_t read_count) { failing_read_count_ = read_count; }
  bool HasSetAsideVolume() const { return !set_aside_labels_.empty(); }
  // Deletes a random segment, the index or the superblock.
  bool DeleteFile();
  void FailNextSync() { fails_next_sync_ = true; }
  // Writes fail with ENOSPC beyond the capacity.
  void SetCapacity(uint64_t capacity_bytes) { options_.capacity_bytes = capacity_bytes; }
  // Otherwise a store that was set aside takes no space.
  void CountSetAsideBytes() { counts_set_aside_bytes_ = true; }
  // Lists the later fragments of a blob before its first one.
  void ReverseSetAsideSegments() { reverses_set_aside_segments_ = true; }
  void FailSetAsideReads(bool is_failing) { are_set_aside_segments_unreadable_ = is_failing; }
  // Another program holds every free block, and at once takes each one that is freed.
  void SetFilledByOtherProgram(bool is_filled) { is_filled_by_other_program_ = is_filled; }
  // A compaction of the index holds every free block meanwhile.
  void SetFilledByIndex(bool is_filled) { is_filled_by_index_ = is_filled; }
  // The index takes no checkpoint meanwhile, as while it compacts its own files.
  void SetIndexBacklogged(bool is_backlogged) { is_index_backlogged_ = is_backlogged; }
  void SetMaxLatency(Duration max_latency) { options_.max_latency = max_latency; }
  void SetSpeed(DeviceSpeed speed) { options_.speed = speed; }
  // Otherwise the first lookup of each row is a read of the device.
  void SetIndexInPageCache(bool is_cached) { is_index_in_page_cache_ = is_cached; }
  const DeviceStatistics& GetDeviceStatistics() const { return device_.GetStatistics(); }
  // Each job of the log takes this much longer.
  void SetSyncDelay(Duration delay) { sync_delay_ = delay; }
  // A job hangs either before it takes effect, or between its writes and its sync.
  void SetHangMode(HangMode mode);

  uint64_t GetUsedBytes() const;
  // For faults at an exact location.
  Image& GetImage() { return image_; }

  Task<Result<std::unique_ptr<Volume>>> OpenVolume() override;
  Task<Result<std::vector<std::string>>> ReadOwnerLabels() override;
  Task<Result<>> WriteOwnerLabel(std::string label) override;
  Task<Result<>> SetVolumeAside() override;
  Task<Result<>> DeleteSetAsideVolumes() override;
  Task<Result<std::vector<std::string>>> ListSetAsideSegments() override;
  Task<Result<std::string>> ReadSetAsideSegment(std::string path, bool skips_damage) override;
  Task<Result<>> DeleteSetAsideSegment(std::string path) override;
  Task<Result<std::string>> QuarantineVolume() override;

 private:
  class SimulatedIndex;
  class SimulatedSegmentFile;
  class SimulatedVolume;

  Waiter WaitForLatency();
  bool IsHanging(WorkQueue queue) const;
  uint64_t GetIndexBytes() const {
    return image_.index ? image_.index->size() * options_.index_row_bytes : 0;
  }
  uint64_t GetFreeBytes() const;
  FileIdentity DrawIdentity() { return {.inode_number = random_(), .birth_time_ns = 1}; }
  bool CorruptBatch(bool targets_blobs);
  bool CorruptIndexRows(const std::set<std::string>& spared_keys);
  Result<> CheckRead(bool is_unreadable);

  SimulatedDiskOptions options_;
  std::mt19937_64 random_;
  Scheduler* scheduler_ = nullptr;
  HangMode hang_mode_ = HangMode::kNone;
  std::optional<Signal> hang_mode_changed_;
  Duration sync_delay_{};
  SimulatedDevice device_;
  std::vector<DeviceAccess> job_accesses_;  // Of the running job.
  Image image_;
  std::optional<Image> quarantined_image_;
  std::string synced_watermark_;
  std::map<uint64_t, LogPosition> volatile_watermarks_;
  uint64_t boot_id_ = 1;
  uint64_t job_count_ = 0;
  bool has_opened_watermark_ = false;   // In this boot.
  bool has_unexamined_damage_ = false;  // From ZeroLastBatch until the watermark is read.
  bool is_open_ = false;
  std::vector<std::string> set_aside_labels_;
  std::vector<std::string> set_aside_segments_;
  bool counts_set_aside_bytes_ = false;
  bool reverses_set_aside_segments_ = false;
  bool are_set_aside_segments_unreadable_ = false;
  int read_error_code_ = EIO;
  size_t failing_read_count_ = 0;
  bool is_filled_by_other_program_ = false;
  bool is_filled_by_index_ = false;
  bool keeps_redundancy_ = false;
  bool is_index_in_page_cache_ = false;
  bool is_index_backlogged_ = false;
  bool fails_next_sync_ = false;
};

}  // namespace mendfs
