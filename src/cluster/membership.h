// Which servers form a replica set. Each epoch has one membership, which the members of the previous epoch
// choose. See journal/membership.md.
#pragma once

#include <array>
#include <cereal/specialize.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_map.h"

namespace mendfs {

using Epoch = uint32_t;
// Names one store as a member. A server gets a new id whenever it joins a set, which voids its earlier votes.
using MemberId = uint32_t;
// Random. Names one `server recover` or `server adopt`, from which the set continues with a state that may be
// older than one that it has had. See journal/history-ids.md.
using HistoryId = uint32_t;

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
  kFlapping,
  kLag,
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

// It is stored in this encoding.
struct Membership {
  Epoch epoch = 0;
  std::array<Member, kReplicaCount> members;
  std::vector<HistoryId> history;  // Sorted.

  // It has a higher epoch than `other`, and all of its history ids.
  bool Supersedes(const Membership& other) const;
  // Each may have changes that the other lacks, and only an operator can choose.
  bool DivergesFrom(const Membership& other) const;
  bool HasSameEpoch(const Membership& other) const {
    return epoch == other.epoch && history == other.history;
  }
  bool HasHistoryId(HistoryId id) const;
  void AddHistoryId(HistoryId id);
  // Distinguishes the histories in the header of a reply.
  uint32_t ComputeHistoryDigest() const;
  // The next epoch with the same members.
  Membership MakeSuccessor() const;
  // The next epoch, with `member` at `replica_index`.
  Membership MakeSuccessor(size_t replica_index, Member member) const;
  bool operator==(const Membership&) const = default;

  // NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
  template <typename Archive>
  void save(Archive& encoder) const {
    if (!history.empty() || epoch == kHistoryMarker) encoder(kHistoryMarker, history);
    encoder(epoch, members);
  }
  template <typename Archive>
  void load(Archive& decoder) {
    history.clear();
    decoder(epoch);
    if (epoch == kHistoryMarker) decoder(history, epoch);
    decoder(members);
  }
  // NOLINTEND(readability-identifier-naming)

  // Precedes `history`, which replica formats up to 3 lack.
  static constexpr Epoch kHistoryMarker = UINT32_MAX;
};

// REQUIRES: the cluster was formatted with the set.
Membership MakeInitialMembership(size_t set_index);
Membership MakeInitialMembership(const ClusterMap& map, size_t set_index);
MemberId DrawMemberId(Scheduler& scheduler);
HistoryId DrawHistoryId(Scheduler& scheduler);
// For the first membership of a history, whose stores have reached `epoch`. It exceeds the changes of members
// that a backup has missed, and is random, so that the replicas of one history refuse the ballots of another.
Epoch DrawHistoryEpoch(Scheduler& scheduler, Epoch epoch);
// Such as "server 6 replaces server 2, which was silent".
std::string DescribeChange(const Membership& previous, const Membership& current);

}  // namespace mendfs

CEREAL_SPECIALIZE_FOR_ALL_ARCHIVES(mendfs::Membership, cereal::specialization::member_load_save)
