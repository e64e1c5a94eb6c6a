#include "server/storage/store_core.h"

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
      recovered(std::move(recovered_store)),
      failure(std::move(callbacks.handle_failure)),
      tables(scheduler, volume, index, failure, state, recovered.pinned_rows),
      log(scheduler, volume, failure, recovered) {}

void StoreCore::Mutate(const LogRecord& record) {
  log.AppendRecord(record);
  // After a failure, present rows may have read as absent.
  MENDFS_CHECK(state.Apply(record) || failure.HasFailed());
}

BlobLocation StoreCore::FindBlob(std::string_view key) {
  const std::optional<std::string> row = tables.Get(kBlobTable, key);
  return row ? FromBytes<BlobLocation>(*row) : BlobLocation();
}

void StoreCore::ChangeBlob(std::string_view key, const BlobChange& change) {
  Mutate({.type = RecordType::kChangeBlob, .key = key, .value = AsBytes(change)});
}

bool StoreCore::IsQuiescent() {
  if (std::exchange(has_new_user_mutation, false)) last_activity_time = scheduler.GetTime();
  return scheduler.GetTime() - last_activity_time >= kQuiescenceDelay;
}

}  // namespace mendfs
