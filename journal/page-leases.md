# The kernel's pages are under a lease

**Problem.** The kernel uses a cached page without a request. After another mount's write, a mapping and `sendfile` showed old bytes in 1,000 of 1,000 checks of a prototype's harness.
The same cause lost a store after the last `close`, and let an evicted SQLite transaction read later commits. `bugs/cached-pages-outlive-foreign-write.md` has the first attempt, which notified *after* the commit.
[bugs/page-leases-fail-at-scale.md](bugs/page-leases-fail-at-scale.md) has the later bound on files, and the extension of a recalled lease.

## The protocol

A page READ is answered only while two replicas withhold every other client's change of the file's bytes (`client/data/page_leases`, `server/replica/page_lease_table`).

| option | result |
|---|---|
| The read lease of the inode, without its minimum age | The prototype: 0 stale of 1,000. Rejected by reading the code. An orphan is never leased, so a binary that was replaced by `rename` could load no page. Each lock request, lock renewal, own write and rename over the file would drop all pages, on all mounts. A save of a dirty page would wait for its own lease. |
| A lease on the bytes and the size, from which the holder's own changes are exempt | Built. It costs two requests and a second `LeaseTable`. |
| The request names the version that the client has read | Rejected: beside a continuous writer that version is always old. A replica grants unconditionally and reports its version instead. The read follows under the lease. |

**Why a grant is safe.** Content versions rise along the chosen values, and an accepted value with a higher Paxos version derives from each chosen one. Let R be chosen, and let two replicas have reported at most R at their grants.
A later chosen change needs one of them. It was not there at the grant, so it arrived afterwards, and waited for the recall.

| rule | without it | detected by |
|---|---|---|
| `AcceptWaitsForPageLeases` | Nothing recalls the pages. | random seeds |
| `RecallWaitsForPages` | The release precedes the invalidation. | random seeds |
| `PageReadChecksRecall` | A slow READ is answered after the invalidation. | random seeds |
| `PageLeaseChecksVersion` | A replica that has accepted a change before its grant counts for the older bytes. | script |
| `PageLeaseHasNoGap` | A replica that was asked again after an expiry counts with its first version. | script |
| `OwnChangeDropsLeasedInode` | A page read uses the inode that its lease has read, after the holder's own write. | script |
| `RewriteRecallsOwnPages` | The holder's proposer completes another client's change, and is exempt. | script |

A renewal keeps the version of the first grant only if the replica says that the lease has had no gap, *and* the reply arrives before the previous expiry. The first covers a virtual machine whose clock has stopped, and the second a grant whose reply was lost.
An own write that failed with EIO can take effect later, and is exempt then too. It was never acknowledged; two renewals that report a version above the pages' end the lease.

A recall waits up to 10 ms for a running READ, twice as long after each failed attempt, and 0.5 ms after its reply. Otherwise a continuous writer would starve the faults.
It still does if each read takes longer than a lease. Seed 41106791, with a lease of 2.4 ms, showed that as EBUSY. A mount repeats a page fault after that error, which the simulator's page cache had omitted and now does too.
A repeated read now keeps the parts of blobs that it has fetched, so it fetches only what has been overwritten since (`ReadThatIsSlowerThanALeaseEndsBesideAContinuousWriter`).
If that too takes longer than a lease each time, the fault waits until the writer pauses, and `sendfile` fails with EBUSY after 20 s. The alternative is a renewal in spite of a waiting change, by which one slow reader would stall every writer for its whole read.

## Locked pages

`invalidate_inode_pages2_range` locks each page in rising order (`mm/truncate.c:669`; all lines are of Linux 6.12). A READ keeps its pages locked until the reply, which waits for the next lease.

- **A running mount** knows those ranges, and invalidates around them (`fuse/page_cache/kernel_pages`). `max_background` is now always 65,535, so that no READ hides in the kernel's queue.
- **A stopped mount** does not. The prototype's watchdog sent one invalidation, which blocked at a pending fault, and the pages behind it stayed stale. `mendfs-notify` now reads the state of the invalidating thread from `/proc`,
  and splits a blocked range into eight, down to single pages (`fuse/page_cache/page_watchdog`). A timer of 10 ms for each halving was rejected: 20 levels exceed the margin of 0.1 s.
  Reading the pending requests from the device was rejected too: the notifier would have to answer them, and would miss those that the mount has read.
- **A killed mount** closes the socket, and the notifier drops all pages before it exits. Programs then get SIGBUS instead of old bytes.

Each locked or dirty page of a stopped mount costs a thread, up to 4,096. Beyond that, and if the kernel needs over 0.1 s to drop a file's pages, the rest can be old for that long.

## Impossible: the mount and the notifier are both stopped

1. A load from a mapped page runs no kernel code. After an unmapping, `filemap_fault` returns a cached page that is up to date without calling the file system (`mm/filemap.c:3330`, `3388`, `3432`). FUSE installs that function itself (`fuse_file_vm_ops`, `fs/fuse/file.c:2670`).
2. A page has no expiry. The timeouts of a reply cover names and attributes, and neither path reads them.
3. Pages are dropped on behalf of the server only in `fuse_reverse_inval_inode` (`fs/fuse/inode.c:569`) and when a reply changes the attributes. Both need a write to the device, so a process of the mount must run.

