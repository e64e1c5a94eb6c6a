# A full disk and a dead peer made files unreadable

**Found by** the promise check (full-disks.md), and repeated by an independent model-run test: reads of acknowledged files gave EROFS after 41 s, beside two voting servers.

**Cause.** An append was on one replica, the dead one might have had it, and the full one refused the blobs of the rewrite that decides it.

**Fix.** Those blobs go into the log that the full server has allocated ahead, if they fit in its current segment and leave the half that removals need.
That also gives such a value two copies while the third replica rebuilds.

**Test.** `FullMemberDecidesAppendsThatFitInItsLog`.

**What remains.** Blobs beyond that allocation, which is 4 to 512 MiB: the key waits (during a rebuild, see omitted-blobs-have-one-copy.md). No fixed allocation covers every burst, and unlinks use it up too while
another program takes every freed block. Both have a `KnownIssue` test in `StoreLossTest`.

**Cost.** Changes of attributes on such a disk get ENOSPC earlier.

**Why the read must wait.** The survivors cannot tell whether the dead member stored the append. If it did, the append was acknowledged, and the old value would be a stale read. If it did not, the new value has one copy,
and the full member has no block for a second. A read that returned it would show bytes that the loss of a single disk then destroys, which full-disks.md tried and a simulator seed refuted. Only the error is left.

**The unlinks.** Each needs a durable write, and a segment is reused only after a checkpoint, for which RocksDB needs new blocks. A checkpoint inside the allocated log would postpone the limit until the tombstones fill it,
but needs a new disk format and a second way to recover. It was not built.
