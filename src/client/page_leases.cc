#include "client/page_leases.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "rpc/call.h"

namespace mendfs {
namespace {

// Of one set, after a replica has lost its leases.
constexpr size_t kMaxRunningUpdateCount = 16;
// In intervals of MonitorReplica. A host that has lost its power closes no connection.
constexpr int kMaxSkippedCheckCount = 20;

}  // namespace

PageLeases::PageLeases(Session& session, std::function<Task<Result<>>(FileId)> update_cache)
    : session_(session), update_cache_(std::move(update_cache)) {
  session_.cluster.handle_page_recall = std::bind_front(&PageLeases::HandleRecall, this);
}

PageLeases::~PageLeases() { session_.cluster.handle_page_recall = nullptr; }

size_t PageLeases::GetSetIndex(FileId file_id) const {
  return session_.cluster.map.GetSetIndex(GetSlot(MakeInodeKey(file_id)));
}

std::shared_ptr<PageLeases::Lease> PageLeases::FindLease(FileId file_id) {
  const SetState& state = sets_[GetSetIndex(file_id)];
  const auto lease = state.leases.find(file_id);
  return lease != state.leases.end() ? lease->second : nullptr;
}

std::shared_ptr<void> PageLeases::AcquireLease(FileId file_id) {
  SetState& state = sets_[GetSetIndex(file_id)];
  std::shared_ptr<Lease>& lease = state.leases[file_id];
  if (lease == nullptr) {
    lease = std::make_shared<Lease>();
    lease->file_id = file_id;
    ReportChange(file_id, PageLeaseChange::kAdd);
  }
  ++lease->handle_count;
  return {lease.get(), [this, &state, file_id](Lease* released) {
            if (--released->handle_count > 0) return;
            ReportChange(file_id, PageLeaseChange::kRemove);
            state.leases.erase(file_id);
          }};
}

void PageLeases::ReportChange(FileId file_id, PageLeaseChange change) {
  const size_t set_index = GetSetIndex(file_id);
  SetState& state = sets_[set_index];
  const Key key = MakeInodeKey(file_id);
  state.checksum ^= HashBytes(key);
  const Request request = ChangePageLeasesRequest{session_.proposer.GetId(), change, {key}};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    Channel& channel = session_.cluster.GetSet(set_index).GetChannel(index);
    state.replicas[index].needs_check = true;
    if (!std::exchange(state.replicas[index].is_monitored, true)) {
      if (!channel.IsConnected()) channel.SendPing();
      tasks_.Spawn(MonitorReplica(set_index, index));
    }
    channel.SendOneWay(request);
  }
}

void PageLeases::HandleRecall(size_t replica_index, const Key& key, Version version) {
  const FileId file_id = GetFileId(key);
  // The recall may have timed out already.
  sets_[GetSetIndex(file_id)].replicas[replica_index].needs_check = true;
  const std::shared_ptr<Lease> lease = FindLease(file_id);
  if (lease == nullptr || version <= lease->cached_version) {
    ConfirmRecall(replica_index, file_id, version);
    return;
  }
  const bool is_new = version > std::ranges::max(lease->recalled_versions);
  lease->recalled_versions[replica_index] = std::max(lease->recalled_versions[replica_index], version);
  if (is_new) StartUpdate(file_id);
}

void PageLeases::ConfirmRecall(size_t replica_index, FileId file_id, Version version) {
  Channel& channel = session_.cluster.GetSet(GetSetIndex(file_id)).GetChannel(replica_index);
  channel.SendOneWay(ConfirmPageRecallRequest{MakeInodeKey(file_id), version});
}

void PageLeases::ScheduleUpdate(FileId file_id, Duration delay) {
  if (const std::shared_ptr<Lease> lease = FindLease(file_id))
    lease->timers.Spawn(StartUpdateAfter(file_id, delay));
}

Task<> PageLeases::StartUpdateAfter(FileId file_id, Duration delay) {
  co_await session_.scheduler.Sleep(delay);
  session_.scheduler.SetTraceId(kNoTrace);
  StartUpdate(file_id);
}

void PageLeases::StartUpdate(FileId file_id) {
  const std::shared_ptr<Lease> lease = FindLease(file_id);
  if (lease == nullptr) return;
  lease->needs_update = true;
  if (!std::exchange(lease->is_updating, true)) tasks_.Spawn(UpdateCache(lease));
}

Task<> PageLeases::UpdateCache(std::shared_ptr<Lease> lease) {
  SetState& state = sets_[GetSetIndex(lease->file_id)];
  ++state.update_count;
  while (std::exchange(lease->needs_update, false)) {
    const Version version = std::ranges::max(lease->recalled_versions);
    Result<> result;
    if (lease->handle_count > 0) result = co_await update_cache_(lease->file_id);
    if (!result && !HasErrorCode(result, ESTALE)) {
      lease->needs_update = true;
      co_await session_.scheduler.Sleep(session_.cluster.timing.reconnect_interval);
      continue;
    }
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (lease->recalled_versions[index] > lease->cached_version)
        ConfirmRecall(index, lease->file_id, version);
    }
    lease->cached_version = version;
  }
  lease->is_updating = false;
  --state.update_count;
  update_finished_.NotifyAll();
}

Task<> PageLeases::MonitorReplica(size_t set_index, size_t replica_index) {
  ReplicaSet& set = session_.cluster.GetSet(set_index);
  Channel& channel = set.GetChannel(replica_index);
  SetState& state = sets_[set_index];
  ReplicaState& replica = state.replicas[replica_index];
  uint64_t connection_number = channel.GetConnectionNumber();  // Of the connection that has the leases.
  for (int skipped_count = 0;;) {
    co_await session_.scheduler.Sleep(session_.cluster.timing.lease_duration / 2);
    session_.scheduler.SetTraceId(kNoTrace);
    if (state.leases.empty()) break;
    // During a slow update, the checks show the replica that this client is running.
    if (!std::exchange(replica.needs_check, false) && state.update_count == 0 && channel.IsConnected() &&
        channel.GetConnectionNumber() == connection_number && ++skipped_count < kMaxSkippedCheckCount)
      continue;
    skipped_count = 0;
    const uint64_t expected_checksum = state.checksum;
    const Outcome<uint64_t> checksum = co_await CallReplica(set, replica_index, CheckPageLeasesRequest{});
    replica.needs_check |= !checksum;
    // A starting replica gets the leases before it votes.
    if (!checksum && checksum.error() != Status::kStarting) continue;
    const bool has_reconnected = connection_number != channel.GetConnectionNumber();
    connection_number = channel.GetConnectionNumber();
    if (checksum ? *checksum != expected_checksum : has_reconnected) co_await RestoreLeases(state, channel);
  }
  replica.is_monitored = false;
}

Task<> PageLeases::RestoreLeases(SetState& state, Channel& channel) {
  ChangePageLeasesRequest request{session_.proposer.GetId(), PageLeaseChange::kRemoveAll};
  channel.SendOneWay(request);
  request.change = PageLeaseChange::kAdd;
  std::vector<FileId> file_ids;
  for (const auto& [file_id, lease] : state.leases) {
    file_ids.push_back(file_id);
    request.keys.push_back(MakeInodeKey(file_id));
    if (request.keys.size() < kMaxBatchCount && file_ids.size() < state.leases.size()) continue;
    channel.SendOneWay(request);
    request.keys.clear();
  }
  for (const FileId file_id : file_ids) {
    while (state.update_count >= kMaxRunningUpdateCount) co_await update_finished_.Wait();
    StartUpdate(file_id);
  }
}

}  // namespace mendfs
