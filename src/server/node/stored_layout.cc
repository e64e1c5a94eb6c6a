#include "server/node/stored_layout.h"

#include <spdlog/spdlog.h>

#include "base/tagged_codec.h"
#include "cluster/layout.h"

namespace mendfs {

struct LayoutRow {
  std::string encoded_layout;
  std::vector<SlotLocation> locations;
  UnknownFields unknown_fields;
};

template <>
inline constexpr auto kFields<LayoutRow> =
    std::tuple{Field{1, &LayoutRow::encoded_layout}, Field{2, &LayoutRow::locations}};

SlotMapReply LoadStoredLayout(Store& store) {
  // Gossip restores a copy that is unreadable.
  LayoutRow row = DecodeTagged<LayoutRow>(store.Get(Table::kMetadata, kStoredLayoutKey).value_or(""))
                      .value_or(LayoutRow());
  return {std::move(row.encoded_layout), std::move(row.locations)};
}

LayoutRecorder::LayoutRecorder(Store& store, ClusterClient& cluster) : store_(store), cluster_(cluster) {
  const SlotMapReply stored = LoadStoredLayout(store);
  cluster.MergeSlotMapReply(stored);
  if (stored.encoded_layout == cluster.map.encoded_layout) layout_version_ = cluster.map.layout_version;
  for (const SlotLocation& location : stored.locations) slot_map_version_ += location.move_id;
}

Task<Outcome<bool>> LayoutRecorder::Merge(const SlotMapReply& map) {
  const bool has_changed = cluster_.MergeSlotMapReply(map);
  if (!co_await Save()) co_return tl::unexpected(Status::kBusy);
  co_return has_changed;
}

Task<bool> LayoutRecorder::Save() {
  if (!IsSaved()) {
    std::vector<std::string> keys{std::string(kStoredLayoutKey)};
    const RowPins pins = co_await store_.PinRows(Table::kMetadata, std::move(keys));
    if (store_.GetLogSpace() == LogSpace::kExhausted) co_return false;
    if (!IsLayoutSaved()) spdlog::info("the layout has version {}", cluster_.map.layout_version);
    std::string bytes;
    AppendTagged(LayoutRow{cluster_.map.encoded_layout, cluster_.GetSlotMap().ListLocations()}, bytes);
    store_.InsertOrReplace(Table::kMetadata, kStoredLayoutKey, bytes,
                           store_.Get(Table::kMetadata, kStoredLayoutKey).has_value());
    layout_version_ = cluster_.map.layout_version;
    slot_map_version_ = cluster_.GetSlotMap().GetVersion();
    position_ = store_.GetPosition();
  }
  if (store_.GetDurablePosition() < position_) co_await store_.WaitUntilDurable(position_);
  co_return true;
}

}  // namespace mendfs
