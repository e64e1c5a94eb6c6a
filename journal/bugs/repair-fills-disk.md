# Repair gave a whole set ENOSPC

**Found by** an independent model-run test of the storage layer, in three ways. In each, publishes failed although the set had 30% or more of its capacity free.

| trigger | cause | fix | test |
|---|---|---|---|
| A server returns after most files were replaced. | It copied the new files before it freed the old ones. Its peers also took its garbage for data that stays. | Copies leave two reserves free until a sweep has followed the last logged record. A peer's limit includes the garbage that compaction frees. | `CatchUpFreesDeletedFilesBeforeItFillsTheDisk` |
| A rebuild beside a store that was set aside. | The old store went only once the disk was full, or once no audit was queued, which overwrites prevent. | The peers' barriers start as soon as the missing blobs do not fit. Otherwise the server's own barrier suffices. | `test_store_that_was_set_aside_leaves_space_for_the_rebuild` |
| Any fast rebuild. | Copied bytes counted against the peers' free space until the next poll. | They raise the limit. | `CopiesOfARebuildDoNotCountAsNewData` |

The pause of the copies alone left 12 of 642 publishes failing in the first case.

**What remains.** If both stores do not fit and a peer is down or lacks blobs, the old store stays and the disk fills: it may hold the second copy. If it holds the last copy, that state does not end (last-copies-set-aside.md).

**Cost.** On a nearly full disk, the copy of blobs starts only 3 s after the catch-up of the records.
