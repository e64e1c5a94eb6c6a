#include "server/storage/damage_handler.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "server/storage/fragment_restoration.h"

namespace mendfs {
namespace {

// An attempt may read its whole segment, and a destroyed segment can have thousands of blobs.
constexpr size_t kMaxFailedRestorationsPerSegment = 64;

}  // namespace

Task<Result<BlobBytes>> DamageHandler::RestoreOrDiscardFragment(StoredFragment fragment) {
  const std::string& key = fragment.key;
  std::vector<RowKey> rows =
      core_.list_lost_blob_rows ? core_.list_lost_blob_rows(key) : std::vector<RowKey>();
  rows.push_back({Table::kBlobs, key});
  const RowPins pins = co_await core_.tables.PinRows(std::move(rows));
  if (!core_.FindBlob(key).Contains(fragment)) co_return MakeError(EAGAIN);
  Result<BlobBytes> bytes = co_await RunRestoration(fragment);
  if (!bytes && !IsDamage(bytes.error())) co_return bytes;
  if (!bytes) {
    CO_RETURN_IF_ERROR(co_await DiscardFragment(fragment));
    if (bytes.error().code == ENOENT) core_.damaged_segments.insert(fragment.location.segment);
    co_return MakeError(ENOENT, "the blob was damaged: {}", FormatError(bytes.error()));
  }
  const BlobLayout layout = core_.FindBlob(key);
  if (!layout.Contains(fragment)) co_return MakeError(EAGAIN);
  CountBranch("store restores a blob from its parity");
  if (!space_.HasFreeBlocks(fragment.location.size)) co_return bytes;
  ++damaged_blob_count_;
  core_.ChangeBlob(key, {core_.log.AppendFragment(key, *bytes), layout});
  co_return bytes;
}

Task<Result<>> DamageHandler::DiscardFragment(const StoredFragment& fragment) {
  const std::string& key = fragment.key;
  const bool is_divisible = core_.is_divisible_blob && core_.is_divisible_blob(key);
  std::vector<BlobBytes> intact_ranges;
  if (is_divisible && BlobBytes::CountChunks(fragment.blob_offset, fragment.location.size) > 1) {
    CO_ASSIGN_OR_RETURN(intact_ranges, co_await ReadIntactRanges(fragment));
  }
  const BlobLayout layout = core_.FindBlob(key);
  if (!layout.Contains(fragment)) co_return MakeError(EAGAIN);
  if (!intact_ranges.empty() && !space_.HasFreeBlocks(fragment.location.size)) co_return MakeError(ENOSPC);
  CountBranch("store discards a damaged blob");
  ++damaged_blob_count_;
  const auto is_other_data = [&](const Fragment& other) { return !other.IsGap() && other != fragment; };
  if (is_divisible &&
      (!intact_ranges.empty() || std::ranges::any_of(layout.ListFragments(), is_other_data))) {
    CountBranch("store leaves a gap in a blob");
    core_.ChangeBlob(key, {Fragment::MakeGap(fragment.blob_offset, fragment.GetBlobEnd()), layout});
    for (const BlobBytes& range : intact_ranges) core_.FillBlob(key, range);
  } else {
    core_.ChangeBlob(key, {.previous = layout});
  }
  if (core_.handle_lost_blob) core_.handle_lost_blob(key, layout.GetSize());
  co_return {};
}

Task<Result<std::vector<BlobBytes>>> DamageHandler::ReadIntactRanges(StoredFragment fragment) {
  auto read = [&volume = core_.volume, superblock = core_.superblock, fragment = std::move(fragment)] {
    SegmentReader reader(volume, superblock, fragment.location.segment);
    return ReadIntactChunks(fragment,
                            [&](const StoredFragment& chunk) { return reader.ReadFragment(chunk); });
  };
  co_return co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(read));
}

Task<Result<BlobBytes>> DamageHandler::RunRestoration(StoredFragment fragment) {
  const SegmentNumber number = fragment.location.segment;
  if (failed_restoration_counts_[number] >= kMaxFailedRestorationsPerSegment)
    co_return MakeError(EUCLEAN, "segment {} has many damaged blobs", number);
  auto restore = [&volume = core_.volume, superblock = core_.superblock, fragment = std::move(fragment)] {
    return RestoreFragment(volume, superblock, fragment);
  };
  Result<BlobBytes> bytes = co_await core_.volume.RunJob(WorkQueue::kRepair, std::move(restore));
  if (!bytes && IsDamage(bytes.error())) ++failed_restoration_counts_[number];
  co_return bytes;
}

}  // namespace mendfs
