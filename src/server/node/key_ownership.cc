#include "server/node/key_ownership.h"

#include <algorithm>

namespace mendfs {
namespace {

template <typename RequestType, typename Predicate>
bool AllKeysSatisfy(const RequestType& request, const Predicate& predicate) {
  bool result = true;
  if constexpr (requires { request.key; }) result &= predicate(request.key);
  if constexpr (requires { request.keys; }) result &= std::ranges::all_of(request.keys, predicate);
  if constexpr (requires { request.unlink; }) result &= predicate(request.unlink.inode_key);
  if constexpr (requires { request.renewals; })
    result &= std::ranges::all_of(request.renewals, predicate, &LeaseRenewal::key);
  if constexpr (std::is_same_v<RequestType, DigestRequest>)
    result &= std::ranges::all_of(request.items, predicate, &DigestItem::key);
  if constexpr (std::is_same_v<RequestType, PublishSummariesRequest>) {
    for (const SummaryUpdate& update : request.updates)
      result &= predicate(MakeInodeKey(update.directory_id));
  }
  if constexpr (std::is_same_v<RequestType, ScanRequest>) {
    if (request.IsShardScan() && request.begin.size() >= sizeof(Slot)) result &= predicate(request.begin);
    if (request.guard_key) result &= predicate(*request.guard_key);
  }
  return result;
}

}  // namespace

bool AreKeysInSet(const Request& request, const ClusterMap& map, size_t set_index) {
  const auto is_in_set = [&](std::string_view key) { return map.GetSetIndex(GetSlot(key)) == set_index; };
  return std::visit([&](const auto& each) { return AllKeysSatisfy(each, is_in_set); }, request);
}

}  // namespace mendfs
