#include "server/disk/read_only_disk.h"

#include <algorithm>

#include "server/disk/posix_disk.h"
#include "server/disk/posix_volume.h"
#include "server/disk/rocksdb_index.h"
#include "server/storage/superblock.h"

namespace mendfs {
namespace {

tl::unexpected<Error> MakeReadOnlyError() {
  return MakeError(EROFS, "the directory is open only for reading");
}

// Recovery reads the blocks that it has repaired, so its overwrites are kept in memory.
struct OverwrittenRange {
  SegmentNumber segment = 0;
  uint64_t offset = 0;
  std::string bytes;
};

class DiscardingSegmentFile final : public SegmentFile {
 public:
  DiscardingSegmentFile(SegmentNumber number, std::vector<OverwrittenRange>& overwrites)
      : number_(number), overwrites_(overwrites) {}

  Result<> Write(uint64_t, std::string_view) override { return {}; }
  Result<> Overwrite(uint64_t offset, std::string_view bytes) override {
    overwrites_.push_back({number_, offset, std::string(bytes)});
    return {};
  }
  Result<> Sync() override { return {}; }
  bool CanSubmit(uint64_t, uint64_t) override { return false; }
  Task<Result<>> SubmitDurableWrite(uint64_t, Buffer) override { co_return {}; }

 private:
  SegmentNumber number_;
  std::vector<OverwrittenRange>& overwrites_;
};

class ReadOnlyVolume final : public Volume {
 public:
  ReadOnlyVolume(std::unique_ptr<Volume> volume, std::filesystem::path index_directory)
      : index_directory_(std::move(index_directory)), volume_(std::move(volume)) {}

  Task<> Execute(WorkQueue queue, std::function<void()> job) override {
    return volume_->Execute(queue, std::move(job));
  }
  Result<IdentifiedFile> ReadSuperblock() override { return volume_->ReadSuperblock(); }
  Result<IdentifiedFile> ReadSuperblockBackup() override { return volume_->ReadSuperblockBackup(); }
  Result<std::string> ReadLogParity() override { return volume_->ReadLogParity(); }
  Result<IdentifiedFile> ReadWatermark() override { return volume_->ReadWatermark(); }
  Result<uint64_t> ReadBootId() override { return volume_->ReadBootId(); }
  Result<std::vector<SegmentNumber>> ListSegments() override { return volume_->ListSegments(); }
  Result<size_t> ReadSegment(SegmentNumber number, uint64_t offset, std::span<char> output,
                             CacheMode mode) override {
    // A restored block may be unreadable on the disk. ReadSegmentAroundDamage then reads it alone.
    const bool is_overwritten = std::ranges::any_of(overwrites_, [&](const OverwrittenRange& range) {
      return range.segment == number && range.offset <= offset &&
             offset + output.size() <= range.offset + range.bytes.size();
    });
    ASSIGN_OR_RETURN(const size_t size,
                     is_overwritten ? output.size() : volume_->ReadSegment(number, offset, output, mode));
    for (const OverwrittenRange& range : overwrites_) {
      const uint64_t begin = std::max(offset, range.offset);
      const uint64_t end = std::min(offset + size, range.offset + range.bytes.size());
      if (range.segment == number && begin < end)
        range.bytes.copy(&output[begin - offset], end - begin, begin - range.offset);
    }
    return size;
  }
  Result<DiskSpace> GetSpace() override { return volume_->GetSpace(); }

