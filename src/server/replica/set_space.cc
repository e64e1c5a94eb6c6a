#include "server/replica/set_space.h"

#include <algorithm>

#include "base/codec.h"
#include "base/saturating.h"

namespace mendfs {
namespace {

// Of a row of Table::kMetadata.
constexpr std::string_view kPeerSizesKey = "peer sizes";
// The usable bytes follow the size of the index, and are stored again after this share of the capacity.
constexpr uint64_t kUsableBytesResolution = 256;
// Compaction may leave this share of the data as garbage.
constexpr uint64_t kKeptGarbageDivisor = 8;

}  // namespace

SetSpace::SetSpace(Store& store) : store_(store) {
  if (const std::optional<std::string> row = store.Get(Table::kMetadata, kPeerSizesKey))
    sizes_ = DecodeTrusted<decltype(sizes_)>(*row);
}

void SetSpace::ObservePeer(size_t peer_index, const ServerStatus* status) {
  data_limits_[peer_index].reset();
  if (status == nullptr || status->capacity_bytes == 0 || !status->member_id ||
      status->state == ReplicaState::kRetired)
    return;
  const SpaceReport& peer = status->space;
  const uint64_t data_bytes = store_.GetSpace().data_bytes;
  // A peer that is behind needs a part of its space for what it has missed, and frees its garbage meanwhile.
  const uint64_t max_bytes =
      std::max(peer.data_bytes + peer.growth_bytes,
               SubtractSaturating(peer.usable_bytes, peer.data_bytes / kKeptGarbageDivisor));
  data_limits_[peer_index] = {std::min(data_bytes + peer.growth_bytes, max_bytes), max_bytes,
                              SubtractSaturating(peer.available_bytes, peer.growth_bytes)};
  if (peer.available_bytes == 0) data_limits_[peer_index] = DataLimit();
  PeerSize& size = sizes_[peer_index];
  const auto [low_bytes, high_bytes] = std::minmax(size.usable_bytes, peer.usable_bytes);
  if (size.capacity_bytes == status->capacity_bytes &&
      high_bytes - low_bytes <= size.capacity_bytes / kUsableBytesResolution)
    return;
  size = {status->capacity_bytes, peer.usable_bytes};
  const bool is_present = store_.Get(Table::kMetadata, kPeerSizesKey).has_value();
  store_.InsertOrReplace(Table::kMetadata, kPeerSizesKey, Encode(sizes_), is_present);
}

void SetSpace::CountHealedBytes(uint64_t byte_count) {
  for (std::optional<DataLimit>& limit : data_limits_) {
    if (limit) limit->bytes = std::min(limit->bytes + byte_count, limit->max_bytes);
  }
}

uint64_t SetSpace::GetPeerAvailableBytes(uint64_t data_bytes, bool includes_garbage) const {
  uint64_t limit = UINT64_MAX;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    if (sizes_[index].capacity_bytes == 0) continue;
    const DataLimit peer = data_limits_[index].value_or(DataLimit{sizes_[index].usable_bytes});
    const bool adds_garbage = includes_garbage && peer.bytes > data_bytes;
    limit = std::min(limit, adds_garbage ? std::max(peer.bytes, std::min(peer.bytes + peer.reclaimable_bytes,
                                                                         peer.max_bytes))
                                         : peer.bytes);
  }
  return SubtractSaturating(limit, data_bytes);
}

uint8_t SetSpace::GetFreeReservePercent() const {
  const uint8_t percent = store_.GetFreeReservePercent();
  return percent == 100 && GetPeerAvailableBytes(store_.GetSpace().data_bytes) == 0 ? 99 : percent;
}

uint8_t SetSpace::GetUsedPercent() const {
  const SpaceReport report = MakeReport();
  const uint64_t bytes_per_percent = std::max<uint64_t>(report.set_capacity_bytes / 100, 1);
  return 100 - std::min<uint64_t>(report.set_available_bytes / bytes_per_percent, 100);
}

SpaceReport SetSpace::MakeReport() const {
  const StoreSpace space = store_.GetSpace();
  // A store without free bytes refuses writes until the compaction has run.
  const uint64_t available_bytes =
      space.available_bytes == 0 ? 0 : space.available_bytes + space.reclaimable_bytes;
  SpaceReport report{
      .data_bytes = space.data_bytes,
      .usable_bytes = space.usable_bytes,
      .available_bytes = available_bytes,
      .growth_bytes = space.growth_bytes,
      .set_capacity_bytes = space.capacity_bytes,
      .set_available_bytes =
          std::min(available_bytes, GetPeerAvailableBytes(space.data_bytes, /*includes_garbage=*/true))};
  for (const PeerSize& size : sizes_) {
    if (size.capacity_bytes != 0)
      report.set_capacity_bytes = std::min(report.set_capacity_bytes, size.capacity_bytes);
  }
  return report;
}

}  // namespace mendfs
