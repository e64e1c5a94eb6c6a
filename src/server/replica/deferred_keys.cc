#include "server/replica/deferred_keys.h"

#include "base/codec.h"

namespace mendfs {

DeferredKeys::DeferredKeys(Store& store) : store_(store) {
  for (BatchIndex index = 0; index < kBatchCount; ++index) {
    is_used_[index] = store_.Get(Table::kDeferredKeys, EncodeBigEndian(index)).has_value();
  }
}

bool DeferredKeys::Add(const Key& key) {
  Encoder encoder;
  encoder(key);
  if (free_key_count_ > 0) {
    store_.Append(Table::kDeferredKeys, EncodeBigEndian(last_index_), encoder.GetFields());
    --free_key_count_;
    return true;
  }
  if (is_used_.all()) return false;
  while (is_used_[last_index_]) last_index_ = (last_index_ + 1) % kBatchCount;
  is_used_.set(last_index_);
  store_.Insert(Table::kDeferredKeys, EncodeBigEndian(last_index_), encoder.GetFields());
  free_key_count_ = kBatchSize - 1;
  return true;
}

std::vector<DeferredKeys::BatchIndex> DeferredKeys::SealBatches() {
  free_key_count_ = 0;
  std::vector<BatchIndex> indexes;
  for (size_t step = 1; step <= kBatchCount; ++step) {
    const BatchIndex index = (last_index_ + step) % kBatchCount;
    if (is_used_[index]) indexes.push_back(index);
  }
  return indexes;
}

std::vector<Key> DeferredKeys::DecodeBatch(std::string_view row_value) {
  std::vector<Key> keys;
  for (Decoder decoder(row_value); !decoder.IsAtEnd();) decoder(keys.emplace_back());
  return keys;
}

std::vector<Key> DeferredKeys::LoadBatch(BatchIndex batch_index) {
  return DecodeBatch(store_.Get(Table::kDeferredKeys, EncodeBigEndian(batch_index)).value_or(""));
}

void DeferredKeys::RemoveBatch(BatchIndex batch_index) {
  if (!is_used_[batch_index]) return;
  is_used_.reset(batch_index);
  store_.Erase(Table::kDeferredKeys, EncodeBigEndian(batch_index));
  if (batch_index == last_index_) free_key_count_ = 0;
}

}  // namespace mendfs
