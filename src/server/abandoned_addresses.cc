#include "server/abandoned_addresses.h"

#include <algorithm>

#include "base/codec.h"

namespace mendfs {
namespace {

// Of a row of Table::kMetadata.
constexpr std::string_view kAddressesKey = "abandoned addresses";

}  // namespace

AbandonedAddresses::AbandonedAddresses(Store& store) : store_(store) {
  if (const std::optional<std::string> row = store.Get(Table::kMetadata, kAddressesKey))
    addresses_ = DecodeTrusted<decltype(addresses_)>(*row);
}

bool AbandonedAddresses::Contains(uint32_t server_index, const std::string& address) const {
  return std::ranges::count(addresses_, ServerAddress{server_index, address}) > 0;
}

Task<> AbandonedAddresses::RecordMove(const RecordMoveRequest& move) {
  std::vector<std::string> keys{std::string(kAddressesKey)};
  const RowPins pins = co_await store_.PinRows(Table::kMetadata, std::move(keys));
  if (!Contains(move.server_index, move.old_address))
    addresses_.push_back({move.server_index, move.old_address});
  std::erase(addresses_, ServerAddress{move.server_index, move.address});
  store_.InsertOrReplace(Table::kMetadata, kAddressesKey, Encode(addresses_),
                         store_.Get(Table::kMetadata, kAddressesKey).has_value());
}

}  // namespace mendfs
