// The messages that change the members of a set. They need the admin key.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership.h"

namespace mendfs {

struct ProposalNumber {
  uint64_t round = 0;
  uint64_t proposer = 0;  // Random.

  auto operator<=>(const ProposalNumber&) const = default;
};

// A member's state as a Paxos acceptor of the next epoch's membership. It is stored in this encoding.
struct MembershipVote {
  ProposalNumber promise;
  ProposalNumber accepted_number;
  std::optional<Membership> accepted;

  bool operator==(const MembershipVote&) const = default;
};

struct ProposeMembershipReply {
  MembershipVote vote;            // After the request. It was granted if the promise is its number.
  bool is_sole_survivor = false;  // See Identity::IsSoleSurvivor.
};

// A prepare, or with `successor` an accept, for the membership that follows `epoch`.
struct ProposeMembershipRequest {
  using Reply = ProposeMembershipReply;
  Epoch epoch = 0;
  ProposalNumber number;
  std::optional<Membership> successor;
};

// An operator asks a spare to replace a member. The reply is the reason for a refusal, or empty once the
// claim is durable.
struct ClaimMemberRequest {
  using Reply = std::string;
  uint32_t member_index = 0;
  MemberId member_id = 0;
};

enum class AddressState : uint8_t { kReachable, kUnreachable, kAbandoned };

// A server outside the sets asks a member to connect to it at `address`.
struct ConnectBackRequest {
  using Reply = AddressState;
  uint32_t server_index = 0;
  std::string address;
};

// An operator has moved a server from `old_address` to `address`. It is stored in this encoding.
struct ServerMove {
  uint64_t clock = 0;  // Logical. It orders the moves of one server.
  uint32_t server_index = 0;
  std::string old_address;
  std::string address;

  auto operator<=>(const ServerMove&) const = default;
};

// Where a member of a set runs, according to its peer `observer_index` at `observer_address`. It is stored in
// this encoding.
struct ReplicaAddress {
  uint32_t set_index = 0;
  uint32_t server_index = 0;
  std::string address;
  uint32_t observer_index = 0;
  std::string observer_address;

  auto operator<=>(const ReplicaAddress&) const = default;
};

// The reply, true, follows the disk write.
struct RecordMoveRequest {
  using Reply = bool;
  std::vector<ServerMove> moves;
  std::vector<ReplicaAddress> lost_replicas;  // As declared by `server recover`.
};

// How far a peer's log is known to have been synced. It is stored in this encoding.
struct PeerPosition {
  MemberId member_id = 0;
  uint64_t boot_id = 0;
  uint64_t position = 0;

  bool operator==(const PeerPosition&) const = default;
};

// By replica index: the latest start after a shutdown that has voted without its witness, with the announced
// position that it recovered. The boot id is 0 if there is none.
using UnwitnessedStarts = std::array<PeerPosition, kReplicaCount>;

}  // namespace mendfs
