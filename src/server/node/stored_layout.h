// A server's copy of the layout and the slot map, whatever its role. With it the server needs no new
// configuration file after the cluster has grown.
#pragma once

#include <string_view>

#include "rpc/cluster_client.h"
#include "server/storage/store.h"

namespace mendfs {

// The row of Table::kMetadata. It is absent until the first change of the layout.
inline constexpr std::string_view kStoredLayoutKey = "replica layout";

SlotMapReply LoadStoredLayout(Store& store);

class LayoutRecorder {
 public:
  // Merges the stored copy into `cluster`.
  LayoutRecorder(Store& store, ClusterClient& cluster);

  bool IsLayoutSaved() const { return cluster_.map.layout_version == layout_version_; }
  bool IsSaved() const { return IsLayoutSaved() && cluster_.GetSlotMap().GetVersion() == slot_map_version_; }
  // Makes what the ClusterClient has now durable. Returns false if the store has no space for it.
  Task<bool> Save();
  // Handles a MergeSlotMapRequest.
  Task<Outcome<bool>> Merge(const SlotMapReply& map);

 private:
  Store& store_;
  ClusterClient& cluster_;
  uint64_t layout_version_ = 0;
  uint64_t slot_map_version_ = 0;
  LogPosition position_ = 0;  // Of the latest write.
};

}  // namespace mendfs
