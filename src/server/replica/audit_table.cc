#include "server/replica/audit_table.h"

#include <algorithm>
#include <iterator>

#include "base/codec.h"

namespace mendfs {
namespace {

// Beyond either limit, a merge causes a full audit.
constexpr size_t kMaxMergedFileCount = 4096;
constexpr size_t kMaxReplacedPageCount = 1024;

}  // namespace

FileTotals AuditTable::GetTotals(const Store& store) {
  const FileTotals unqueued = UnqueuedFiles::GetTotals(store);
  return {unqueued.file_count + store.GetRowCount(Table::kAudits),
          unqueued.file_bytes + store.GetCounter(kAuditBytesCounter)};
}

bool AuditTable::MayLackBlobs(const Key& key) {
  return !UnqueuedFiles::IsEmpty(store_) || (!IsKnownComplete(key) && Find(key));
}

std::optional<AuditRow> AuditTable::Find(const Key& key) {
  if (store_.GetRowCount(Table::kAudits) == 0) return std::nullopt;
  const std::optional<std::string> row = store_.Get(Table::kAudits, key);
  return row ? std::optional(DecodeTrusted<AuditRow>(*row)) : std::nullopt;
}

std::vector<BlobId> AuditTable::DecodeDeletedBlobs(std::string_view row_value) {
  Decoder decoder(row_value);
  AuditRow row;
  std::vector<BlobId> ids;
  for (decoder(row); !decoder.IsAtEnd();) decoder(ids.emplace_back());
  return ids;
}

void AuditTable::Mark(const Key& key, uint64_t file_bytes, bool may_have_garbage,
                      std::span<const BlobId> deleted_blobs, bool may_lack_blobs) {
  replaced_pages_.erase(key);
  const std::optional<AuditRow> previous = Find(key);
  Encoder encoder;
  encoder(AuditRow{next_token_++, file_bytes, may_have_garbage || (previous && previous->may_have_garbage)});
  // A file that was marked already may have further blobs.
  for (const BlobId& id : previous ? std::span<const BlobId>() : deleted_blobs) encoder(id);
  store_.InsertOrReplace(Table::kAudits, key, encoder.GetFields(), previous.has_value());
  store_.AddToCounter(kAuditBytesCounter,
                      static_cast<int64_t>(file_bytes - (previous ? previous->file_bytes : 0)));
  incomplete_files_.HandleMark(key, file_bytes, previous ? previous->file_bytes : 0, may_lack_blobs);
}

void AuditTable::MarkReplacedPages(const Key& key, uint64_t file_bytes, ReplacedPages pages) {
  const auto earlier = replaced_pages_.extract(key);
  const bool needs_full_audit = !earlier && Find(key);
  Mark(key, file_bytes, true, {}, /*may_lack_blobs=*/false);
  if (earlier) std::ranges::copy(earlier.mapped().blob_ids, std::back_inserter(pages.blob_ids));
  if (!needs_full_audit && replaced_pages_.size() < kMaxMergedFileCount &&
      pages.blob_ids.size() <= kMaxReplacedPageCount) {
    replaced_pages_.emplace(key, std::move(pages));
  }
}

std::optional<ReplacedPages> AuditTable::FindReplacedPages(const Key& key) const {
  const auto pages = replaced_pages_.find(key);
  return pages != replaced_pages_.end() ? std::optional(pages->second) : std::nullopt;
}

bool AuditTable::Clear(const Key& key, const AuditRow& row) {
  const std::optional<AuditRow> current = Find(key);
  if (!current || current->token != row.token) return false;
  replaced_pages_.erase(key);
  incomplete_files_.Erase(key);
  store_.Erase(Table::kAudits, key);
  store_.AddToCounter(kAuditBytesCounter, -static_cast<int64_t>(row.file_bytes));
  return true;
}

void AuditTable::MarkComplete(const Key& key, TimePoint start_time) {
  if (const std::optional<AuditRow> row = Find(key))
    incomplete_files_.HandleCompleteAudit(key, row->file_bytes, start_time);
}

std::optional<Duration> AuditTable::GetMissingBlobAge() const {
  if (store_.GetStatistics().damaged_segment_count > 0) return std::nullopt;
  return incomplete_files_.GetAge(GetTotals(store_).file_bytes);
}

}  // namespace mendfs
