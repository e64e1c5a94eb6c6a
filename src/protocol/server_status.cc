#include "protocol/server_status.h"

#include "base/program_info_encoding.h"

namespace mendfs {

template <>
inline constexpr auto kFields<Incident> = std::tuple{
    Field{1, &Incident::subject},
    Field{2, &Incident::cause},
    Field{3, &Incident::age_nanoseconds},
};

template <>
inline constexpr auto kFields<PeerBacklog> = std::tuple{
    Field{1, &PeerBacklog::key_count},           Field{2, &PeerBacklog::file_bytes},
    Field{3, &PeerBacklog::is_reachable},        Field{4, &PeerBacklog::age_nanoseconds},
    Field{5, &PeerBacklog::was_recently_behind}, Field{6, &PeerBacklog::failure_count},
};

template <>
inline constexpr auto kFields<ClientFailure> = std::tuple{
    Field{1, &ClientFailure::client_count},
    Field{2, &ClientFailure::client_name},
    Field{3, &ClientFailure::errors},
    Field{4, &ClientFailure::small_packet_mask},
};

template <>
inline constexpr auto kFields<ReplicaCounters> = std::tuple{
    Field{1, &ReplicaCounters::read_count},           Field{2, &ReplicaCounters::accept_count},
    Field{3, &ReplicaCounters::learned_record_count}, Field{4, &ReplicaCounters::healed_blob_count},
    Field{5, &ReplicaCounters::healed_bytes},         Field{6, &ReplicaCounters::skipped_range_count},
    Field{7, &ReplicaCounters::read_latency},         Field{8, &ReplicaCounters::accept_latency},
};

template <>
inline constexpr auto kFields<SpaceReport> = std::tuple{
    Field{1, &SpaceReport::data_bytes},
    Field{2, &SpaceReport::usable_bytes},
    Field{3, &SpaceReport::available_bytes},
    Field{4, &SpaceReport::growth_bytes},
    Field{5, &SpaceReport::set_capacity_bytes},
    Field{6, &SpaceReport::set_available_bytes},
    Field{7, &SpaceReport::required_capacity_bytes},
};

template <>
inline constexpr auto kFields<ServerStatus> = std::tuple{
    Field{1, &ServerStatus::state},
    Field{2, &ServerStatus::member_id},
    Field{3, &ServerStatus::member_index},
    Field{4, &ServerStatus::membership},
    Field{5, &ServerStatus::failure_domain},
    Field{6, &ServerStatus::is_disk_dead},
    Field{7, &ServerStatus::is_replacement_limited},
    Field{8, &ServerStatus::is_sole_survivor},
    Field{9, &ServerStatus::needs_repair_mark},
    Field{10, &ServerStatus::uptime_nanoseconds},
    Field{11, &ServerStatus::pending_sync_nanoseconds},
    Field{12, &ServerStatus::backlogs},
    Field{13, &ServerStatus::record_count},
    Field{14, &ServerStatus::audit_count},
    Field{15, &ServerStatus::audit_bytes},
    Field{16, &ServerStatus::missing_blob_age_nanoseconds},
    Field{17, &ServerStatus::unsettled_count},
    Field{18, &ServerStatus::open_orphan_count},
    Field{19, &ServerStatus::tombstone_count},
    Field{20, &ServerStatus::capacity_bytes},
    Field{21, &ServerStatus::free_bytes},
    Field{22, &ServerStatus::is_full},
    Field{23, &ServerStatus::space},
    Field{24, &ServerStatus::blob_count},
    Field{25, &ServerStatus::blob_bytes},
    Field{26, &ServerStatus::damaged_blob_count},
    Field{27, &ServerStatus::lost_key_count},
    Field{28, &ServerStatus::scrubbed_bytes},
    Field{29, &ServerStatus::incidents},
    Field{30, &ServerStatus::longest_turn_nanoseconds},
    Field{31, &ServerStatus::long_turn_count},
    Field{32, &ServerStatus::blocking_read_count},
    Field{33, &ServerStatus::corrupt_message_count},
    Field{34, &ServerStatus::counters},
    Field{35, &ServerStatus::client_count},
    Field{36, &ServerStatus::client_failures},
    Field{37, &ServerStatus::adoptions},
    Field{38, &ServerStatus::program},
    Field{39, &ServerStatus::feature_levels},
    Field{40, &ServerStatus::second_key_connection_count},
    Field{41, &ServerStatus::awaited_peers},
    Field{42, &ServerStatus::response_delay_nanoseconds},
    Field{64, &ServerStatus::is_newly_formatted},
    Field{65, &ServerStatus::skipped_member_ids},
};

void save(Encoder& encoder, const ServerStatus& status) { SaveTagged(encoder, status); }
void load(Decoder& decoder, ServerStatus& status) { LoadTagged(decoder, status); }

}  // namespace mendfs
