// One replica's durable state: ordered tables, counters and blobs behind one append-only log.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/blob_bytes.h"
#include "base/key_index.h"
#include "base/result.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "config/store_options.h"
#include "server/storage/background_budget.h"
#include "server/storage/log_evidence.h"

namespace mendfs {

class Disk;
class RepairReader;

// The ids are part of the disk format. The store keeps a table under any id below kTableIdLimit but 10 to 12,
// which are its own, whether or not this release names it. A new table takes the next unused id.
enum class Table : uint8_t {
  kMetadata = 0,         // A few rows that describe the replica.
  kRecords = 1,          // Register key -> version and value.
  kShards = 2,           // Guard key -> summary of the directory shard.
  kPendingNext = 3,      // Register keys that replica (index + 1) % 3 is not known to hold.
  kPendingPrevious = 4,  // Register keys that replica (index + 2) % 3 is not known to hold.
  kAudits = 5,           // Inode keys whose local blobs may be incomplete or garbage.
  kUnsettled = 6,        // Register keys with an intent, a receipt or an unlinked inode.
  kTombstones = 7,       // Queue of tombstones that all replicas hold.
  kLockedFiles = 8,      // Inode keys with flock or fcntl locks.
  kDeferredKeys = 9,     // Batches of register keys whose pending and unsettled rows are deferred.
  kBlobs = 10,           // Only for TryLoadRow and PinRows: the store's own row of a blob, by the blob's key.
  kChangedShards = 13,   // Guard keys whose summary the directory's inode may lack.
  // Like kRecords, for the entry tombstones that a replica has missed.
  kArchivedTombstones = 14,
  // Batches of chosen records that one peer is not known to hold.
  kMissedRecords = 15,
};
// These can rise without a change of the stored bytes.
inline constexpr uint8_t kTableIdLimit = 24;
inline constexpr uint8_t kCounterIdLimit = 32;

// Numbers the batches of the log from 1, across restarts.
using LogPosition = uint64_t;

struct Row {
  std::string key;
  std::string value;
};

// Rows in ascending order, as keys and values that point into `owner`.
struct RowRun {
  Table table{};
  std::vector<std::pair<std::string_view, std::string_view>> rows;
  std::shared_ptr<const void> owner;
};

// The keys in [begin, end). An empty `end` means no upper bound.
struct KeyRange {
  std::string begin;
  std::string end;

  bool Contains(std::string_view key) const { return key >= begin && (end.empty() || key < end); }
  bool Overlaps(const KeyRange& other) const { return Contains(other.begin) || other.Contains(begin); }
};

// The bytes [begin, end) of a blob.
struct BlobInterval {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool operator==(const BlobInterval&) const = default;
};

enum class SpaceLevel : uint8_t {
  kAvailable,
  kFull,       // New data must be refused. Names, unlinks and repairs use the reserve.
  kExhausted,  // Blob repair must wait too. Table rows and deletions still work.
};

// On a disk without free blocks, the log continues in space that the store allocated earlier.
enum class LogSpace : uint8_t {
  kAmple,
  kLow,        // The rest is for removals, and for changes that have begun.
  kScarce,     // Changes may be finished and blobs erased, which can return space. None may begin.
  kCritical,   // Only values that some replica has accepted may still be decided.
  kExhausted,  // The rest is for restarts. Whatever mutates repeatedly must wait.
};

struct StoreSpace {
  uint64_t capacity_bytes = 0;
  uint64_t reserve_bytes = 0;
  uint64_t data_bytes = 0;       // The blobs and the index, without garbage.
  uint64_t usable_bytes = 0;     // The most data that the store can hold beside its reserve.
  uint64_t available_bytes = 0;  // The free bytes beyond the reserve.
  // Like `available_bytes`, if large files outside the store went away. A store that was set aside is one.
  uint64_t growth_bytes = 0;
  uint64_t reclaimable_bytes = 0;  // The garbage that compaction frees once the free bytes run low.
};

struct StoreStatistics {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t blob_count = 0;
  uint64_t blob_bytes = 0;
  uint64_t log_bytes = 0;  // Disk space of the log, garbage included.
  uint64_t sync_count = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t damaged_blob_count = 0;
  // Missing or damaged files, whose blobs have yet to be moved or reported as lost.
  uint64_t damaged_segment_count = 0;
  uint64_t blocking_read_count = 0;  // Of the index, on the scheduler's thread, since ForbidBlockingReads.
};

struct SyncLatency {
  Duration pending{};  // For how long the next batch has been waiting to become durable. Zero if idle.
  Duration recent{};   // The peak of the completed batches, which decays within seconds.

