#include "server/disk/posix_volume.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdio>
#include <mutex>

#include "runtime/worker_pool.h"
#include "server/disk/file.h"
#include "server/disk/file_allocation.h"
#include "server/disk/file_replacement.h"
#include "server/disk/guarded_copy.h"
#include "server/disk/posix_segment_file.h"
#include "server/disk/rocksdb_index.h"
#include "server/disk/table_parity.h"
#include "server/disk/volatile_counter.h"
#include "server/disk/write_behind_file.h"
#include "server/storage/bytes.h"
#include "server/storage/damage.h"
#include "server/storage/superblock.h"

namespace mendfs {
namespace {

constexpr std::string_view kSuperblockName = "superblock";
constexpr std::string_view kSuperblockBackupName = "superblock-backup";
constexpr std::string_view kLogParityName = "log-parity";
constexpr std::string_view kWatermarkName = "watermark";
constexpr std::string_view kSegmentsName = "segments";
constexpr std::string_view kReplacementIndexName = "index.new";
constexpr size_t kForegroundThreadCount = 4;
// One each for the checkpointer and, mostly, the compactor.
constexpr size_t kBackgroundThreadCount = 2;
// The queue depth of the random reads that repair needs.
constexpr size_t kRepairThreadCount = 8;

Result<DiskSpace> MeasureSpace(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (error == std::errc::no_such_file_or_directory)
    return MakeError(EUCLEAN, "{} was deleted", directory.native());
  RETURN_IF_ERROR(MakeFileResult("measure the free space of", directory, error));
  return DiskSpace{.total_bytes = space.capacity, .free_bytes = space.available};
}

Result<std::string> ReadFirstBlock(const File& file) {
  std::string bytes(kBlockBytes, '\0');
  ASSIGN_OR_RETURN(const size_t size, file.Read(0, bytes));
  bytes.resize(size);
  return bytes;
}

Result<IdentifiedFile> ReadIdentifiedFile(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDONLY));
  IdentifiedFile content;
  ASSIGN_OR_RETURN(content.bytes, ReadFirstBlock(file));
  ASSIGN_OR_RETURN(content.identity, file.GetIdentity());
  return content;
}

bool CanReadBlockUncached(const std::filesystem::path& path) {
  const Result<File> file = File::Open(path, O_RDONLY | O_DIRECT);
  AlignedBuffer buffer;
  const std::span<char> block = buffer.Allocate(kBlockBytes);
  // One call, because a second one after a short read would be unaligned.
  return file && pread(file->GetDescriptor(), block.data(), block.size(), 0) >= 0;
}

Result<> WriteAndReadBlock(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::Open(path, O_RDWR | O_CREAT | O_DIRECT));
  RETURN_IF_ERROR(DeleteTree(path));
  AlignedBuffer buffer;
  const std::span<char> block = buffer.Allocate(kBlockBytes);
  std::ranges::fill(block, 'p');
  RETURN_IF_ERROR(file.Write(0, {block.data(), block.size()}));
  RETURN_IF_ERROR(file.SyncData());
  RETURN_IF_ERROR(file.Read(0, block));
  return {};
}

class PosixVolume final : public Volume {
 public:
  PosixVolume(EventLoop& loop, std::filesystem::path directory, std::unique_ptr<AsyncWriter> writer)
      : directory_(std::move(directory)),
        segment_prefix_(directory_ / kSegmentsName / ""),
        writer_(std::move(writer)),
        pools_{{{loop, 1},
                {loop, kForegroundThreadCount},
                {loop, kBackgroundThreadCount},
                {loop, kRepairThreadCount},
                {loop, kForegroundThreadCount}}} {}

  Task<> Execute(WorkQueue queue, std::function<void()> job) override {
    return pools_.at(static_cast<size_t>(queue)).Execute(std::move(job));
  }

  Result<IdentifiedFile> ReadSuperblock() override {
    return ReadIdentifiedFile(directory_ / kSuperblockName);
  }

  Result<> WriteSuperblock(const std::function<std::string(FileIdentity)>& encode) override {
    const std::filesystem::path path = directory_ / kSuperblockName;
    const std::filesystem::path temporary_path = directory_ / "superblock.tmp";
    const auto write = [&](const std::filesystem::path& target, int flags) -> Result<> {
      ASSIGN_OR_RETURN(const File file, File::Open(target, O_WRONLY | flags));
      ASSIGN_OR_RETURN(const FileIdentity identity, file.GetIdentity());
      RETURN_IF_ERROR(file.Write(0, encode(identity)));
      return file.Sync();
    };
    Result<> written = write(temporary_path, O_CREAT | O_TRUNC);
    // The content is within one sector, so an overwrite is atomic too.
    if (HasErrorCode(written, ENOSPC) && write(path, 0)) return {};
    RETURN_IF_ERROR(written);
    return RenameDurably(temporary_path, path);
  }

