# Reclaiming space

## Problem

A publish of a 4 KiB frame appends about 7.7 KB to the log (`store_benchmark publish`: 2,929 MiB for 400,000). The records
are garbage after the next checkpoint, so a new segment is about half live, and under a tenth with 256-byte frames.

## Options

These were compared by calculation; only the last was built.

- Punch holes. A 256-byte blob pins a 4 KiB block, so the case with most garbage gains least.
- Move live blobs to the head of the log, as most log-structured stores do. They mix with new records there and soon sit
  in a sparse segment again. At a threshold of 25%, a 256-byte blob is moved about 4 times and still takes 4 times its size.
- Move them to cold segments that hold only blobs. A blob moves once, and the copy is not in the foreground's sync.

## Choice

Cold segments, with a threshold that depends on the situation (docs/disk-format.md). Under load it is 25%, below the live
share of a new segment of 4 KiB frames, so the peak publish rate pays for no compaction. The price is up to 4 times the
live bytes on a disk that is never idle and has plenty of room.

The first compactor read windows of 1 MiB, most of them two or three times, and slept as long as it worked. It fell
behind: 3 million publishes of 256 bytes left 8,496 MiB. With windows of 4 MiB read once and a quarter of the sleep
(changed together), 1 million left 553 MiB of about 3,400 written. 800,000 publishes of 4 KiB that each unlink an older
frame, keeping 20,000, ended at 251 MiB.

The compactor finds a segment's blobs from the segment's own records, so the index needs no reverse mapping. If those are
corrupt or the file is missing, it scans the blob table. That one path also repairs rot in the log.

A batch with intact records and a bad blob at the end of the log is discarded whole. Keeping the records would save an
acknowledged batch that rotted, but after a torn write it would leave an accepted value whose blob no replica has.

## Names on a full set

New files avoid a full set, but their names are hashed to it anyway. Pointer entries, links, guards and rename destinations took
the reserve without a limit. In a simulation with a reserve of 512 rows, all three disks filled, the stores failed, and unlink
returned EROFS.

Refusing every name as soon as the set is full would fail a third of all publishes of a three-set cluster while two sets have
room. One lower limit for all names would let creates starve the renames that finish them. So each accept states the share of the
reserve that it needs, and the shares are ordered by how much the change matters (docs/disk-format.md). A rename within a set needs
a share too, because its tombstone stays while a replica is down.

A guard is written after mkdir has committed and must not be refused, so the client checks the share that the set's latest replies
reported. Directories that are created but not yet materialized overshoot that limit; a burst of unused directories filled the
simulated reserve.

The limits were not enough: a burst of unlinks then filled the disk with log garbage while the compactor slept for up to a second.
When space is tight, each checkpoint now wakes it.

Unequal disks, and disks that another program fills, are in [full-disks.md](full-disks.md).
