// The keys whose latest record this replica may have lost. It neither answers nor votes for them, because its
// older or absent record could complete a quorum that misses an acknowledged change.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/messages.h"
#include "server/replica/key_state.h"
#include "server/storage/store.h"

namespace mendfs {

// Of a row of Table::kMetadata.
inline constexpr std::string_view kLostKeysKey = "lost keys";

// Each change is one durable write of the whole list.
class LostKeys {
 public:
  explicit LostKeys(Store& store);

  bool IsEmpty() const { return holders_.empty() && unlisted_ranges_.empty(); }
  size_t GetCount() const { return holders_.size(); }
  bool Contains(const Key& key) const { return !holders_.empty() && holders_.contains(key); }
  std::vector<LostKey> List(const KeyRange& range = {}) const;
  // Whether the reply would depend on a lost key.
  bool AffectsRequest(const ReadRequest& request) const;
  bool AffectsRequest(const AcceptRequest& request) const;
  // Ranges that may have further lost keys, which both peers hold. The replica must not vote meanwhile.
  const std::vector<KeyRange>& GetUnlistedRanges() const { return unlisted_ranges_; }
  // The peer holds no key that is added while there are unlisted ranges, and cannot list those.
  bool IsExcluded(size_t peer_index) const;
  // Every key has been lost since this store was a learner, so it has never voted on any of them.
  bool AreInherited() const;

  // REQUIRES: the store has never voted. Holds until a further key is added.
  void MarkInherited();
  // For peers that may lack any record. Returns false, and does nothing, if that would leave none.
  bool ExcludeHolders(ReplicaMask peers);
  // A key that is listed already keeps only the holders that both lists name.
  void Add(std::span<const LostKey> keys);
  void SetUnlistedRanges(std::vector<KeyRange> ranges);
  void Remove(std::span<const Key> keys);
  void Clear();
  // Lets the record of either peer replace each lost one, although it may be older.
  void AcceptLoss();
  // From AcceptLoss until no key is lost.
  bool IsLossAccepted() const;

 private:
  void Save();

  Store& store_;
  absl::btree_map<Key, LostKey::Holders> holders_;
  std::vector<KeyRange> unlisted_ranges_;
};

}  // namespace mendfs
