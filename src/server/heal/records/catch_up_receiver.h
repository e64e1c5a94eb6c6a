// Installs the records of the peers' missed logs. Both peers send nearly the same records. The requests of
// one trail those of the other, so that a repair thread can discard what is installed already.
#pragma once

#include <atomic>
#include <memory>
#include <set>
#include <vector>

#include "server/heal/heal_context.h"
#include "server/heal/records/record_transfer.h"

namespace mendfs {

// The hashes of the keys and rows that this replica has recently installed. Thread-safe.
class InstalledVersions {
 public:
  explicit InstalledVersions(size_t slot_count) : hashes_(slot_count) {}

  void Add(uint64_t hash) { hashes_[hash % hashes_.size()].store(hash, std::memory_order_relaxed); }
  bool Contains(uint64_t hash) const {
    return hashes_[hash % hashes_.size()].load(std::memory_order_relaxed) == hash;
  }

 private:
  std::vector<std::atomic<uint64_t>> hashes_;
};

class CatchUpReceiver {
 public:
  explicit CatchUpReceiver(HealContext& context)
      : context_(context), leading_page_finished_(context.scheduler) {}

  Task<Outcome<CatchUpReply>> HandleCatchUp(const CatchUpRequest& request);

 private:
  struct Page;

  Task<Outcome<CatchUpReply>> InstallPage(const CatchUpRequest& request, size_t peer_index);
  // These return false if the epoch changes, the replica stops voting, or the peer does not answer.
  Task<bool> FetchMissingGuards(size_t peer_index, std::vector<Key> guard_keys);
  // Leaves those `items` whose blobs exceed the size of a reply.
  Task<bool> InstallSomeRecords(Page& page, std::vector<BatchItem>& items);
  Task<bool> FetchBlobs(Page& page, std::span<const BatchItem> files, FetchBlobsRequest request);
  void InstallOrRefuse(Page& page, BatchItem& item);

  HealContext& context_;
  std::multiset<Clock> leading_clocks_;  // Of the running requests of the next replica.
  Signal leading_page_finished_;
  std::shared_ptr<InstalledVersions> installed_versions_;  // Null until a long log arrives.
};

}  // namespace mendfs
