# Full disks

## Problems

1. With disks of 256, 768 and 768 MiB, the set kept accepting data after the first was full. With one of the others down, an append
   was stored on one replica. No rewrite could carry its blob to the full one, so the append failed with EIO after 20 s, reads of
   the file failed with EROFS after 31 s, and a rebuild waited for that key without end.
2. A program that kept the disks at zero free bytes stopped all three stores: RocksDB could not write its manifest, and could not be opened again.
3. A replacement disk that was too small joined, voted and never healed.
4. `df` showed whichever two members answered first, counted the reserve as free, and left out a set without a quorum.

The options below were compared by reasoning, unless they say that they were built.

## Who bounds a set

- *Each replica decides for itself* (as it was). The two larger members form a quorum, and the set silently keeps two copies.
- *Only a member's size bounds the set, and the set masks a disk that another program has filled.* This was built first, because one log file
  should not cost more than a dead server. But writes then keep flowing past the full member, so every crash of a second server leaves
  values that the two survivors cannot decide safely (see below).
- *Chosen: a running member without space stops new data, and a member that is down bounds the set by its size.* New files go to other sets, and
  names still need only two replicas with space. Stopping the full server lets writes continue. Up to 10% of a disk that the store cannot use
  counts against its size, which covers ext4's reserved blocks. The sizes are durable.

A replica compares its own data with the peer's figure, so it reaches the limit at about the same write as the peer, between two polls too.
Lowering the larger stores' own capacity looked simpler, but their reserves are larger, and their repairs would have stopped with space to spare.

A replacement is checked against its capacity, not its free space, because a store that was set aside may still occupy the disk. A member
that falls behind later keeps voting: its records still make a quorum, and without them the next reboot would stop the set.

## A value on one replica

- *Let rewrites use the whole reserve.* It only postpones the problem. They now use it down to 25%, as a first step.
- *Revert it.* That is safe only if it can never be chosen. The writer knows this if one replica refused it and the third was never sent it,
  so an accept with blobs no longer goes to a replica that is known to be failing until it is chosen. The revert takes a new ballot, because a
  successor in the same ballot tells readers that its predecessor was chosen. With three promises, anyone can supersede the value.
- *Choose it without its blobs on the full replica.* This is the only way left if the third replica may hold the value. The bytes may then
  have one copy, so the rewrite removes the value's last author, and a writer that still waits gets EIO instead of success. The first version did
  this whenever the third replica had failed for 2 s. One of about 12,000 simulator seeds then lost the one disk with the bytes, which is a single
  disk loss, and the file was unreadable for good. It is now done only while the third replica is rebuilding, when that loss would be the second.

One case therefore still waits: another program takes three quarters of a member's reserve before the writers hear of it, and a second member
stops while their writes are undecided. Those files are unreadable until that member returns or is replaced, or the space does.

## A disk without free blocks

- *A ballast file* (as it was). The other program takes its blocks as soon as it is deleted.
- *A pool of spare files for RocksDB.* A table file must have its exact size, so each checkpoint would lose the rest of its file.
- *Chosen: the log allocates ahead, and the index waits.* Checkpoints and compaction pause, and the index opens read-only. A dead segment is
  overwritten with zeros and renamed to a later number of the log, so deleting frames pays for the log of further deletions.

Allocating 8 segments from the start would take 512 MiB for every empty test server, so the allocation grows with the store.
Deleting files that are smaller than their own log records does use it up. The store then refuses changes in three steps, and keeps the last
segment for restarts.

The first version let recovery end a used-up segment, and then deleted the next one as a leftover, because it was not in the segment table yet.
Nine of 6,000 simulator seeds found that.

## A disk that the log has filled

Nine of the ten seeds that did not end in one simulator run had a small disk whose server reopened its store without end. Most of that disk was log that only a
checkpoint could release. A checkpoint needs free blocks, and recovery needs one for its empty batch. `storage_reclaim_test.cc` has the three causes; each ended with ENOSPC from `OpenStore`.