  Result<IdentifiedFile> ReadSuperblockBackup() override {
    ASSIGN_OR_RETURN(IdentifiedFile backup, ReadIdentifiedFile(directory_ / kSuperblockBackupName));
    const Result<FileIdentity> identity =
        File::Open(directory_ / kSuperblockName, O_RDONLY).and_then(&File::GetIdentity);
    if (!HasErrorCode(identity, ENOENT)) RETURN_IF_ERROR(identity);
    backup.identity = identity.value_or(FileIdentity());
    return backup;
  }

  Result<> WriteSuperblockBackup(std::string_view bytes) override {
    // A partial overwrite of an unreadable block would fail.
    RETURN_IF_ERROR(DeleteTree(directory_ / kSuperblockBackupName));
    ASSIGN_OR_RETURN(const File file, File::Open(directory_ / kSuperblockBackupName, O_WRONLY | O_CREAT));
    RETURN_IF_ERROR(file.Write(0, bytes));
    return file.Sync();
  }

  Result<std::string> ReadLogParity() override {
    return ReadAroundDamage(directory_ / kLogParityName, /*skips_damage=*/true);
  }

  Result<> ReplaceLogParity(std::string_view bytes) override {
    log_parity_file_.reset();
    RETURN_IF_ERROR(DeleteTree(directory_ / kLogParityName));
    RETURN_IF_ERROR(SyncDirectory(directory_));
    Result<> result = File::Open(directory_ / kLogParityName, O_WRONLY | O_CREAT).and_then([&](File file) {
      Result<> written = file.Write(0, bytes).and_then([&] { return file.Sync(); });
      log_parity_file_.emplace(std::move(file));
      return written;
    });
    return HasErrorCode(result, ENOSPC) || HasErrorCode(result, EDQUOT) ? Result<>() : result;
  }

  void UpdateLogParity(uint64_t offset, std::string bytes) override {
    if (log_parity_file_) log_parity_file_->QueueWrite(offset, std::move(bytes));
  }

  Result<IdentifiedFile> ReadWatermark() override { return ReadIdentifiedFile(directory_ / kWatermarkName); }

  Result<> OpenWatermark(const std::function<std::string(FileIdentity)>& encode) override {
    ASSIGN_OR_RETURN(File file, File::Open(directory_ / kWatermarkName, O_RDWR | O_CREAT));
    ASSIGN_OR_RETURN(const std::string bytes, file.GetIdentity().map(encode));
    RETURN_IF_ERROR(file.Write(0, bytes));
    ASSIGN_OR_RETURN(watermark_mapping_, file.Map(bytes.size()));
    watermark_file_.emplace(std::move(file));
    return {};
  }

  bool UpdateWatermark(std::string_view bytes) override {
    return CopyToMapping(bytes, watermark_mapping_.get());
  }

  // The directory needs no sync, because a missing watermark is safe.
  Result<> SyncWatermark() override { return watermark_file_ ? watermark_file_->SyncData() : Result<>(); }

  Result<> DeleteWatermark() override { return DeleteTree(directory_ / kWatermarkName); }

  LogPosition ReadVolatileWatermark(uint64_t id) override {
    return VolatileCounter::Open(id, directory_ / kWatermarkName, /*may_create=*/false)
        .and_then(&VolatileCounter::GetValue)
        .value_or(0);
  }

  Result<> OpenVolatileWatermark(uint64_t id) override {
    ASSIGN_OR_RETURN(VolatileCounter counter,
                     VolatileCounter::Open(id, directory_ / kWatermarkName, /*may_create=*/true));
    volatile_watermark_.emplace(std::move(counter));
    return {};
  }

  void UpdateVolatileWatermark(LogPosition position) override {
    if (volatile_watermark_) std::ignore = volatile_watermark_->SetValue(position);
  }

  Result<uint64_t> ReadBootId() override {
    ASSIGN_OR_RETURN(const std::string text,
                     File::Open("/proc/sys/kernel/random/boot_id", O_RDONLY).and_then(ReadFirstBlock));
    return ComputeChecksum(text, 0);
  }

