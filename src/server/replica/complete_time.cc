#include "server/replica/complete_time.h"

#include "base/codec.h"

namespace mendfs {
namespace {

// Of a row of Table::kMetadata.
constexpr std::string_view kCompleteTimeKey = "complete until";
constexpr Duration kMinUpdateInterval = 30s;

}  // namespace

std::optional<WallTime> LoadCompleteTime(Store& store) {
  const std::optional<std::string> row = store.Get(Table::kMetadata, kCompleteTimeKey);
  return row ? std::optional(DecodeTrusted<WallTime>(*row)) : std::nullopt;
}

void UpdateCompleteTime(Replica& replica, const ServerStatus& status, WallTime request_time) {
  const std::optional<int64_t>& age = status.backlogs[replica.identity.GetReplicaIndex()].age_nanoseconds;
  if (!age || status.state != ReplicaState::kVoting || !replica.identity.IsVoting() ||
      status.membership.epoch != replica.identity.GetEpoch() ||
      replica.store.GetLogSpace() >= LogSpace::kScarce)
    return;
  const WallTime time = request_time - *age;
  const std::optional<WallTime> stored_time = LoadCompleteTime(replica.store);
  // A new set stores its first time after one interval, like each later one.
  if (!stored_time && Duration(status.uptime_nanoseconds) < kMinUpdateInterval) return;
  // The wall clock may have been set back.
  if (stored_time && *stored_time <= request_time && time < *stored_time + kMinUpdateInterval.count()) return;
  replica.store.InsertOrReplace(Table::kMetadata, kCompleteTimeKey, Encode(time), stored_time.has_value());
}

}  // namespace mendfs
