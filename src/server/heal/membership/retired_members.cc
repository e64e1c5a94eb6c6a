#include "server/heal/membership/retired_members.h"

#include "base/test_hooks.h"
#include "register/blob_fetch.h"

namespace mendfs {

void RetiredMembers::AddOffer(const OfferBlobsRequest& offer) {
  Source& source = sources_[offer.server_index];
  if (source.connection == nullptr || source.connection->GetAddress() != offer.address)
    source.connection = std::make_shared<ServerConnection>(cluster_, offer.server_index, offer.address);
  source.expiry = cluster_.scheduler.GetTime() + cluster_.timing.GetBlobOfferLifetime();
}

void RetiredMembers::EraseExpiredOffers() {
  std::erase_if(sources_,
                [this](const auto& entry) { return entry.second.expiry < cluster_.scheduler.GetTime(); });
}

std::vector<OfferBlobsRequest> RetiredMembers::ListOffers() {
  EraseExpiredOffers();
  std::vector<OfferBlobsRequest> offers;
  offers.reserve(sources_.size());
  for (const auto& [server_index, source] : sources_)
    offers.push_back({static_cast<uint32_t>(server_index), source.connection->GetAddress()});
  return offers;
}

Task<std::optional<std::vector<BlobBytes>>> RetiredMembers::FetchBlobs(const Key& key,
                                                                       std::span<const BlobId> blob_ids) {
  EraseExpiredOffers();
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
