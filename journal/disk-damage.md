# Real disk errors, and a damaged index beside a dead disk

## The problem

Tests with `scsi_debug` and with an `LD_PRELOAD` mock showed that the store handled wrong bytes, and little else.

- A direct read of a bad sector gives ENODATA. The scrub took that for a transient error and silently left the segment.
- EIO in the index or the log ended the server at each start, or made it reopen its store 1,201 times in an hour.
- One EIO, on the other hand, erased a blob. A lost path to the disk would have erased every blob that was read meanwhile.
- With one dead disk, the replacement's scan was the first to read a damaged index block of a peer. That peer then waited for two
  voters, and the learner waited for it: 1 of 2,388 publishes succeeded in an hour.

## What is damage

Linux uses the same codes for a bad sector and for a dead disk, so the code cannot decide. Repetition alone cannot either: a dead
disk repeats. The rule is a read that fails three times while a write and a read of a new block succeed in between. We first meant to
probe by reading the superblock, but that fails if the superblock is the bad sector, and passes on a disk that can no longer write, where
RocksDB's failed open would count as damage. RocksDB reports every errno as one status, also EMFILE, so we parse its text.

A window of the scrub, the compactor or recovery that meets a bad sector is bisected, and the bad block is filled with a nonzero byte.
The checksums then attribute it to one blob or batch, and none of the three has code of its own for read errors.

## The index

| option | verdict |
|---|---|
| Rebuild as before, and add an operator command | The set is down until someone acts, and the rebuild discards 25 TB of second copies for 8 KiB of damage. |
| Keep serving on the damaged RocksDB, and refuse the unreadable keys | Reasoned, not built. Its compaction fails on the block, after which no checkpoint can be ingested. Every `Get` of the replica would need an error path, for the days of a blob copy. The learner would lack the whole range. |
| Salvage, serve, and rebuild once both peers are complete | Reasoned, not built. It would excuse inexact counters, but `heal wait` would have to wait days for a rebuild that repairs nothing. |
| **Copy the readable rows, and repair the rest in place** | Chosen. The code that serves requests keeps a store without errors. |

The price is a pause for the copy: 9 s for 4 million rows of 217 bytes on a loaded machine, so minutes for the 38 million records of a
studio server. Beside a dead disk that is an outage, like a reboot of that server.

The whole key range of the block is dropped, because an older index file may hold overwritten rows of it. The range is found by bisecting keys
with scans. We guessed that it always has a few hundred rows; it had 190 of 4 million, but the only block of a tiny file spans every key.
The row counts of the checkpoint show which tables really lost rows.

### Why one peer is enough

The pending marks already say who holds what. If key `k` has no mark for peer B, then B's version is at or above the lost one. A
prepare on B, together with the damaged replica's restart floor, is then a quorum whose highest version is B's.

- If B's version is chosen, the replica learns it.
- If not, copying it would be an accept below a forgotten promise, and could make a superseded value look chosen. The replica accepts it under the
  new ballot instead, as the first vote of an ordinary rewrite, and honours the guard.
- If `k` has a mark for B, the lost version may have been acknowledged with C alone. The replica refuses reads, accepts and scans of `k` until both
  peers have promised. A learner inherits the refusal: otherwise it and B would be a quorum for the older value.

A poisoned record with a high version would have needed no list of keys, but would destroy the true value if C is only rebooting.

The tombstone queue must not list a key twice, because a drop usually trusts the row without a read. The repair therefore removes each tombstone
that will be queued again.

### What is not salvaged

Damage to the log after the checkpoint, the superblock, the manifest, the block index or filter of an index file, or the newest checkpoint row still needs a
rebuild, and thus both peers. The blobs whose locations are lost are copied from a peer, although their bytes are still on the disk.

## The scrub

A pass went from the oldest segment to the newest one at its start, and took a new end after each restart. Storing the end needs a new field in the
checkpoint. Going from the newest segment to the oldest needs none, because the end is always segment 0.

## Evidence

The first random seeds salvaged only 87 indexes in 3,000 runs: a small index is mostly its metadata and checkpoint rows. A fault that spares those two,
and stores with less memory, gave 1,125 salvages and 2,190 restored keys in 6,000 runs. They also found two preconditions that a failed read of the
index made false.
