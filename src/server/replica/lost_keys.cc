#include "server/replica/lost_keys.h"

#include <algorithm>

#include "base/codec.h"

namespace mendfs {
namespace {

// The store's counter that holds the ReplicaMask of ExcludeHolders.
constexpr size_t kExcludedPeersCounter = 21;
// Is 1 after MarkInherited.
constexpr size_t kInheritedCounter = 25;
// Is 1 while IsLossAccepted.
constexpr size_t kAcceptedLossCounter = 22;

struct LostKeysRow {
  std::vector<LostKey> keys;
  std::vector<KeyRange> unlisted_ranges;
};

}  // namespace

LostKeys::LostKeys(Store& store) : store_(store) {
  const std::optional<std::string> value = store_.Get(Table::kMetadata, kLostKeysKey);
  if (!value) return;
  auto row = DecodeTrusted<LostKeysRow>(*value);
  for (const LostKey& lost : row.keys) holders_.emplace(lost.key, lost.holders);
  unlisted_ranges_ = std::move(row.unlisted_ranges);
}

std::vector<LostKey> LostKeys::List(const KeyRange& range) const {
  std::vector<LostKey> keys;
  for (auto item = holders_.lower_bound(range.begin); item != holders_.end() && range.Contains(item->first);
       ++item)
    keys.push_back({item->first, item->second});
  return keys;
}

bool LostKeys::AffectsRequest(const ReadRequest& request) const {
  return Contains(request.key) || std::ranges::any_of(request.renewals, [this](const LeaseRenewal& each) {
           return Contains(each.key);
         });
}

bool LostKeys::AffectsRequest(const AcceptRequest& request) const {
  return !holders_.empty() && (Contains(request.key) || (GetKind(request.key) == KeyKind::kEntry &&
                                                         Contains(GetGuardKey(request.key))));
}

bool LostKeys::IsExcluded(size_t peer_index) const {
  return ReplicaMask(store_.GetCounter(kExcludedPeersCounter))[peer_index];
}

bool LostKeys::AreInherited() const { return !holders_.empty() && store_.GetCounter(kInheritedCounter) != 0; }

void LostKeys::MarkInherited() {
  if (!holders_.empty()) store_.SetCounter(kInheritedCounter, 1);
}

bool LostKeys::ExcludeHolders(ReplicaMask peers) {
  peers |= store_.GetCounter(kExcludedPeersCounter);
  if (peers.count() >= kQuorumSize) return false;
  store_.SetCounter(kExcludedPeersCounter, peers.to_ulong());
  return true;
}

void LostKeys::Add(std::span<const LostKey> keys) {
  if (!keys.empty() && store_.GetCounter(kInheritedCounter) != 0) store_.SetCounter(kInheritedCounter, 0);
  for (const LostKey& lost : keys) {
    LostKey::Holders& holders = holders_.try_emplace(lost.key, lost.holders).first->second;
    std::ranges::transform(holders, lost.holders, holders.begin(), std::logical_and());
    for (size_t index = 0; index < kReplicaCount; ++index) holders[index] &= !IsExcluded(index);
  }
  if (!keys.empty()) Save();
}

void LostKeys::SetUnlistedRanges(std::vector<KeyRange> ranges) {
  unlisted_ranges_ = std::move(ranges);
  if (unlisted_ranges_.empty()) store_.SetCounter(kExcludedPeersCounter, 0);
  Save();
}

void LostKeys::Remove(std::span<const Key> keys) {
  for (const Key& key : keys) holders_.erase(key);
  if (!keys.empty()) Save();
}

void LostKeys::Clear() {
  holders_.clear();
  SetUnlistedRanges({});
}

void LostKeys::AcceptLoss() {
  for (auto& [key, holders] : holders_) holders.fill(true);
  store_.SetCounter(kAcceptedLossCounter, 1);
  store_.SetCounter(kExcludedPeersCounter, 0);
  Save();
}

bool LostKeys::IsLossAccepted() const { return store_.GetCounter(kAcceptedLossCounter) != 0; }

void LostKeys::Save() {
  if (IsEmpty()) store_.SetCounter(kAcceptedLossCounter, 0);
  const bool is_present = store_.Get(Table::kMetadata, kLostKeysKey).has_value();
  if (!IsEmpty()) {
    store_.InsertOrReplace(Table::kMetadata, kLostKeysKey, Encode(LostKeysRow{List(), unlisted_ranges_}),
                           is_present);
  } else if (is_present) {
    store_.Erase(Table::kMetadata, kLostKeysKey);
  }
}

}  // namespace mendfs
