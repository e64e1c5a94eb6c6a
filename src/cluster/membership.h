// Which servers form a replica set. Each epoch has one membership, which the members of the previous epoch
// choose. See journal/membership.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "cluster/cluster_map.h"

namespace mendfs {

using Epoch = uint32_t;
// Names one store as a member. A server gets a new id whenever it joins a set, which voids its earlier votes.
using MemberId = uint32_t;

// Why a member took its predecessor's index. The values are stored.
enum class JoinCause : uint8_t {
  kFormat,
  kEmptyDisk,
  kDeadDisk,
  kSilence,
  kReturn,
  kOperator,
  kRecovery,
  kMove,  // An outdated copy of the store may exist at another address. See MoveMember.
};

struct Member {
  MemberId id = 0;
  uint32_t server_index = 0;
  std::string address;  // Empty means the address of `server_index` in the cluster map.
  JoinCause cause = JoinCause::kFormat;

  // Returns an empty string if neither the member nor `map` has an address.
  std::string GetAddress(const ClusterMap& map) const;
  bool operator==(const Member&) const = default;
};

struct Membership {
  Epoch epoch = 0;
  std::array<Member, kReplicaCount> members;

  // Adopts `other` if its epoch is higher. Returns true in that case.
  bool Merge(const Membership& other);
  // The next epoch with the same members.
  Membership MakeSuccessor() const;
  // The next epoch, with `member` at `replica_index`.
  Membership MakeSuccessor(size_t replica_index, Member member) const;
  bool operator==(const Membership&) const = default;
};

Membership MakeInitialMembership(size_t set_index);
MemberId DrawMemberId(Scheduler& scheduler);
// Such as "server 6 replaces server 2, which was silent".
std::string DescribeChange(const Membership& previous, const Membership& current);

}  // namespace mendfs
