#include "server/abandoned_addresses.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"

namespace mendfs {
namespace {

// Of a row of Table::kMetadata.
constexpr std::string_view kAddressesKey = "addresses";

}  // namespace

AbandonedAddresses::AbandonedAddresses(Store& store) : store_(store) {
  if (const std::optional<std::string> row = store.Get(Table::kMetadata, kAddressesKey))
    moves_ = DecodeTrusted<decltype(moves_)>(*row);
}

bool AbandonedAddresses::Contains(uint32_t server_index, const std::string& address) const {
  const std::ranges::reverse_view moves(moves_);
  const auto latest = std::ranges::find_if(moves, [&](const ServerMove& move) {
    return move.server_index == server_index && (move.old_address == address || move.address == address);
  });
  return latest != moves.end() && latest->address != address;
}

Task<> AbandonedAddresses::RecordMove(const RecordMoveRequest& request) {
  std::vector<std::string> keys{std::string(kAddressesKey)};
  const RowPins pins = co_await store_.PinRows(Table::kMetadata, std::move(keys));
  const size_t previous_count = moves_.size();
  for (const ServerMove& move : request.moves) {
    const auto position = std::ranges::lower_bound(moves_, move);
    if (position == moves_.end() || *position != move) moves_.insert(position, move);
  }
  if (moves_.size() != previous_count) Save();
}

void AbandonedAddresses::EraseConfiguredAddresses(const ClusterMap& map) {
  const auto is_configured = [&](const ServerMove& move) {
    return move.server_index < map.GetServerCount() &&
           move.old_address == map.GetServerAddress(move.server_index);
  };
  if (std::erase_if(moves_, is_configured) > 0) Save();
}

void AbandonedAddresses::Save() {
  store_.InsertOrReplace(Table::kMetadata, kAddressesKey, Encode(moves_),
                         store_.Get(Table::kMetadata, kAddressesKey).has_value());
}

}  // namespace mendfs
