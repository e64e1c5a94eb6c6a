// Protocol intervals. Only the lease duration affects safety; the simulator varies all of them. A value that
// scales with another one is a getter, and CheckTiming lists the relations between them.
#pragma once

#include "base/result.h"
#include "base/scheduler.h"

namespace mendfs {

inline constexpr std::chrono::seconds kMaxOutageTimeout = std::chrono::days(365);

struct Timing {
  // An operation fails after a replica set has had no quorum for this long.
  Duration quorum_timeout = 5s;
  // If it is not zero, a call waits at least this long for a quorum. The user sets it, for clients only.
  Duration outage_timeout{};
  // A call fails once its failed attempts, in all of its nested retry loops, have taken this long.
  Duration operation_timeout = 20s;
  // A read also asks the third replica after this long, or later if the whole set is slow.
  Duration hedge_delay = 10ms;
  // A small accept goes to the third replica after this long, together with the others of that interval.
  Duration third_replica_delay = 10ms;
  // An accept, or a prepare under a FIFO lock, asks the third replica if it has no quorum after this long.
  Duration vote_hedge_delay = 2ms;
  // A round is retried after this long.
  Duration round_timeout = 2s;
  // A server stops voting when a write to its log has been pending for this long.
  Duration disk_stall_timeout = 2s;
  // An idle server writes to its log at this interval.
  Duration disk_probe_interval = 1s;
  // A server counts as failing once a reply has been due for this long, without any other one.
  Duration failure_silence = 1s;
  // Its connection is closed after this long.
  Duration connection_timeout = 4s;
  // While a connection gets no acknowledgments, a new one is tried at this interval.
  Duration reconnect_interval = 250ms;
  // The window of a bulk connection is what it delivers within this time.
  Duration bulk_queue_delay = 500ms;
  // A bulk connection is closed if it moves no bytes for this long, while the server answers other requests.
  Duration bulk_stall_timeout = 1s;
  // An unused bulk connection is closed after this long.
  Duration bulk_idle_timeout = 30s;
  // Both ends of a connection verify that theirs is equal. A grant tells the client its duration.
  Duration lease_duration = 1s;
  // A file's times never decrease between clients whose wall clocks differ by at most this.
  Duration max_clock_skew = 10s;
  // Replicas publish the summaries of their changed shards at this interval of the logical clock.
  Duration summary_interval = 500ms;
  // The server that writes a directory's inode collects the summaries of its shards for this long.
  Duration summary_batch_delay = 50ms;
  // A FIFO lock passes to the next waiter if its holder has not renewed it for this long.
  Duration lock_duration = 50ms;
  // An unused promise stays in server memory for this long.
  Duration promise_lifetime = 4s;
  // A client keeps the ballot of an unused key for this long.
  Duration ownership_lifetime = 1s;
  // A client settles its receipts in batches, at this interval.
  Duration client_settle_delay = 20ms;
  // Servers finish an abandoned change after this long.
  Duration server_settle_delay = 3s;
  // Peers compare their pending keys at this interval.
  Duration digest_interval = 200ms;
  // A saturated server polls its sockets again after it has started requests for this long.
  Duration request_step = 2ms;
  // Background work yields to requests after this long. See journal/heal-pacing.md.
  Duration repair_step = 400us;
  // A bulk copy sizes its transfers to take this long, which bounds its queue on a slow link.
  Duration blob_transfer_duration = 20ms;
  // The next three are measured on a QuorumClock.
  // A file without links that no client has reported as open stays for this long after its last change.
  Duration orphan_lifetime = 10s;
  // A client may evict the holder of a conflicting file lock that has not been renewed for this long.
  Duration file_lock_timeout = 10s;
  // A silent client keeps its open files, and the locks that nobody asks for, for this long.
  Duration silent_client_lifetime = 5min;
  // A server is reported as behind once it is not known to hold what its set stored this long ago.
  Duration max_backlog_age = 5s;
  // A spare replaces a member that has been silent for this long. Exceeds a reboot. See journal/spares.md.
  Duration replace_after = 15min;
  // A server that is no member asks all others for their status at this interval.
  Duration survey_interval = 1s;
  // A client probes the servers of each set at this interval, or less often in a large cluster.
  Duration reachability_interval = 5s;
  // A mount's kernel uses changed permissions this long after it was first sent them, at the latest.
  Duration permission_check_delay = 250ms;
  // A caller that only the kernel can check waits this long for permissions to stop changing.
  Duration permission_check_timeout = 2s;
  // A server logs a turn of its event loop that takes this long.
  Duration long_turn_duration = 20ms;
  // A mount logs a call that takes longer than this, and then no other for the interval.
  Duration slow_call_latency = 100ms;
  Duration slow_call_log_interval = 1s;
  // A fault, and its end, are logged once they have lasted for this long.
  Duration incident_delay = 1s;
  // Tombstones, and the authors of a value, are kept for this long, in which outages hardly count.
  Duration history_lifetime = 30s;

