#include "server/storage/damage.h"

#include <algorithm>

#include "base/key_order.h"
#include "base/test_hooks.h"
#include "server/storage/log_format.h"

namespace mendfs {
namespace {

// Not zero, so that recovery does not take an unreadable block for a torn write.
constexpr char kUnreadableByte = '\xa5';
constexpr size_t kScanRowCount = 4096;

class DamageDetectingIndex final : public Index {
 public:
  DamageDetectingIndex(Volume& volume, std::unique_ptr<Index> index)
      : volume_(volume), index_(std::move(index)) {}

  Result<std::optional<std::string>> Get(char table, std::string_view key) override {
    return ReadOrDetectDamage(volume_, [&] { return index_->Get(table, key); });
  }

  bool MayContain(char table, std::string_view key) override { return index_->MayContain(table, key); }
  bool TryGet(char table, std::string_view key, std::optional<std::string>& value) override {
    return index_->TryGet(table, key, value);
  }

  Result<IndexPage> Scan(char table, const KeyRange& range, size_t row_limit, ScanMode mode) override {
    // The probe of the disk would block. The caller's next scan meets the error again.
    if (mode == ScanMode::kBounded) return index_->Scan(table, range, row_limit, mode).value_or(IndexPage());
    return ReadOrDetectDamage(volume_, [&] { return index_->Scan(table, range, row_limit, mode); });
  }

  // A commit also reports the reads of the index's own compaction, which only a scan can repeat.
  Result<> Commit(std::span<const IndexChange> changes) override {
    Result<> result = index_->Commit(changes);
    if (HasDeviceError(result)) RETURN_IF_ERROR(ReadAllRows());
    return result;
  }

  bool IsBacklogged() override { return index_->IsBacklogged(); }
  uint64_t GetDiskBytes() override { return index_->GetDiskBytes(); }
  uint64_t GetCompactionBytes(uint64_t disk_bytes) const override {
    return index_->GetCompactionBytes(disk_bytes);
  }
  void Compact() override { index_->Compact(); }
  bool IsChangingFiles() override { return index_->IsChangingFiles(); }
  Result<> CheckFiles() override { return index_->CheckFiles(); }
  bool TakeBackgroundFailure() override { return index_->TakeBackgroundFailure(); }

 private:
  Result<> ReadAllRows() {
    for (TableId table = 0; table < kTableIdLimit; ++table) {
      for (KeyRange range;;) {
        ASSIGN_OR_RETURN(const IndexPage page,
                         Scan(static_cast<char>(table), range, kScanRowCount, ScanMode::kUncached));
        if (page.is_last) break;
        range.begin = GetSuccessorKey(page.rows.back().key);
      }
    }
    return {};
  }

  Volume& volume_;
  std::unique_ptr<Index> index_;
};

}  // namespace

// Bisects, because a disk takes seconds for each failed read.
Result<size_t> ReadSegmentAroundDamage(Volume& volume, SegmentNumber number, uint64_t offset,
                                       std::span<char> output) {
  const auto read = [&] { return volume.ReadSegment(number, offset, output, CacheMode::kUncached); };
  if (output.size() <= kBlockBytes) {
    Result<size_t> size = ReadOrDetectDamage(volume, read);
    if (!HasErrorCode(size, EUCLEAN)) return size;
    CountBranch("unreadable block skipped");
    std::ranges::fill(output, kUnreadableByte);
    return output.size();
  }
  if (Result<size_t> size = read(); !HasDeviceError(size)) return size;
  const size_t half = RoundDownToBlock(output.size() / 2);
  ASSIGN_OR_RETURN(const size_t first_size,
                   ReadSegmentAroundDamage(volume, number, offset, output.first(half)));
  if (first_size < half) return first_size;
  ASSIGN_OR_RETURN(const size_t second_size,
                   ReadSegmentAroundDamage(volume, number, offset + half, output.subspan(half)));
  return half + second_size;
}

std::unique_ptr<Index> MakeDamageDetectingIndex(Volume& volume, std::unique_ptr<Index> index) {
  return std::make_unique<DamageDetectingIndex>(volume, std::move(index));
}

}  // namespace mendfs
