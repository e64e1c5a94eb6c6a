# The log failed on a disk that its own store had filled

**Found by** `test_attribute_changes_do_not_fill_a_disk_that_is_full_of_metadata`, after [three earlier fixes](full-index-never-shrinks.md). It failed in 1 of 33 runs, and in 3 of 4 on a disk of 20 MiB instead of 48.

**Cause.** A sample of the directory every 30 ms showed it. The log paused for a compaction of the index, but the other two servers formed the quorum, so accepts and repairs kept arriving.
The segments then grew from 3.6 to 19 MB in 0.3 s, a checkpoint of those rows took 8.8 MB, and 356 KB were left. Three things were wrong:

- Nothing bounded the unwritten batches. Admission looked at the last measurement, and repair checked the space once for up to 1,024 records.
- The last batch of a segment ends beyond its allocation, so it needs free blocks however large the log's reserve is. The margin for that was 20 KB, and batches had up to 4 MB.
- Any `ENOSPC` failed the store, even while a compaction held the blocks only for a moment. Passing runs came within 132 KB of that.

The first guess was a race with RocksDB's compaction alone. The samples do show three copies of the index, when the store's compaction began right after one of RocksDB. But the failing run had no compaction at that time.

## Options

| option | result |
|---|---|
| A larger reserve or margin. | Tried twice before. It moves the limit, because a batch has none. |
| Allocate each batch before its mutations. | Not built. A mutation is synchronous and cannot fail, and its blobs get their location at once. |
| Move a batch that does not fit to the next segment. | Not built. The previous batch must announce the end of its segment. |
| A quota for RocksDB's files. | Not built. The log and the checkpoints alone filled the disk. |
| **Chosen: bound the unwritten batches by the reserve, and let any batch use the reserve's blocks.** | Below. |

## Design

1. While a checkpoint and a compaction could take the free blocks, the log counts as exhausted once its unwritten batches exceed half of what the reserve can give them. Repair checks that for each record.
2. After `ENOSPC`, the log waits until the batch's range is allocated, and writes it again. The batch was not acknowledged, and has the same bytes.
3. No checkpoint, compaction or refill starts meanwhile. Once the running ones have ended, the store truncates the last segments of the reserve by the missing bytes.

No timeout limits the wait for the store's own work. The store still fails and recovers if another program takes the truncated blocks too, or if the reserve is smaller than the batch.
A rebuild and the blobs of new data are bounded by the free space instead, of which they leave at least half of the store's reserve.

A failed checkpoint now also deletes its partial file, which kept the blocks that its next attempt waited for. The store's compaction waits for a running one before it checks the free space.

## Results

| run | before | after |
|---|---|---|
| the test, on 48 MiB | 1 of 33 failed | 0 of 36 |
| on 20 MiB | 3 of 4 | 0 of 10 |
| on 12 MiB | not run | 0 of 6 |
| on 48 MiB, while a file takes all free blocks for 0.7 s of every 2.7 s | 2 of 2, within 11 s | 0 of 2, with 24 and 36 waits for blocks |

Without that file the log never had to wait on 12 and 20 MiB, so the first rule sufficed there. `storage_reclaim_test.cc` has a test of each rule.

**Cost.** A replica on a nearly full disk refuses changes while it is far behind, and catches up later. If another program takes the truncated blocks, the reserve loses the size of that batch.
