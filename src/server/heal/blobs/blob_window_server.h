// The source's side of a BlobStream. Stored bytes never change and carry checksums, so the replica need not
// vote.
#pragma once

#include <deque>
#include <vector>

#include "server/replica/replica.h"

namespace mendfs {

class BlobWindowServer {
 public:
  explicit BlobWindowServer(Replica& replica) : replica_(replica) {}

  Task<BlobWindowListing> ListWindow(const ListBlobWindowRequest& request);
  Outcome<ReadBlobWindowRequest::Reply> ReadWindow(const ReadBlobWindowRequest& request);
  // Drops the windows that a receiver has abandoned.
  void EvictExpired();

 private:
  struct Window {
    uint64_t id = 0;
    std::vector<BlobBytes> blobs;
    TimePoint use_time;
  };

  Replica& replica_;
  std::deque<Window> windows_;  // The oldest first.
};

}  // namespace mendfs
