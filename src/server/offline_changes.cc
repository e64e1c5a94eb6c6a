#include "server/offline_changes.h"

#include "base/codec.h"
#include "replica/identity.h"
#include "replica/lost_keys.h"
#include "storage/index_salvage.h"

namespace mendfs {
namespace {

// The lost replicas may have chosen epochs that the survivor has not seen.
constexpr Epoch kEpochMargin = 3000;
// The lost replicas may have handed out numbers that the survivor has not seen. Each margin is far above the
// use of a day at full load, and far below the counter's range.
constexpr uint64_t kAllocatorMargin = uint64_t{1} << 16U;
constexpr uint64_t kMoveSequenceMargin = uint64_t{1} << 40U;

void AdvanceCounter(Store& store, const Key& key, uint64_t margin, const Ballot& ballot) {
  const std::optional<std::string> row = store.Get(Table::kRecords, key);
  Value value = row ? DecodeTrusted<Value>(DecodeTrusted<Record>(*row).value) : Value{};
  value.GetOrCreate<Counter>().count += margin;
  const std::string new_row = Encode(Record{{ballot, 1}, Encode(value)});
  store.InsertOrReplace(Table::kRecords, key, new_row, row.has_value());
}

// The stored address stays if the configuration lacks the server.
std::string GetConfiguredAddress(const Member& member, const ClusterMap& map) {
  return member.server_index < map.GetServerCount() ? map.GetServerAddress(member.server_index)
                                                    : member.address;
}

}  // namespace

Result<> ForgetStoredAddresses(Store& store, const NodeOptions& options) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  for (Member& member : metadata.membership.members) {
    if (member.address != GetConfiguredAddress(member, options.cluster_map)) member.address.clear();
  }
  if (metadata.predecessor) metadata.predecessor->address.clear();
  SaveMetadata(store, metadata);
  return {};
}

Result<> DeclareSoleSurvivor(Scheduler& scheduler, Store& store, const NodeOptions& options) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  if (metadata.IsRetired())
    return MakeError(EINVAL, "server {} has been replaced, and is no member of a set", options.server_index);
  if (metadata.is_learner) {
    return MakeError(EINVAL, "server {} was being rebuilt and holds only a part of the set's records",
                     options.server_index);
  }
  if (!LostKeys(store).IsEmpty() || store.Get(Table::kMetadata, kLostRangesKey)) {
    return MakeError(EINVAL,
                     "server {} has lost records to a damaged index, and needs a peer to restore them",
                     options.server_index);
  }
  const size_t set_index = metadata.member_index / kReplicaCount;
  auto& members = metadata.membership.members;
  for (Member& member : members) member.address = GetConfiguredAddress(member, options.cluster_map);
  for (const size_t index : GetPeerServerIndexes(metadata.member_index % kReplicaCount)) {
    members[index].id = DrawMemberId(scheduler);
    members[index].cause = JoinCause::kRecovery;
    metadata.recovery_member_id = members[index].id;
  }
  metadata.membership.epoch += kEpochMargin;
  metadata.vote = {};

  const Ballot ballot{metadata.membership.epoch, ++metadata.ceiling};
  for (size_t slot = set_index; slot < kAllocatorCount; slot += options.cluster_map.set_addresses.size()) {
    AdvanceCounter(store, MakeAllocatorKey(static_cast<Slot>(slot)), kAllocatorMargin, ballot);
  }
  if (const Key key = MakeMoveLockKey(); options.cluster_map.GetSetIndex(GetSlot(key)) == set_index) {
    AdvanceCounter(store, key, kMoveSequenceMargin, ballot);
  }
  SaveMetadata(store, metadata);
  return {};
}

}  // namespace mendfs
