// What a request must satisfy before it reaches its handler.
#pragma once

#include "protocol/messages.h"

namespace mendfs {

// Keys are valid and batches are within their limits.
bool IsWellFormed(const Request& request);
bool NeedsAdminKey(const Request& request);
bool NeedsVotingReplica(const Request& request);

template <typename RequestType>
inline constexpr bool kNeedsVotingReplica =
    !std::is_same_v<RequestType, StatusRequest> && !std::is_same_v<RequestType, HelloRequest> &&
    !std::is_same_v<RequestType, MergeMembershipRequest> &&
    !std::is_same_v<RequestType, ReleaseLeasesRequest> && !std::is_same_v<RequestType, UnlockRequest>;

}  // namespace mendfs
