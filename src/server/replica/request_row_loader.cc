#include "server/replica/request_row_loader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/test_hooks.h"

namespace mendfs {

bool RequestRowLoader::TryLoadRows(const ReadRequest& request) {
  const auto try_load_state = [&](const LeaseRenewal& renewal) {
    return replica_.records.TryLoadRows(renewal.key, KeyAccess::kState);
  };
  return (last_completions_.empty() || !last_completions_.contains(request.key)) &&
         replica_.records.TryLoadRows(request.key, KeyAccess::kRead) &&
         std::ranges::all_of(request.renewals, try_load_state);
}

bool RequestRowLoader::TryLoadRows(const AcceptRequest& request) {
  return (last_completions_.empty() || !last_completions_.contains(request.key)) &&
         replica_.records.TryLoadRows(request.key, KeyAccess::kChange);
}

bool RequestRowLoader::TryLoadBlobRows(const Key& key, std::span<const BlobId> blob_ids) {
  return std::ranges::all_of(blob_ids, [&](const BlobId& id) {
    return replica_.store.TryLoadRow(Table::kBlobs, MakeBlobKey(key, id));
  });
}

Task<RowPins> RequestRowLoader::PinRows(const ReadRequest& request) {
  std::vector<RowKey> rows;
  RecordTable::ListRows(request.key, KeyAccess::kRead, rows);
  for (const LeaseRenewal& renewal : request.renewals)
    RecordTable::ListRows(renewal.key, KeyAccess::kState, rows);
  return PinRowsInOrder(request.key, std::move(rows));
}

Task<RowPins> RequestRowLoader::PinRows(const AcceptRequest& request) {
  std::vector<RowKey> rows;
  RecordTable::ListRows(request.key, KeyAccess::kChange, rows);
  const Result<Value> value =
      request.blobs.empty() ? Value() : DecodeValue(request.key, request.record.value);
  // The acceptor refuses the request otherwise.
  if (value && value->new_blobs.size() == request.blobs.size()) {
    for (const BlobId& id : value->new_blobs) rows.push_back({Table::kBlobs, MakeBlobKey(request.key, id)});
  }
  return PinRowsInOrder(request.key, std::move(rows));
}

Task<RowPins> RequestRowLoader::PinRowsInOrder(const Key& key, std::vector<RowKey> rows) {
  CountBranch("request waits for its rows");
  const auto completion = std::make_shared<CompletionSignal>(replica_.scheduler);
  const absl::Cleanup leave_queue = [&] {
    const auto last = last_completions_.find(key);
    if (last != last_completions_.end() && last->second.lock() == completion) last_completions_.erase(last);
  };
  const std::weak_ptr<CompletionSignal> previous = std::exchange(last_completions_[key], completion);
  // The requests of a queue pin their rows at once, and therefore share one read.
  RowPins pins = co_await replica_.store.PinRows(std::move(rows));
  // Holds no reference while it waits, because the destruction ends the wait.
  if (CompletionSignal* signal = previous.lock().get()) co_await signal->Wait();
  co_return pins;
}

}  // namespace mendfs
