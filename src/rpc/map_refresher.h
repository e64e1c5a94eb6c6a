// Fetches the layout and the slot map from a server whose reply has shown that it has newer ones. A cluster
// that has never changed its layout causes no request.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/scheduler.h"
#include "base/task.h"
#include "rpc/envelope.h"

namespace mendfs {

class ClusterClient;

// The sender of a reply.
struct ReplySource {
  size_t server_index = 0;
  std::string_view address;
  // In place of both, if the reply has arrived on a channel of a ReplicaSet.
  std::optional<size_t> member_index;
};

class MapRefresher {
 public:
  explicit MapRefresher(ClusterClient& cluster);

  // Merges the redirect of a reply, and starts a fetch if the sender has a newer version.
  void HandleReply(const HeaderExtension& extension, const ReplySource& source) {
    if (extension.layout_version > 0 || extension.slot_map_version > 0 || extension.redirect)
      CompareVersions(extension, source);
  }
  // Some reply has shown that the layout has changed, so this process and a server may have different maps.
  bool HasSeenChanges() const { return has_seen_changes_; }
  // Exempts the next fetch from the usual delay.
  void ExpediteFetch();
  // The same for what replies have offered so far, and waits for it, but for at most Timing::round_timeout.
  Task<> FetchNow();
  // Returns once this process has the newest layout that a reply has shown, or after Timing::quorum_timeout.
  Task<> FetchLayout();

 private:
  struct Offer {
    uint64_t layout_version = 0;
    uint64_t slot_map_version = 0;
    size_t server_index = 0;
    std::string address;
    std::optional<size_t> member_index;
  };

  void CompareVersions(const HeaderExtension& extension, const ReplySource& source);
  Task<> FetchOffers();
  Task<> FetchOffer(Offer offer);
  // A redirect has named a set that the layouts of this process and of its sender lack. Pings other servers.
  Task<> SearchLayout();

  ClusterClient& cluster_;
  std::optional<Offer> layout_offer_;  // The latest with the newest layout.
  std::optional<Offer> offer_;         // The newest that has not been fetched.
  // A redirect corrects one slot at once. The others can wait, so a rebalance costs few fetches.
  TimePoint next_fetch_time_ = TimePoint::min();
  bool has_seen_changes_ = false;
  Signal fetch_expedited_;
  Signal fetch_finished_;
  TaskScope fetches_;
  TaskScope layout_search_;
};

}  // namespace mendfs