  Result<Index*> OpenIndex(bool is_new, uint64_t cache_bytes) override {
    if (is_new) return MakeError(ENOENT, "the directory holds no replica");
    ASSIGN_OR_RETURN(index_,
                     OpenReadOnlyRocksDbIndex(index_directory_, cache_bytes, MayTruncateManifest(*this)));
    return index_.get();
  }
  Result<> OpenWatermark(const std::function<std::string(FileIdentity)>&) override { return {}; }
  bool UpdateWatermark(std::string_view) override { return true; }
  Result<> DeleteWatermark() override { return {}; }
  LogPosition ReadVolatileWatermark(uint64_t id) override { return volume_->ReadVolatileWatermark(id); }
  Result<> OpenVolatileWatermark(uint64_t) override { return {}; }
  void UpdateVolatileWatermark(LogPosition) override {}
  Result<std::shared_ptr<SegmentFile>> OpenSegment(SegmentNumber number, uint64_t) override {
    return std::make_shared<DiscardingSegmentFile>(number, overwrites_);
  }
  Result<uint64_t> AllocateSegment(SegmentNumber, uint64_t size, bool) override { return size; }
  Result<> WriteSuperblock(const std::function<std::string(FileIdentity)>&) override { return {}; }
  Result<> WriteSuperblockBackup(std::string_view) override { return {}; }
  Result<> ReplaceLogParity(std::string_view) override { return {}; }
  void UpdateLogParity(uint64_t, std::string) override {}
  uint64_t RestoreIndexBlocks() override { return 0; }
  Result<> SyncWatermark() override { return {}; }
  Result<> DeleteSegment(SegmentNumber) override { return {}; }
  Result<> ReplaceSegment(SegmentNumber, std::string_view) override { return MakeReadOnlyError(); }
  Result<> TruncateSegment(SegmentNumber, uint64_t) override { return {}; }
  Result<> RecycleSegment(SegmentNumber, uint64_t, SegmentNumber) override { return {}; }
  Result<> ProbeDisk() override { return {}; }
  Result<Index*> CreateReplacementIndex(uint64_t) override { return MakeReadOnlyError(); }
  Result<> ReplaceIndex() override { return MakeReadOnlyError(); }

 private:
  std::filesystem::path index_directory_;
  std::unique_ptr<Index> index_;
  std::vector<OverwrittenRange> overwrites_;  // Constant after recovery.
  std::unique_ptr<Volume> volume_;  // Its destruction waits for the jobs, which use the members above.
};

class ReadOnlyDisk final : public Disk {
 public:
  ReadOnlyDisk(EventLoop& loop, std::filesystem::path directory)
      : loop_(loop), volume_directory_(directory / kVolumeName), disk_(loop, std::move(directory)) {}

  Task<Result<std::unique_ptr<Volume>>> OpenVolume() override {
    CO_RETURN_IF_ERROR(co_await disk_.ReadOwnerLabels());  // Takes the lock.
    CO_ASSIGN_OR_RETURN(std::unique_ptr<Volume> volume, MakePosixVolume(loop_, volume_directory_));
    co_return std::make_unique<ReadOnlyVolume>(std::move(volume), volume_directory_ / kIndexName);
  }
  Task<Result<std::vector<std::string>>> ReadOwnerLabels() override { return disk_.ReadOwnerLabels(); }
  Task<Result<std::vector<std::string>>> ListSetAsideSegments() override {
    return disk_.ListSetAsideSegments();
  }
  Task<Result<std::string>> ReadSetAsideSegment(std::string path, bool skips_damage) override {
    return disk_.ReadSetAsideSegment(std::move(path), skips_damage);
  }
  Task<Result<>> DeleteSetAsideSegment(std::string) override { co_return MakeReadOnlyError(); }
  Task<Result<>> WriteOwnerLabel(std::string) override { co_return MakeReadOnlyError(); }
  Task<Result<std::string>> QuarantineVolume() override { co_return MakeReadOnlyError(); }
  Task<Result<>> SetVolumeAside() override { co_return MakeReadOnlyError(); }
  Task<Result<>> DeleteSetAsideVolumes() override { co_return MakeReadOnlyError(); }

 private:
  EventLoop& loop_;
  std::filesystem::path volume_directory_;
  PosixDisk disk_;
};

}  // namespace

std::unique_ptr<Disk> MakeReadOnlyDisk(EventLoop& loop, std::filesystem::path directory) {
  return std::make_unique<ReadOnlyDisk>(loop, std::move(directory));
}

}  // namespace mendfs