  Duration GetEstimate() const { return std::max(pending, recent); }
};

struct RowKey {
  Table table{};
  std::string key;
};

// Keeps rows in memory. It may outlive the store.
using RowPins = std::shared_ptr<const void>;

// Changes whenever the index has taken over the rows of a checkpoint.
using IndexGeneration = uint64_t;
// Like Store::Get, but it misses the changes since the latest checkpoint.
using IndexReader = absl::FunctionRef<std::optional<std::string>(Table table, std::string_view key)>;

// All calls come from the scheduler's thread. A mutation is visible at once and durable later. Mutations
// become durable in order, and those made without an intervening suspension become durable atomically.
// Get, Append and the calls for one blob that return no task block on the disk unless TryLoadRow or PinRows
// has loaded their row. The rows of Table::kMetadata and Table::kDeferredKeys are always loaded.
// Destruction is equivalent to a process crash. REQUIRES at destruction: the callers' tasks are cancelled.
class Store {
 public:
  virtual ~Store() = default;

  virtual std::optional<std::string> Get(Table table, std::string_view key) = 0;
  // The caller states whether the row exists. That keeps row counts exact without a lookup, and lets a
  // short-lived row disappear before it reaches the index.
  virtual void Insert(Table table, std::string_view key, std::string_view value) = 0;   // REQUIRES: absent.
  virtual void Replace(Table table, std::string_view key, std::string_view value) = 0;  // REQUIRES: present.
  virtual void Erase(Table table, std::string_view key) = 0;                            // REQUIRES: present.
  // Extends the value of a row, and logs only `bytes`. REQUIRES: present.
  virtual void Append(Table table, std::string_view key, std::string_view bytes) = 0;
  void InsertOrReplace(Table table, std::string_view key, std::string_view value, bool is_present) {
    is_present ? Replace(table, key, value) : Insert(table, key, value);
  }
  virtual uint64_t GetRowCount(Table table) const = 0;
  // Inserts rows with a checkpoint, past the log and the overlays. They become visible and durable
  // atomically, after all earlier mutations and ingestions, and also if the caller is cancelled. REQUIRES:
  // the rows are absent and not mutated meanwhile; no run is empty or overlaps another; the table is not a
  // work table.
  virtual Task<> IngestRows(std::vector<RowRun> runs) = 0;

  // Returns the first `row_limit` rows of `range` in key order; fewer only at the end of the range. Each
  // row, and each absence, was current at some time during the call.
  Task<std::vector<Row>> Scan(Table table, KeyRange range, size_t row_limit) {
    return ScanBytes(table, std::move(range), row_limit, SIZE_MAX);
  }
  // May also return fewer rows once their values exceed `byte_limit`.
  virtual Task<std::vector<Row>> ScanBytes(Table table, KeyRange range, size_t row_limit,
                                           size_t byte_limit) = 0;

  // Loads a row until the caller's next suspension. Returns false if that needs the disk.
  virtual bool TryLoadRow(Table table, std::string_view key) = 0;
  // Reads the rows on a thread, and keeps them loaded while the result exists, also across checkpoints. It
  // changes no result, and does not suspend if the index holds none of them.
  virtual Task<RowPins> PinRows(std::vector<RowKey> rows) = 0;
  Task<RowPins> PinRows(Table table, std::vector<std::string> keys);
  // From now on, the use of a row that is not loaded is a defect: it is counted, and fails the simulator.
  virtual void ForbidBlockingReads() = 0;

  // Runs `job` on a repair thread. It may outlive a cancelled caller, so it must own what it uses. Returns
  // the generation at its start, or nothing if one of its reads failed.
  virtual Task<std::optional<IndexGeneration>> RunRepairJob(std::function<void(IndexReader)> job) = 0;
  virtual IndexGeneration GetIndexGeneration() const = 0;
  // True if Get returns, for `key` in each table, what a job of that generation has read.
  virtual bool IsIndexCurrent(IndexGeneration generation, std::span<const Table> tables,
                              const HashedKey& key) const = 0;
  // Overlaps the processor's cache misses of later calls for these keys.
  virtual void WarmRows(std::span<const Table> tables, std::span<const HashedKey> keys) const = 0;

  // Durable sums with the atomicity of rows. REQUIRES: index < kCounterIdLimit.
  virtual void AddToCounter(size_t index, int64_t delta) = 0;
  virtual int64_t GetCounter(size_t index) const = 0;
  void SetCounter(size_t index, uint64_t value) {
    AddToCounter(index, static_cast<int64_t>(value - GetCounter(index)));
  }