  Result<std::vector<SegmentNumber>> ListSegments() override {
    std::vector<SegmentNumber> numbers;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(segment_prefix_, error); entry != end(entry);
         entry.increment(error)) {
      const std::string name = entry->path().filename();
      SegmentNumber number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      if (entry->path() == GetSegmentPath(number)) numbers.push_back(number);
    }
    RETURN_IF_ERROR(MakeFileResult("list", segment_prefix_, error));
    std::ranges::sort(numbers);
    return numbers;
  }

  Result<std::shared_ptr<SegmentFile>> OpenSegment(SegmentNumber number, uint64_t size) override {
    return OpenPosixSegmentFile(GetSegmentPath(number), size, *writer_);
  }

  Result<size_t> ReadSegment(SegmentNumber number, uint64_t offset, std::span<char> output,
                             CacheMode mode) override {
    // A store has too many segments to keep them open, and this notices a deleted one at once.
    const int flags = O_RDONLY | (mode == CacheMode::kUncached ? O_DIRECT : 0);
    ASSIGN_OR_RETURN(const File file, File::Open(GetSegmentPath(number), flags));
    // Readahead could cache blocks that a concurrent direct write is changing.
    RETURN_IF_ERROR(file.DisableReadahead());
    Result<size_t> size = file.Read(offset, output);
    // ReadOrDetectDamage repeats the read.
    if (mode == CacheMode::kCached && HasDeviceError(size)) std::ignore = file.DropCachedPages();
    return size;
  }

  Result<> DeleteSegment(SegmentNumber number) override { return DeleteTree(GetSegmentPath(number)); }

  Result<> ReplaceSegment(SegmentNumber number, std::string_view bytes) override {
    return ReplaceFile(GetSegmentPath(number), bytes);
  }

  Result<uint64_t> AllocateSegment(SegmentNumber number, uint64_t size, bool may_create) override {
    return AllocateFile(GetSegmentPath(number), size, may_create);
  }

  Result<> TruncateSegment(SegmentNumber number, uint64_t size) override {
    return TruncateFile(GetSegmentPath(number), size);
  }

  Result<> RecycleSegment(SegmentNumber number, uint64_t size, SegmentNumber new_number) override {
    return RecycleFile(GetSegmentPath(number), size, GetSegmentPath(new_number));
  }

  Result<Index*> OpenIndex(bool is_new, uint64_t cache_bytes) override {
    RETURN_IF_ERROR(DeleteTree(directory_ / kReplacementIndexName));
    return OpenIndexDirectory(kIndexName, is_new, cache_bytes, index_);
  }

  uint64_t RestoreIndexBlocks() override { return RestoreTableBlocks(directory_ / kIndexName); }

  Result<Index*> CreateReplacementIndex(uint64_t cache_bytes) override {
    return OpenIndexDirectory(kReplacementIndexName, /*is_new=*/true, cache_bytes, replacement_index_);
  }

  Result<> ReplaceIndex() override {
    index_.reset();
    replacement_index_.reset();
    const std::filesystem::path path = directory_ / kReplacementIndexName;
    if (renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, (directory_ / kIndexName).c_str(), RENAME_EXCHANGE) < 0)
      return MakeFileError("exchange the index with", path, errno);
    return SyncDirectory(directory_);
  }

  Result<> ProbeDisk() override {
    const std::lock_guard lock(probe_mutex_);
    Result<> result = WriteAndReadBlock(directory_ / "probe");
    for (const std::string_view name : {kSuperblockName, kWatermarkName}) {
      if (HasErrorCode(result, ENOSPC) && CanReadBlockUncached(directory_ / name)) return {};
    }
    return result;
  }

  Result<DiskSpace> GetSpace() override { return MeasureSpace(directory_); }

 private:
  Result<Index*> OpenIndexDirectory(std::string_view name, bool is_new, uint64_t cache_bytes,
                                    std::unique_ptr<Index>& output) {
    const std::filesystem::path directory = directory_ / name;
    if (is_new) RETURN_IF_ERROR(DeleteTree(directory));
    RETURN_IF_ERROR(CreateDirectories(directory));
    const bool may_truncate_manifest = !is_new && MayTruncateManifest(*this);
    ASSIGN_OR_RETURN(std::unique_ptr<Index> index,
                     OpenRocksDbIndex(directory, is_new, cache_bytes, may_truncate_manifest));
    output = MakeDamageDetectingIndex(*this, std::move(index));
    return output.get();
  }

  std::string GetSegmentPath(SegmentNumber number) const {
    return fmt::format("{}{:012}.segment", segment_prefix_, number);
  }

  std::filesystem::path directory_;
  std::string segment_prefix_;
  std::unique_ptr<AsyncWriter> writer_;
  std::optional<File> watermark_file_;
  std::shared_ptr<char> watermark_mapping_;
  std::optional<VolatileCounter> volatile_watermark_;
  std::optional<WriteBehindFile> log_parity_file_;
  std::mutex probe_mutex_;
  std::unique_ptr<Index> index_;
  std::unique_ptr<Index> replacement_index_;
  std::array<WorkerPool, 5> pools_;  // By WorkQueue.
};

}  // namespace

Result<> PreparePosixVolume(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(CreateDirectories(directory / kSegmentsName));
  // Earlier releases kept free space in this file.
  return DeleteTree(directory / "reserve");
}

Result<std::unique_ptr<Volume>> MakePosixVolume(EventLoop& loop, std::filesystem::path directory) {
  ASSIGN_OR_RETURN(std::unique_ptr<AsyncWriter> writer, AsyncWriter::Create(loop));
  return std::make_unique<PosixVolume>(loop, std::move(directory), std::move(writer));
}

}  // namespace mendfs
