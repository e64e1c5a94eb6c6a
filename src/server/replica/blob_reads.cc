#include "server/replica/blob_reads.h"

#include <algorithm>

namespace mendfs {

Task<std::vector<std::optional<BlobBytes>>> ReadBlobPrefixes(Store& store,
                                                             const std::vector<BlobPrefix>& prefixes) {
  std::vector<std::string> blob_keys(prefixes.size());
  std::ranges::transform(prefixes, blob_keys.begin(), &BlobPrefix::key);
  std::vector<uint32_t> sizes(prefixes.size());
  std::ranges::transform(prefixes, sizes.begin(), &BlobPrefix::size);
  std::vector<std::optional<BlobBytes>> blobs =
      co_await store.ReadBlobsForRepair(std::move(blob_keys), std::move(sizes));
  for (size_t index = 0; index < blobs.size(); ++index) {
    std::optional<BlobBytes>& bytes = blobs[index];
    if (bytes && bytes->GetSize() != prefixes[index].size) bytes.reset();
  }
  co_return blobs;
}

Task<std::optional<BlobBytes>> ReadBlobRange(Store& store, const Key& key, const BlobRange& range) {
  Result<BlobBytes> bytes = co_await store.ReadBlob(MakeBlobKey(key, range.blob), range.offset, range.length);
  if (!bytes || bytes->GetSize() != range.length) co_return std::nullopt;
  co_return std::move(*bytes);
}

Task<ReadBlobsRequest::Reply> ReadStoredBlobs(Store& store, const ReadBlobsRequest& request) {
  const auto is_batched = [&](const BlobRange& range) {
    return request.is_repair && range.offset == 0 && range.length == range.blob.size;
  };
  std::vector<BlobPrefix> prefixes;
  for (const BlobRange& range : request.ranges) {
    if (is_batched(range)) prefixes.push_back(MakeBlobPrefix(request.key, range.blob));
  }
  std::vector<std::optional<BlobBytes>> blobs = co_await ReadBlobPrefixes(store, prefixes);
  auto next_blob = blobs.begin();
  ReadBlobsRequest::Reply reply;
  for (const BlobRange& range : request.ranges) {
    if (is_batched(range)) {
      reply.push_back(std::move(*next_blob++));
    } else {
      reply.push_back(co_await ReadBlobRange(store, request.key, range));
    }
  }
  co_return reply;
}

Task<std::vector<BlobRange>> ListStoredRanges(Store& store, const ListBlobRangesRequest& request) {
  std::vector<BlobRange> ranges;
  for (const BlobId& id : request.blob_ids) {
    const std::string blob_key = MakeBlobKey(request.key, id);
    const RowPins pins = co_await store.PinRows(Table::kBlobs, {blob_key});
    for (const BlobInterval& stored : store.ListBlobRanges(blob_key)) {
      if (stored.begin < id.size)
        ranges.push_back({id, stored.begin, std::min(stored.end, id.size) - stored.begin});
    }
  }
  co_return ranges;
}

}  // namespace mendfs