| cause | change |
|---|---|
| The log went on while a checkpoint waited for the index. Changes of rows need no share of the reserve. | With fewer than 4 segments free, the checkpoint does not wait, and the log pauses during its commit, an evacuation or a deletion. |
| Free space was measured every 50 ms, in which a fast log writes more than its allocation. | It is also measured after a quarter of the allocation's target, or of the free bytes. |
| A log that was short of space allocated all blocks that another program returned. | It leaves those of one checkpoint. |

Considered and not built:

- *Pause the log for the whole wait for the index.* The index may lack the space for its own compaction, and the server would then stay stalled.
- *Refuse changes instead of pausing.* An unlink would get ENOSPC during every checkpoint on a full disk.
- *Recover without a write.* The store would open, but could neither write a checkpoint nor vote.

If another program holds every free block and the last allocated segment is used up, the server still retries until a block is free.

Every repeating write must stop before it reaches the segment for restarts. Two did not: a client that opened a file every 3 s stopped all three
simulated servers within 100 minutes, and 850 disk probes stopped one. Refusing the reports of open files would have stopped the deletion of
orphans, which returns the space. So a replica with an exhausted reserve keeps them in memory, and writes them once it has space. That lost the
open unlinked file of a live client when the whole set restarted: the client reported again after 30 s, and the orphan was deleted after 10 s.
A bucket is therefore written also on such a disk when one of its files becomes an orphan, or when it gains an orphan. The number of unlinks
bounds those writes. The alternative, a wait of 5 minutes before any deletion after such a restart, would delay the return of space.

## Restarts that filled a disk

Seed 701003078, one in 240,000, reported a store that had filled its own disk. The first guess was a fourth cause in the store, but the harness had
rebuilt a replacement on a disk of 1 GiB, and then copied its 200 KiB to the old server's disk of 144 KiB. A replacement now has the capacity of
the server that it replaces, so it also rebuilds on a small disk. Moving the large capacity with the image would have tested less.

The search for other causes gave most servers 9 to 12 segments. No seed of 4,000 failed, but 18 of 16,000 did with `counts_allocations`, which the
random simulator leaves off. The empty batch of a recovery did not end a full segment. A server that only restarted therefore extended that segment
into the free blocks, and no checkpoint became due until it lacked the blocks for one. That batch now ends a full segment, like any other.

## The share of removals in the log's allocation

`check_promises.py run-partial small --only fill_disks fill_disks_and_kill_peers` once saw unlink fail with ENOSPC, 7 s after one member was filled and
another killed. With the size `full` it failed on the first try, after 5 s. The first guess, a step of unlink with a `SpaceNeed`, was wrong: no step has one.
A trace of the allocation showed two causes.

| cause | change |
|---|---|
| Unlinks stopped at a quarter of the allocation, but chmod, truncate and locks only at a sixteenth. A rename that was refused also wrote an intent and withdrew it. These can repeat without bound, and used up the share of removals. | They stop at half (`LogSpace::kLow`, `SpaceNeed::kInPlaceChange`). |
| The allocation of a small store was 4 MiB, refilled at 3 MiB. After a margin and the last quarter, as little as 1.5 MiB admitted unlinks: 384 batches of one block. The load wrote 100 to 170 a second. | The minimum is two segments, from 4 to 32 MiB. |

The level reaches clients as 0% of the reserve. A refusal by the replica alone would not do: with the third member down, the other replica stores the value,
and the rewrite that decides it costs the full one a batch too.

A larger allocation alone only postpones the failure, so it was not tried by itself. The share of removals is still finite. Renewals of held locks, records that
the full member copies from its peers, and renames that fail for another reason than space draw on it too.

## Rows that deferred keys still owe

`BoundsTheTombstonesOfRenamesWhileAServerIsDown` began to fail after three unrelated changes of timing: the two running servers ended above their capacity, wrote no further checkpoint, and used up their logs.
Its 228 renames take about two digest intervals, and each leaves a pending row for the absent server only when its deferred batch is retired, after the check of the reserve.
That check now subtracts the deferred keys of the peer with the most, at the index's average size of a row. It does so only below a full reserve, so it costs nothing elsewhere. The cause was derived from the servers' figures, not from a trace.
