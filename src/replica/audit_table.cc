#include "replica/audit_table.h"

#include "base/codec.h"

namespace mendfs {

std::optional<AuditRow> AuditTable::Find(const Key& key) {
  if (store_.GetRowCount(Table::kAudits) == 0) return std::nullopt;
  const std::optional<std::string> row = store_.Get(Table::kAudits, key);
  return row ? std::optional(DecodeTrusted<AuditRow>(*row)) : std::nullopt;
}

void AuditTable::Mark(const Key& key, uint64_t file_bytes, bool may_have_garbage) {
  const std::optional<AuditRow> previous = Find(key);
  const std::string row = Encode(
      AuditRow{next_token_++, file_bytes, may_have_garbage || (previous && previous->may_have_garbage)});
  store_.InsertOrReplace(Table::kAudits, key, row, previous.has_value());
  store_.AddToCounter(kAuditBytesCounter,
                      static_cast<int64_t>(file_bytes - (previous ? previous->file_bytes : 0)));
}

void AuditTable::Clear(const Key& key, const AuditRow& row) {
  const std::optional<AuditRow> current = Find(key);
  if (!current || current->token != row.token) return;
  store_.Erase(Table::kAudits, key);
  store_.AddToCounter(kAuditBytesCounter, -static_cast<int64_t>(row.file_bytes));
}

}  // namespace mendfs
