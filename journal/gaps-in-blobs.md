# Gaps in blobs

**Problem.** A [growing blob](growing-blobs.md) holds up to 256 writes. The store erased a blob whose damage exceeded the parity, so one bad block beside a dead disk destroyed the last copy of intact writes.
`test_zeroed_block_beside_a_dead_disk_spares_the_neighboring_writes` showed it.

| option | verdict |
|---|---|
| Cut the blob at the damage. | The store still holds a prefix, so nothing else changes. But it loses the later writes. |
| Drop only the damaged fragment. | The compactor joins a blob into one fragment within minutes, so that protects only fresh data. |
| Split the fragment where it lies. | No write, but the scrub and the compactor find fragments by the records of their segment, which would not name the parts. |
| **Replace the fragment with a gap, and write its intact chunks again.** | Chosen. The unit of loss is that of a checksum, 16 KiB. On a disk without free blocks the fragment stays as it is until a later read or scrub. |

A gap is a location in a segment that cannot exist, so the records of the log did not change. `GetBlobSize` ends at the first gap: the acceptor, the audit and the bulk copy thus treat the replica as holding a prefix, and only reads see the later bytes.
A blob that cannot grow is one write or one page, and is still erased whole.

**Heal.** A copy asks for everything beyond the local prefix. If two replicas have gaps in turns, neither has such a range, and a wiped third one gets nothing.
After a failed copy, heal therefore lists the ranges of each peer and takes those that it lacks (`kHealJoinsPartialBlobs`). `fsck` uses the same list to name the lost bytes.

**The import** from a store that was set aside still dropped a damaged fragment and all later ones, which a review found. It now stores the intact chunks in any order, and that replaced its further passes.

**Limits.** The audit wants the whole referenced prefix. After a real loss it goes on reporting the file, even if the lost range is overwritten, until the blob's other ranges are too.
A read that spans ranges of two replicas gives EIO until heal has joined them.
