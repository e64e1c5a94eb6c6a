#include "client/transaction/recent_names.h"

namespace mendfs {
namespace {

constexpr size_t kMaxNameCount = 16384;
// Several times the lookups of one publish.
constexpr uint64_t kMaxPreparingLookupCount = 16;

}  // namespace

std::optional<std::string_view> PredictFinalName(std::string_view name) {
  if (const size_t suffix = name.rfind('.'); name.starts_with('.') && suffix > 1)
    return name.substr(1, suffix - 1);
  for (const std::string_view marker : {".tmp", ".temp", ".part"}) {
    if (const size_t suffix = name.rfind(marker); suffix != std::string_view::npos && suffix > 0)
      return name.substr(0, suffix);
  }
  return std::nullopt;
}

void RecentNames::Add(const Key& key, Name name) {
  const TimePoint now = cluster_.scheduler.GetTime();
  const Duration lifetime = cluster_.peak_delay.ExtendTimeout(cluster_.timing.ownership_lifetime);
  names_.Evict(now, lifetime, kMaxNameCount, kEvictionsPerUse);
  names_.Touch(key, now) = std::move(name);
}

bool RecentNames::ExpectsNameChange(std::string_view name) const {
  return file_lookup_count_ < kMaxPreparingLookupCount || PredictFinalName(name);
}

bool RecentNames::IsPrediction(const Key& key, const Intent& intent) {
  const Name* name = names_.Find(key);
  return name != nullptr && name->intent && name->intent->id == intent.id;
}

bool RecentNames::WithdrawPrediction(const Key& key, const Intent& intent) {
  if (!IsPrediction(key, intent)) return false;
  names_.Find(key)->is_withdrawn = true;
  return true;
}

bool RecentNames::PredictsRename(const Key& key, const Key& destination_key) {
  const Name* name = names_.Find(key);
  return name != nullptr && !name->is_withdrawn && name->intent &&
         name->intent->commit_key == destination_key;
}

std::optional<std::pair<Link, Intent>> RecentNames::TakePrediction(const Key& key,
                                                                   const Key& destination_key) {
  if (!PredictsRename(key, destination_key)) return std::nullopt;
  Name name = std::move(*names_.Find(key));
  names_.Erase(key);
  return name.intent ? std::optional(std::pair(name.link, std::move(*name.intent))) : std::nullopt;
}

}  // namespace mendfs
