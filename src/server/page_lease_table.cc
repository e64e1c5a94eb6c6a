#include "server/page_lease_table.h"

#include <absl/cleanup/cleanup.h>

namespace mendfs {

PageLeaseTable::Holder* PageLeaseTable::RecordRequest(ConnectionId connection_id) {
  const auto holder = holders_.find(connection_id);
  if (holder == holders_.end()) return nullptr;
  holder->second.request_time = scheduler_.GetTime();
  return &holder->second;
}

void PageLeaseTable::EraseHolder(ConnectionId connection_id) {
  const auto holder = holders_.extract(connection_id);
  if (!holder) return;
  for (const FileId file_id : holder.mapped().file_ids) leases_.erase({file_id, connection_id});
}

void PageLeaseTable::ChangeLeases(ConnectionId connection_id, const ChangePageLeasesRequest& request) {
  if (request.change == PageLeaseChange::kRemoveAll) {
    EraseHolder(connection_id);
    return;
  }
  holders_[connection_id].client_id = request.client_id;
  Holder& holder = *RecordRequest(connection_id);
  for (const Key& key : request.keys) {
    const FileId file_id = GetFileId(key);
    if (request.change == PageLeaseChange::kRemove) {
      if (holder.file_ids.erase(file_id) == 0) continue;
      leases_.erase({file_id, connection_id});
    } else {
      if (leases_.size() >= kMaxPageLeaseCount || !holder.file_ids.insert(file_id).second) continue;
      leases_.insert({file_id, connection_id});
    }
    holder.checksum ^= HashBytes(key);
  }
}

uint64_t PageLeaseTable::CheckLeases(ConnectionId connection_id) {
  const Holder* holder = RecordRequest(connection_id);
  return holder != nullptr ? holder->checksum : 0;
}

std::vector<ProposerId> PageLeaseTable::SampleHolders(const Key& key) const {
  std::vector<ProposerId> client_ids;
  const FileId file_id = GetFileId(key);
  for (auto lease = leases_.lower_bound({file_id, 0});
       lease != leases_.end() && lease->first == file_id && client_ids.size() < 2; ++lease) {
    const ProposerId client_id = holders_.at(lease->second).client_id;
    if (client_ids.empty() || client_ids.front() != client_id) client_ids.push_back(client_id);
  }
  return client_ids;
}

Task<> PageLeaseTable::RecallPages(const RecallPagesRequest& request, Fragments message) {
  const FileId file_id = GetFileId(request.key);
  Recall recall{request.version, Signal(scheduler_)};
  for (auto lease = leases_.lower_bound({file_id, 0}); lease != leases_.end() && lease->first == file_id;
       ++lease) {
    if (holders_.at(lease->second).client_id != request.client_id &&
        rpc_server_.IsConnected({.connection_id = lease->second}))
      recall.pending_ids.insert(lease->second);
  }
  for (const ConnectionId connection_id : recall.pending_ids) rpc_server_.Send(connection_id, message);
  const absl::Cleanup erase_recall = [this, entry = recalls_.emplace(file_id, &recall)] {
    recalls_.erase(entry);
  };
  const TimePoint start_time = scheduler_.GetTime();
  if (!recall.pending_ids.empty()) co_await recall.confirmed.Wait(start_time + recall_timeout_);
  for (const ConnectionId connection_id : recall.pending_ids) {
    const auto holder = holders_.find(connection_id);
    if (holder != holders_.end() && holder->second.request_time <= start_time) EraseHolder(connection_id);
  }
}

void PageLeaseTable::ConfirmRecall(ConnectionId connection_id, const ConfirmPageRecallRequest& request) {
  RecordRequest(connection_id);
  for (auto [entry, end] = recalls_.equal_range(GetFileId(request.key)); entry != end; ++entry) {
    Recall& recall = *entry->second;
    if (recall.version <= request.version) recall.pending_ids.erase(connection_id);
    if (recall.pending_ids.empty()) recall.confirmed.NotifyAll();
  }
}

void PageLeaseTable::EvictClosedConnections() {
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    const ConnectionId connection_id = (holder++)->first;
    if (!rpc_server_.IsConnected({.connection_id = connection_id})) EraseHolder(connection_id);
  }
}

}  // namespace mendfs
