#include "server/heal/records/unreadable_versions.h"

#include <spdlog/spdlog.h>

#include "base/test_hooks.h"
#include "register/blob_fetch.h"
#include "rpc/call.h"

namespace mendfs {

Task<bool> MarkLostIfUnreadable(HealContext& context, const Key& key) {
  const Identity& identity = context.replica.identity;
  ReadReply highest;
  for (const size_t peer_index : identity.GetPeerIndexes()) {
    Outcome<ReadReply> reply = co_await CallReplica(context.GetPeers(), peer_index, ReadRequest{.key = key});
    if (!reply) co_return false;
    highest.is_chosen |= reply->record.version == highest.record.version;
    if (reply->record.version > highest.record.version) highest = std::move(*reply);
  }
  if (highest.is_chosen) co_return false;
  const Result<Value> value = DecodeValue(key, highest.record.value);
  if (!value) co_return false;
  const BlobFetchOptions options{.excluded_replica = identity.GetReplicaIndex()};
  if (!HasErrorCode(co_await FetchWholeBlobs(context.GetPeers(), key, value->new_blobs, options), ENOENT))
    co_return false;
  CountBranch("key with an unreadable version marked as lost");
  spdlog::error("no peer has the data of the last write to {}, which this server may have acknowledged",
                FormatKey(key));
  const LostKey lost{key};
  context.replica.lost_keys.Add({&lost, 1});
  co_return true;
}

}  // namespace mendfs
