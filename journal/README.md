# The journal

Each entry records one design decision: the problem, the options with their measurements, the choice, and what failed. An entry describes the code at the time of its writing;
the [manual](../docs/README.md) describes the present one. The [bugs](bugs/README.md) have their own index.

To follow the design from its start, read [registers](register-protocol.md), [names](names.md), [the extent map](extent-map.md), [repair](repair-streams.md) and [the simulator](simulator.md).

## Protocol and formats

- [Checksums in transit](checksums.md)
- [Fair and bounded contention](contention.md)
- [Design review](design-review.md)
- [Herds: thousands of clients that do the same thing at once](herds.md)
- [A mount that waits](outage-wait.md)
- [Paused virtual machines](paused-virtual-machines.md)
- [An independent review of the protocol](protocol-review.md)
- [Refusing calls without a quorum](quorum-refusal.md)
- [Whole-value accepts instead of deltas](register-protocol.md)
- [Rolling upgrades](rolling-upgrades.md)
- [What a silent client keeps](silent-clients.md)
- [Formats that can gain a field](tagged-values.md)
- [Validating stored values](validation.md)

## Names and directories

- [The last calls over 200 ms](busy-directories.md)
- [Moves into deep directories](deep-moves.md)
- [Directory offsets](directory-offsets.md)
- [A directory's times come from chosen stamps](directory-stamps.md)
- [A directory's times](directory-times.md)
- [Fences in the value, and a create that carries its inode](names.md)
- [Path walks beside a slow set](path-walks.md)
- [Observers of a raced name](rename-race.md)
- [The default shard count of a directory](shard-count.md)

## File data and locks

- [An edit log over immutable pages](extent-map.md)
- [File locks: where they live, who expires them, and what a close costs](file-locks.md)
- [Growing blobs: the protocol](growing-blobs.md)
- [A read that overwrites starve](reader-starvation.md)
- [Freeing overwritten ranges](repacking.md)

## The mount and the kernel

- [POSIX ACLs](acls.md)
- [Buffered writes that programs gain from](buffered-writes.md)
- [Reads from the kernel's page cache](cached-reads.md)
- [A working directory follows another mount's move](directory-moves-in-the-kernel.md)
- [The FUSE adapter](fuse-adapter.md)
- [The contract between the kernel and the mount](kernel-contract.md)
- [What the kernel makes impossible](kernel-limits.md)
- [The zeros at the end of the last page](padded-pages.md)
- [The kernel's pages are under a lease](page-leases.md)
- [Who checks a permission](permissions.md)
- [Callers that the mount cannot inspect](uninspectable-callers.md)

## Network and overload

- [Flow control](flow-control.md)
- [Name resolution](name-resolution.md)
- [Overload](overload.md)
- [The memory of incomplete messages](receive-budget.md)
- [Connection attempts kept slow servers down](reconnection-storms.md)
- [What a round waits for while one replica is slow or silent](slow-replicas-in-rounds.md)
- [Slow and flapping servers](slow-servers.md)
- [A record layer for TLS 1.3](tls-records.md)
- [Authentication and encryption](transport-encryption.md)
- [Event loop and connections](transport-event-loop.md)

## Storage

- [Damage beside a dead disk: what is restored, and what no algorithm can restore](destroyed-copies.md)
- [Real disk errors, and a damaged index beside a dead disk](disk-damage.md)
- [Full disks](full-disks.md)
- [Gaps in blobs](gaps-in-blobs.md)
- [Growing blobs in the store](growing-blobs-store.md)
- [Nothing on the event loop waits for the disk](loop-latency.md)
- [How the log reaches the disk](storage-log-io.md)
- [What stands between the log and RocksDB](storage-overlay.md)
- [Reclaiming space](storage-space.md)
- [Telling rot from a torn write](torn-writes.md)

## Repair

- [Bulk copies follow the source's disk](blob-stream.md)
- [Repairing millions of small files](heal-backlog.md)
- [Repair takes the time that requests leave](heal-pacing.md)
- [Heal in a healthy set](needless-heal.md)
- [A gate for the 200 ms, and two sources of bursts](repair-latency.md)
- [Repair as streams](repair-streams.md)

## Membership and recovery

- [Which peers a restarted replica needs](admission.md)
- [History ids instead of wall clocks](history-ids.md)
- [Membership of a set](membership.md)
- [A restart without the wait for the peers](restart-wait.md)
- [Identity of servers and stores](server-identity.md)
- [Rebuilding a set from one survivor](set-recovery.md)
- [Spares](spares.md)
- [Which server counts as a voter](voting.md)

## Growth

- [The layout, and how it spreads](layout-gossip.md)
- [Clients follow slots by redirects, and sets fill together](routing.md)
- [A gate on each set admits the requests of a slot](slot-gates.md)
- [The mover of slots](slot-mover.md)
- [The slot planner](slot-planner.md)

## Projects

- [Which project a file belongs to](projects-labels.md)
- [The trash](projects-trash.md)
- [Usage and quotas](projects-usage.md)

## Tools, library and packages

- [Importing and backing up: put -a and get -a](archive-copies.md)
- [Counters and slow calls of a mount](client-counters.md)
- [Finding the clients that cause the load](client-load.md)
- [A client for render nodes](client-packages.md)
- [Evidence for "healthy" and for "safe to stop"](health-evidence.md)
- [The library and fork](library-fork.md)
- [How `mendfs cluster` owns ports and processes](local-cluster.md)
- [Commands and local files](local-files.md)
- [One monitor process instead of an HTTP port in each server](monitoring.md)
- [The package under a real systemd](packaging.md)
- [Gateways for workstations: Samba and the kernel's NFS server, rather than Ganesha](workstations.md)

## Speed and scale

- [The baseline](baseline.md)
- [What the fixes of release 0.2.1 cost](cost-of-release-0.2.1.md)
- [What the fixes up to release 0.2.2 cost](cost-of-release-0.2.2.md)
- [What the fixes of release 0.3.0 cost](cost-of-release-0.3.0.md)
- [What the fixes of release 0.2.0 cost](cost-of-the-fixes.md)
- [What bounds durable pieces on one disk](durable-pieces.md)
- [Measurements before release 0.3.0](earlier-measurements.md)
- [Measuring a farm of mounts](farm-load.md)
- [Frames and small files: the results of release 0.3.0](frames-and-publish-results.md)
- [Large frames](large-frames.md)
- [Small frames through a mount](mount-speed.md)
- [The CPU cost of a small publish](publish-cpu.md)
- [The rest of a render night](render-night.md)
- [Earlier runs on many machines](scale-runs.md)
- [Scaling to 4,000 clients](scale.md)
- [Fewer round trips for small files](small-files.md)
- [Where the time goes](where-the-time-goes.md)

## Testing

- [The time of a build and of the tests](build-and-ci-time.md)
- [Tests on real processes that fail rarely](flaky-tests.md)
- [The test of a listing beside tombstones](listing-duration-test.md)
- [Slot moves in the simulator](moves-in-the-simulator.md)
- [The simulator combines moves with recoveries](recoveries-in-the-simulator.md)
- [Testing power loss](power-loss.md)
- [The black-box promise check](promise-check.md)
- [The rate test of a busy rebuild depended on its schedule](rebuild-rate-test.md)
- [The benchmarks of release 0.3.0](release-benchmarks.md)
- [Runs of the fault scenarios](scenario-runs.md)
- [What the simulator found](simulator-findings.md)
- [The design of the simulator](simulator.md)
- [Tests that were weaker than the documents](stricter-tests.md)
- [The studio's month in the simulator](studio-month.md)
- [Runs of the promise check and of outside test suites](verification-runs.md)

## Open bugs and releases

- [Open bugs that the known issues had omitted](open-bugs-from-the-audit.md)
- [Open bugs of names and locks](open-bugs-of-names-and-locks.md)
- [Attempts at open bugs of the mount](open-bugs-of-the-mount.md)
- [Every change of releases 0.1.0 to 0.3.0](release-notes.md)
