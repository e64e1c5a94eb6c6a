#include "heal/retired_members.h"

#include "base/test_hooks.h"

namespace mendfs {

Task<Result<std::vector<BlobBytes>>> FetchRetiredBlobs(ServerConnection& server, const Key& key,
                                                       std::span<const BlobId> blob_ids, Duration timeout) {
  ReadBlobsRequest request{.key = key, .is_repair = true};
  for (const BlobId& id : blob_ids) request.ranges.push_back({id, 0, id.size});
  Result<ReadBlobsRequest::Reply> reply = co_await server.Call(std::move(request), timeout);
  if (!reply || reply->size() != blob_ids.size()) co_return MakeError(EAGAIN);
  std::vector<BlobBytes> blobs;
  for (size_t index = 0; index < blob_ids.size(); ++index) {
    std::optional<BlobBytes>& bytes = (*reply)[index];
    if (!bytes || bytes->GetSize() != blob_ids[index].size ||
        !bytes->StartsAt(MakeBlobKey(key, blob_ids[index]), 0))
      co_return MakeError(ENOENT);
    blobs.push_back(std::move(*bytes));
  }
  co_return blobs;
}

void RetiredMembers::AddOffer(const OfferBlobsRequest& offer) {
  Source& source = sources_[offer.server_index];
  if (source.connection == nullptr || source.connection->GetAddress() != offer.address)
    source.connection = std::make_shared<ServerConnection>(cluster_, offer.server_index, offer.address);
  source.expiry = cluster_.scheduler.GetTime() + cluster_.timing.GetBlobOfferLifetime();
}

Task<std::optional<std::vector<BlobBytes>>> RetiredMembers::FetchBlobs(const Key& key,
                                                                       std::span<const BlobId> blob_ids) {
  std::erase_if(sources_,
                [this](const auto& entry) { return entry.second.expiry < cluster_.scheduler.GetTime(); });
  for (const auto& [server_index, source] : std::map(sources_)) {
    if (auto blobs =
            co_await FetchRetiredBlobs(*source.connection, key, blob_ids, cluster_.timing.quorum_timeout)) {
      CountBranch("blobs copied from a retired member");
      co_return std::move(*blobs);
    }
  }
  co_return std::nullopt;
}

}  // namespace mendfs
