#include "server/offline_changes.h"

#include "base/codec.h"
#include "replica/identity.h"
#include "replica/lost_keys.h"
#include "storage/index_salvage.h"

namespace mendfs {
namespace {

// A generation rises only while both peers vote, so the lost replicas can be ahead by one or two.
constexpr uint32_t kGenerationMargin = 1000;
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

}  // namespace

Result<> ForgetStoredAddresses(Store& store, const NodeOptions& options) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  const auto& addresses = options.cluster_map.set_addresses[options.server_index / kReplicaCount];
  for (size_t index = 0; index < kReplicaCount; ++index) {
    std::string& address = metadata.membership.members[index].address;
    if (address != addresses[index]) address.clear();
  }
  SaveMetadata(store, metadata);
  return {};
}

Result<> DeclareSoleSurvivor(Store& store, const NodeOptions& options) {
  ASSIGN_OR_RETURN(ReplicaMetadata metadata, LoadMetadata(store, options.cluster_map, options.server_index));
  if (metadata.is_learner) {
    return MakeError(EINVAL, "server {} was being rebuilt and holds only a part of the set's records",
                     options.server_index);
  }
  if (!LostKeys(store).IsEmpty() || store.Get(Table::kMetadata, kLostRangesKey)) {
    return MakeError(EINVAL,
                     "server {} has lost records to a damaged index, and needs a peer to restore them",
                     options.server_index);
  }
  const size_t set_index = options.server_index / kReplicaCount;
  const size_t replica_index = options.server_index % kReplicaCount;
  auto& members = metadata.membership.members;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    members[index] = {members[index].generation + kGenerationMargin,
                      options.cluster_map.set_addresses[set_index][index]};
  }
  metadata.generation = members[replica_index].generation;
  metadata.recovery_generation = members[(replica_index + 2) % kReplicaCount].generation;

  const Ballot ballot{metadata.membership.GetEpoch(), ++metadata.ceiling};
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
