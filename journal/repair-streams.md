# Repair as streams

**Problem.** A returning server healed 18,000 to 28,000 files/s under load, an empty one needed 278 s to vote, and a listing took 8 s after a million
removals with a server down. Every missed key was a pending row that each source visited five times, in key order, on or through its event loop.
See [heal-backlog.md](heal-backlog.md).

## Catch-up

| question | options | choice |
|---|---|---|
| What does the log hold? | Keys only would need no rule against old records, but every key costs the source a random read of the index and a check against its overlay. | Whole records. They are in memory when their deferred batch retires. |
| Where? | Files of their own need recovery, checksums, space accounting and a simulated disk. Blobs have all that, but every reader of blob keys expects an inode. | Rows of a table, one for each batch. The price is RocksDB's compaction of them. |
| Order | Oldest first installs files that were deleted later, and audits them for blobs that are gone. | Newest first. An entry then precedes its guard, without which its shard keeps no summary, so the receiver fetches missing guards first. |
| Pull or push? | A pull needs a cursor protocol, and the barriers of `heal wait` and `check-stop` are the source's. | Push, as the first step of the existing sweep. The receiver pulls the blobs that it lacks. |
| Beyond the limit, or after damage | A range comparison needs its own durable state, makes the peer useless for lost keys, and still ends in a fetch for each differing key. | Pending rows, which exist anyway for unchosen versions and released data. They still cost only what was missed, at the old speed. |
| Two logs with the same records | First version (`43f5c83`): both ran freely, and a set of claimed keys kept the blobs from travelling twice. The receiver's loop loaded the state of every duplicate. | One log trails the other, and a thread discards the duplicates by a table of hashes. |

CPU µs for each of 500,000 files of 1 KiB, on tmpfs, without load, as *event loop + other threads*. One run each, on a machine with a load average of 40 to 55,
so differences under 30% mean nothing:

| | first source | second source | receiver | seconds |
|---|---|---|---|---|
| pending rows (`ec35eaa`) | 5.9 + 46.2 | 5.8 + 45.4 | 8.2 + 15.7 | 13.1 |
| logs, both running freely | 2.6 + 10.7 | 2.2 + 9.7 | 16.4 + 14.3 | 11.5 |
| one log trails (chosen) | 3.9 + 19.2 | 1.8 + 4.0 | 10.1 + 12.6 | 11.4 |
| rebuild by scans (`ec35eaa`) | 2.1 + 11.7 | 2.0 + 10.7 | 5.8 + 3.1 | 6.8 |
| rebuild by ranges | 0.6 + 2.1 | 0.5 + 1.8 | 0.6 + 2.3 | 2.8 |

We expected the receiver to get cheaper too. It did not: its loop is the limit now, with a flat profile of cache misses in the overlays. The sources' loops still pass each
small blob through a reply. Those runs had 6 requests in flight; the code has 12, which was not measured by itself.

On a quiet machine with 32 cores and one disk, in one run, 1.6 million files healed in 36.8 s including the server's start (43,600 a second), under 4,000 publishes and
unlinks a second. The p99 was 34 ms, against 11 ms when healthy. **One call took 4.1 s.** The run kept no trace, and a saturated fill of the healthy set afterwards had a call of 5.4 s, so the cause is open.

### Old records and tombstones

Two rules keep a record of hours ago from reviving a name.

- The source *holds* a logged tombstone outside its queue until a whole sweep has succeeded. It then gets a new clock, because the horizon must be above the peer's promises.
- A replica can still get a key's tombstone from one peer, drop it, and then get the older record from the other. The proposal was to drop nothing until both logs are consumed.
  That fails for a learner, which inherits a horizon without the tombstones, and after a salvage. So the receiver refuses a record that was logged before its horizon if it has none of the key,
  and the source falls back to a pending mark. Pausing the drops while old rows arrive only keeps that path rare.

A review found a third path. A learner skipped a tombstone that only one source held, if it was below the horizon. The other source then got the older record from the log, and it
and the learner were a quorum for a name whose inode was gone (EIO). The learner now skips such tombstones only after both sources have reported an empty log for each other.

The random seeds found either removal only once in about 3,000 runs, because the newest row comes first and hides the older ones. The fault "interrupt a catch-up" cuts the link after the first row.

"No pending mark" used to prove that a peer holds a key. A fetch now names no holder whose log has rows, and a salvage reads the logs. If a log is damaged together with records, that peer restores
none of them; a first version rebuilt instead, which is an outage beside a dead disk.

## Listings

Tombstones cannot be dropped while a replica is absent: a missing record would not outvote its old entry. But a listing does not need them, since it reads every name that only one replica
reports. Skipping them in the scan would still cost time for each. They therefore move to a second table when they are logged or learned, so the table is empty in a healthy set and costs a publish nothing.
A full disk keeps them in place, because the move takes index space. With one server down, listings of 512, 1,024 and 1,536 names took 0.04, 0.03 and 0.07 s after 0.2, 0.4 and 0.6 million
removals, against 2.3, 3.9 and 6.6 s before.

## Rebuild

A source could scan only its index, after a forced checkpoint, with no work on the loop at all. A full disk cannot write one, so that would be a second path; the merge with the overlays costs 0.3 µs a record.

The learner's rows ride in a checkpoint, which makes them atomic with the row counts. Separate table files would need an intent for the counts, which a salvage would have to understand. Rows that follow from
a record are written before it, and are harmless if a crash loses the record and the copy repeats them. Records for which that does not hold (guards, directories' entries, unsettled and locked ones) take the event loop.

In the quiet run above, an empty replacement of 4.7 million files voted after 11.2 s. That extrapolates to about 40 s for 19 million, against a goal of 30. The thread that writes the
table file was busy for 6 of those seconds. The next step is to write the files of several stripes in parallel, and ingest them with the checkpoint's own.