  // The longest random delay before a retry, which doubles with `factor`.
  Duration GetRetryDelay(int factor) const { return hedge_delay * factor / 64; }
  // The longest delay between two connection attempts, while calls do not wait for the end of an outage.
  Duration GetMaxConnectBackoff() const { return 20 * hedge_delay; }
  // A call is refused only after the servers have been probed for this long.
  Duration GetRefusalProbeTime() const { return quorum_timeout / 10; }
  // Calls that follow each other within this time share those probes.
  Duration GetRefusalGap() const { return 10 * hedge_delay; }
  // A refusal suspends its caller for this long.
  Duration GetRefusalDelay() const { return hedge_delay / 100; }
  // The interval between the probes of a set without a quorum grows from here to the hedge delay, or in a
  // client that waits for outages to the second value.
  Duration GetMinProbeInterval() const { return hedge_delay / 10; }
  Duration GetMaxOutageProbeInterval() const { return round_timeout / 4; }
  bool WaitsForOutages() const { return outage_timeout > Duration::zero(); }
  Duration GetIncidentSampleInterval() const { return incident_delay / 4; }
  // The earlier absences of a member no longer count once it has been present for this long.
  Duration GetStableDuration() const { return replace_after / 3; }
  // A key counts as contended for this long after another proposer has delayed this one.
  Duration GetContentionWindow() const { return 2 * lock_duration; }
  // The longest that the seal of a slot may last before its replicas end it. Only slow disks need that long.
  Duration GetMaxSealTimeout() const { return 2 * round_timeout; }
  // Each replica ends an overdue seal this long after the previous one.
  Duration GetResolverStagger() const { return 2 * lock_duration / 5; }
  // A client stores the inode of its new file, and withdraws the predicted rename, after this long.
  Duration GetCreationSettleDelay() const { return ownership_lifetime / 2; }
  // A use of a directory this close to the end of its lease renews the lease in the background.
  Duration GetEarlyRenewalWindow() const { return lease_duration / 10; }
  // An unused directory is still renewed, and any other value still remembered, for this long.
  Duration GetLeaseRetention() const { return 4 * lease_duration; }
  // A client remembers a path for this long, to renew its leases together. A frame may take minutes.
  Duration GetPathRetention() const { return 3600 * lease_duration; }
  // See AcceptRequest::requests_lease. A dead creator delays a change of its file by this long.
  Duration GetWriteLeaseDuration() const { return lease_duration / 20; }
  // The next three are those of LeaseExport.
  Duration GetKernelAttributeTimeout() const { return lease_duration / 10; }
  Duration GetKernelEntryTimeout() const { return lease_duration / 20; }
  Duration GetKernelTimeoutMargin() const { return lease_duration / 4; }
  // The next three are those of PageLeases. The kernel's pages are dropped this long before a lease expires.
  Duration GetPageDeadlineMargin() const { return lease_duration / 10; }
  Duration GetPageRenewalInterval() const { return 2 * lease_duration / 5; }
  // A recall leaves new pages in place for this long, so that the threads that have waited can use them.
  Duration GetPageUseDuration() const { return hedge_delay / 20; }
  // Other clients see a change of a directory's names in its attributes after at most this long.
  Duration GetSummaryLag() const { return GetMaxPublicationAge() + lease_duration; }
  // A reader of a directory's times asks the shards on a set whose latest complete publication is older.
  Duration GetMaxPublicationAge() const { return 2 * summary_interval; }
  // A replica lists a set as unpublished for this long after it has caught up. See MergeUnpublishedSets.
  Duration GetUnpublishedOverlap() const { return summary_interval / 10; }
  // A replica polls the sets of a directory's shards for this long after a read of its inode.
  Duration GetSummaryPollRetention() const { return 120 * summary_interval; }
  // A client remembers its own changes of a directory for this long, in case an outage delays their summary.
  Duration GetShardCacheLifetime() const { return 600 * lease_duration; }
  // A retired member offers its blobs after each survey, which a silent server prolongs.
  Duration GetBlobOfferLifetime() const { return 2 * (survey_interval + round_timeout); }
  // A client with open files tells their set that it is alive at this interval.
  Duration GetHeartbeatInterval() const { return silent_client_lifetime / 10; }
  // Counted from the last heartbeat, which may precede the silence by an interval.
  Duration GetSilenceLimit() const { return silent_client_lifetime + GetHeartbeatInterval(); }
};

// Fails with EINVAL, and names both values, if `timing` violates a relation that avoids needless failures.
Result<> CheckTiming(const Timing& timing);

}  // namespace mendfs
