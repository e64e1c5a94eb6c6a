// What a reply must satisfy before its caller sees it. Callers check values when they decode them.
#pragma once

#include <algorithm>
#include <type_traits>

#include "protocol/messages.h"

namespace mendfs {

// The first argument selects the type of the request, since two of them may have the same type of reply.
bool IsWellFormedReply(std::type_identity<ReadRequest> type, const ReadReply& reply);
bool IsWellFormedReply(std::type_identity<ScanRequest> type, const ScanReply& reply);
bool IsWellFormedReply(std::type_identity<AcceptRequest> type, const AcceptReply& reply);
bool IsWellFormedReply(std::type_identity<ReadShardsRequest> type, const ReadShardsRequest::Reply& reply);
bool IsWellFormedReply(std::type_identity<ReadRangeRequest> type, const ReadRangeReply& reply);
bool IsWellFormedReply(std::type_identity<FetchRequest> type, const FetchRequest::Reply& reply);
bool IsWellFormedReply(std::type_identity<ListBlobsRequest> type, const ListBlobsRequest::Reply& reply);
bool IsWellFormedReply(std::type_identity<ListBlobWindowRequest> type, const BlobWindowListing& reply);
bool IsWellFormedReply(std::type_identity<ListAuditsRequest> type, const ListAuditsRequest::Reply& reply);
bool IsWellFormedReply(std::type_identity<ListClientsRequest> type, const ListClientsRequest::Reply& reply);
bool IsWellFormedReply(std::type_identity<FetchOpenFilesRequest> type,
                       const FetchOpenFilesRequest::Reply& reply);
bool IsWellFormedReply(std::type_identity<PageLeaseRequest> type, const PageLeaseRequest::Reply& reply);
inline bool IsWellFormedReply(std::type_identity<HandoverRequest> /*type*/, const HandoverReply& reply) {
  return IsWellFormedReply(std::type_identity<ScanRequest>(), reply.page) &&
         std::ranges::all_of(reply.announced_unlinks, &AnnouncedUnlink::IsValid);
}
inline bool IsWellFormedReply(std::type_identity<ListAnnouncedUnlinksRequest> /*type*/,
                              const ListAnnouncedUnlinksRequest::Reply& reply) {
  return std::ranges::all_of(reply, &AnnouncedUnlink::IsValid);
}
inline bool IsWellFormedReply(std::type_identity<ListPendingUnlinksRequest> /*type*/,
                              const PendingUnlinks& reply) {
  return std::ranges::all_of(reply.unlinks, &AnnouncedUnlink::IsValid);
}
inline bool IsWellFormedReply(std::type_identity<ListBlobRangesRequest> /*type*/,
                              const ListBlobRangesRequest::Reply& reply) {
  return std::ranges::all_of(reply, [](const BlobRange& range) {
    return range.length > 0 && uint64_t{range.offset} + range.length <= range.blob.size;
  });
}
inline bool IsWellFormedReply(std::type_identity<ScanLostRangeRequest> /*type*/, const ScanReply& reply) {
  return IsWellFormedReply(std::type_identity<ScanRequest>(), reply);
}
inline bool IsWellFormedReply(std::type_identity<PrepareRewriteRequest> /*type*/, const ReadReply& reply) {
  return IsWellFormedReply(std::type_identity<ReadRequest>(), reply);
}
inline bool IsWellFormedReply(std::type_identity<ListUndecidedKeysRequest> /*type*/,
                              const ListUndecidedKeysReply& reply) {
  return std::ranges::all_of(reply.keys, IsValidKey, &KeyVersion::key);
}
bool IsWellFormedReply(const auto& /*request_type*/, const auto& /*reply*/) { return true; }

}  // namespace mendfs
