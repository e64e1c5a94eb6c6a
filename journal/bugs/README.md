# Bugs

Each entry records a bug: how it was found, its cause, and its fix or the attempts at one. The [known issues](../../docs/known-issues.md) list what is still open, and the
[journal's index](../README.md) has the design decisions.

## Names and directories

- [257 chosen names made a directory unlistable](colliding-names-break-listing.md)
- [Two guards waited for each other for ever](cycle-of-guards.md)
- [The file handle of a live file gave ESTALE](file-handle-stale.md)
- [`link` of an open, growing file gave ENOENT](link-of-growing-file-fails.md)
- [A listing skipped the second of two names with one hash](listing-skips-colliding-name.md)
- [A live directory listed as empty after a rename race](live-directory-marked-removed.md)
- [A legal directory move gave ELOOP](move-below-unknown-ancestors.md)
- [Aliases split an inode, gave ESTALE, and missed a lost rename](needless-and-missing-aliases.md)
- [A rename that queued in the kernel gave ESTALE](queued-rename-is-stale.md)
- [A rename gave EIO after 128 others had replaced its destination](rename-loses-its-outcome.md)
- [A rename onto a cached name gives EBUSY (open)](rename-onto-a-cached-name-is-busy.md)
- [A rename onto the same name made a live directory list as empty](self-rename-marks-directory-removed.md)
- [Servers aborted renames that were waiting in a queue](server-fences-overtake-queued-renames.md)
- [An unlink in a sticky directory waited 2 s for itself](sticky-unlink-waits-for-itself.md)
- [One receipt that needed a dead set failed racing renames on a healthy one](stuck-receipt-fails-renames.md)
- [One undecided directory move blocked all others](undecided-move-blocks-all-moves.md)
- [A `link` that failed raised the link count](failed-link-raises-link-count.md)
- [A `mkdir` at the start of an outage broke the listing of a healthy directory](listing-needs-sets-of-new-names.md)
- [A paused call committed long after a `chmod`, and skipped a new trash](paused-call-uses-old-directory.md)
- [A repetition after an outage tore a frame, or appended a block twice](retry-after-eio-corrupts-file.md)
- [Three ways to ESTALE for a live file](stale-answers-for-live-files.md)
- [A stalled thread left an old name in the kernel](stalled-thread-caches-old-name.md)

## Directory times and link counts

- [A replica erased the stamp of a change that could still be chosen](adoption-erases-a-pending-stamp.md)
- [A directory's times moved without a change](directory-times-move-without-a-change.md)
- [A directory's link count was wrong after a short restart](link-count-after-a-short-restart.md)
- [A directory's link count returned to an old value during a catch-up](link-count-during-catch-up.md)
- [A directory's link count ignored a replica that knew better](link-count-ignores-lagging-replica.md)
- [A directory's link count was old after `opendir`](link-count-is-old-after-opendir.md)
- [A replaced file's link count lagged behind the rename](link-count-lags-behind-rename.md)
- [A lock file had two holders after its unlink](link-count-lags-behind-unlink.md)
- [A link count lacked a mkdir that one replica had just missed (partly open)](link-count-misses-own-mkdir.md)
- [A mount's link count missed its own rename of a directory](link-count-misses-own-rename.md)
- [Link counts were wrong when a rebuilt server began to vote](link-count-of-a-new-voter.md)
- [A directory's link count was 1 in a long outage](link-count-unknown-in-a-long-outage.md)
- [A directory's link count was 1 around a short outage](link-count-unknown-in-a-short-outage.md)
- [A client's own change left its directory's attributes in a long outage](own-change-expires-in-outage.md)
- [Beside a partition between two servers, path walks scanned a whole directory](partition-makes-stat-scan.md)
- [A directory's times lacked a change after its slot had moved away and back](returning-slot-loses-summary.md)
- [A read of the shards lost a stamp that the cache evicted](shard-read-loses-evicted-stamp.md)
- [Directory attributes froze while a working set's servers reached no peer](summaries-stop-without-server-links.md)
- [A directory's inode kept the summary of an open rename](summary-of-open-rename.md)
- [Three different lists of changes were published for ever](three-different-summaries.md)
- [Unsettled renames hid an rmdir from its directory's times](unsettled-renames-overtake-rmdir.md)
- [The settling of a dead client's change overrode a directory's set time](late-change-overrides-set-time.md)
- [A move dropped the stamps that a rebuild had copied](move-drops-copied-stamps.md)
- [`stat` returns a directory's old time during a partition (open)](directory-time-in-a-partition.md)

## File locks

- [A frozen mount removed or replaced the files of its lock's next holder](change-applied-after-eviction.md)
- [The last readers of a shared lock kept that of a dead one](dead-member-outlasts-last-readers.md)
- [Processes on different mounts waited for each other's locks for ever](deadlock-across-mounts.md)
- [A downgrade that added bytes lost all locks in an outage](downgrade-loses-locks.md)
- [An evicted holder truncated its successor's file](evicted-holder-truncates.md)
- [The waiters of a frozen mount kept a free lock from everyone](frozen-waiters-stall-lock-queue.md)
- [A failed `close` kept the POSIX lock of a dead process](interrupted-close-keeps-lock.md)
- [A joined shared lock was lost after 7 s of silence](joined-lock-evicted-early.md)
- [A lock outlived the process that held many](lock-outlives-exit.md)
- [A lock outlived the last copy of its `FileHandle`](lock-outlives-handle.md)
- [An evicted holder in another PID namespace changed its successor's files](lost-lock-in-container.md)
- [An undecided change blocked the later holders of its lock (partly open)](undecided-change-blocks-later-lock-holders.md)
- [Four errors of locks and running binaries](locks-beside-outages.md)
- [One process's lost lock raised SIGBUS in others](lost-lock-kills-bystanders.md)

## Databases

- [SQLite lost a commit after another client had renamed an ancestor](alias-loses-sqlite-commit.md)
- [An evicted LMDB reader read later commits](evicted-reader-of-other-files.md)
- [An evicted SQLite transaction read later commits](evicted-sqlite-reader.md)
- [LMDB lost commits on two mounts, and after a mount's crash](lmdb-trusts-foreign-lock-table.md)
- [LMDB lost a commit after a mount's SIGTERM](lmdb-trusts-table-of-stopped-mount.md)
- [SQLite committed into a deleted log after its mount had paused](lost-shared-lock-not-fenced.md)
- [A read-only SQLite reader locked out a writer on another mount](sqlite-read-only-reader.md)
- [SQLite's WAL mode livelocked on two mounts](sqlite-wal-livelock.md)
- [An evicted SQLite connection destroyed its successor's commit](sqlite-wal-loses-commit-after-eviction.md)
- [SQLite's WAL mode lost its commits after an outage or a full disk](sqlite-wal-loses-commits-in-outage.md)
- [SQLite's WAL mode lost the commits of a mount that had crashed](sqlite-wal-trusts-index-of-dead-mount.md)

## Mapped pages and cached sizes

- [An abandoned lock of another mount discarded mapped pages until it expired](abandoned-lock-discards-mapped-pages.md)
- [The rollback of a failed AIO write truncated other mounts' data](aio-rollback-uses-spare-announcement.md)
- [`RWF_APPEND` overwrote another mount's append](append-flag-overwrites.md)
- [An asynchronous read into a shared mapping deadlocked the mount](async-read-deadlocks-mount.md)
- [An asynchronous write above 1 MiB was stored out of order](async-write-reorders-parts.md)
- [Mappings and `sendfile` show old bytes, and several calls use an old size](cached-pages-outlive-foreign-write.md)
- [`copy_file_range` discarded stores to other bytes of a mapped page](copy-file-range-drops-stores.md)
- [`msync` on a slow link never returned beside another mount's writes](distant-msync-starves.md)
- [A writeback failed after an append that had preceded the read of its page](earlier-append-fails-writeback.md)
- [An evicted holder's mapped write landed under its successor's lock](evicted-mapping-not-fenced.md)
- [An expired lock of another mount made a mount discard mapped pages](expired-lock-discards-mapped-pages.md)
- [`fstat` did not make a mapping current](fstat-leaves-mapping-stale.md)
- [A copy of a growing file had zeros that nobody wrote](growing-file-shows-zeros.md)
- [A mapping lock never evicted a dead holder](mapping-lock-never-evicts.md)
- [The mapping lock discarded pages that nobody else had locked](mapping-lock-too-wide.md)
- [A failed writeback discarded mapped pages](outage-discards-mapped-pages.md)
- [A write beside a mapping of the same mount discarded its stores](own-write-fails-mapping.md)
- [The page hashes grew without a bound](page-hashes-grow.md)
- [`read` into a shared mapping left pages empty](read-into-mapping-loses-data.md)
- [Many releases of mapped files deadlocked the mount](releases-deadlock-mount.md)
- [A mount without root could not reload a node without a descriptor](reload-needs-a-descriptor.md)
- [A rename published a mapped frame before its pages were saved](rename-publishes-unsaved-mapping.md)
- [`SEEK_END` on a healthy set depended on the root's set](seek-end-needs-root-set.md)
- [A caught signal did not end `msync` or `close` in an outage](signal-does-not-end-msync.md)
- [A caught signal did not end `sendfile` in an outage](signal-does-not-end-sendfile.md)
- [`SEEK_END` returned an old size after `fallocate`](stale-size-after-fallocate.md)
- [A `stat` lowered the cached size below a buffered write](stat-lowers-buffered-size.md)
- [After a truncation or a hole within a mapped page, its writeback undid foreign writes](truncation-hides-mapped-page.md)
- [An unsaved page of a new file failed the rename of every directory](unsaved-page-fails-unrelated-rename.md)
- [A mount without root, or one that had been moved, could not lower the cached size](user-mount-keeps-old-size.md)
- [A buffered write was lost, and its file was published](buffered-write-is-lost-unnoticed.md)
- [A cached read ended early without an error](cached-read-ends-early.md)
- [A fault in the last page raised SIGBUS beside a truncation](last-page-fault-raises-sigbus.md)
- [Mapped pages beyond a quota blocked reads and renames for good](mapped-pages-beyond-quota.md)
- [Page leases failed with many files, many pages, or writers that also map](page-leases-fail-at-scale.md)
- [Kernel caches that stay outdated](remaining-kernel-caches.md)
- [A repack counted as a write, and a lock as new bytes](repack-counts-as-write.md)

## Open files and executables

- [FIFOs that nobody had open gave every user ENFILE](cached-fifos-exhaust-open-files.md)
- [A binary that the library had closed gave ETXTBSY after its writer's exit](closed-executable-stays-busy.md)
- [Programs that called `exit` made every `open` fail](exited-programs-block-opens.md)
- [Failing `execve` calls gave writers on other mounts ETXTBSY](failing-execve-refuses-writers.md)
- [A false ETXTBSY while a wiped server rejoined](false-text-busy-after-rebuild.md)
- [One full bucket stopped all reports of open files](full-bucket-stops-reports.md)
- [A new open file was deleted after a pause of 20 s](new-open-file-deleted-after-pause.md)
- [Open files stayed unreported for 30 s after a long partition](open-files-unreported-after-partition.md)
- [`Open` returned before the servers had its report](open-returns-before-its-report.md)
- [`open` returned a file that was deleted during a pause](open-returns-deleted-file.md)
- [An `open` at the start of an outage could overwrite a running binary](outage-skips-text-busy.md)
- [A running binary could be overwritten under its new name](second-inode-escapes-text-busy.md)
- [One open file kept all orphans of a moved slot, sometimes for ever](move-keeps-all-orphans.md)
- [The collector deleted open files whose reports it lacked](open-file-deleted-without-report.md)

## Permissions

- [`fchmod` went wrong after another mount's change](chmod-after-foreign-change.md)
- [Creations by a group member gave ESTALE on a mount in a container](group-member-creation-is-stale.md)
- [After another mount's `chown`, the new owner got EPERM](new-owner-is-denied.md)
- [A search passed with a directory's old mode](search-passes-with-old-mode.md)
- [A path was checked against a directory's previous mode](search-uses-previous-mode.md)
- [`chmod` from another PID namespace silently dropped the set-gid bit](setgid-bit-dropped-silently.md)
- [On a user's mount, root lacked `CAP_SYS_ADMIN` and `CAP_FSETID`](user-mount-ignores-root-capabilities.md)
- [`root_squash` and `subdirectory` allowed what their page denies](mount-options-allow-too-much.md)

## Starting and running a mount

- [A mount kept 300 to 500 bytes for each exited thread](exited-threads-grow-mount.md)
- [A failed mount blocked the corrected command](failed-mount-blocks-the-next.md)
- [A failed `mendfs mount` left a writable local directory](failed-mount-command.md)
- [A failed `mount` left a writable local directory](failed-mount-leaves-local-directory.md)
- [A mount that failed uncovered its local directory](failed-mount-unmounts.md)
- [`ftruncate` gave ECANCELED on a mount in its own PID namespace](ftruncate-loses-its-announcement.md)
- [A signal to the job that ran `mount` ended the mount](job-signal-reaches-notifier.md)
- [A mount that booted before the servers failed](mount-fails-at-boot.md)
- [Four gaps of the mount helper](mount-helper-gaps.md)
- [`mount -t mendfs` ignored options, and looked for the key in another directory](mount-helper-loses-options.md)
- [The background mount mishandled its caller's descriptors](mount-inherited-descriptors.md)
- [Two assumptions about a caller's system call](mount-trusts-call-sequences.md)
- [`mendfs-notify` crashed once no address space was available](notifier-crashes-without-address-space.md)
- [Stopping an old mount process unmounted its successor](old-mount-unmounts-successor.md)
- [A stalled syslog daemon hung the mount](stalled-log-hangs-mount.md)
- [A job at its user's process limit killed that user's mount](thread-limit-kills-mount.md)
- [Some calls succeeded after a buffered write had been lost](write-succeeds-after-failed-buffered-write.md)
- [A repeated mount uncovered the local directory](replaced-mount-uncovers-local-directory.md)
- [The shipped gateways served the local disk, listed nothing in an outage, and ignored ACLs](shipped-gateways.md)

## The library

- [A global client, or `exit`, aborted the program](client-aborts-at-exit.md)
- [A client kept root's identity after `setuid`](client-keeps-root.md)
- [`Connect` hung in a child of `fork`](connect-hangs-after-fork.md)
- [A child of `fork` could not resolve host names](fork-during-host-lookup.md)
- [The library aborted its program at a resource limit](library-aborts-at-resource-limits.md)
- [The library overwrote running executables, and a new executable ran while it was written](library-ignores-running-executables.md)
- [The library logged into the program's standard output](library-logs-to-stdout.md)
- [Chains of cached calls stalled the other calls of a library client](local-calls-starve-client.md)
- [`Open(O_CREAT)` through a dangling link gave EAGAIN](open-dangling-link.md)
- [The library stored the owner -1](owner-minus-one.md)
- [`PublishFile` and `put` gave EROFS after a pause of 25 s](paused-publish-fails.md)
- [A long publish used the directory that it saw at its start](publish-old-directory.md)
- [Each piece of a `ByteSource` became an extent](small-pieces-become-extents.md)

## Outages, timeouts and the network

- [`ftruncate` waited for two outage timeouts](announcement-doubles-outage-timeout.md)
- [A write took 20 s to fail on a path that drops small packets](blocked-control-connections-delay-a-failure.md)
- [With buffered writes, outage timeouts added up](buffered-outage-timeouts-add-up.md)
- [A slow transfer hid a later loss of packets for 10 s](congestion-hides-dropped-packets.md)
- [open(O_CREAT) gave ENOENT after a pause](create-gives-enoent-after-pause.md)
- [`open(O_CREAT)` ignored a caught signal during an outage](create-ignores-signal.md)
- [The outage timeouts of `open(O_CREAT)` added up](creating-opens-add-up.md)
- [A failed holder kept its FIFO lock for eight latencies](failed-holder-keeps-fifo-lock.md)
- [Incomplete messages have no limit for the whole server (open)](incomplete-messages-have-no-limit.md)
- [A large listing waited behind others in an outage](listing-waits-behind-outage.md)
- [Idle sessions got EROFS after two servers had restarted in turn](old-failures-refuse-reconnecting-sessions.md)
- [Overwrites starved a distant reader](overwrites-starve-reader.md)
- [The pause under an overload outlasted it (partly open)](pause-outlasts-overload.md)
- [Calls by path gave ESTALE after a pause](paused-client-stale-path.md)
- [A paused virtual machine read old data under default options](paused-guest-default.md)
- [Clients that connected at once took busy servers for an outage](queued-handshakes-look-like-an-outage.md)
- [A lone client got EBUSY for its queued writes](queued-writes-busy.md)
- [1,024 threads waited over a second for a refusal](refusals-take-turns.md)
- [A change that returned EINTR was applied](refused-change-applied.md)
- [Rejected handshakes delayed a refusal without a limit](rejected-handshakes-delay-the-refusal.md)
- [A restarted server did not catch up while its set was overloaded](restarted-server-drowns-in-handshakes.md)
- [The retry timeouts of a call's steps added up](retry-timeouts-of-steps-add-up.md)
- [A saturated link with a short queue failed half of the writes](short-queue-fails-writes.md)
- [Processes under one lock file ignored SIGKILL in an outage](signal-ignored-in-an-operation-queue.md)
- [A host's second address was never tried if the first dropped packets](silent-first-address.md)
- [A slow link or a saturated client looked like an outage](slow-transfers-look-like-an-outage.md)
- [Waits added up behind an inode's lock in the kernel](waits-add-up-behind-inode-lock.md)
- [An old outage or one flipped bit gave EROFS](stale-outage-and-damaged-handshake.md)

## Repair and cleanup

- [Deleting the orphans of an overload tripled the latency of a light load](cleanup-latency-after-overload.md)
- [Bursts of deletions stall calls for seconds after a restart](deletion-bursts-stall-calls.md)
- [A small file gave EFBIG after many rewrites](extent-pages-never-join.md)
- [A fetch revived a record whose tombstone the index had lost](fetch-revives-lost-tombstone.md)
- [Clients waited for a lock that a server held at background priority](healer-holds-lock-in-background.md)
- [Writes beside a full member and a rebuild had one copy](omitted-blobs-have-one-copy.md)
- [A learner did not copy the omitted blobs of a file with pages](omitted-blobs-of-paged-files.md)
- [A rebuild beside a stale peer resent the last writes many times](rebuild-resends-blobs.md)
- [The row of a tombstone that was learned again erased a later record](relearned-tombstone-erases-record.md)
- [Overwrites from several clients filled the third voter's disk, and `heal wait` never returned](shared-overwrites-starve-audits.md)
- [A far slower server does not catch up](slow-server-never-catches-up.md)

## Restarts and rollbacks

- [After a power cut, a server waited for a barrier that its peers could not pass](admission-waits-for-blocked-barrier.md)
- [A detached disk that had lost the mark of its lagging peer voted](detached-disk-without-mark.md)
- [An interrupted start hid that the disk had been detached](interrupted-start-hides-detachment.md)
- [A disk that had lost confirmed writes voted with its old state](lost-writes-beside-lagging-peer.md)
- [A backup that rsync restored over the directory voted](partial-restore-not-detected.md)
- [The page cache was the only evidence of a detached disk](rollback-in-the-same-boot.md)
- [One client exceeded a quota while servers restarted](quota-exceeded-during-restarts.md)
- [`format server` by root disabled the volatile watermark](root-blocks-volatile-watermark.md)
- [After a power cut, an intact server never voted](starting-server-refuses-blobs.md)
- [The tests left their volatile watermarks in /dev/shm](tests-leave-volatile-watermarks.md)
- [A server died of SIGBUS on its watermark](watermark-sigbus.md)
- [A formatted disk finalized an upgrade, or served an empty set](formatted-stores.md)
- [The death of one machine stopped a rebooting peer](reboot-beside-dead-witness.md)
- [A rolled-back disk votes beside a peer whose disk has failed](rollback-beside-a-failed-peer.md)
- [Commands gave up acknowledged writes, and one wait had no end](skipped-and-adopted-stores.md)
- [A shutdown gave up its seal](unsealed-shutdowns.md)

## Damage and full disks

- [One bad sector counted as many damaged blocks](bad-sector-fails-whole-folio.md)
- [One damaged block stopped a set beside a dead disk](damaged-block-stops-set.md)
- [Servers with damaged indexes waited for each other](damaged-indexes-wait-for-each-other.md)
- [A damaged MANIFEST dropped the records that a rebuild had copied](damaged-manifest-drops-copied-records.md)
- [A zeroed block of the MANIFEST or sector of the log stopped a set beside a dead disk](damaged-manifest-stops-set.md)
- [An earlier release took a newer store for corrupt](earlier-release-discards-store.md)
- [A damaged CURRENT made a store on a full disk unusable](empty-manifest-hides-current.md)
- [One failed sync destroyed a store](failed-manifest-sync.md)
- [One flipped bit outside the log's batches made a store unusable](flipped-bit-after-log.md)
- [One flipped bit in the log or MANIFEST stopped a set beside a dead disk](flipped-bit-stops-set.md)
- [A server deleted another cluster's store](foreign-store-deleted.md)
- [A set that was full of small files could not be emptied](full-index-never-shrinks.md)
- [Gaps in the block parity](gaps-in-block-parity.md)
- [A transient read error made the import delete the last copies](import-deletes-unread-segment.md)
- [The last copies stayed in a store that was set aside on a disk over half full](import-waits-for-space.md)
- [One flipped bit made a server abandon the last copies of files](last-copies-set-aside.md)
- [The log failed on a disk that its own store had filled](log-outgrows-free-blocks.md)
- [A store that was set aside filled its disk while one peer still copied](old-store-beside-one-complete-peer.md)
- [A permission error counted as damage](permission-error-as-damage.md)
- [Repair gave a whole set ENOSPC](repair-fills-disk.md)
- [A restored index block was verified from the page cache](restoration-verified-from-cache.md)
- [Salvaged keys stayed refused while a peer caught up](salvage-waits-for-catch-up.md)
- [A scan of the index ended early and reported success](scan-ends-early.md)
- [A power cut tore RocksDB's MANIFEST, and the server discarded its store](torn-manifest.md)
- [A full disk and a dead peer made files unreadable](undecided-change-on-full-disk.md)
- [One zeroed sector after a power cut lost an acknowledged write](zeroed-sector-after-power-cut.md)
- [One bad block erased a whole MiB](damaged-blob-erased-whole.md)
- [A dead disk was not reported on XFS, or under systemd](dead-disks-unreported.md)
- [The space of deleted files stayed used on a busy set](garbage-counted-as-used.md)
- [A write delay outlasted its checkpoint](write-delay-outlasts-checkpoint.md)

## Spares and membership

- [Clients got EIO for a blob that a running retired server had](blob-only-on-retired-server.md)
- [Two machines that ran as one server superseded each other](duplicate-server-supersedes.md)
- [Two machines that ran as one spare blocked a rebuild](duplicate-spare-blocks-rebuild.md)
- [Two members could end in one failure domain](failure-domains-not-compared.md)
- [A handover failed for ever on a record with many new blobs](handover-of-large-record.md)
- [Clients did not find a healthy set after replacements](members-not-found.md)
- [A move was refused because of a former peer's failure domain](move-checks-former-peers.md)
- [The intact disk of a moved member was refused](moved-member-disk-refused.md)
- [The old machine of a moved server joined a set](moved-server-old-machine-joins.md)
- [A server that replaced its own dead learner discarded its records](rejoin-discards-last-voter.md)
- [The successor of a learner could not take over from the last voter](replaced-learner-stops-set.md)
- [Lost keys stayed lost although the retired server had them](retired-server-cannot-restore-key.md)
- [A retired server that rejoined hid the last copy of a blob](retired-server-hides-blobs.md)
- [The disk of a member was refused after its second move](second-move-refuses-disk.md)
- [A spare with an old client key took over](spare-with-other-client-key.md)
- [A spare without free space took over](spare-without-free-space.md)
- [Spares were counted and chosen wrongly](spares-misreported.md)
- [Two spares of one host joined the same set if they had no `failure_domain`](spares-of-one-host-join-one-set.md)
- [A member that could not open connections was never replaced](starting-member-never-replaced.md)
- [A server that accepted no connections evicted its successor again and again](unreachable-member-evicts-spare.md)
- [Four operator's procedures that went wrong](operator-procedures.md)
- [A small spare filled its set, and a slow member could not be replaced](tight-spare-and-slow-member.md)

## Disaster recovery: `adopt`, `recover` and `repair`

- [The documented `server adopt` after a rollback did not always restore the set](adopt-after-rollback-refused.md)
- [`server adopt` kept the ban on an abandoned address](adopt-keeps-abandoned-addresses.md)
- [`server adopt` refused a copy with a damaged index block](adopt-refuses-salvageable-copy.md)
- [Adopted backups deleted intact files before `repair`](adopted-backups-delete-files.md)
- [An adopted disk that was mounted again waited for a dead peer](adopted-disk-counts-as-detached.md)
- [An adopted set with two voters did not await `repair`](adopted-pair-has-no-repair-mark.md)
- [Two adopted backups made a late member erase newer data](adopted-pair-supersedes-late-member.md)
- [A former spare's disk did not restore its set at a new address](adopted-spare-unreachable.md)
- [A dry run as root left files that the server could not read](dry-run-writes-as-root.md)
- [File ids and move sequences were handed out twice](file-ids-reused.md)
- [Two old replicas formed a second set after `server recover`](old-replicas-form-second-set.md)
- [Two old replicas served while the recovered set was down](old-replicas-serve-while-set-is-down.md)
- [`server recover` on a replaced server erased a working set](recover-erases-working-set.md)
- [`server recover` counted a running peer as lost if it rejected the connection](recover-ignores-rejecting-peer.md)
- [`server recover` refused a store that a start would have repaired](recover-ignores-repairs.md)
- [`server recover` told the operator to erase members of another set](recover-names-other-sets-members.md)
- [No command recovered a set from its complete, retired replica](recover-refuses-retired-replica.md)
- [No command recovered a set whose survivor had a damaged index](recover-refuses-salvaged-survivor.md)
- [After `server recover`, servers deleted intact files before `repair` could run](recovery-deletes-intact-files.md)
- [`server recover` chose an epoch below that of an earlier `server adopt`](recovery-epoch-below-adoption.md)
- [After `server recover`, a lost rename made a whole tree unreachable](recovery-hides-renamed-trees.md)
- [Another set stopped the learner of an adopted pair](relayed-membership-stops-learner.md)
- [`repair` failed on an undamaged cluster while clients renamed files](repair-fails-beside-renames.md)
- [`repair` removed a frame's published name](repair-keeps-temporary-name.md)
- [Directories kept wrong link counts after `server recover` and `repair`](repair-leaves-link-counts.md)
- [An interrupted `repair` lost the list of the names that it had removed](repair-loses-its-list.md)
- [`repair` missed directories that contain each other](repair-misses-directory-cycle.md)
- [On a full cluster, `repair` and the postponed deletions waited for each other](repair-needs-space.md)
- [`repair` and `fsck` mishandled two results of a truncated scan](repair-skips-entries-of-removed-directory.md)
- [`repair` succeeded although inodes in use had no name](repair-skips-inodes-in-use.md)
- [`repair` succeeded although it had skipped a moved directory](repair-skips-moved-directories.md)
- [`repair` left duplicate names in a directory that a client moved](repair-skips-moved-directory.md)
- [A repaired directory ignored new changes in its times and link count](repaired-directory-misses-changes.md)
- [After `server recover`, `server replace` could not give a lost member's index to a spare](replace-refused-after-recover.md)
- [A disk replacement ended the postponement of deletions](replacement-drops-repair-mark.md)
- [A set that was restored to an older epoch got no spares](restored-set-has-old-epoch.md)
- [An unlink after a recovery deleted a file that had another name](abort-revives-name-on-healthy-set.md)
- [An adopted set stopped beside the outage of another](adopted-set-verifies-at-each-start.md)
- [`repair` left published frames in the trash, and projects without one](repair-misjudges-the-trash.md)
- [A restore served with a file that lacked sets, or hid one](restore-with-outdated-configuration.md)
- [An unlink in a returned slot deleted a published file](returned-slot-lacks-repair-mark.md)
- [A restored cluster erased the only copy of a slot](slot-erased-without-proof.md)

## Commands, status and configuration

- [`heal wait` did not return beside racing renames that one server missed](barrier-skips-contended-keys.md)
- [`check-stop` approved every server that it found in no set](check-stop-approves-without-evidence.md)
- [Commands aborted if their standard error was full or closed](commands-abort-on-stderr.md)
- [`ls -l` omitted replaced frames, and `get -r` failed with ESTALE](commands-stale-listing.md)
- [`put -r` and `get -r` made read-only directories writable](copy-directory-mode.md)
- [A deeply dotted key crashed every command](dotted-key-crashes-parser.md)
- [Four faults of the file commands](file-commands-misread-arguments.md)
- [`fsck` needed memory for every file, and ended at a server's reboot](fsck-memory-and-reboots.md)
- [`fsck` reported postponed deletions](fsck-reports-postponed-deletions.md)
- [`fsck` waited for a member that a spare had replaced](fsck-waits-for-replaced-member.md)
- [`get` opened a replaced file with an ACL to its group](get-drops-acl.md)
- [`get -r` entered a directory that had left the tree](get-enters-moved-directory.md)
- [`get -r` copied into a subdirectory of its destination](get-repeats-into-subdirectory.md)
- [`get` did not sync a new file](get-unsynced-file.md)
- [`heal wait` returned while segment files were missing](heal-wait-ignores-missing-segments.md)
- [`locate` called a healthy member unreachable](locate-asks-replaced-member.md)
- [A running monitor exited in an outage](monitor-exits-in-outage.md)
- [`mv` and `put` could not replace a link that leads nowhere](mv-onto-dangling-link.md)
- [Dotted keys on several lines still crashed the parser](nested-dotted-keys-crash-parser.md)
- [`mendfs server --config FILE SUBCOMMAND` acted on another cluster](option-before-subcommand-ignored.md)
- [`--index ""` meant server 0, and `--index 010` server 8](option-values-misread.md)
- [A peer's backlog had more bytes than the peer stored](peer-backlog-exceeds-data.md)
- [`server replace --address` changed the paths in the configuration](replace-rewrites-paths.md)
- [`rm '[shots]'` removed `shots`](rm-bracketed-path.md)
- [`rm -r` emptied a directory that had left the tree](rm-moved-directory.md)
- [`single_copy_bytes` was no upper bound](single-copy-bytes-understated.md)
- [Four small bugs of the store and the server commands](small-gaps-in-server-commands.md)
- [`status` lags behind reboots and idle clients](status-lags.md)
- [`status` called a healthy set unavailable after four replacements](status-misses-moved-members.md)
- [`status` called a live server behind a saturated link unreachable](status-slow-member.md)
- [`get` and `put` exited with 0 after a torn copy](torn-copy.md)
- [Traffic had no keyed integrity check by default](unprotected-traffic-default.md)
- [`status` called working members behind after a peer's reboot](working-members-called-behind.md)
- [`get -a` and `put -a` exited with 0 without a complete copy](archive-reports-false-success.md)
- [A restored backup rolled a database back](backup-revives-removed-files.md)
- [`fsck` hid the lost data of a file that was changing](fsck-hides-lost-data.md)
- [`heal wait` reported success beside a dead server](heal-wait-ends-early.md)
- [Ten bugs beside the fixes of archive copies and quotas](neighbours-of-archive-and-quota-fixes.md)
- [`mendfs rm -r` removed frames of a directory that had moved out](rm-removes-moved-frames.md)

## Projects and the trash

- [A removed file with lost data kept its set degraded](damaged-file-in-trash-blocks-heal.md)
- [A new keeper took 1,700 MiB for 10,000 projects](keeper-starts-all-projects-at-once.md)
- [A restore gave access, passed quotas and dropped a project's settings](restore-gives-access.md)
- [A restore revived an SQLite journal, which undid a commit](restore-revives-removed-files.md)
- [The purge for space repeated itself, or never started](space-purge-deletes-too-much.md)
- [Programs could see the links in the trash](trash-counts-as-links.md)
- [Items of the trash expired early, and a wrong clock hid them](trash-expires-early.md)
- [The search of the trash lost a project, crashed, or failed beside jobs](trash-search-loses-paths.md)
- [Quotas counted holes, and missed unnamed files](usage-misses-or-invents-bytes.md)

## Growth

- [Slot maps with equal versions were never merged](equal-slot-maps-never-merge.md)
- [A move filled its destination for good](import-fills-destination.md)
- [A paused import kept its set degraded](paused-import-keeps-set-degraded.md)
