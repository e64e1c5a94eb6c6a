#include "server/replica/announced_unlinks.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/key_order.h"
#include "base/test_hooks.h"

namespace mendfs {
namespace {

// One message holds those of all three replicas.
constexpr size_t kMaxAnnouncementCount = 16384;
// In Table::kMetadata.
constexpr std::string_view kUnlinkRowPrefix = "unlink/";
// Counts those rows. Unlike them, it survives any salvage of the index.
constexpr size_t kUnlinkRowCounter = 31;

std::string MakeUnlinkRowKey(const AnnouncedUnlink& unlink) {
  return std::string(kUnlinkRowPrefix) + unlink.inode_key + Encode(unlink.link_id) + unlink.commit_key;
}

}  // namespace

Task<std::vector<AnnouncedUnlink>> ReadAnnouncedUnlinks(Store& store) {
  const KeyRange range{std::string(kUnlinkRowPrefix), GetPrefixEnd(kUnlinkRowPrefix)};
  std::vector<AnnouncedUnlink> unlinks;
  for (const Row& row : co_await store.Scan(Table::kMetadata, range, SIZE_MAX))
    unlinks.push_back(DecodeTrusted<AnnouncedUnlink>(row.value));
  co_return unlinks;
}

Task<> AnnouncedUnlinks::Load() {
  for (const AnnouncedUnlink& unlink : co_await ReadAnnouncedUnlinks(store_)) {
    items_[MakeUnlinkRowKey(unlink)] = {unlink, scheduler_.GetTime()};
    if (!IsEnabled(SafetyRule::kAnnouncedUnlinkIsDurable)) Erase(unlink);
  }
}

bool AnnouncedUnlinks::HasLostRows() const {
  return std::cmp_greater(store_.GetCounter(kUnlinkRowCounter), items_.size());
}

void AnnouncedUnlinks::MarkComplete() { store_.SetCounter(kUnlinkRowCounter, items_.size()); }

bool AnnouncedUnlinks::CanAdd(const AnnouncedUnlink& unlink) const {
  return items_.size() < kMaxAnnouncementCount && store_.GetLogSpace() == LogSpace::kAmple &&
         (ListCommitKeys(unlink.inode_key).empty() || items_.contains(MakeUnlinkRowKey(unlink)));
}

void AnnouncedUnlinks::Add(const AnnouncedUnlink& unlink) {
  const auto [position, is_new] = items_.try_emplace(MakeUnlinkRowKey(unlink), Item{unlink});
  auto& [row_key, item] = *position;
  item.unlink.commit_clock = std::max(item.unlink.commit_clock, unlink.commit_clock);
  item.time = scheduler_.GetTime();
  store_.InsertOrReplace(Table::kMetadata, row_key, Encode(item.unlink), !is_new);
  if (is_new) store_.AddToCounter(kUnlinkRowCounter, 1);
}

std::vector<Key> AnnouncedUnlinks::ListCommitKeys(const Key& inode_key) const {
  std::vector<Key> commit_keys;
  if (items_.empty() || GetKind(inode_key) != KeyKind::kInode) return commit_keys;
  for (auto position = items_.lower_bound(std::string(kUnlinkRowPrefix) + inode_key);
       position != items_.end() && position->second.unlink.inode_key == inode_key; ++position)
    commit_keys.push_back(position->second.unlink.commit_key);
  return commit_keys;
}

std::vector<AnnouncedUnlink> AnnouncedUnlinks::ListUnlinks(Slot slot) const {
  std::vector<AnnouncedUnlink> unlinks;
  for (auto position = items_.lower_bound(std::string(kUnlinkRowPrefix) + MakeSlotPrefix(slot));
       position != items_.end() && GetSlot(position->second.unlink.inode_key) == slot; ++position)
    unlinks.push_back(position->second.unlink);
  return unlinks;
}

void AnnouncedUnlinks::Erase(const AnnouncedUnlink& unlink) {
  const auto position = items_.find(MakeUnlinkRowKey(unlink));
  if (position == items_.end() || position->second.unlink.commit_clock > unlink.commit_clock ||
      store_.GetLogSpace() == LogSpace::kExhausted)
    return;
  store_.Erase(Table::kMetadata, position->first);
  store_.AddToCounter(kUnlinkRowCounter, -1);
  items_.erase(position);
}

}  // namespace mendfs
