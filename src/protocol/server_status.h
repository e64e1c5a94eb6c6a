// What a server reports about itself. Each member has a field number in server_status.cc.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/feature_levels.h"
#include "base/program_info.h"
#include "cluster/adoption.h"
#include "cluster/incident_log.h"
#include "cluster/membership.h"
#include "protocol/latency_histogram.h"

namespace mendfs {

class Decoder;
class Encoder;

enum class ReplicaState : uint8_t {
  kStarting,
  kStalled,  // It would vote, but a write has been pending for Timing::disk_stall_timeout.
  kVoting,
  kRebuilding,
  kDamaged,  // The store is unusable, and is kept until both peers vote.
  kSpare,    // The server is in no set, and may replace a member of any.
  kRetired,  // It has been replaced, and keeps its data until its set has three copies again.
};

// What a replica holds and a peer is not known to hold.
struct PeerBacklog {
  uint64_t key_count = 0;
  uint64_t file_bytes = 0;  // The whole size of the files among those keys.
  bool is_reachable = false;
  // How long ago the peer was last known to hold every record of this replica. Empty if that is unknown.
  std::optional<int64_t> age_nanoseconds;
  // Within the last Timing::max_backlog_age, the age has exceeded that limit or the peer has not voted.
  bool was_recently_behind = true;
  // How often the peer has stopped voting since it last voted for Timing::GetStableDuration.
  uint32_t failure_count = 0;
  UnknownFields unknown_fields;
};

// The clients that have reported that they cannot reach the same replicas.
struct ClientFailure {
  uint32_t client_count = 0;
  // From the report of one of them.
  std::string client_name;
  std::array<std::string, kReplicaCount> errors;
  uint8_t small_packet_mask = 0;  // See ReachabilityReport.
  UnknownFields unknown_fields;

  bool CanUse(size_t replica_index) const {
    return errors[replica_index].empty() || (small_packet_mask & (1U << replica_index)) != 0;
  }
};

// Sums since the replica was opened.
struct ReplicaCounters {
  uint64_t read_count = 0;
  uint64_t accept_count = 0;
  uint64_t learned_record_count = 0;
  uint64_t healed_blob_count = 0;
  uint64_t healed_bytes = 0;
  uint64_t skipped_range_count = 0;  // Ranges that a healer skipped because another one had locked them.
  // From the arrival of a request to its reply, with the waits for the disk and for leases.
  LatencyHistogram read_latency;
  LatencyHistogram accept_latency;
  UnknownFields unknown_fields;
};

// All figures but the capacities exclude the reserve. See ComputeSetCapacity for those of a set.
struct SpaceReport {
  uint64_t data_bytes = 0;       // The blobs and the index.
  uint64_t usable_bytes = 0;     // The most data that the disk can hold.
  uint64_t available_bytes = 0;  // For new data on this disk, with the garbage that compaction will free.
  uint64_t growth_bytes = 0;     // See StoreSpace::growth_bytes.
  // The capacity and the available bytes as the smallest member limits them, also while that one is down.
  uint64_t set_capacity_bytes = 0;
  uint64_t set_available_bytes = 0;
  // If not 0, the server refuses to join its set, because ServerStatus::capacity_bytes is below this.
  uint64_t required_capacity_bytes = 0;
  UnknownFields unknown_fields;
};

struct ServerStatus {
  using IsTagged = std::true_type;
  ReplicaState state = ReplicaState::kDamaged;
  // Empty unless the server has the store of a present or a retired member.
  std::optional<MemberId> member_id;
  uint32_t member_index = 0;  // With `member_id`.
  Membership membership;      // With `member_id`: of that set.
  std::string failure_domain;
  bool is_disk_dead = false;                        // The store fails again whenever the server opens it.
  bool is_replacement_limited = false;              // See ReplacementPolicy::IsLimited.
  bool is_sole_survivor = false;                    // See Identity::IsSoleSurvivor.
  bool needs_repair_mark = false;                   // See ProposeOfflineChanges.
  std::array<bool, kReplicaCount> awaited_peers{};  // See LogVerifier::GetAwaitedPeers.
  int64_t uptime_nanoseconds = 0;
  int64_t pending_sync_nanoseconds = 0;  // For how long the disk has owed the completion of a write.
  // The median, over about ten seconds, of the waits for the processor, the request queue and a sync.
  int64_t response_delay_nanoseconds = 0;
  std::array<PeerBacklog, kReplicaCount> backlogs;  // By replica index; the server's own is empty.
  uint64_t record_count = 0;
  uint64_t audit_count = 0;  // Files whose local blobs await repair or deletion.
  uint64_t audit_bytes = 0;  // The whole size of those files.
  // How long ago the replica last held every blob of its records. Empty if that is unknown.
  std::optional<int64_t> missing_blob_age_nanoseconds;
  uint64_t unsettled_count = 0;
  uint64_t open_orphan_count = 0;  // Not in unsettled_count.
  uint64_t tombstone_count = 0;
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  bool is_full = false;  // The free bytes are within the reserve.
  SpaceReport space;
  uint64_t blob_count = 0;
  uint64_t blob_bytes = 0;
  uint64_t damaged_blob_count = 0;
  uint64_t lost_key_count =
      0;  // Keys that the replica refuses, because it may have lost their latest record.
  uint64_t scrubbed_bytes = 0;
  std::vector<Incident> incidents;
  int64_t longest_turn_nanoseconds = 0;  // See TurnStatistics.
  uint64_t long_turn_count = 0;
  uint64_t blocking_read_count = 0;    // See StoreStatistics.
  uint64_t corrupt_message_count = 0;  // Received since the replica was opened.
  ReplicaCounters counters;
  uint32_t client_count = 0;  // The connected clients that send a ReachabilityReport.
  std::vector<ClientFailure> client_failures;
  std::vector<Adoption> adoptions;
  // RpcServer sets the next three.
  ProgramInfo program;
  FeatureLevels feature_levels;
  uint32_t second_key_connection_count = 0;  // See RemoteEnd.
  // See ReplicaMetadata for the next two.
  bool is_newly_formatted = false;
  std::vector<MemberId> skipped_member_ids;
  UnknownFields unknown_fields;

  std::optional<size_t> GetSetIndex() const {
    return member_id ? std::optional(member_index / kReplicaCount) : std::nullopt;
  }
};

// NOLINTBEGIN(readability-identifier-naming): cereal finds these functions by name.
void save(Encoder& encoder, const ServerStatus& status);
void load(Decoder& decoder, ServerStatus& status);
// NOLINTEND(readability-identifier-naming)

struct StatusRequest {
  using Reply = ServerStatus;
};

}  // namespace mendfs
