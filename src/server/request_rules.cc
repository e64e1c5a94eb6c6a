#include "server/request_rules.h"

#include <algorithm>

namespace mendfs {
namespace {

template <typename... Types>
bool IsAnyOf(const Request& request) {
  return (std::holds_alternative<Types>(request) || ...);
}

template <typename RequestType>
bool HasValidFields(const RequestType& request) {
  if constexpr (requires { request.key; }) return IsValidKey(request.key);
  if constexpr (requires { request.keys; }) return std::ranges::all_of(request.keys, IsValidKey);
  return true;
}

bool HasValidFields(const ReadRequest& request) {
  return IsValidKey(request.key) && request.renewals.size() <= kMaxRenewalCount &&
         std::ranges::all_of(request.renewals, IsValidKey, &LeaseRenewal::key);
}

bool HasValidFields(const AcceptRequest& request) {
  return IsValidKey(request.key) && request.record.value.size() <= kMaxValueBytes;
}

bool HasValidFields(const UnlockRequest& request) {
  return IsValidKey(request.key) && request.silent_servers.size() <= kMaxSilentServerCount &&
         (!request.transfer || request.transfer->record.value.size() <= kMaxTransferBytes);
}

bool HasValidFields(const FetchRequest& request) {
  return request.keys.size() <= kMaxBatchCount && std::ranges::all_of(request.keys, IsValidKey);
}

bool HasValidFields(const ScanRequest& request) {
  return !request.guard_key || IsValidKey(*request.guard_key);
}

bool HasValidFields(const DigestRequest& request) {
  return request.items.size() <= kMaxBatchCount &&
         std::ranges::all_of(request.items, IsValidKey, &DigestItem::key);
}

bool HasValidFields(const ReadBlobsRequest& request) {
  return IsValidKey(request.key) && GetKind(request.key) == KeyKind::kInode &&
         request.ranges.size() <= kMaxBatchCount && request.CountReplyBytes() <= kMaxBatchBytes;
}

}  // namespace

bool IsWellFormed(const Request& request) {
  return std::visit([](const auto& each) { return HasValidFields(each); }, request);
}

bool NeedsAdminKey(const Request& request) {
  return IsAnyOf<HelloRequest, DigestRequest, FetchRequest, ListAuditsRequest, HealBarrierRequest,
                 MergeMembershipRequest, ListBlobsRequest, SurveyClientsRequest>(request);
}

bool NeedsVotingReplica(const Request& request) {
  return std::visit([]<typename RequestType>(const RequestType&) { return kNeedsVotingReplica<RequestType>; },
                    request);
}

}  // namespace mendfs
