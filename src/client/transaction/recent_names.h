// The names that this session has just created. A name that looks temporary is created together with the
// intent of its likely rename, which then needs only the commit round. A wrong prediction costs nothing: the
// intent is replaced or removed by an accept that is due anyway.
#pragma once

#include <optional>
#include <set>
#include <string_view>

#include "base/expiring_map.h"
#include "protocol/value.h"
#include "rpc/cluster_client.h"

namespace mendfs {

// Returns NAME for ".NAME.SUFFIX", "NAME.tmp*", "NAME.temp*" and "NAME.part*".
std::optional<std::string_view> PredictFinalName(std::string_view name);

class RecentNames {
 public:
  struct Name {
    Link link;
    std::optional<Intent> intent;  // For which no commit has been sent.
    bool is_withdrawn = false;     // No commit will be sent.
  };

  explicit RecentNames(const ClusterClient& cluster) : cluster_(cluster) {}

  void Add(const Key& key, Name name);
  // Only a hint: another client may have changed the entry. Valid until a suspension.
  const Name* Find(const Key& key) { return names_.Find(key); }
  // True if `intent` is this session's prediction, and so has not committed.
  bool IsPrediction(const Key& key, const Intent& intent);
  // Like IsPrediction, and ensures that the intent never commits, so that the caller may remove it unfenced.
  bool WithdrawPrediction(const Key& key, const Intent& intent);
  bool PredictsRename(const Key& key, const Key& destination_key);
  // Hands the link and the intent over to the rename that was predicted.
  std::optional<std::pair<Link, Intent>> TakePrediction(const Key& key, const Key& destination_key);

  // A lookup that prepares must ask the two replicas that all writers use, so a mere reader stops doing so.
  bool ExpectsNameChange(std::string_view name) const;
  void CountFileLookup() { ++file_lookup_count_; }
  void RecordNameChange() { file_lookup_count_ = 0; }

  // The intents of the renames that have ended with EIO. Each may still commit, until a reader fences it.
  std::set<OperationId> undecided_intent_ids;

 private:
  const ClusterClient& cluster_;
  ExpiringMap<Name> names_;
  uint64_t file_lookup_count_ = 0;  // Of files and absent names, since the session last changed a name.
};

}  // namespace mendfs
