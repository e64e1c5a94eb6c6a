// Installs the records of the peers' missed logs. Both peers send nearly the same records, and the blobs of a
// small file come from the peer whose record arrives first.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "heal/heal_context.h"
#include "heal/record_transfer.h"

namespace mendfs {

class CatchUpReceiver {
 public:
  explicit CatchUpReceiver(HealContext& context) : context_(context), keys_released_(context.scheduler) {}

  Task<Outcome<CatchUpReply>> HandleCatchUp(const CatchUpRequest& request);

 private:
  struct Page {
    size_t peer_index = 0;
    Clock clock = 0;
    StateBatch batch;
    std::vector<ReceivedRecord> records;
    std::vector<uint32_t> refused_indexes;
  };

  // These return false if the epoch changes, the replica stops voting, or the peer does not answer.
  Task<bool> FetchMissingGuards(size_t peer_index, std::vector<Key> guard_keys);
  // Leaves those `items` whose blobs another request is fetching, or that exceed the size of a reply.
  Task<bool> InstallSomeRecords(Page& page, std::vector<BatchItem>& items);
  Task<bool> FetchBlobs(Page& page, std::span<const BatchItem> files, FetchBlobsRequest request);
  void InstallOrRefuse(Page& page, BatchItem& item);

  HealContext& context_;
  absl::flat_hash_set<std::string_view> fetched_keys_;  // They point into the batches of running requests.
  Signal keys_released_;
};

}  // namespace mendfs
