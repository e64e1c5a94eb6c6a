// Which gates apply to a request, and how it waits for them.
#pragma once

#include <absl/container/inlined_vector.h>

#include "server/node/request_rules.h"
#include "server/replica/replica.h"

namespace mendfs {

// The acceptor checks the gate again after its last suspension. If that no longer admits the request, it
// changes nothing and returns kWrongSet.
template <typename RequestType>
inline constexpr bool kIsCheckedByAcceptor =
    kIsAnyOf<RequestType, ReadRequest, AcceptRequest, AnnounceUnlinkRequest>;

// These are handled again if a gate has changed while they ran.
template <typename RequestType>
inline constexpr bool kIsCheckedAfterHandler =
    kIsAnyOf<RequestType, ScanRequest, ReadShardsRequest, FindSilentHoldersRequest, CountOtherUsersRequest,
             PageLeaseRequest>;

// Safety does not depend on these, so only a kMoved gate stops them.
template <typename RequestType>
inline constexpr bool kIsOnlyRedirected = kIsAnyOf<RequestType, LockRequest, RecallLeasesRequest>;

// Any other request passes every gate.
template <typename RequestType>
inline constexpr bool kIsGated = kIsCheckedByAcceptor<RequestType> || kIsCheckedAfterHandler<RequestType> ||
                                 kIsOnlyRedirected<RequestType>;

struct GatedRequest {
  absl::InlinedVector<Slot, 2> slots;  // Each of their gates must admit the request.
  RequestFlags flags;
  SafetyRule rule = SafetyRule::kGateRefusesReads;
  bool is_only_redirected = false;
};

// REQUIRES: IsWellFormed(request).
template <typename RequestType>
GatedRequest MakeGatedRequest(const RequestType& request, RequestFlags flags) {
  GatedRequest gated{.flags = flags, .is_only_redirected = kIsOnlyRedirected<RequestType>};
  const auto add_key = [&](std::string_view key) {
    if (GetKind(key) != KeyKind::kSlotGate) gated.slots.push_back(GetSlot(key));
  };
  if constexpr (std::is_same_v<RequestType, ScanRequest>) {
    if ((request.IsShardScan() || flags.import_move_id != 0) && request.begin.size() >= sizeof(Slot))
      gated.slots.push_back(GetSlot(request.begin));
    if (request.guard_key) add_key(*request.guard_key);
  } else if constexpr (std::is_same_v<RequestType, ReadShardsRequest>) {
    // The replicas of a former owner may come to agree on a stamp that the move has left behind.
    gated.flags.is_replication = false;
    std::ranges::for_each(request.keys, add_key);
  } else if constexpr (std::is_same_v<RequestType, PageLeaseRequest>) {
    // A renewal of several leases is refused only for the files that the set does not own. So is the
    // extension for an invalidation, which a seal waits for.
    if (request.keys.size() == 1 && !request.extension.is_invalidating) add_key(request.keys.front());
  } else if constexpr (std::is_same_v<RequestType, CountOtherUsersRequest>) {
    if (!request.asks_previous_set) add_key(MakeInodeKey(request.file_id));
  } else if constexpr (std::is_same_v<RequestType, AnnounceUnlinkRequest>) {
    gated.flags = {};
    add_key(request.unlink.inode_key);
  } else {
    add_key(request.key);
  }
  if constexpr (std::is_same_v<RequestType, AcceptRequest>) gated.rule = SafetyRule::kGateRefusesAccepts;
  return gated;
}

struct GateVerdict {
  Status status = Status::kOk;  // See SlotGates::CheckSlot.
  Slot slot = 0;                // Whose gate has not admitted the request.
};

// A refusal by any gate takes precedence over kPending.
GateVerdict CheckGates(const SlotGates& gates, const GatedRequest& request);
// Parks the request until CheckGates returns another status than kPending, or until a timeout.
Task<GateVerdict> WaitForGates(Replica& replica, const GatedRequest& request);
// Rises with each change of one of the request's gates.
uint64_t CountGateChanges(const SlotGates& gates, const GatedRequest& request);

}  // namespace mendfs
