#include "protocol/open_file_messages.h"

#include <algorithm>
#include <functional>

#include "protocol/keys.h"

namespace mendfs {

uint8_t GetBucketIndex(FileId file_id) { return HashBytes(EncodeBigEndian(file_id)) % kOpenFileBucketCount; }

bool AreValidBuckets(const std::vector<OpenFileBucket>& buckets) {
  const auto is_valid = [](const OpenFileBucket& bucket) {
    return bucket.index < kOpenFileBucketCount && bucket.file_ids.size() <= kMaxBucketFileCount &&
           std::ranges::adjacent_find(bucket.file_ids, std::greater_equal()) == bucket.file_ids.end();
  };
  size_t file_count = 0;
  for (const OpenFileBucket& bucket : buckets) file_count += bucket.file_ids.size();
  return buckets.size() <= kOpenFileBucketCount && file_count < kOpenFileBatchCount + kMaxBucketFileCount &&
         std::ranges::all_of(buckets, is_valid);
}

}  // namespace mendfs