Take two runs in which the mount and the notifier stop at the same time. In the first no other mount writes, in the second one does. The reader's machine executes the same instructions in both, so it returns the old byte in both.
The only way out is that the write never completes, and one dead machine must not block a file for ever. A further watchdog can be stopped with the others.
Hence the assumption in docs/guarantees.md. `read` does not depend on it. Both processes stop in a frozen cgroup, for example. A paused virtual machine is the same case until its next renewal, 0.4 s after it resumes.

A second, model-run check read the cited lines, and found the proof right. Memory pressure and an `mmap` also drop pages, but in both runs alike. The kernel's request timeout does not help, because a cached page sends no request.

## Stores

The invalidation writes dirty pages back. The mount answers those WRITEs at once, because it owns unsaved pages anyway, and the other mount's change commits first. The save then finds another hash.

| option | result |
|---|---|
| Save before the release | The own accept is exempt, but its prepare can find the other change on the third replica and must rewrite it, or queue behind its writer. Two mounts with dirty pages wait for each other. |
| Merge the bytes that differ from the page as the kernel read it | Built (`fuse/page_cache/page_merges`). `kernel-limits.md` had rejected it, because a store of the old value over another mount's byte equals no store. Under the lease each store precedes that change, so the later change rightly wins. |
| Merge by the extents that the other mount has written | A save writes whole pages, so it would overwrite every store. |

Every page that the kernel may have needs such a base, and zero pages cost nothing. The mount cannot tell which pages are dirty, because the first store sends no request.

| bound on the bases | result |
|---|---|
| Keep 64 MiB, and read further ones from the servers before the release | Built first, and removed. After an expiry the stored bytes are no longer the base, so the page was discarded. As a linearizable read it had also lost the store in 2 of 16 runs, probably because a read repair waited for the lease itself. |
| Keep all in memory | Up to 4 GiB, the limit of the hashes, which the kernel cannot reclaim. |
| Drop the pages at 64 MiB | No page lacks its base, but a larger LMDB database would be read from the servers again and again. It is the fallback if the file cannot be written. The check runs once per 64 MiB read, so memory then reaches about 128 MiB, plus the bases of unsaved pages. |
| **64 MiB in memory, the rest in an unlinked file** (`fuse/page_cache/page_copies`) | Chosen. Each further page costs one `pwrite` on the event loop, without a sync, so a hung local disk can stop the mount. A copy is read only for a merge, and checked against its hash. |

If both mounts have changed one byte, the other mount's value stands and `msync` fails as before, also for equal values: two increments must not count as one.
That loses no store: it was made under the lease, so the other change is the later one, and replaces the byte on a local file system too.

## Sizes

`sendfile` ends at `i_size`, so a READ first raises it. The store that does so blocks on the READ's own last page after the raise, so the notifier reports as soon as its thread sleeps.
The opposite direction, and a race that remains, are in [padded-pages.md](padded-pages.md).

## Lost locks

A page serves every process of the mount, so a page READ checks all locks of the mount on its file, and the mapping locks of their owners.
The first version also refused the pages of the file that has the mapping lock. Evicted SQLite connections then died of SIGBUS in their index, where they had got an error: `test_evicted_sqlite_connection_destroys_no_commit`. Such a file is exempt now.

## Outages

Pages are dropped 0.8 s after the last renewal, also those of a running binary. A page fault then waits without a timeout, and a fatal signal ends it. `sendfile` and `splice` are refused like other calls, if the mount can inspect their thread.

## Cost

Two mounts and one set on loopback, at a load average of about 50 on 32 cores. Three alternating runs of 200 calls each; medians in ms. The noise exceeds most differences.

| | release 0.2.2 | page leases |
|---|---|---|
| old byte in the mapping after a foreign write | 600 of 600 | 0 of 600 |
| that write | 1.3, 0.8, 4.1 | 3.5, 3.0, 2.2 |
| the next access to the mapping | 0.01 | 7.4, 5.6, 5.4 |
| an access beside a continuous writer | 0.01 | 8.6, 8.6, 10.4; at most 281 |
| a write to a file without pages | 8.1, 2.0, 5.6 | 6.6, 7.1, 4.3 |
| open, map and first fault, which has one more round trip | 13.2, 2.6, 3.8 | 2.4, 6.8, 7.7 |

A file without pages sends no further request, and costs an accept one lookup in a hash table.

**Renewals.** In the simulator, 400 mounts that each keep 20 files of one set mapped sent 2,000 requests a second, and none after the files were closed (`PageLeaseCostTest` with that count; 40 mounts sent 200).
That is 5 a second for each mount and set, for up to 32 files. Extrapolated, 4,000 mounts that run one binary send 20,000 a second to its set, or 6,700 to each server. A run with 4,000 did not end within 400 s, because the simulator visits every host for each event.
Their processor time on a real server was not measured. Each key costs the decoding of its inode.

**A trap.** A default `ByteRange` covers the whole file. For four minutes of the history, the search for missing bases therefore ran until its timeout at each recall of a writable mapping.
