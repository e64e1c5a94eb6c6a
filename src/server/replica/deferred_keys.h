// The keys whose pending marks and unsettled rows exist only in memory. Most keys need neither for longer
// than a digest interval. Listing a key costs one append, and tells a restart that both peers may lack its
// record.
#pragma once

#include <bitset>
#include <cstddef>
#include <optional>
#include <vector>

#include "protocol/keys.h"
#include "server/storage/store.h"

namespace mendfs {

class DeferredKeys {
 public:
  // Names a row of Table::kDeferredKeys, which holds as many keys as one digest.
  using BatchIndex = size_t;

  explicit DeferredKeys(Store& store);

  static std::vector<Key> DecodeBatch(std::string_view row_value);

  // Returns false if all batches are full.
  bool Add(const Key& key);
  // Returns every batch. Later keys go to other batches, until one of these is removed and reused.
  std::vector<BatchIndex> SealBatches();
  // Empty if the batch has been removed.
  std::vector<Key> LoadBatch(BatchIndex batch_index);
  void RemoveBatch(BatchIndex batch_index);

 private:
  static constexpr size_t kBatchCount = 512;
  static constexpr size_t kBatchSize = 256;

  Store& store_;
  std::bitset<kBatchCount> is_used_;
  BatchIndex last_index_ = 0;
  size_t free_key_count_ = 0;  // In the batch at last_index_.
};

}  // namespace mendfs