  // A key always names the same bytes, of which the store holds a prefix, and no write shortens that. This
  // one only fills gaps if the stored blob is longer, and otherwise writes it again. The log takes the
  // checksums as they are. REQUIRES: 1 byte to 1 MiB, from offset 0.
  virtual void PutBlob(std::string_view key, BlobBytes bytes) = 0;
  // For bytes that originate in this process.
  void PutBlob(std::string_view key, Buffer bytes) {
    PutBlob(key, BlobBytes::ComputeChecksums(key, std::move(bytes)));
  }
  // False if the stored prefix ends before `bytes`, or they would exceed kMaxBlobFragmentCount.
  virtual bool CanAppendBlob(std::string_view key, const BlobBytes& bytes) = 0;
  // Extends the blob with those of `bytes` that it lacks. From offset 0 this is PutBlob.
  // REQUIRES: CanAppendBlob; they end within 1 MiB.
  virtual void AppendBlob(std::string_view key, BlobBytes bytes) = 0;
  // Like AppendBlob for any range, so it can leave a gap. REQUIRES: they end within 1 MiB.
  virtual void FillBlob(std::string_view key, const BlobBytes& bytes) = 0;
  // Returns the stored ranges in ascending order. Only damage and FillBlob leave gaps.
  virtual std::vector<BlobInterval> ListBlobRanges(std::string_view key) = 0;
  // Of the stored prefix, which ends at the first gap. Returns 0 if the blob is absent.
  virtual uint32_t GetBlobSize(std::string_view key) = 0;
  bool HasBlob(std::string_view key) { return GetBlobSize(key) != 0; }
  // Does nothing if the blob is absent. The disk space returns in the background.
  virtual void EraseBlob(std::string_view key) = 0;
  // Returns verified bytes, fewer than `length` only at the end of the blob; an unsynced blob is readable.
  // Fails with ENOENT if the blob is absent, or the range has a gap or damage beyond the parity.
  virtual Task<Result<BlobBytes>> ReadBlob(std::string key, uint32_t offset, uint32_t length) = 0;
  // Like ReadBlob from offset 0, in batches that never occupy the threads of foreground reads.
  virtual Task<std::vector<std::optional<BlobBytes>>> ReadBlobsForRepair(std::vector<std::string> keys,
                                                                         std::vector<uint32_t> lengths) = 0;
  // For all stored bytes.
  Task<std::vector<std::optional<BlobBytes>>> ReadBlobsForRepair(std::vector<std::string> keys) {
    std::vector<uint32_t> lengths(keys.size(), UINT32_MAX);
    return ReadBlobsForRepair(std::move(keys), std::move(lengths));
  }
  virtual RepairReader& GetRepairReader() = 0;
  // Like Scan, for blob keys.
  virtual Task<std::vector<std::string>> ListBlobs(KeyRange range, size_t key_limit) = 0;

  // The position that covers every mutation so far.
  virtual LogPosition GetPosition() const = 0;
  virtual LogPosition GetDurablePosition() const = 0;
  // After a failure of the store this never completes, for any position. Whatever was read from the store
  // may leave the process only after this call, because a failed Get or Scan looks like absence.
  virtual Task<> WaitUntilDurable(LogPosition position) = 0;
  // Makes the durable position advance, if necessary with an empty batch. Counts as a suspension.
  virtual void StartSync() = 0;
  virtual SyncLatency GetSyncLatency() const = 0;
  // For how long the reads of foreground tasks have made no progress. Zero for a wait that a seek explains.
  virtual Duration GetReadStall() const = 0;
  // Ends the log with an empty batch and syncs the watermark, so that its end is known after a reboot too.
  // REQUIRES: no later mutation is acknowledged.
  virtual Task<> SealLog() = 0;
  virtual LogEvidence GetLogEvidence() const = 0;
  // Precedes SealLog. Without it, a complete log is incomplete after a reboot.
  virtual void SetWitness(size_t replica_index) = 0;
  virtual void DeclareLogComplete() = 0;

  virtual BackgroundBudget& GetBackgroundBudget() = 0;

  virtual SpaceLevel GetSpaceLevel() const = 0;
  // 100 at SpaceLevel::kAvailable, and below 50 at kExhausted. 0 only from LogSpace::kLow on.
  virtual uint8_t GetFreeReservePercent() const = 0;
  virtual LogSpace GetLogSpace() const = 0;
  // Whether the log can take `byte_count` bytes without a free block, and stays at LogSpace::kAmple.
  virtual bool FitsInLogAllocation(uint64_t byte_count) const = 0;
  virtual StoreSpace GetSpace() const = 0;
  virtual StoreStatistics GetStatistics() const = 0;
};

struct StoreCallbacks {
  // A read or the scrub found the blob damaged. Called right after the discard, in the same batch.
  std::function<void(std::string_view key, uint32_t size)> handle_lost_blob;
  // Called once. EUCLEAN: metadata is corrupt. Any other code: an I/O error, after which the store may be
  // opened again. Must not destroy the store inline.
  std::function<void(const Error& error)> handle_failure;
  // Optional. Returns the rows that handle_lost_blob uses for the blob `key`.
  std::function<std::vector<RowKey>(std::string_view key)> list_lost_blob_rows;
  // Optional. True if the blob `key` keeps its intact chunks beside damaged ones. Any other is erased whole.
  std::function<bool(std::string_view key)> is_divisible_blob;
};

// Recovers the store on `disk`, or creates an empty one. Everything that it shows afterwards is durable.
// Fails with EUCLEAN if metadata is corrupt or a needed file is missing, and with ESTALE if the directory
// is a copy; both call for a rebuild from the peers. Any other error calls for an operator.
Task<Result<std::unique_ptr<Store>>> OpenStore(Scheduler& scheduler, Disk& disk, StoreOptions options,
                                               StoreCallbacks callbacks);

// Atomically moves the closed store out of the way, so that OpenStore creates an empty one.
Task<Result<>> SetStoreAside(Disk& disk);
// Deletes what SetStoreAside kept, if anything. The current store may be open.
Task<Result<>> DeleteSetAsideStores(Disk& disk);

}  // namespace mendfs
