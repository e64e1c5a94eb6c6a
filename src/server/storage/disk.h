// What the store needs from a machine: a superblock, a watermark, segment files, an index and worker threads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "server/storage/store.h"

namespace mendfs {

// Segment I/O is aligned to this size in offset, length and address.
inline constexpr size_t kBlockBytes = 4096;
// After a power cut, each sector of an unsynced write holds either its old or its new content.
inline constexpr size_t kSectorBytes = 512;

using SegmentNumber = uint64_t;

// Differs between a file and its copy.
struct FileIdentity {
  uint64_t inode_number = 0;
  int64_t birth_time_ns = 0;

  bool operator==(const FileIdentity&) const = default;
};

struct IdentifiedFile {
  std::string bytes;
  FileIdentity identity;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
};

// Jobs of different queues never wait for each other. kIndex has the index reads of requests.
enum class WorkQueue : uint8_t { kLog, kForeground, kBackground, kRepair, kIndex };

enum class CacheMode : uint8_t { kCached, kUncached };

// A segment that is open for appending. One job at a time may use it.
class SegmentFile {
 public:
  virtual ~SegmentFile() = default;
  // Extends the file if necessary. May overwrite what follows the written range with zeros.
  virtual Result<> Write(uint64_t offset, std::string_view bytes) = 0;
  // Like Write, but changes no byte outside the range.
  virtual Result<> Overwrite(uint64_t offset, std::string_view bytes) = 0;
  // The writes are durable once the job that called this has completed.
  virtual Result<> Sync() = 0;

  // For the scheduler's thread: Write and Sync in one step that needs no job, for the ranges that
  // CanSubmit allows. REQUIRES: one submission per volume at a time; the file outlives the task.
  virtual bool CanSubmit(uint64_t offset, uint64_t size) = 0;
  virtual Task<Result<>> SubmitDurableWrite(uint64_t offset, Buffer bytes) = 0;
};

// An index key is one byte that names the table, followed by the key within the table.
struct IndexChange {
  char table = 0;
  std::string_view key;
  std::optional<std::string_view> value;  // Absent for an erasure.
};

struct IndexPage {
  std::vector<Row> rows;
  bool is_last = false;  // No further row is in the range.
};

enum class ScanMode : uint8_t {
  // Never blocks: returns early, possibly without a row, instead of reading the disk or skipping many erased
  // rows.
  kBounded,
  kComplete,
  kUncached,  // Like kComplete, and leaves the cache alone.
};

// An ordered map. Thread-safe. Corruption fails with EUCLEAN and never reads as absence.
class Index {
 public:
  virtual ~Index() = default;
  virtual Result<std::optional<std::string>> Get(char table, std::string_view key) = 0;
  // Never blocks. False proves that the row is absent.
  virtual bool MayContain(char table, std::string_view key) = 0;
  // Like Get, but returns false instead of blocking or failing.
  virtual bool TryGet(char table, std::string_view key, std::optional<std::string>& value) = 0;
  // A page of large values may have fewer rows, unless `row_limit` is SIZE_MAX.
  virtual Result<IndexPage> Scan(char table, const KeyRange& range, size_t row_limit, ScanMode mode) = 0;
  // Atomic, and durable on return. REQUIRES: not empty, strictly ascending by table and key; one caller.
  // After ENOSPC the index stays readable, with or without the changes, and the call may be repeated.
  virtual Result<> Commit(std::span<const IndexChange> changes) = 0;
  // Whether Commit should wait for the index's own compaction.
  virtual bool IsBacklogged() = 0;
  virtual uint64_t GetDiskBytes() = 0;
  // The free space that the index's own compaction needs at this size. Never blocks.
  virtual uint64_t GetCompactionBytes(uint64_t disk_bytes) const { return disk_bytes / 8; }
  // Frees the space of all replaced and erased rows now, if the disk can hold the result beside them. The
  // next Commit reports a failure. REQUIRES: the caller of Commit.
  virtual void Compact() {}
  // Whether the index is about to take or free blocks by itself, for a compaction or after one.
  virtual bool IsChangingFiles() = 0;
  // Fails with EUCLEAN if a file of the index is missing.
  virtual Result<> CheckFiles() = 0;
  // Whether a scan or compaction that the index runs by itself has failed since the last call. Never blocks.
  virtual bool TakeBackgroundFailure() = 0;
};

// The files of one store. All methods but RunJob block, so they belong in a job. They are thread-safe.
// Destruction discards the jobs that have not started and waits for the others.
class Volume {
 public:
  virtual ~Volume() = default;

