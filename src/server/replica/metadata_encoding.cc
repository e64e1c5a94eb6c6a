#include "server/replica/metadata_encoding.h"

#include "base/tagged_codec.h"

namespace mendfs {

template <>
inline constexpr auto kFields<ReplicaMetadata> = std::tuple{
    Field{1, &ReplicaMetadata::format_version},
    Field{2, &ReplicaMetadata::cluster_id},
    Field{3, &ReplicaMetadata::set_count},
    Field{4, &ReplicaMetadata::server_index},
    Field{5, &ReplicaMetadata::is_learner},
    Field{6, &ReplicaMetadata::member_id},
    Field{7, &ReplicaMetadata::generations},
    Field{8, &ReplicaMetadata::ceiling},
    Field{9, &ReplicaMetadata::horizon},
    Field{10, &ReplicaMetadata::peer_positions},
    Field{11, &ReplicaMetadata::recovery_member_id},
    Field{12, &ReplicaMetadata::announced_position},
    Field{13, &ReplicaMetadata::member_index},
    Field{14, &ReplicaMetadata::membership},
    Field{15, &ReplicaMetadata::vote},
    Field{16, &ReplicaMetadata::claim},
    Field{17, &ReplicaMetadata::predecessor},
    Field{18, &ReplicaMetadata::has_old_blobs},
    Field{19, &ReplicaMetadata::lagging_peers},
    Field{20, &ReplicaMetadata::min_epoch},
    Field{21, &ReplicaMetadata::needs_repair_mark},
    Field{22, &ReplicaMetadata::adoptions},
    Field{23, &ReplicaMetadata::own_adoption_id},
    Field{24, &ReplicaMetadata::verified_membership},
    Field{25, &ReplicaMetadata::may_have_missed_adoption},
    SparseField{26, &ReplicaMetadata::recovery_counts},
    SparseField{27, &ReplicaMetadata::unwitnessed_starts},
    SparseField{28, &ReplicaMetadata::unchecked_predecessors},
    Field{29, &ReplicaMetadata::late_rollback_server_index},
    Field{64, &ReplicaMetadata::is_newly_formatted},
    Field{65, &ReplicaMetadata::skipped_member_ids},
    Field{66, &ReplicaMetadata::external_witness},
};

namespace {

constexpr uint32_t kFirstTaggedFormatVersion = 3;

// The row of format 1, which never changes. Format 2 appends announced_position.
struct PositionalMetadata {
  uint32_t format_version = 0;
  std::string cluster_id;
  uint32_t set_count = 0;
  uint32_t server_index = 0;
  bool is_learner = false;
  std::optional<uint32_t> generation;
  Generations generations;
  uint64_t ceiling = 0;
  uint64_t horizon = 0;
  std::array<PeerPosition, kReplicaCount> peer_positions;
  std::optional<uint32_t> recovery_generation;
};

Result<ReplicaMetadata> DecodePositionalMetadata(std::string_view row) {
  Decoder decoder(row);
  ASSIGN_OR_RETURN(PositionalMetadata stored, decoder.DecodeNext<PositionalMetadata>());
  ReplicaMetadata metadata{.format_version = stored.format_version,
                           .cluster_id = std::move(stored.cluster_id),
                           .set_count = stored.set_count,
                           .server_index = stored.server_index,
                           .is_learner = stored.is_learner,
                           .member_id = stored.generation,
                           .generations = std::move(stored.generations),
                           .ceiling = stored.ceiling,
                           .horizon = stored.horizon,
                           .peer_positions = stored.peer_positions,
                           .recovery_member_id = stored.recovery_generation};
  if (stored.format_version == 1) return metadata;
  ASSIGN_OR_RETURN(metadata.announced_position, decoder.DecodeNext<uint64_t>());
  return metadata;
}

// A generation becomes the member's id.
ReplicaMetadata ConvertGenerations(ReplicaMetadata metadata) {
  std::optional<Generations> generations = std::exchange(metadata.generations, std::nullopt);
  if (!generations) return metadata;
  metadata.member_index = metadata.server_index;
  metadata.membership = MakeInitialMembership(metadata.server_index / kReplicaCount);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    Member& member = metadata.membership.members[index];
    member.id = (*generations)[index].generation;
    member.address = std::move((*generations)[index].address);
    metadata.membership.epoch += member.id;
  }
  return metadata;
}

}  // namespace

std::string EncodeMetadata(const ReplicaMetadata& metadata) {
  std::string row = Encode(metadata.format_version);
  AppendTagged(metadata, row);
  return row;
}

Result<ReplicaMetadata> DecodeMetadata(std::string_view row) {
  ASSIGN_OR_RETURN(const auto format_version, Decode<uint32_t>(row));
  if (format_version < kFirstTaggedFormatVersion)
    return DecodePositionalMetadata(row).map(ConvertGenerations);
  return DecodeTagged<ReplicaMetadata>(row.substr(sizeof(format_version))).map(ConvertGenerations);
}

}  // namespace mendfs
