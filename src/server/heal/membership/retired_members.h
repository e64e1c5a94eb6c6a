// The retired servers of the set that are running. They may have blobs that no reachable member has.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "rpc/cluster_client.h"
#include "rpc/server_connection.h"

namespace mendfs {

class RetiredMembers {
 public:
  explicit RetiredMembers(ClusterClient& cluster) : cluster_(cluster) {}

  void AddOffer(const OfferBlobsRequest& offer);
  std::vector<OfferBlobsRequest> ListOffers();
  // Returns the whole blobs, if one server has all of them.
  Task<std::optional<std::vector<BlobBytes>>> FetchBlobs(const Key& key, std::span<const BlobId> blob_ids);

 private:
  struct Source {
    std::shared_ptr<ServerConnection> connection;  // Shared with the running fetches.
    TimePoint expiry;
  };

  void EraseExpiredOffers();

  ClusterClient& cluster_;
  std::map<size_t, Source> sources_;  // By server index.
};

}  // namespace mendfs