  // Runs `job` off the scheduler's thread. It may outlive a cancelled caller, so it must own what it uses,
  // apart from this volume and its index.
  template <typename Job>
  Task<std::invoke_result_t<Job>> RunJob(WorkQueue queue, Job job) {
    auto output = std::make_shared<std::optional<std::invoke_result_t<Job>>>();
    co_await Execute(queue, [output, job = std::move(job)]() mutable { output->emplace(job()); });
    co_return std::move(**output);
  }
  virtual Task<> Execute(WorkQueue queue, std::function<void()> job) = 0;

  // Fails with ENOENT if there is no superblock.
  virtual Result<IdentifiedFile> ReadSuperblock() = 0;
  // Atomically and durably replaces the superblock with a new file that holds encode(its identity).
  virtual Result<> WriteSuperblock(const std::function<std::string(FileIdentity)>& encode) = 0;
  // Returns the bytes of the backup, with the identity of the superblock itself, if that exists.
  virtual Result<IdentifiedFile> ReadSuperblockBackup() = 0;
  virtual Result<> WriteSuperblockBackup(std::string_view bytes) = 0;

  // An unreadable block reads as zeros.
  virtual Result<std::string> ReadLogParity() = 0;
  // Durably discards the file's content, and stores `bytes` as far as the disk has space.
  virtual Result<> ReplaceLogParity(std::string_view bytes) = 0;
  // Never blocks. A crash or a full disk may lose the write. REQUIRES: ReplaceLogParity has succeeded.
  virtual void UpdateLogParity(uint64_t offset, std::string bytes) = 0;

  virtual Result<IdentifiedFile> ReadWatermark() = 0;
  // Overwrites or creates the file with encode(its identity), and maps it until the next call or the volume's
  // destruction.
  virtual Result<> OpenWatermark(const std::function<std::string(FileIdentity)>& encode) = 0;
  // For the scheduler's thread: stores `bytes` at the start of the mapping, where they outlive the process.
  // Returns false if the file system cannot make the page writable. REQUIRES: the watermark is open.
  virtual bool UpdateWatermark(std::string_view bytes) = 0;
  // Does nothing unless the watermark has been opened.
  virtual Result<> SyncWatermark() = 0;
  // The deletion need not be durable.
  virtual Result<> DeleteWatermark() = 0;
  // The volatile watermark `id` is a position in the machine's memory, which a rollback of the disk does not
  // revert. Returns 0 if there is none.
  virtual LogPosition ReadVolatileWatermark(uint64_t id) = 0;
  // Creates it if necessary. REQUIRES: the watermark is open.
  virtual Result<> OpenVolatileWatermark(uint64_t id) = 0;
  // For the scheduler's thread. Does nothing unless one is open. A failure leaves the earlier position.
  virtual void UpdateVolatileWatermark(LogPosition position) = 0;
  // Changes whenever the machine starts.
  virtual Result<uint64_t> ReadBootId() = 0;

