#include "cluster/timing.h"

#include <fmt/chrono.h>

namespace mendfs {

Result<> CheckTiming(const Timing& timing) {
  struct Relation {
    std::string_view shorter_name;
    Duration shorter;
    std::string_view longer_name;
    Duration longer;
  };
#define MENDFS_SHORTER(shorter, longer) \
  Relation { #shorter, timing.shorter, #longer, timing.longer }
  for (const Relation& relation : {
           // An accept may be withheld for a lease.
           MENDFS_SHORTER(lease_duration, round_timeout),
           MENDFS_SHORTER(hedge_delay, failure_silence),
           MENDFS_SHORTER(failure_silence, connection_timeout),
           MENDFS_SHORTER(reconnect_interval, connection_timeout),
           MENDFS_SHORTER(round_timeout, quorum_timeout),
           MENDFS_SHORTER(quorum_timeout, operation_timeout),
           // A retry finds the outcome of its accept in the history.
           MENDFS_SHORTER(operation_timeout, history_lifetime),
           // A refusal needs a connection attempt that began after the call.
           MENDFS_SHORTER(GetMaxConnectBackoff(), GetRefusalProbeTime()),
           // Servers would otherwise fence predicted renames, and settle the changes of live clients.
           MENDFS_SHORTER(GetCreationSettleDelay(), server_settle_delay),
           MENDFS_SHORTER(client_settle_delay, server_settle_delay),
           // A replica would otherwise refuse the ballot that a client has kept.
           MENDFS_SHORTER(ownership_lifetime, promise_lifetime),
           // A file is reported as open before it can be deleted.
           MENDFS_SHORTER(GetCreationSettleDelay(), orphan_lifetime),
           // Waiting clients renew their locks and reports before the QuorumClock resumes.
           MENDFS_SHORTER(GetMaxOutageProbeInterval(), round_timeout),
           MENDFS_SHORTER(disk_probe_interval, disk_stall_timeout),
           MENDFS_SHORTER(digest_interval, max_backlog_age),
           MENDFS_SHORTER(file_lock_timeout, silent_client_lifetime),
       }) {
    if (relation.shorter < relation.longer) continue;
    return MakeError(EINVAL, "the timing is invalid: {} is {}, and must be less than {}, which is {}",
                     relation.shorter_name, relation.shorter, relation.longer_name, relation.longer);
  }
#undef MENDFS_SHORTER
  return {};
}

}  // namespace mendfs
