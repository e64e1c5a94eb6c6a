#include "server/storage/store_core.h"

#include <algorithm>

namespace mendfs {
namespace {

constexpr Duration kQuiescenceDelay = 2s;

}  // namespace

StoreCore::StoreCore(Scheduler& scheduler, Volume& volume, const StoreOptions& options,
                     StoreCallbacks callbacks, RecoveredStore recovered_store)
    : scheduler(scheduler),
      volume(volume),
      options(options),
      handle_lost_blob(std::move(callbacks.handle_lost_blob)),
      list_lost_blob_rows(std::move(callbacks.list_lost_blob_rows)),
      is_divisible_blob(std::move(callbacks.is_divisible_blob)),
      recovered(std::move(recovered_store)),
      failure(std::move(callbacks.handle_failure)),
      tables(scheduler, volume, index, failure, state, recovered.pinned_rows),
      log(scheduler, volume, failure, recovered) {}

void StoreCore::Mutate(const LogRecord& record) {
  log.AppendRecord(record);
  // After a failure, present rows may have read as absent.
  MENDFS_CHECK(state.Apply(record) || failure.HasFailed());
}

BlobLayout StoreCore::FindBlob(std::string_view key) {
  if (const Overlay::Entry* entry = state.tables[kBlobTable].Find(key))
    return entry->is_erased ? BlobLayout() : BlobLayout(entry->GetValue());
  return BlobLayout(tables.Get(kBlobTable, key).value_or(""));
}

void StoreCore::ChangeBlob(std::string_view key, const BlobChange& change) {
  const bool is_append =
      change.fragment.blob_offset != 0 && change.fragment.blob_offset == change.previous.GetSize();
  if (is_append && state.tables[kBlobTable].active->Find(HashedKey(key)) != nullptr) {
    Mutate({.type = RecordType::kAppendFragment, .key = key, .value = AsBytes(change.fragment)});
    return;
  }
  absl::InlinedVector<char, 64> buffer;
  Mutate(MakeBlobRecord(key, change, buffer));
}

void StoreCore::FillBlob(std::string_view key, const BlobBytes& bytes) {
  BlobLayout layout = FindBlob(key);
  if (bytes.GetEnd() > layout.GetSize()) {
    ChangeBlob(key, {Fragment::MakeGap(layout.GetSize(), bytes.GetEnd()), layout});
    layout = FindBlob(key);
  }
  for (const Fragment& gap : layout.ListFragments(bytes.GetOffset(), bytes.GetEnd())) {
    if (!gap.IsGap()) continue;
    const uint32_t begin = std::max(gap.blob_offset, bytes.GetOffset());
    ChangeBlob(key, {log.AppendFragment(key, bytes.Slice(begin, gap.GetBlobEnd() - begin)), FindBlob(key)});
  }
}

bool StoreCore::IsQuiescent() {
  if (std::exchange(has_new_user_mutation, false)) last_activity_time = scheduler.GetTime();
  return scheduler.GetTime() - last_activity_time >= kQuiescenceDelay;
}

}  // namespace mendfs