  // In ascending order.
  virtual Result<std::vector<SegmentNumber>> ListSegments() = 0;
  // Durably creates the segment if it is missing, and extends it with zeros to at least `size` bytes.
  virtual Result<std::shared_ptr<SegmentFile>> OpenSegment(SegmentNumber number, uint64_t size) = 0;
  // Returns the byte count, which is short only at the end of the file. Fails with ENOENT if it is missing.
  virtual Result<size_t> ReadSegment(SegmentNumber number, uint64_t offset, std::span<char> output,
                                     CacheMode mode) = 0;
  // Succeeds if the segment is missing. The deletion need not be durable.
  virtual Result<> DeleteSegment(SegmentNumber number) = 0;

  // Atomically and durably replaces the segment with a new file that holds `bytes`. REQUIRES: it is not open.
  virtual Result<> ReplaceSegment(SegmentNumber number, std::string_view bytes) = 0;

  // Allocates the first `size` bytes of the segment as far as the disk has space, and changes no content.
  // Returns how many leading bytes are allocated, which is 0 for a segment that stays missing.
  virtual Result<uint64_t> AllocateSegment(SegmentNumber number, uint64_t size, bool may_create) = 0;
  // Returns the blocks after the first `size` bytes to the file system. REQUIRES: the segment is unused.
  virtual Result<> TruncateSegment(SegmentNumber number, uint64_t size) = 0;
  // Durably turns the first `size` bytes of an unused segment into zeros, discards the others, and renames
  // it, without returning its blocks to the file system. Fails with EEXIST if `new_number` exists.
  virtual Result<> RecycleSegment(SegmentNumber number, uint64_t size, SegmentNumber new_number) = 0;

  // The index lives as long as the volume. `is_new` discards any existing index and creates an empty one.
  virtual Result<Index*> OpenIndex(bool is_new, uint64_t cache_bytes) = 0;
  // Restores damaged blocks of the index from their parity, and returns their count. REQUIRES: it is closed.
  virtual uint64_t RestoreIndexBlocks() = 0;
  // Creates an empty index beside the current one. OpenIndex deletes it, unless ReplaceIndex has followed.
  virtual Result<Index*> CreateReplacementIndex(uint64_t cache_bytes) = 0;
  // Closes both indexes, and atomically and durably makes the replacement the current one.
  virtual Result<> ReplaceIndex() = 0;

  // Succeeds if the disk can write a new block and read it back or, if it is full, read an old one.
  virtual Result<> ProbeDisk() = 0;

  virtual Result<DiskSpace> GetSpace() = 0;
};

// One server's directory. It outlives the stores that are opened on it.
class Disk {
 public:
  virtual ~Disk() = default;
  // Creates an empty volume if there is none. Fails with EBUSY if another process uses the directory.
  // REQUIRES: no other volume of this disk is open.
  virtual Task<Result<std::unique_ptr<Volume>>> OpenVolume() = 0;
  // The label of the volume, and then those of the volumes that were set aside. An unreadable one is empty.
  // See server/node/store_owner.
  virtual Task<Result<std::vector<std::string>>> ReadOwnerLabels() = 0;
  // Atomic and durable. Writes nothing if the volume has this label. REQUIRES: the volume exists.
  virtual Task<Result<>> WriteOwnerLabel(std::string label) = 0;
  // See SetStoreAside and DeleteSetAsideStores.
  virtual Task<Result<>> SetVolumeAside() = 0;
  virtual Task<Result<>> DeleteSetAsideVolumes() = 0;
  // The paths of the segments of the volumes that were set aside: the cold ones, and then the log in order.
  virtual Task<Result<std::vector<std::string>>> ListSetAsideSegments() = 0;
  // Returns the whole file. With `skips_damage`, an unreadable block reads as zeros.
  virtual Task<Result<std::string>> ReadSetAsideSegment(std::string path, bool skips_damage) = 0;
  virtual Task<Result<>> DeleteSetAsideSegment(std::string path) = 0;
  // Like SetVolumeAside, to a location that no method reads or deletes. Returns that location.
  virtual Task<Result<std::string>> QuarantineVolume() = 0;
};

}  // namespace mendfs
