// Formats one replica of a new cluster, with its share of the root directory, or of an added set, which has
// no slots.
#include "base/codec.h"
#include "server/node/abandoned_addresses.h"
#include "server/node/node.h"
#include "server/node/store_owner.h"
#include "server/replica/identity.h"
#include "server/replica/stored_feature_levels.h"

namespace mendfs {

Task<Result<>> FormatNode(Scheduler& scheduler, Disk& disk, NodeOptions options, FeatureLevel level) {
  Result<> result;
  Signal finished(scheduler);
  const auto handle_failure = [&](const Error& error) {
    result = tl::unexpected(error);
    finished.NotifyAll();
  };
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Store> store,
                      co_await OpenStore(scheduler, disk, options.store, {.handle_failure = handle_failure}));
  CO_ASSIGN_OR_RETURN(ReplicaMetadata metadata,
                      LoadMetadata(*store, options.cluster_map, options.server_index));
  // A store without an id or a claim holds nothing: the server was started before it was formatted.
  if (metadata.member_id || metadata.claim)
    co_return MakeError(EEXIST, "the directory already holds server {}", options.server_index);
  co_await SaveOwnerLabel(disk, options);
  const ClusterMap& map = options.cluster_map;
  const std::optional<size_t> member_index = map.FindInitialMemberIndex(options.server_index);
  if (!member_index) co_return result;
  const size_t set_index = *member_index / kReplicaCount;
  metadata.is_learner = false;
  metadata.is_newly_formatted = true;
  metadata.member_id = 0;
  metadata.member_index = static_cast<uint32_t>(*member_index);
  metadata.membership = MakeInitialMembership(map, set_index);
  SaveMetadata(*store, metadata);
  // An added set learns the levels of its cluster from the first message.
  if (set_index < map.GetInitialSetCount()) SaveFeatureLevels(*store, {level, level});
  AbandonedAddresses(*store).RecordInitialPeers(metadata, map);

  // All replicas write the same records, so those are chosen from the start.
  const auto add_record = [&](const Key& key, const Value& value) {
    if (map.GetInitialSetIndex(GetSlot(key)) != set_index) return;
    store->Insert(Table::kRecords, key, Encode(Record{{.sequence = 1}, Encode(value)}));
  };
  add_record(MakeInodeKey(kRootId), {Inode{.mode = S_IFDIR | S_ISVTX | ACCESSPERMS,
                                           .link_ids = {{}},
                                           .parent_id = kRootId,
                                           .summary = DirectorySummary{.is_complete = true}}});
  for (const Key& key : MakeGuardKeys(kRootId)) add_record(key, {Guard{}});

  const auto sync = [&]() -> Task<> {
    co_await store->WaitUntilDurable(store->GetPosition());
    finished.NotifyAll();
  };
  TaskScope tasks;
  tasks.Spawn(sync());
  if (result && !tasks.IsEmpty()) co_await finished.Wait();
  co_return result;
}

}  // namespace mendfs
