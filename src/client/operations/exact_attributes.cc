#include "client/operations/exact_attributes.h"

#include "client/directory/directory_summary.h"
#include "client/inodes.h"
#include "client/operations.h"
#include "rpc/retry.h"

namespace mendfs {

bool HasUnknownLinkCount(const Attributes& attributes) {
  return S_ISDIR(attributes.mode) && attributes.link_count == 1;
}

Task<Result<Attributes>> GetExactAttributes(Session& session, FileId file_id) {
  Retry retry(session.cluster);
  do {
    CO_ASSIGN_OR_RETURN(const Attributes attributes, co_await GetAttributes(session, file_id));
    if (!HasUnknownLinkCount(attributes)) co_return attributes;
    CO_ASSIGN_OR_RETURN(const InodePointer directory, co_await ReadInode(session, file_id));
    if (!HasCompleteSummary(*directory)) co_return attributes;
    DirectorySummary summary = directory->summary.value_or(DirectorySummary{});
    session.shard_cache.MergeInto(file_id, summary);
    for (const ShardState& shard : summary.shards) {
      if (shard.subdirectory_count != kUnknownSubdirectoryCount) continue;
      ReplicaSet& set = session.cluster.GetSet(session.cluster.map.GetSetIndex(shard.slot));
      CO_RETURN_IF_ERROR(co_await set.WaitForQuorum());
    }
  } while (co_await retry.BackOff());
  co_return MakeError(EROFS, "the subdirectories of directory {:x} were not counted within the timeout",
                      file_id);
}

Task<Result<Attributes>> SetDirectoryAttributes(Session& session, const Credentials& credentials,
                                                FileId directory_id, AttributeChanges changes,
                                                LockFence fence) {
  CO_ASSIGN_OR_RETURN(const Attributes previous,
                      MarkNotApplied(co_await GetExactAttributes(session, directory_id)));
  Result<Attributes> attributes = co_await SetAttributes(session, credentials, directory_id, changes,
                                                         /*is_open_for_writing=*/false, fence);
  if (attributes && HasUnknownLinkCount(*attributes)) attributes->link_count = previous.link_count;
  co_return attributes;
}

}  // namespace mendfs
