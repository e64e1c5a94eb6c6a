#include "server/disk/posix_segment_file.h"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "server/disk/file.h"
#include "server/storage/bytes.h"

namespace mendfs {
namespace {

// The file is allocated in this many steps, so that a small store takes little space.
constexpr uint64_t kAllocationStepCount = 32;
// A write of this size allocates its own blocks, which costs less than a separate call.
constexpr size_t kMinLargeWriteBytes = size_t{512} << 10U;
// The first write to an allocated block changes the extent tree, which the sync then has to write too. While
// writes are small, each such write also zeroes the blocks of the next ones. See journal/storage-log-io.md.
constexpr uint64_t kMaxSmallWriteBytes = uint64_t{16} << 10U;
constexpr size_t kSmallZeroFillBytes = size_t{256} << 10U;
// Up to this size, writing the bytes twice takes less time than that. Batches outgrow it on a disk that is
// bound by its bandwidth. See journal/durable-pieces.md.
constexpr uint64_t kMaxMediumWriteBytes = uint64_t{128} << 10U;
constexpr size_t kMediumZeroFillBytes = size_t{1} << 20U;

// Not const, so that it takes no space in the executable.
alignas(kBlockBytes) std::array<char, kMediumZeroFillBytes> zeros;

class PosixSegmentFile final : public SegmentFile {
 public:
  PosixSegmentFile(File file, uint64_t size, AsyncWriter& writer)
      : file_(std::move(file)), size_(size), writer_(writer) {}

  Result<> Write(uint64_t offset, std::string_view bytes) override {
    const uint64_t end = offset + bytes.size();
    const bool allocates_ahead = bytes.size() < kMinLargeWriteBytes && end > allocated_end_ && end < size_;
    if (allocates_ahead) RETURN_IF_ERROR(AllocateAhead(offset, end));
    const uint64_t zero_bytes = GetZeroFillBytes(offset, end);
    RecordWrite(bytes.size(), end + zero_bytes);
    return file_.Write(offset, bytes, {zeros.data(), zero_bytes});
  }

  Result<> Overwrite(uint64_t offset, std::string_view bytes) override { return file_.Write(offset, bytes); }

  Result<> Sync() override { return file_.SyncData(); }

  bool CanSubmit(uint64_t offset, uint64_t size) override {
    return offset + size <= allocated_end_ && GetZeroFillBytes(offset, offset + size) == 0 &&
           writer_.IsFast();
  }

  Task<Result<>> SubmitDurableWrite(uint64_t offset, Buffer bytes) override {
    RecordWrite(bytes.GetSize(), offset + bytes.GetSize());
    return writer_.WriteDurably(file_, offset, std::move(bytes));
  }

 private:
  uint64_t GetZeroFillBytes(uint64_t offset, uint64_t end) const {
    const uint64_t write_bytes = std::max(average_write_bytes_, (end - offset) / 4);
    if (write_bytes > kMaxMediumWriteBytes || end <= initialized_end_ || end >= allocated_end_) return 0;
    return std::min(write_bytes <= kMaxSmallWriteBytes ? kSmallZeroFillBytes : kMediumZeroFillBytes,
                    allocated_end_ - end);
  }

  void RecordWrite(uint64_t size, uint64_t initialized_end) {
    average_write_bytes_ = (7 * average_write_bytes_ + size) / 8;
    initialized_end_ = std::max(initialized_end_, initialized_end);
  }

  Result<> AllocateAhead(uint64_t offset, uint64_t end) {
    const uint64_t allocated_end = std::min(size_, RoundUpToBlock(end + size_ / kAllocationStepCount));
    Result<> result = file_.Allocate(offset, allocated_end - offset);
    if (result) allocated_end_ = allocated_end;
    // The write itself may still fit.
    return HasErrorCode(result, ENOSPC) ? Result<>() : result;
  }

  File file_;
  uint64_t size_;
  AsyncWriter& writer_;
  uint64_t allocated_end_ = 0;
  uint64_t initialized_end_ = 0;
  uint64_t average_write_bytes_ = 0;
};

}  // namespace

Result<std::shared_ptr<SegmentFile>> OpenPosixSegmentFile(const std::filesystem::path& path, uint64_t size,
                                                          AsyncWriter& writer) {
  ASSIGN_OR_RETURN(File file, File::Open(path, O_WRONLY | O_CREAT | O_DIRECT));
  RETURN_IF_ERROR(file.Extend(size));
  RETURN_IF_ERROR(file.Sync());
  RETURN_IF_ERROR(SyncDirectory(path.parent_path()));
  return std::make_shared<PosixSegmentFile>(std::move(file), size, writer);
}

}  // namespace mendfs
