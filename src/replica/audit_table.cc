#include "replica/audit_table.h"

#include "base/codec.h"

namespace mendfs {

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
                      std::span<const BlobId> deleted_blobs) {
  const std::optional<AuditRow> previous = Find(key);
  Encoder encoder;
  encoder(AuditRow{next_token_++, file_bytes, may_have_garbage || (previous && previous->may_have_garbage)});
  // A file that was marked already may have further blobs.
  for (const BlobId& id : previous ? std::span<const BlobId>() : deleted_blobs) encoder(id);
  store_.InsertOrReplace(Table::kAudits, key, encoder.GetFields(), previous.has_value());
  store_.AddToCounter(kAuditBytesCounter,
                      static_cast<int64_t>(file_bytes - (previous ? previous->file_bytes : 0)));
}

bool AuditTable::Clear(const Key& key, const AuditRow& row) {
  const std::optional<AuditRow> current = Find(key);
  if (!current || current->token != row.token) return false;
  store_.Erase(Table::kAudits, key);
  store_.AddToCounter(kAuditBytesCounter, -static_cast<int64_t>(row.file_bytes));
  return true;
}

}  // namespace mendfs
