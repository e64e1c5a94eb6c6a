#include "client/page_recalls.h"

#include <algorithm>

#include "rpc/call.h"
#include "rpc/retry.h"

namespace mendfs {

PageRecalls::PageRecalls(ClusterClient& cluster, Proposer& proposer)
    : cluster_(cluster), proposer_(proposer) {
  proposer.handle_inode_accept = std::bind_front(&PageRecalls::RecordAccept, this);
}

void PageRecalls::RecordAccept(const Key& key, Version version, const AcceptReplies& replies) {
  const auto has_other_holder = [this](const std::optional<AcceptReply>& reply) {
    return reply &&
           std::ranges::count(reply->page_holder_ids, proposer_.GetId()) < std::ssize(reply->page_holder_ids);
  };
  const TimePoint now = cluster_.scheduler.GetTime();
  leased_versions_.Evict(now, cluster_.timing.operation_timeout, SIZE_MAX, kEvictionsPerUse);
  // Without replies, another proposer has completed the accept, and the holders are unknown.
  if (std::ranges::any_of(replies, has_other_holder) ||
      std::ranges::none_of(replies, &std::optional<AcceptReply>::has_value))
    leased_versions_.Touch(key, now) = version;
}

void PageRecalls::StartRecall(FileId file_id) {
  if (leased_versions_.GetSize() == 0) return;
  const Key key = MakeInodeKey(file_id);
  const Version* version = leased_versions_.Find(key);
  if (version == nullptr) return;
  tasks_.Spawn(RecallPages({proposer_.GetId(), key, *version}));
  leased_versions_.Erase(key);
}

// The change has been applied, so the loss of the quorum must not fail it.
Task<> PageRecalls::RecallPages(RecallPagesRequest request) {
  const FileId file_id = GetFileId(request.key);
  CompletionSignal finished(cluster_.scheduler);
  latest_recalls_[file_id] = &finished;
  ReplicaSet& set = cluster_.GetSetOfKey(request.key);
  Retry retry(cluster_, cluster_.timing.round_timeout);
  do {
    Call call(set, request);
    if (co_await call.GatherQuorum({.order = set.OrderVoters(), .initial_count = kReplicaCount})) break;
  } while (set.HasQuorum() && co_await retry.BackOff());
  if (const auto latest = latest_recalls_.find(file_id);
      latest != latest_recalls_.end() && latest->second == &finished)
    latest_recalls_.erase(latest);
}

// The latest recall has the highest version, so it covers the earlier ones.
Task<> PageRecalls::WaitForRecalls(FileId file_id) {
  if (const auto latest = latest_recalls_.find(file_id); latest != latest_recalls_.end())
    co_await latest->second->Wait();
}

}  // namespace mendfs
